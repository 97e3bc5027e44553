// Where beats are rare, one memory of a cell carries them. A beat that it has acknowledged dies
// with it, and the process that wrote it rests until the next.

#include <gtest/gtest.h>

#include "lab/sim/simulation.h"

namespace tenure::sim {
namespace {

// The first memory dies this long after a tick, and these processes with it. Returns the servers
// that have lost their shards by the end of the next epoch, which must have settled in time.
std::set<int32_t> failed_over(uint32_t servers, Duration at, const std::set<int32_t>& victims) {
  Plan plan = calm_plan(at / 1us, servers, 5, servers);
  plan.tuning = pod::choose_tuning(servers, 1, plan.shape.epoch);
  Dice dice(plan.seed);
  plan.weather.step_delay = dice.across(100us, 3ms);
  plan.weather.memory_delay = dice.across(10us, 1ms);
  // Every fourth beat also visits another memory, each in turn.
  plan.shape.genesis += plan.tuning.heartbeat * dice.below(32);
  const Epoch struck(4);
  EXPECT_EQ(plan.tuning.boards_in_use, 1);
  Simulation simulation(plan);
  Stage& stage = simulation.stage;
  const auto run_until = [&](Epoch epoch, Duration after) {
    stage.scheduler.run_for(stage.layout.tick_of(epoch) + after - stage.wall());
  };

  run_until(struck, at);
  simulation.pod.memories.front().die(Death::kKilled);
  for (const int32_t id : victims) simulation.pod.process(ServerId(id)).crash();
  run_until(struck + 1, 145ms);

  std::set<int32_t> losers;
  for (GroupId group; group.value < stage.layout.groups(); ++group) {
    const auto primary_in = [&](Epoch epoch) {
      return simulation.auditor.values_in(group, epoch).front().primary;
    };
    const int32_t before = primary_in(struck - 1);
    if (primary_in(struck + 1) != before) losers.insert(before);
  }
  return losers;
}

class LostBoard : public testing::TestWithParam<std::set<int32_t>> {};
INSTANTIATE_TEST_SUITE_P(WithProcesses, LostBoard,
                         testing::Values(std::set<int32_t>{}, std::set{0}, std::set{0, 1, 5}));

TEST_P(LostBoard, CostsOnlyTheDeadTheirShards) {
  for (const Duration beat : {0ms, 100ms}) {
    for (Duration at = beat - 4ms; at < beat + 3ms; at += 100us) {
      for (const uint32_t servers : {8, 16}) {
        EXPECT_EQ(failed_over(servers, at, GetParam()), GetParam())
            << "at " << at / 1us << " us, of " << servers;
      }
    }
  }
}

}  // namespace
}  // namespace tenure::sim
