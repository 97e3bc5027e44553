// A proposal that was sent in time has its turn, whoever takes over at the tick.

#include <gtest/gtest.h>

#include "sim/scripts.h"

namespace tenure::sim {
namespace {

// Three cells of eight. Shard 0 is in the first, and has a primary in the last.
class LateProposer : public testing::Test {
 protected:
  static Plan plan() {
    Plan plan = calm_plan(1, 24, 5, 24);
    plan.tuning = pod::tuning_for(24, plan.shape.epoch);
    plan.load = {};
    return plan;
  }

  LateProposer() {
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

  Simulation simulation{plan()};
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

}  // namespace
}  // namespace tenure::sim
