#pragma once

#include "lab/bench/system.h"

namespace tenure::bench {

// When one occurrence of a fault is due.
struct Occurrence {
  const scenario::Fault* fault;
  Duration at;    // From the first measured tick.
  uint64_t seed;  // Of its pick. It does not depend on what other faults do.
};

// Every occurrence that starts within the scenario's length, in order of time.
std::vector<Occurrence> schedule(const scenario::Scenario& scenario);

// The servers that a pick names now, in order of id. `up` says, by server, whether all that the
// fault would hit there is up.
std::vector<ServerId> pick_servers(const scenario::Pick& pick, const Geometry& geometry,
                                   Placement& placement, const std::vector<bool>& up,
                                   uint64_t seed);

}  // namespace tenure::bench
