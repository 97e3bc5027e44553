// Every write stall of every shard, with no clock stopped and no shard left out, and the time that
// sets take to grow again. scenarios/README.md defines the figures.
#pragma once

#include "lab/bench/measure/timing.h"
#include "lab/bench/tenure_log.h"

namespace tenure::bench {

struct Stalls {
  // The longest of the stalls that ended between this strike and the next.
  Elapsed longest;
  // Likewise of those that began in that time, and in which the shard lacked a live copy or its
  // memories. Empty if there was none.
  std::optional<Elapsed> longest_skipped;
  // From when the undoing began. Empty if it did not.
  std::optional<Elapsed> sets_full;
};

// For each strike. It is empty for one that takes no primary down. `told` is in order of time, and
// from daemons that keep their sets.
std::vector<std::optional<Stalls>> find_stalls(const Geometry& geometry,
                                               std::span<const TenureNotes> told,
                                               const FaultLog& faults, Instant end);

}  // namespace tenure::bench
