#pragma once

#include "cli/command.h"
#include "lab/sim/graphs/comparison.h"

namespace tenure::cli::sim_command {

// `tenure sim --graphs`.
Exit compare_graphs(const sim::SweepOptions& options, sim::graphs::Costs costs);

}  // namespace tenure::cli::sim_command
