// The subcommands of `tenure shard` that have files of their own.
#pragma once

#include "cli/command.h"

namespace tenure::cli::shard_command {

Command::Run define_list(CLI::App& command);
Command::Run define_move(CLI::App& command);

}  // namespace tenure::cli::shard_command
