// The time until every shard is writable, and its phases, as scenarios/README.md defines them.
#pragma once

#include "lab/bench/check/violations.h"
#include "lab/bench/measure/timing.h"
#include "lab/bench/tenure_log.h"

namespace tenure::bench {

// How long after the fault so many had passed a phase. Those that had not passed when the clock
// stopped count as passing then.
struct Passing {
  size_t count = 0;
  Duration p50{};
  Duration p90{};
  Duration p99{};
  Duration last{};
};

// Each is empty if nobody had to pass the phase.
struct PhaseTimes {
  std::optional<Passing> daemons;
  std::optional<Passing> shards;
};

// How the shards that one strike blocked became writable. The clock stops when the strike is
// undone.
struct Unblocking {
  Elapsed gained;  // Until a live daemon held each of them.
  Elapsed writable;

  uint32_t shards_cut_short = 0;  // They still waited when the strike was undone.
  // These are not waited for, and a shard counts only in the first of the two that applies.
  uint32_t shards_without_live_copy = 0;
  uint32_t shards_without_memories = 0;
  // Of those without a live copy: a drawn candidate lived, but was not in the set.
  uint32_t shards_caught_short = 0;

  PhaseTimes heard_phase;
  PhaseTimes gained_phase;
  PhaseTimes writable_phase;
  // The daemon whose shards became writable last, and how many those were.
  std::optional<ServerId> last_daemon;
  uint32_t shards_of_last_daemon = 0;
};

// For each strike. It is empty for one that takes no primary down. `told` is in order of time. If
// the daemons keep no sets, a shard counts as writable once it is gained. A token that was given
// out twice is a violation.
std::vector<std::optional<Unblocking>> until_writable(const Geometry& geometry,
                                                      std::span<const TenureNotes> told,
                                                      bool keep_sets, const FaultLog& faults,
                                                      Instant end, Violations& violations);

}  // namespace tenure::bench
