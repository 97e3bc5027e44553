#pragma once

#include <cstdint>

namespace tenure {

// Basic blocks that have run in src/pod and src/ownership. Each takes a nanosecond or so.
extern uint64_t blocks_run;
// Those, and one more for every 16 bytes that have been filled or copied.
uint64_t steps_so_far();

}  // namespace tenure
