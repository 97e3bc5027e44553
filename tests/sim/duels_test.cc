// Under faults that stay as they are, ballots stop, and healthy servers keep their shards.

#include <gmock/gmock.h>

#include "sim/pod_map_scripts.h"
#include "sim/scripts.h"

namespace tenure::sim {
namespace {

Plan plan_for(uint32_t servers) {
  Plan plan = calm_plan(1, servers, 5, servers * 4);
  plan.tuning = pod::tuning_for(servers, plan.shape.epoch);
  return plan;
}

uint64_t ballots_in(Simulation& simulation, Duration length) {
  const uint64_t before = simulation.pod.ballots;
  simulation.harness.scheduler.run_for(length);
  return simulation.pod.ballots - before;
}

void expect_rest(Simulation& simulation) {
  Harness& harness = simulation.harness;
  harness.scheduler.run_for(15s);
  EXPECT_EQ(ballots_in(simulation, 15s), 0);
  for (GroupId group; group.value < harness.layout.groups(); ++group) {
    EXPECT_GE(simulation.auditor.settled(group) + 3, harness.epoch()) << "group " << group.value;
  }
  EXPECT_FALSE(harness.failure()) << harness.failure()->detail;
}

// A leader whose messages are cut takes every other cell for silent, and goes to look.
class CutLeaders : public testing::Test {
 protected:
  CutLeaders() { simulation.harness.scheduler.run_for(2s); }

  void cut(uint32_t server, Cut cut) {
    cut.picked.resize(24);
    cut.picked[server] = true;
    simulation.pod.wire.cut(std::move(cut));
  }
  std::vector<uint32_t> primaries() {
    std::vector<uint32_t> all;
    for (GroupId group; group.value < simulation.harness.layout.groups(); ++group) {
      for (const auto value : simulation.auditor.values_in_force(group))
        all.push_back(value.primary);
    }
    return all;
  }
  void expect_no_harm() {
    const std::vector<uint32_t> before = primaries();
    expect_rest(simulation);
    EXPECT_EQ(primaries(), before);
  }

  Simulation simulation{plan_for(24)};
};

TEST_F(CutLeaders, TwoBuryNoThirdCell) {
  cut(0, {.memory = false});
  cut(8, {.memory = false});
  expect_no_harm();
}

TEST_F(CutLeaders, NobodyIsBuriedIfNoMessageArrivesAnywhere) {
  for (uint32_t server = 0; server < 24; ++server) cut(server, {.memory = false});
  expect_no_harm();
}

TEST_F(CutLeaders, OneThatCannotReachTheBeatsBuriesNobody) {
  cut(0, {.memory = false});
  cut(0, {.only_from = {ServerId(8), ServerId(9)}});
  expect_no_harm();
}

TEST_F(CutLeaders, OneThatHungHostsGiveNoPlaceBuriesNobody) {
  for (const uint32_t id : {8, 9}) simulation.pod.memories[id].set_hung(true);
  cut(0, {.memory = false});
  expect_no_harm();
}

TEST_F(CutLeaders, ADeadCellIsStillRescuedWithoutItsFirstTwoMemories) {
  for (const uint32_t id : {8, 9}) simulation.pod.memories[id].die(Death::kKilled);
  for (uint32_t id = 8; id < 16; ++id) simulation.pod.processes[id].crash();
  simulation.harness.scheduler.run_for(2s);
  EXPECT_THAT(primaries(), testing::Each(testing::AnyOf(testing::Lt(8), testing::Ge(16))));
  expect_rest(simulation);
}

TEST(RareBeats, PutNoRescueOffForLongerThanThePodHasToComeToRest) {
  Plan plan = plan_for(16);
  plan.tuning = pod::tuning_for(16, plan.shape.epoch, /*heartbeat=*/100ms, /*timeout=*/150ms);
  Simulation simulation(plan);
  simulation.harness.scheduler.run_for(2s);
  for (const uint32_t id : {0, 1}) simulation.pod.memories[id].die(Death::kKilled);
  for (uint32_t id = 0; id < 8; ++id) simulation.pod.processes[id].crash();
  simulation.harness.scheduler.run_for(60 * plan.tuning.timeout);
  EXPECT_GE(simulation.auditor.settled(GroupId(0)) + 2, simulation.harness.epoch());
}

// All processes of the second cell die, and these memories. How long it keeps the first's shards.
Duration time_to_leave_dead_cell(std::initializer_list<uint32_t> dead_memories) {
  Plan plan = plan_for(16);
  plan.shape.shards = 256;
  Simulation simulation(plan);
  Harness& harness = simulation.harness;
  const auto is_in_cell = [](ownership::Value value) { return value.primary >= 8; };
  const auto has_shards = [&] {
    return std::ranges::any_of(harness.layout.groups_in(CellId(0)), [&](GroupId group) {
      return std::ranges::any_of(simulation.auditor.values_in_force(group), is_in_cell);
    });
  };
  harness.scheduler.run_for(2s);
  EXPECT_TRUE(has_shards());
  for (const uint32_t id : dead_memories) simulation.pod.memories[id].die(Death::kKilled);
  for (uint32_t id = 8; id < 16; ++id) simulation.pod.processes[id].crash();
  const Instant died = harness.now();
  while (has_shards() && harness.now() < died + 10s) harness.scheduler.run_for(1ms);
  EXPECT_FALSE(harness.failure()) << harness.failure()->detail;
  return harness.now() - died;
}

TEST(DeadCell, LosesItsShardsPromptlyWithOneOrAllOfItsMemoriesDead) {
  const Duration bound = plan_for(16).tuning.timeout + 50ms;
  EXPECT_LE(time_to_leave_dead_cell({8}), bound);
  EXPECT_LE(time_to_leave_dead_cell({8, 9, 10, 11, 12, 13, 14, 15}), bound);
}

TEST(DeadCellWithoutItsFirstMemories, LosesItsShardsPromptly) {
  EXPECT_LE(time_to_leave_dead_cell({8, 9}), plan_for(16).tuning.timeout + 50ms);
}

TEST(Duels, EndInASplitCellSomeOfWhoseGroupsLackRoom) {
  Plan plan = plan_for(16);
  plan.sync_writes = true;
  plan.tuning.timeout = 52ms;
  plan.tuning.replace_after = 2600ms;
  Simulation simulation(plan);
  simulation.harness.scheduler.run_for(2s);
  Cut pairs{.picked = std::vector<bool>(16)};
  pairs.picked[0] = pairs.picked[4] = true;
  for (const uint32_t id : {1, 2, 3, 5, 6, 9, 10, 14, 15}) pairs.only_from.emplace_back(id);
  simulation.pod.wire.cut(pairs);
  Cut deaf{.picked = std::vector<bool>(16), .messages = false, .one_way = true};
  deaf.picked[2] = true;
  simulation.pod.wire.cut(deaf);
  simulation.harness.scheduler.run_for(2400ms);
  for (const uint32_t id : {4, 6}) simulation.pod.memories[id].set_disk(memory::Access::kFailed);
  simulation.harness.scheduler.run_for(25s);

  // A group that has no room may go on trying. Group 0 has room.
  int ballots = 0;
  auto& hook = simulation.pod.hooks.event;
  hook = [&, next = hook](ServerId process, Event event, GroupId group) {
    ballots += event == Event::kBallot && group == GroupId(0);
    next(process, event, group);
  };
  simulation.harness.scheduler.run_for(20s);
  EXPECT_EQ(ballots, 0);
}

TEST(Duels, SpareTheOtherGroupsOfACellWhereOneLacksRoom) {
  for (const uint32_t dead : {0, 2}) {
    Plan plan = plan_for(8);
    plan.sync_writes = true;
    plan.tuning.timeout = 52ms;
    plan.tuning.replace_after = 2600ms;
    Simulation simulation(plan);
    Pod& pod = simulation.pod;
    simulation.harness.scheduler.run_for(2s);
    for (const uint32_t id : {5, 6, 7}) {
      id < 5 + dead ? pod.memories[id].die(Death::kKilled)
                    : pod.memories[id].set_disk(memory::Access::kFailed);
    }
    const uint64_t ballots = pod.ballots_in[GroupId(0)];
    simulation.harness.scheduler.run_for(20s);
    EXPECT_EQ(pod.ballots_in[GroupId(0)], ballots) << dead << " dead";
  }
}

TEST(Duels, EndThoughSomeMemoriesAreSlow) {
  for (const Link link : {Link{.delay = 65ms}, Link{.delay = 30ms, .jitter = 50ms}}) {
    for (const uint32_t slow : {3, 5}) {
      SCOPED_TRACE(fmt::format("{} slow, jitter {} ms", slow, link.jitter / 1ms));
      Simulation simulation(plan_for(8));
      simulation.harness.scheduler.run_for(2s);
      for (ServerId id(8 - slow); id.value < 8; ++id) simulation.pod.wire.degrade(id, link);
      expect_rest(simulation);
    }
  }
}

// Whoever has a ballot stalls for under half of the timeout, twice a second.
uint64_t ballots_of_late_leaders(Simulation& simulation, int turns) {
  const uint64_t before = simulation.pod.ballots;
  for (int turn = 0; turn < turns; ++turn) {
    hold_up_leaders(simulation, 70ms);
    simulation.harness.scheduler.run_for(430ms);
  }
  return simulation.pod.ballots - before;
}

TEST(Duels, NeverBeginAmongLateLeadersOnAFewSlowDisks) {
  for (const uint32_t slow : {3, 5}) {
    Plan plan = plan_for(8);
    plan.sync_writes = true;
    Simulation simulation(plan);
    simulation.harness.scheduler.run_for(2s);
    for (uint32_t id = 0; id < slow; ++id) simulation.pod.memories[id].slow_disk(500ms);
    simulation.harness.scheduler.run_for(4s);
    EXPECT_EQ(ballots_of_late_leaders(simulation, 20), 0) << slow << " slow";
  }
}

TEST(Duels, EndAfterOneNeedlessTakeoverWhichACalmForgets) {
  Simulation simulation(plan_for(8));
  simulation.harness.scheduler.run_for(2s);
  EXPECT_EQ(ballots_of_late_leaders(simulation, 40), 8);
  simulation.harness.scheduler.run_for(6s);
  EXPECT_EQ(ballots_of_late_leaders(simulation, 1), 8);
}

TEST(Duels, DelayTheSuccessorOfADeadLeaderByAFewTimeoutsAtMost) {
  Simulation simulation(plan_for(8));
  simulation.harness.scheduler.run_for(2s);
  for (int turn = 0; turn < 10; ++turn) {
    hold_up_leaders(simulation, 900ms);
    simulation.harness.scheduler.run_for(1s);
  }
  for (Process& process : simulation.pod.processes) {
    if (!process.node().led_groups().empty()) process.crash();
  }
  EXPECT_EQ(ballots_in(simulation, 900ms), 8);
}

// Each stall is a little longer than the last, as on a machine that fills.
TEST(Duels, StallsThatGrowBeyondTheTimeoutMoveNoShard) {
  Simulation simulation(plan_for(8));
  Scheduler& scheduler = simulation.harness.scheduler;
  scheduler.run_for(2s);
  const auto before = simulation.auditor.values_in_force(GroupId(0));
  for (Duration stall = 70ms; stall <= 170ms; stall += 10ms) {
    simulation.pod.processes[0].pause();
    scheduler.run_for(stall);
    simulation.pod.processes[0].resume();
    scheduler.run_for(20ms);
  }
  scheduler.run_for(1s);
  EXPECT_THAT(status_of(simulation, 100ms).verdicts, testing::IsEmpty());
  EXPECT_EQ(simulation.auditor.values_in_force(GroupId(0)), before);
}

using MovingGroups = PodMap;

TEST_F(MovingGroups, ComeToRestWithoutTheBoardOfTheirOldCell) {
  start(calm_plan(1, 10, 5, 10));
  pod().memory(ServerId(9)).set_hung(true);
  ASSERT_EQ(decide(6, pod::Remove{ids(4, 4)}).verdict, kDecided);
  run_for(4s);
  ASSERT_TRUE(map().is_moving());
  for (const uint32_t id : {9, 0, 1, 2, 3, 4}) pod().memories[id].die(Death::kKilled);
  expect_rest(*simulation_);

  // Whoever leads them dies.
  for (Process& process : pod().processes) {
    const auto groups = process.node().led_groups();
    if (std::ranges::count(groups, GroupId(0), &pod::GroupStatus::id)) process.crash();
  }
  expect_rest(*simulation_);
}

}  // namespace
}  // namespace tenure::sim
