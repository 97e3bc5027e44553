// The scrub checks all of a log within its round, whatever becomes of leaders and grants.

#include "sim/scripts.h"

namespace tenure::sim {
namespace {

using memory::Region;

// A log of several steps, and a pause that is far too long for the round.
class ScrubRound : public testing::Test {
 protected:
  static constexpr Duration kRound = 8s;

  static Plan plan() {
    Plan plan = calm_plan(1, 3, 3, 3);
    plan.shape.epoch = 5ms;
    plan.shape.shards = 600;
    plan.tuning.checkpoint_bytes = 1;
    plan.tuning.scrub_pause = 10s;
    plan.tuning.scrub_round = kRound;
    return plan;
  }

  ScrubRound() {
    while (log().size() < 1 << 20) simulation.harness.scheduler.run_for(1s);
    rotten = log().size() * 7 / 8;
    sound = log()[rotten];
    simulation.pod.memories[2].rot({{}, Region::kLog, rotten});
  }
  ByteView log() { return simulation.pod.memories[2].store().view({}, Region::kLog); }

  // The round that was under way may have passed the place already.
  void expect_mended_in_two_rounds(const std::function<void()>& disturb) {
    const Instant end = simulation.harness.now() + kRound * 2;
    while (simulation.harness.now() < end && log()[rotten] != sound) {
      disturb();
      simulation.harness.scheduler.run_for(500ms);
    }
    EXPECT_EQ(log()[rotten], sound);
    EXPECT_FALSE(simulation.harness.failure());
  }

  Simulation simulation{plan()};
  uint64_t rotten = 0;
  char sound = 0;
};

TEST_F(ScrubRound, EndsInTimeHoweverLongTheLog) {
  expect_mended_in_two_rounds([] {});
}

TEST_F(ScrubRound, GoesOnWhereTheLastLeaderLeftIt) {
  expect_mended_in_two_rounds([&] {
    for (Process& process : simulation.pod.processes) process.crash();
    for (Process& process : simulation.pod.processes) process.start();
  });
}

}  // namespace
}  // namespace tenure::sim
