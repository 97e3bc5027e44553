#include <gtest/gtest.h>

#include "lab/sim/simulation.h"

namespace tenure::sim {
namespace {

class Runs : public testing::TestWithParam<uint32_t> {};

TEST_P(Runs, ANewRunHasEveryGroupAtTheNextTick) {
  Simulation simulation(lasting_plan(1, GetParam()));
  Harness& harness = simulation.harness;
  simulation.start_stopwatch();
  RunWatchers runs(simulation.pod, ServerId(1));
  for (int run = 0; run < 3; ++run) {
    const Epoch last = harness.epoch() + 1;
    harness.run_until(last, harness.plan.shape.epoch / 2);
    runs.start_run();
    harness.run_until(last + 1, -1ms);
    EXPECT_EQ(runs.reached(GroupId(0)), Epoch(0));
    harness.run_until(last + 1, harness.plan.shape.epoch / 4);
    for (GroupId group; group.value < harness.layout.groups(); ++group) {
      EXPECT_EQ(runs.reached(group), last + 1);
    }
  }
  EXPECT_FALSE(harness.failure()) << harness.failure()->detail;
}

// The larger has fan-out caches.
INSTANTIATE_TEST_SUITE_P(Servers, Runs, testing::Values(16, 128));

}  // namespace
}  // namespace tenure::sim
