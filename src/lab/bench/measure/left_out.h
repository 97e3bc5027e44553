#pragma once

#include "lab/bench/faults/fault_log.h"

namespace tenure::bench {

// A memory counts again this long after it is back, and a group this long after it may resume.
inline constexpr Duration kGrace = 1s;

// For each group, when the faults had left it without a majority of its memories. This follows
// from the faults alone: nothing that the pod does or fails to do can excuse it.
std::vector<Intervals> left_out(const FaultLog& log, uint32_t groups);

}  // namespace tenure::bench
