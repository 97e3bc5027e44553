// Two memories of a cell carry its beats. A beat that they have acknowledged dies with them.

#include <gtest/gtest.h>

#include "lab/sim/simulation.h"
#include "pod/core/pace.h"
#include "server/colocation/tuning.h"

namespace tenure::sim {
namespace {

// Both die this long after the last beat before a moment of an epoch, and these processes with
// them. Returns the servers that have lost their shards by 145 ms into the next epoch, which must
// have settled in time.
std::set<int32_t> failed_over(uint32_t servers, Duration moment, Duration at,
                              const std::set<int32_t>& victims) {
  Plan plan = calm_plan((moment + at) / 1us, servers, 5, servers);
  // Given the heartbeat, it chooses the shortest timeout that it dares.
  const Duration heartbeat = server::choose_tuning(servers, 1, plan.shape.epoch).heartbeat;
  plan.tuning = server::choose_tuning(servers, 1, plan.shape.epoch, heartbeat);
  Rng rng(plan.seed);
  plan.conditions.step_delay = rng.across(100us, 3ms);
  plan.conditions.memory_delay = rng.across(10us, 1ms);
  // Every other beat may also visit another memory, each in turn.
  plan.shape.genesis += plan.tuning.heartbeat * rng.below(32);
  const Epoch struck(4);
  Simulation simulation(plan);
  Harness& harness = simulation.harness;
  const auto run_until = [&](Epoch epoch, Duration after) {
    harness.scheduler.run_for(harness.layout.tick_of(epoch) + after - harness.wall());
  };

  const WallTime beat = pod::Pace(plan.tuning).last_beat(harness.layout.tick_of(struck) + moment);
  harness.scheduler.run_for(beat + at - harness.wall());
  for (const uint32_t id : {0, 1}) simulation.pod.memory(ServerId(id)).die(Death::kKilled);
  for (const int32_t id : victims) simulation.pod.process(ServerId(id)).crash();
  run_until(struck + 1, 145ms);

  std::set<int32_t> losers;
  for (GroupId group; group.value < harness.layout.groups(); ++group) {
    const auto primary_in = [&](Epoch epoch) {
      return simulation.auditor.values_in(group, epoch).front().primary;
    };
    const int32_t before = primary_in(struck - 1);
    EXPECT_EQ(simulation.auditor.settled(group), struck + 1);
    if (simulation.auditor.values_in_force(group).front().primary != before) losers.insert(before);
  }
  return losers;
}

class LostBoard : public testing::TestWithParam<std::set<int32_t>> {};
INSTANTIATE_TEST_SUITE_P(WithProcesses, LostBoard,
                         testing::Values(std::set<int32_t>{}, std::set{0}, std::set{0, 1, 5}));

TEST_P(LostBoard, CostsOnlyTheDeadTheirShards) {
  for (const Duration moment : {0ms, 100ms}) {
    for (Duration at = -4ms; at < 3ms; at += 100us) {
      for (const uint32_t servers : {8, 16}) {
        EXPECT_EQ(failed_over(servers, moment, at, GetParam()), GetParam())
            << "at " << at / 1us << " us from " << moment / 1ms << " ms, of " << servers;
      }
    }
  }
}

TEST(Boards, OnTheOtherMemoriesAreReadOnlyWhileAMemberIsMissing) {
  Simulation simulation(calm_plan(1, 8, 3, 8));
  const auto boards_read_by_last_memory = [&] {
    const Memory& last = simulation.pod.memory(ServerId(7));
    const uint64_t before = last.bytes_read();
    simulation.harness.scheduler.run_for(simulation.harness.plan.tuning.heartbeat * 64);
    return (last.bytes_read() - before) / (memory::kPlaces * memory::kBoardSlotBytes);
  };
  simulation.harness.scheduler.run_for(1s);
  EXPECT_EQ(boards_read_by_last_memory(), 0);

  simulation.pod.process(ServerId(5)).crash();
  // Each of the seven comes by in every sixteenth beat.
  EXPECT_GE(boards_read_by_last_memory(), 7 * 3);
}

TEST(Boards, OnTheOtherMemoriesAreOnlyVisitedByARescuer) {
  constexpr int kBeats = 64;
  Simulation simulation(calm_plan(1, 16, 3, 8));
  Scheduler& scheduler = simulation.harness.scheduler;
  scheduler.run_for(1s);
  for (ServerId id; id.value < 8; ++id) simulation.pod.process(id).crash();
  scheduler.run_for(1s);

  const Memory& last = simulation.pod.memory(ServerId(7));
  const uint64_t before = last.bytes_read();
  scheduler.run_for(simulation.harness.plan.tuning.heartbeat * kBeats);
  const uint64_t boards =
      (last.bytes_read() - before) / (memory::kPlaces * memory::kBoardSlotBytes);
  EXPECT_GT(boards, 0);
  EXPECT_LT(boards, kBeats / 4);
}

TEST(Boards, MayHoldABeatThatSeemsDecadesOld) {
  Simulation simulation(calm_plan(1, 5, 5, 5));
  simulation.harness.scheduler.run_for(1s);
  Process& process = simulation.pod.process(ServerId(3));
  process.crash();
  process.skew(24h * 365 * 30);
  process.start();
  simulation.harness.scheduler.run_for(2s);
  simulation.examine();
  EXPECT_FALSE(simulation.harness.failure());
}

}  // namespace
}  // namespace tenure::sim
