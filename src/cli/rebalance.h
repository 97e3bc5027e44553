#pragma once

#include "cli/target.h"

namespace tenure::cli::rebalance_command {

struct Flags {
  bool confirmed = false;
  bool copies = false;
  double wait_s = 600;
};

// A bar on the terminal, if there is one. `things` is what is counted, such as "shards".
void show_progress(uint64_t left, uint64_t total, std::string_view things, bool is_last);

Exit rebalance_copies(const Flags& flags, Target target);

}  // namespace tenure::cli::rebalance_command
