// What runs with faults placed by hand share. They are under the same checks as the random ones.
#pragma once

#include <gtest/gtest.h>

#include "lab/sim/sweep.h"

namespace tenure::sim {

inline void expect_progress(Simulation& simulation) {
  simulation.examine();
  const auto& failure = simulation.harness.failure();
  EXPECT_FALSE(failure) << failure->check << ": " << failure->detail;
}

inline void expect_no_failure(const SweepOptions& options, const Summary& summary) {
  for (const Verdict& verdict : summary.failures) {
    ADD_FAILURE() << verdict.failure->check << ": " << verdict.failure->detail
                  << "\nReplay: tenure sim " << options.flags_for(verdict.seed) << " --trace";
  }
}

// Deals a fault so long after a tick, and returns the figures of the second that follows. The test
// fails if they are beyond the usual bounds.
inline Figures time_fault(Plan plan, Duration after_tick, absl::FunctionRef<void(Pod&)> fault) {
  Simulation simulation(std::move(plan));
  Harness& harness = simulation.harness;
  simulation.start_stopwatch();
  harness.run_until(harness.epoch() + 1, after_tick);
  fault(simulation.pod);
  harness.scheduler.run_for(1s);
  const Figures figures = simulation.take_figures();
  EXPECT_FALSE(harness.failure()) << harness.failure()->check << ": " << harness.failure()->detail;
  return figures;
}

// Pauses every process that has a ballot, for so long.
inline void hold_up_leaders(Simulation& simulation, Duration length) {
  std::vector<Process*> leaders;
  for (Process& process : simulation.pod.processes) {
    if (process.live() && !process.node().led_groups().empty()) leaders.push_back(&process);
  }
  std::ranges::for_each(leaders, &Process::pause);
  simulation.harness.scheduler.run_for(length);
  std::ranges::for_each(leaders, &Process::resume);
}

// What the last process says, within this time.
inline pod::PodStatus status_of(Simulation& simulation, Duration within) {
  pod::PodStatus status;
  simulation.pod.processes.back().call([&](pod::Node& node) {
    ASSERT_TRUE(node.status([&](pod::PodStatus answer) { status = std::move(answer); }));
  });
  simulation.harness.scheduler.run_for(within);
  return status;
}

}  // namespace tenure::sim
