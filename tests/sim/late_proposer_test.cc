// A proposal that was sent in time has its turn, whoever takes over at the tick.

#include <gtest/gtest.h>

#include "pod/core/pace.h"
#include "sim/scripts.h"

namespace tenure::sim {
namespace {

// Three cells of eight. Shard 0 is in the first, and has a primary in the last.
class LateProposer : public testing::Test {
 protected:
  static Plan plan(uint64_t seed) {
    Plan plan = calm_plan(seed, 24, 5, 24);
    plan.tuning = pod::tuning_for(24, plan.shape.epoch);
    plan.load = {};
    return plan;
  }

  explicit LateProposer(uint64_t seed = 1) : simulation(plan(seed)) {
    harness.scheduler.run_for(1s);
    propose(21, harness.epoch() + 1);
    harness.scheduler.run_for(1s);
  }

  void propose(int32_t primary, Epoch epoch) {
    asker.call([=](pod::Node& node) {
      ASSERT_TRUE(node.propose({epoch, {0}, {primary}, {0}}, [](const pod::Answers&) {}));
    });
  }
  int32_t primary() { return simulation.auditor.values_in_force(GroupId(0))[0].primary; }
  // The first so many processes die, and the asker stalls for under the timeout.
  void fail_at_tick(Epoch epoch, uint32_t dead) {
    harness.run_until(epoch - 1, 190ms);
    asker.pause();
    for (uint32_t id = 0; id < dead; ++id) pod.processes[id].crash();
    harness.scheduler.run_for(130ms);
    asker.resume();
    harness.scheduler.run_for(1s);
  }
  void propose_before_outage(int32_t primary) {
    const Epoch epoch = harness.epoch() + 5;
    propose(primary, epoch);
    harness.run_until(epoch - 1, 190ms);
    for (uint32_t id = 0; id < 8; ++id) pod.memories[id].pause();
    fail_at_tick(epoch, 1);
    harness.scheduler.run_for(1s);
    for (uint32_t id = 0; id < 8; ++id) pod.memories[id].resume();
    harness.scheduler.run_for(2s);
  }

  Simulation simulation;
  Harness& harness = simulation.harness;
  Pod& pod = simulation.pod;
  Process& asker = pod.processes.back();
};

TEST_F(LateProposer, IsAwaitedByALeaderOfAThirdCell) {
  const Epoch epoch = harness.epoch() + 5;
  propose(22, epoch);
  fail_at_tick(epoch, 16);
  EXPECT_EQ(primary(), 22);
}

TEST_F(LateProposer, IsAwaitedByAFollowerOfTheNextCell) {
  const Epoch epoch = harness.epoch() + 5;
  propose(22, epoch);
  fail_at_tick(epoch, 9);
  EXPECT_EQ(primary(), 22);
}

TEST_F(LateProposer, IsAwaitedByACellMateThatHasRestartedSince) {
  const Epoch epoch = harness.epoch() + 10;
  propose(22, epoch);
  harness.scheduler.run_for(100ms);
  pod.processes[1].crash();
  pod.processes[1].start();
  fail_at_tick(epoch, 1);
  EXPECT_EQ(primary(), 22);
}

TEST_F(LateProposer, IsAwaitedByACellThatHasJustRestarted) {
  Process& mate = pod.processes[7];
  propose(7, harness.epoch() + 1);
  harness.scheduler.run_for(1s);
  const Epoch epoch = harness.epoch() + 5;
  mate.call([=](pod::Node& node) {
    ASSERT_TRUE(node.propose({epoch, {0}, {22}, {0}}, [](const pod::Answers&) {}));
  });
  harness.run_until(epoch - 1, 190ms);
  mate.pause();
  for (Process& process : pod.processes) {
    if (&process == &mate) continue;
    process.crash();
    process.start();
  }
  harness.scheduler.run_for(120ms);
  mate.resume();
  harness.scheduler.run_for(1s);
  EXPECT_EQ(primary(), 22);
}

TEST_F(LateProposer, HasItsTurnThoughWordOfItWasLost) {
  std::vector<bool> leader(pod.processes.size());
  leader[0] = true;
  const auto cut = pod.wire.cut({.picked = leader, .memory = false, .only_from = {ServerId(1)}});
  const Epoch epoch = harness.epoch() + 5;
  propose(22, epoch);
  harness.scheduler.run_for(30ms);
  pod.wire.heal(cut);
  fail_at_tick(epoch, 1);
  EXPECT_EQ(primary(), 22);
}

TEST_F(LateProposer, HasItsTurnThoughTheNextCellNeverHearsTheLeader) {
  std::vector<bool> leader(pod.processes.size());
  leader[0] = true;
  pod.wire.cut(
      {.picked = leader, .memory = false, .only_from = {ServerId(8)}, .spares_signals = true});
  const Epoch epoch = harness.epoch() + 5;
  propose(22, epoch);
  fail_at_tick(epoch, 8);
  EXPECT_EQ(primary(), 22);
}

TEST_F(LateProposer, HasItsTurnAfterAnOutage) {
  propose_before_outage(22);
  EXPECT_EQ(primary(), 22);
}

// The seed decides who wins the race for the group, and which rows cross the winner's claim.
class LateProposerBySeed : public LateProposer, public testing::WithParamInterface<uint64_t> {
 protected:
  LateProposerBySeed() : LateProposer(GetParam()) {}
};

TEST_P(LateProposerBySeed, HasItsTurnAfterAnOutage) {
  propose_before_outage(22);
  EXPECT_EQ(primary(), 22);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LateProposerBySeed, testing::Range<uint64_t>(2, 21));

TEST_F(LateProposer, IsAwaitedByALeaderOfAThirdCellAfterAnOutage) {
  const Epoch epoch = harness.epoch() + 5;
  propose(22, epoch);
  harness.run_until(epoch - 1, 190ms);
  for (uint32_t id = 0; id < 8; ++id) pod.memories[id].pause();
  fail_at_tick(epoch, 16);
  harness.scheduler.run_for(1s);
  asker.pause();
  for (uint32_t id = 0; id < 8; ++id) pod.memories[id].resume();
  harness.scheduler.run_for(130ms);
  asker.resume();
  harness.scheduler.run_for(2s);
  EXPECT_EQ(primary(), 22);
}

// The asker shows life after the leader's exit, and stalls before it has heard of the successor.
TEST(DISABLED_ProposerThatStallsJustAfterItsSign, HasItsTurn) {
  Plan plan = calm_plan(1, 24, 5, 24);
  plan.tuning = pod::tuning_for(24, plan.shape.epoch, 10ms, 56ms);
  plan.load = {};
  Simulation simulation(plan);
  Harness& harness = simulation.harness;
  Process& asker = simulation.pod.processes.back();
  const auto propose = [&](int32_t primary, Epoch epoch) {
    asker.call([=](pod::Node& node) {
      ASSERT_TRUE(node.propose({epoch, {0}, {primary}, {0}}, [](const pod::Answers&) {}));
    });
  };
  harness.scheduler.run_for(600ms);
  propose(21, harness.epoch() + 1);
  harness.scheduler.run_for(400ms);
  const Epoch epoch = harness.epoch() + 2;
  propose(22, epoch);
  harness.run_until(epoch - 1, 195ms);
  simulation.pod.processes.front().exit();
  harness.scheduler.run_for(500us);
  asker.pause();
  harness.scheduler.run_for(30ms);
  asker.resume();
  harness.scheduler.run_for(300ms);
  EXPECT_EQ(simulation.auditor.values_in_force(GroupId(0))[0].primary, 22);
}

TEST(RollingRestart, HoldsNoSealWhileAllArePrompt) {
  Plan plan = calm_plan(1, 24, 5, 24);
  plan.tuning = pod::tuning_for(24, plan.shape.epoch, 10ms, 800ms);
  Simulation simulation(plan);
  Harness& harness = simulation.harness;
  harness.scheduler.run_for(3s);
  for (Process& process : simulation.pod.processes) {
    const Epoch epoch = harness.epoch() + 2;
    harness.run_until(epoch - 1, 190ms);
    process.exit();
    harness.run_until(epoch, 190ms);
    for (GroupId group; group.value < harness.layout.groups(); ++group)
      ASSERT_GE(simulation.auditor.settled(group), epoch);
    process.start();
    harness.scheduler.run_for(1s);
  }
}

// The leader is suspected after 140 ms, and stays in doubt until the epoch is over.
TEST(SealHold, CostsNoEpochWhereATakeoverEndsLateInIt) {
  for (Duration before_tick = 0ms; before_tick < 15ms; before_tick += 5ms) {
    Plan plan = lasting_plan(1, 16);
    plan.tuning = pod::tuning_for(16, plan.shape.epoch, 10ms, 420ms);
    const Figures figures = time_fault(plan, plan.shape.epoch - before_tick - 1ms,
                                       [](Pod& pod) { pod.processes.front().crash(); });
    EXPECT_GT(figures.settle, pod::Pace::seal_slack(plan.shape.epoch) - 20ms);
    EXPECT_LE(figures.settle, plan.shape.epoch);
  }
}

}  // namespace
}  // namespace tenure::sim
