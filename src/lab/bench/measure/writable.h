// The time until every shard is writable, as scenarios/README.md defines it.
#pragma once

#include "lab/bench/check/violations.h"
#include "lab/bench/measure/timing.h"
#include "lab/bench/tenure_log.h"

namespace tenure::bench {

// For each strike. It is empty for one that takes no primary down. A token that was given out twice
// is a violation.
std::vector<std::optional<Elapsed>> until_writable(const Geometry& geometry,
                                                   std::vector<TenureNotes> told,
                                                   const FaultLog& faults, Instant end,
                                                   Violations& violations);

}  // namespace tenure::bench
