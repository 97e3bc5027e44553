// Memory hosts' clocks that leap, or that are wrong while other memories are down.

#include <gtest/gtest.h>

#include "sim/scripts.h"

namespace tenure::sim {
namespace {

// One group, of whose five memories only 0 to 2 are up.
class BareMajority : public testing::Test {
 protected:
  static Plan plan() {
    Plan plan = calm_plan(1, 5, 5, 1);
    plan.load = {};
    return plan;
  }

  BareMajority() {
    run_for(1s);
    for (const uint32_t id : {3, 4}) pod.memories[id].die(Death::kKilled);
    run_for(5s);
  }
  void TearDown() override { EXPECT_LE(in_ms(simulation.auditor.earliest_seal()), 0); }
  void run_for(Duration length) { simulation.harness.scheduler.run_for(length); }
  uint64_t epochs_behind() {
    return simulation.harness.epoch() - simulation.auditor.settled(GroupId(0));
  }

  std::optional<pod::Outcome> outcome;
  Simulation simulation{plan()};
  Pod& pod = simulation.pod;
};

TEST_F(BareMajority, KeepsTimeThoughOneClockIsSetBack) {
  pod.memories[2].skew(-1h);
  run_for(60s);
  EXPECT_LE(epochs_behind(), 1);
}

TEST_F(BareMajority, KeepsTimeThoughTwoClocksAreSetAhead) {
  for (const uint32_t id : {0, 1}) pod.memories[id].skew(1h);
  run_for(60s);
  EXPECT_LE(epochs_behind(), 1);
}

// No new leader can tell that from two clocks that are ahead.
TEST_F(BareMajority, SaysWhatItHasLostInAnOutageAndStillTakesMoves) {
  pod.memories[2].skew(-1h);
  for (Process& process : pod.processes) process.crash();
  run_for(4s);
  for (Process& process : pod.processes) process.start();
  run_for(60s);
  const Duration lag = status_of(simulation, 500ms).groups.at(0).log_behind;
  EXPECT_NEAR(in_seconds(lag), 4.5, 0.5);

  pod.processes.back().call([&](pod::Node& node) {
    ASSERT_TRUE(node.propose({simulation.harness.epoch() + 1, {0}, {1}, {0}},
                             [&](const pod::Answers& answers) { outcome = answers.outcomes[0]; }));
  });
  run_for(lag + 1s);
  EXPECT_EQ(outcome, pod::Outcome::kDecided);

  pod.memories[2].skew(0s);
  run_for(3s);
  EXPECT_LE(epochs_behind(), 1);
}

// The asker's cell has a tick 5 ms before the group does. The parameter is `at_once`.
using FurthestEpoch = testing::TestWithParam<bool>;

TEST_P(FurthestEpoch, TakesAProposalThatComesAMomentEarlyByItsGroupsClocks) {
  Plan plan = calm_plan(1, 16, 5, 16);
  plan.load = {};
  Simulation simulation(plan);
  Harness& harness = simulation.harness;
  for (uint32_t id = 8; id < 16; ++id) simulation.pod.memories[id].skew(5ms);
  harness.run_until(Epoch(20), 198ms);
  const Epoch epoch = Epoch(21) + pod::kMaxTicksAhead;
  simulation.clients.answer_checker().proposed({epoch, 0}, {3, 7}, GetParam());
  std::optional<pod::Outcome> outcome;
  simulation.pod.processes.back().call([&](pod::Node& node) {
    pod::ProposeCall call{epoch, {0}, {3}, {7}};
    call.at_once = GetParam();
    ASSERT_TRUE(node.propose(call, [&](const auto& answers) { outcome = answers.outcomes[0]; }));
  });
  harness.run_until(GetParam() ? Epoch(21) : epoch, 100ms);
  EXPECT_EQ(outcome, pod::Outcome::kDecided);
  EXPECT_FALSE(harness.failure()) << harness.failure()->detail;
}

INSTANTIATE_TEST_SUITE_P(AtOnce, FurthestEpoch, testing::Bool());

// The pod's time is that of the other cell, which the group cannot reach.
TEST(DISABLED_HeldBackGroup, TakesAMoveForThePodsComingEpoch) {
  Plan plan = calm_plan(1, 10, 5, 10);
  plan.load = {};
  std::optional<pod::Outcome> outcome;
  Simulation simulation(plan);
  Scheduler& scheduler = simulation.harness.scheduler;
  scheduler.run_for(1s);
  for (const uint32_t id : {3, 4}) simulation.pod.memories[id].die(Death::kKilled);
  simulation.pod.memories[2].skew(-1h);
  for (Process& process : simulation.pod.processes) process.crash();
  scheduler.run_for(30s);
  for (Process& process : simulation.pod.processes) process.start();
  scheduler.run_for(5s);
  simulation.pod.processes.back().call([&](pod::Node& node) {
    ASSERT_TRUE(node.propose({simulation.harness.epoch() + 1, {0}, {1}, {0}},
                             [&](const pod::Answers& answers) { outcome = answers.outcomes[0]; }));
  });
  scheduler.run_for(60s);
  EXPECT_EQ(outcome, pod::Outcome::kDecided);
}

// The parameter: whether the watch goes through fan-out caches.
class Leap : public testing::TestWithParam<bool> {};

TEST_P(Leap, CostsAWatchThatSkipsAFewMessages) {
  Plan plan = calm_plan(1, 16, 5, 32);
  plan.load = {};
  if (GetParam()) plan.tuning.most_cells_without_fanout_cache = 1;
  std::vector<Epoch> reached(16);
  size_t messages = 0;
  Simulation simulation(plan);
  Scheduler& scheduler = simulation.harness.scheduler;
  const auto take = [&](const pod::SharedEpochs& epochs) {
    for (const pod::SharedSettled& one : epochs) {
      const Epoch before = std::exchange(reached[one->group.value], one->epoch);
      EXPECT_TRUE(before == Epoch(0) || one->epoch == before + 1 + one->skipped);
    }
    return (messages += epochs.size()) < 20'000;
  };
  scheduler.run_for(1s);
  simulation.pod.processes.back().call(
      [&](pod::Node& node) { ASSERT_TRUE(node.watch({.primary = 3, .skips = true}, {take})); });
  scheduler.run_for(1s);
  for (Memory& memory : simulation.pod.memories) memory.skew(24h * 30);
  scheduler.run_for(100ms);
  for (Memory& memory : simulation.pod.memories) memory.skew(0s);
  scheduler.run_for(3s);

  for (GroupId group; group.value < reached.size(); ++group) {
    ASSERT_GT(simulation.auditor.settled(group), Epoch(1'000'000));
    EXPECT_GE(reached[group.value] + 1, simulation.auditor.settled(group));
  }
}

INSTANTIATE_TEST_SUITE_P(FanoutCaches, Leap, testing::Bool());

}  // namespace
}  // namespace tenure::sim
