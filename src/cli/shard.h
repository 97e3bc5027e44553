// The subcommands of `tenure shard` that have files of their own.
#pragma once

#include "cli/target.h"

namespace tenure::cli::shard_command {

Command::Run define_list(CLI::App& command);
Command::Run define_move(CLI::App& command);

// It asks again for a while if a group is busy, or is changing its leader.
client::Reply<v1::ListShardsResponse> fetch_page(client::Client& client,
                                                 const v1::ListShardsRequest& request);

}  // namespace tenure::cli::shard_command
