// Cells beside a ring and an expander. journal/memory-graph.md has the results.
#pragma once

#include "lab/sim/graphs/trial.h"
#include "lab/sim/sweep.h"

namespace tenure::sim::graphs {

// One kind of deaths on one graph.
struct Series {
  std::string deaths;
  std::string_view graph;
  std::vector<Outcome> outcomes;  // By seed.
};

// For each seed all graphs meet the same deaths, except from an adversary. Without a number of
// servers there are 48. They stand in racks of 8 to 40.
Result<std::vector<Series>> compare(const SweepOptions& options, Costs costs);

}  // namespace tenure::sim::graphs
