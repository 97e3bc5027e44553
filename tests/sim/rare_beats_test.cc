#include <gtest/gtest.h>

#include "lab/sim/simulation.h"

namespace tenure::sim {
namespace {

constexpr uint32_t kCrowd = 128;

// When half of the processes begin to die, from a tick. They take 20 ms over it.
class RareBeats : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(AtMs, RareBeats, testing::Values(-110, -75, -25, -12, -5, -2, 1, 6));

TEST_P(RareBeats, MissNoEpochWhenHalfDieWithTheHubAndAWholeCell) {
  Plan plan = calm_plan(1000 + GetParam(), kCrowd, 5, kCrowd);
  plan.tuning = pod::choose_tuning(kCrowd, 32, plan.shape.epoch);
  ASSERT_GT(pod::pulses_per_beat(plan.tuning), 1);
  Simulation simulation(plan);
  Stage& stage = simulation.stage;
  const pod::Layout& layout = stage.layout;

  const Epoch struck(8);
  stage.scheduler.run_for(layout.tick_of(struck) + GetParam() * 1ms - stage.wall());
  std::vector<ServerId> victims = stage.dice.sample(simulation.pod.servers(), kCrowd / 2);
  victims.push_back(layout.servers_in(CellId(0)).front());
  std::ranges::copy(layout.servers_in(CellId(5)), std::back_inserter(victims));
  for (const ServerId id : victims) {
    stage.scheduler.after(1us * stage.dice.below(20'000), [&, id] {
      if (Process& process = simulation.pod.process(id); process.running()) process.crash();
    });
  }

  for (Epoch epoch = struck; epoch < struck + 3; ++epoch) {
    // A real pod needs the rest of the epoch to move the shards.
    stage.scheduler.run_for(layout.tick_of(epoch) + 145ms - stage.wall());
    for (GroupId group; group.value < layout.groups(); ++group) {
      ASSERT_EQ(simulation.auditor.settled(group), epoch) << "group " << group.value;
    }
  }
}

}  // namespace
}  // namespace tenure::sim
