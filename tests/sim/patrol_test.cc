// Whoever was meant to act for a cell does not, and another does.

#include <gtest/gtest.h>

#include <ranges>

#include "pod/core/messages.h"
#include "sim/cells_of_eight.h"

namespace tenure::sim {
namespace {

using Patrol = CellsOfEight;

TEST_F(Patrol, ALaterCellRescuesOneThatItsSuccessorCannotReach) {
  pod.wire.cut(around(cell(1), {.messages = false}));
  crash(cell(0));
  expect_rescue_of_first_cell();
}

TEST_F(Patrol, TheLastFollowerRescuesACellThatNobodyElseReaches) {
  Servers others = cell(1);
  std::ranges::copy(cell(2), std::back_inserter(others));
  others.pop_back();
  pod.wire.cut(around(cell(0), {.messages = false, .only_from = others}));
  crash(cell(0));
  expect_rescue_of_first_cell();
}

TEST_F(Patrol, GroupsBeyondTheReachOfACellsSurvivorsAreRescued) {
  const Servers first = cell(0);
  const Servers survivors(first.begin(), first.begin() + 3);
  pod.wire.cut(around(survivors, {.messages = false, .only_from = first}));
  crash({first.begin() + 3, first.end()});
  expect_rescue_of_first_cell();
}

TEST_F(Patrol, AGroupWhoseLeaderCannotCommitIsTakenByAnOutsiderThatCan) {
  const Servers members = harness.layout.first_memories(GroupId(0));
  pod.wire.cut(around({members[3], members[4]}, {.messages = false, .only_from = cell(0)}));
  crash({members[3], members[4]});
  pod.memory(members[2]).set_disk(memory::Access::kFailed);
  expect_rescue_of_first_cell();
}

TEST_F(Patrol, AnOutsiderComesThoughTheLeaderThatCannotCommitIsNotHeard) {
  const Servers members = harness.layout.first_memories(GroupId(0));
  pod.wire.cut(around({members[3], members[4]}, {.messages = false, .only_from = cell(0)}));
  crash({members[3], members[4]});
  run_for(1s);
  pod.wire.cut(around({cell(0).front()}, {.memory = false}));
  pod.memory(members[2]).set_disk(memory::Access::kFailed);
  expect_rescue_of_first_cell();
}

TEST_F(Patrol, ALeaderDoesNotCountOnAMemberThatHasComeBackBlank) {
  const Servers members = harness.layout.first_memories(GroupId(0));
  pod.wire.cut(around({cell(0).front()}, {.messages = false, .only_from = {members[1]}}));
  pod.memory(members[3]).set_disk(memory::Access::kFailed);
  pod.memory(members[4]).die(Death::kKilled);
  pod.memory(members[4]).start(Back::kEmpty);
  expect_rescue_of_first_cell();
}

TEST_F(Patrol, AGroupThatNobodyCanCommitDrawsNoOutsider) {
  const Servers members = harness.layout.first_memories(GroupId(0));
  for (const size_t place : {3, 4}) pod.memory(members[place]).die(Death::kKilled);
  pod.memory(members[2]).set_disk(memory::Access::kFailed);
  pod.hooks.event = [&](ServerId process, Event event, GroupId group) {
    EXPECT_TRUE(event != Event::kDeposed ||
                harness.layout.cell_of(process) == harness.layout.cell_of(group));
  };
  run_for(10s);
}

TEST_F(Patrol, ASurvivorThatCannotCommitInOneGroupFindsTheDeadOfDarkCells) {
  const Servers members = harness.layout.first_memories(GroupId(0));
  for (const size_t place : {3, 4}) pod.memory(members[place]).die(Death::kKilled);
  pod.memory(members[2]).set_disk(memory::Access::kFailed);
  const Servers first = cell(0);
  crash({first.begin() + 1, first.end()});
  run_for(2s);
  for (const uint32_t dark : {1, 2}) {
    crash(cell(dark));
    for (const ServerId id : cell(dark)) pod.memory(id).die(Death::kKilled);
  }
  run_for(3s);
  for (const ownership::Value value : simulation.auditor.values_in_force(GroupId(5)))
    EXPECT_LE(value.primary, 0);
}

TEST_F(Patrol, OneProcessThatDiesInEveryTakeoverKeepsNoRescuerOut) {
  for (const ServerId id : cell(0)) pod.memory(id).slow_disk(200ms);
  crash(cell(0));
  Process& process = pod.process(cell(0).front());
  for (const Duration life : {60ms, 150ms, 300ms, 500ms}) {
    const Epoch before = harness.epoch();
    for (const Instant end = harness.now() + 6s; harness.now() < end; run_for(100ms)) {
      process.start();
      run_for(life);
      process.crash();
    }
    EXPECT_GT(simulation.auditor.settled(GroupId(0)), before) << life.count();
  }
}

TEST_F(Patrol, ACrashLoopKeepsNoRescuerOut) {
  const Servers looping = cell(0);
  crash(looping);
  for (size_t turn = 0; turn < 600; ++turn) {
    Process& process = pod.process(looping[turn % looping.size()]);
    process.start();
    run_for(harness.plan.tuning.timeout / 4);
    process.crash();
  }
  EXPECT_TRUE(settles(0));
}

TEST_F(Patrol, TheDeadAreFoundThoughTheirJudgeIsNotHeard) {
  pod.wire.cut(around({cell(0).front()}, {.memory = false}));
  run_for(1s);
  crash(cell(2));
  run_for(3s);
  for (const uint32_t id : {0, 1, 2}) EXPECT_FALSE(has_dead_primary(id)) << id;
}

TEST_F(Patrol, ADeadServerOfADarkCellIsFoundWhenNoCellIsFit) {
  crash(cell(0));
  run_for(1s);
  for (const uint32_t dark : {1, 2}) {
    for (const ServerId id : cell(dark) | std::views::drop(2)) pod.memory(id).die(Death::kKilled);
  }
  run_for(2s);
  crash({cell(2).back()});
  run_for(3s);
  EXPECT_TRUE(settles(0));
  EXPECT_FALSE(has_dead_primary(0));
}

TEST_F(Patrol, NobodyVisitsACellThatIsWell) {
  pod.hooks.posting = [&](ServerId process, ServerId memory, const memory::Request&) {
    EXPECT_EQ(harness.layout.cell_of(process), harness.layout.cell_of(memory));
  };
  run_for(10s);
}

TEST_F(Patrol, ASecondDeathOfADarkCellIsJudgedAsSoonAsTheFirst) {
  const Duration beat = harness.plan.tuning.heartbeat;
  bool is_there = false;
  pod.hooks.posting = [&](ServerId process, ServerId memory, const memory::Request& request) {
    const auto* attach = std::get_if<memory::Attach>(&request.ops.back().verb);
    if (attach && process == cell(1).front() && memory == cell(0).front())
      is_there = attach->wanted;
  };
  // Each back-off has a random length.
  for (int death = 0; death < 10; ++death) {
    const Wire::CutId cut = pod.wire.cut(around(cell(0), {}));
    run_for(beat * 6);
    ASSERT_TRUE(is_there) << death;
    for (const Instant end = harness.now() + 10s; is_there && harness.now() < end;) run_for(1ms);
    pod.wire.heal(cut);
    run_for(beat * 4);
  }
}

TEST_F(Patrol, ARescuerSaysWhichGroupsItLeads) {
  crash(cell(0));
  run_for(1s);
  const auto rescued_by = [&](ServerId id) {
    return pod.process(id).node().readiness().rescued_groups;
  };
  EXPECT_TRUE(std::ranges::equal(rescued_by(cell(1).front()), harness.layout.groups_in(CellId(0))));
  EXPECT_TRUE(rescued_by(cell(2).front()).empty());
}

TEST_F(Patrol, AServerIsNotNearAGroupWhoseLeaderItHearsAndCannotAsk) {
  const GroupId group(0);
  const auto is_near = [&](ServerId id) {
    return std::ranges::count(pod.process(id).node().readiness().near_groups, group) > 0;
  };
  for (const bool cuts_memory : {true, false}) {
    const Servers first = cell(0);
    const Servers mute(first.end() - 2, first.end());
    const Wire::CutId cut = pod.wire.cut(around(mute, {.memory = cuts_memory, .one_way = true}));
    run_for(3s);
    for (const ServerId id : first) {
      const bool says_so = is_near(id);
      EXPECT_EQ(says_so, reads_first_shard(id, 1s)) << id.value << " " << cuts_memory;
    }
    pod.wire.heal(cut);
    run_for(3s);
    EXPECT_TRUE(std::ranges::all_of(first, is_near));
  }
}

using HealedCut = Patrol;

// The two memories that carry the beats come back last.
TEST_F(HealedCut, LeavesAWorkingLeaderAloneThoughLinksReturnOneByOne) {
  const uint64_t ballots = pod.ballots;
  for (int turn = 0; turn < 16; ++turn) {
    const Servers away = {cell(0)[2 + turn % 6]};
    const Wire::CutId most = pod.wire.cut(around(away, {}));
    const Wire::CutId rest = pod.wire.cut(around(away, {.only_from = {cell(0)[0], cell(0)[1]}}));
    run_for(1s + turn * 13ms);
    pod.wire.heal(most);
    run_for(1s);
    pod.wire.heal(rest);
    run_for(1s);
  }
  EXPECT_EQ(pod.ballots, ballots);
}

TEST_F(HealedCut, LeavesAWorkingLeaderAlone) {
  const uint64_t ballots = pod.ballots;
  for (int turn = 0; turn < 6; ++turn) {
    const Wire::CutId cut = pod.wire.cut(around({cell(0)[6], cell(0)[7]}, {}));
    run_for(1s + turn * 7ms);
    pod.wire.heal(cut);
    run_for(1s);
  }
  EXPECT_EQ(pod.ballots, ballots);
}

}  // namespace
}  // namespace tenure::sim
