#pragma once

#include "base/result.h"
#include "lab/sim/graphs/deaths.h"

namespace tenure::sim::graphs {

// What a host charges. It serves these one at a time.
struct Costs {
  Duration attach = 1ms;
  Duration permission = 88us;
};

struct Outcome {
  uint32_t orphans = 0;   // Groups whose leader died.
  uint32_t stranded = 0;  // Those of them that no live process could take over without attaching.
  uint32_t short_handed = 0;  // Those whose new leader ended up without some of their memories.
  uint32_t attaches = 0;
  uint32_t unsettled = 0;  // Groups that had not sealed a second later.
  Duration time{};         // From when the deaths are known until the last seal.
};

// Starts a real host for each server, has every group seal an epoch, kills the processes, and has
// successors seal the next. Fails if a decision is lost, or a host has too many accessors.
Result<Outcome> run_trial(const pod::Layout& layout, const Graph& graph, const Dead& dead,
                          Costs costs);

}  // namespace tenure::sim::graphs
