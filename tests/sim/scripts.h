// What runs with faults placed by hand share. They are under the same checks as the random ones.
#pragma once

#include <gtest/gtest.h>

#include "lab/sim/simulation.h"

namespace tenure::sim {

inline void expect_progress(Simulation& simulation) {
  simulation.examine();
  const auto& failure = simulation.stage.failure();
  EXPECT_FALSE(failure) << failure->check << ": " << failure->detail;
}

// What the last process says, within this time.
inline pod::PodStatus status_of(Simulation& simulation, Duration within) {
  pod::PodStatus status;
  simulation.pod.processes.back().call([&](pod::Node& node) {
    ASSERT_TRUE(node.status([&](pod::PodStatus answer) { status = std::move(answer); }));
  });
  simulation.stage.scheduler.run_for(within);
  return status;
}

}  // namespace tenure::sim
