// Going home, in a pod with the usual pace.

#include "sim/scripts.h"

namespace tenure::sim {
namespace {

class Failback : public testing::Test {
 protected:
  static constexpr uint32_t kServers = 8;
  static constexpr uint32_t kShardsInGroup = 640;
  static constexpr Duration kWait = 2s;
  static constexpr ServerId kVictim{5};  // It leads nothing.
  static constexpr long kShare = kShardsInGroup;

  static Plan plan() {
    Plan plan = calm_plan(1, kServers, 5, kServers * kShardsInGroup);
    plan.tuning.failback_after = kWait;
    return plan;
  }

  Failback() { harness_.scheduler.run_for(1s); }

  long held_by(ServerId server) const {
    long held = 0;
    for (GroupId group; group.value < kServers; ++group) {
      held += std::ranges::count(simulation_.auditor.values_in_force(group),
                                 static_cast<int32_t>(server.value), &ownership::Value::primary);
    }
    return held;
  }

  Simulation simulation_{plan()};
  Harness& harness_ = simulation_.harness;
  Process& victim_ = simulation_.pod.process(kVictim);
};

TEST_F(Failback, ShardsReturnAfterTheWaitA64thInEachEpoch) {
  ASSERT_EQ(held_by(kVictim), kShare);
  victim_.crash();
  harness_.scheduler.run_for(1s);
  victim_.start();
  harness_.scheduler.run_for(kWait);
  EXPECT_EQ(held_by(kVictim), 0);
  for (long held = 0, epochs = 0; epochs < 10; ++epochs) {
    harness_.scheduler.run_for(harness_.plan.shape.epoch);
    const long before = std::exchange(held, held_by(kVictim));
    EXPECT_LE(held - before, kServers * kShardsInGroup / 64);
  }
  EXPECT_EQ(held_by(kVictim), kShare);
  expect_progress(simulation_);
}

TEST_F(Failback, AServerThatKeepsStallingGetsNothingBack) {
  for (int stalls = 0; stalls < 10; ++stalls) {
    // Each lies between two seals.
    harness_.run_until(harness_.epoch() + 1, 10ms);
    victim_.pause();
    harness_.scheduler.run_for(150ms);
    victim_.resume();
    harness_.scheduler.run_for(kWait * 3 / 4);
    EXPECT_EQ(held_by(kVictim), 0);
  }
  expect_progress(simulation_);
}

TEST(FailbackOfLargeGroups, ReachesEverySlice) {
  Plan plan = calm_plan(1, 5, 5, 5 * 17'000);
  plan.shape.candidates = 2;
  plan.shape.epoch = 50ms;
  plan.tuning.failback_after = 500ms;
  Simulation simulation(plan);
  simulation.harness.scheduler.run_for(1s);
  const auto at_first = simulation.auditor.values_in_force(GroupId(0));
  Process& victim = simulation.pod.process(ServerId(3));
  victim.crash();
  simulation.harness.scheduler.run_for(300ms);
  ASSERT_TRUE(simulation.auditor.values_in_force(GroupId(0)) != at_first);
  victim.start();
  simulation.harness.scheduler.run_for(2s);
  EXPECT_TRUE(simulation.auditor.values_in_force(GroupId(0)) == at_first);
}

}  // namespace
}  // namespace tenure::sim
