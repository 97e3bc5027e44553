// A leader freezes with its seal in flight, and so does its successor, again and again.

#include "sim/scripts.h"

namespace tenure::sim {
namespace {

class FrozenLeaders : public testing::TestWithParam<int> {
 protected:
  static Plan plan() {
    Plan plan = shipped_plan(1, 30);
    plan.shape.shards = 3000;
    plan.load.moves_per_epoch = 100;
    return plan;
  }

  FrozenLeaders() {
    harness.scheduler.run_for(3s);
    auto& hook = simulation.pod.hooks.event;
    hook = [this, next = hook](ServerId id, Event event, GroupId group) {
      next(id, event, group);
      Process& process = simulation.pod.process(id);
      if (group != GroupId(0) || event != Event::kRecordPosted || to_freeze == 0) return;
      --to_freeze;
      process.hold_writes();
      process.pause();
      harness.scheduler.after(GetParam() * 1ms, [&process] {
        process.release_writes();
        process.resume();
      });
    };
  }

  Simulation simulation{plan()};
  Harness& harness = simulation.harness;
  int to_freeze = 0;
};
INSTANTIATE_TEST_SUITE_P(ForMilliseconds, FrozenLeaders, testing::Values(150, 300, 600));

TEST_P(FrozenLeaders, MissNoEpoch) {
  for (int turn = 0; turn < 8; ++turn) {
    harness.run_until(harness.epoch() + 2, 190ms);
    const Epoch next = harness.epoch() + 1;
    to_freeze = 2;
    harness.scheduler.run_for(10ms + harness.plan.shape.epoch);
    EXPECT_GE(simulation.auditor.settled(GroupId(0)), next) << "turn " << turn;
  }
  EXPECT_GE(simulation.pod.ballots_in[GroupId(0)], 8);
  EXPECT_FALSE(harness.failure()) << harness.failure()->detail;
}

using DISABLED_LeadersFrozenInEveryEpoch = FrozenLeaders;
INSTANTIATE_TEST_SUITE_P(, DISABLED_LeadersFrozenInEveryEpoch, testing::Values(100, 150, 300));

TEST_P(DISABLED_LeadersFrozenInEveryEpoch, MissNone) {
  harness.run_until(harness.epoch() + 2, 199ms);
  for (int turn = 0; turn < 32; ++turn) {
    to_freeze = 2;
    harness.scheduler.run_for(harness.plan.shape.epoch);
    EXPECT_GE(simulation.auditor.settled(GroupId(0)), harness.epoch()) << "turn " << turn;
  }
}

}  // namespace
}  // namespace tenure::sim
