// Whoever was meant to act for a cell does not, and another does.

#include <gtest/gtest.h>

#include <ranges>

#include "pod/core/messages.h"
#include "sim/scripts.h"

namespace tenure::sim {
namespace {

using Servers = std::vector<ServerId>;

template <typename Kind>
std::vector<Kind> items_in(ByteView message) {
  std::vector<Kind> items;
  for (Reader in(message); in.ok() && !in.rest().empty();) {
    pod::Item item;
    get(in, item);
    if (const auto* wanted = std::get_if<Kind>(&item); wanted && in.ok()) items.push_back(*wanted);
  }
  return items;
}

class Patrol : public testing::Test {
 protected:
  static constexpr uint32_t kServersInCell = 8;

  static Plan plan(uint32_t servers) {
    Plan plan = calm_plan(1, servers, 5, servers * servers);
    plan.sync_writes = true;
    plan.load = {};
    return plan;
  }
  Cut around(const Servers& servers, Cut cut) const {
    cut.picked.resize(harness.layout.servers());
    for (const ServerId id : servers) cut.picked[id.value] = true;
    return cut;
  }

  explicit Patrol(uint32_t cells = 3) : simulation(plan(cells * kServersInCell)) { run_for(1s); }
  void TearDown() override { EXPECT_FALSE(harness.failure()) << harness.failure()->detail; }

  void run_for(Duration length) { harness.scheduler.run_for(length); }
  Servers cell(uint32_t id) const {
    const auto servers = harness.layout.servers_in(CellId(id));
    return {servers.begin(), servers.end()};
  }
  void crash(const Servers& servers) {
    for (const ServerId id : servers) pod.process(id).crash();
  }
  bool settles(uint32_t cell) const {
    return std::ranges::all_of(harness.layout.groups_in(CellId(cell)), [&](GroupId group) {
      return simulation.auditor.settled(group) >= harness.layout.epoch_at(harness.wall() - 500ms);
    });
  }
  bool has_dead_primary(uint32_t cell) {
    for (const GroupId group : harness.layout.groups_in(CellId(cell))) {
      for (const ownership::Value value : simulation.auditor.values_in_force(group)) {
        if (value.primary != ownership::kNoPrimary &&
            !pod.process(ServerId(value.primary)).running()) {
          return true;
        }
      }
    }
    return false;
  }
  void expect_rescue_of_first_cell() {
    run_for(6s);
    EXPECT_TRUE(settles(0));
    const uint64_t ballots = pod.ballots;
    run_for(6s);
    EXPECT_EQ(pod.ballots, ballots);
    EXPECT_FALSE(has_dead_primary(0));
  }
  bool reads_first_shard(ServerId via, Duration within) {
    const auto is_decided = std::make_shared<bool>();
    simulation.clients.read(pod.process(via), Epoch(0), {0}, [=](const pod::Answers& answers) {
      *is_decided = answers.outcomes[0] == pod::Outcome::kDecided;
    });
    run_for(within);
    return *is_decided;
  }

  Simulation simulation;
  Harness& harness = simulation.harness;
  Pod& pod = simulation.pod;
};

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

TEST_F(Patrol, CallsGoRoundALeaderThatTakesNoConnection) {
  pod.wire.cut(around({cell(0).front()}, {.memory = false, .spares_signals = true}));
  for (const ServerId via : {cell(0).back(), cell(1).front(), cell(2).back()}) {
    EXPECT_TRUE(reads_first_shard(via, 1s)) << via.value;
    EXPECT_TRUE(reads_first_shard(via, 50ms)) << via.value;
  }
}

class CellWithoutConnections : public Patrol {
 protected:
  using Patrol::Patrol;

  void close(uint32_t id) {
    pod.wire.cut(around(cell(id), {.memory = false, .spares_signals = true}));
  }
  // Through the first and the last server of each cell at once, so that they need the same places.
  size_t unanswered_in_a_round(const std::vector<uint32_t>& shards) {
    const auto open = std::make_shared<size_t>();
    for (uint32_t id = 0; id < harness.layout.cells(); ++id) {
      for (const ServerId via : {cell(id).front(), cell(id).back()}) {
        if (!pod.process(via).running()) continue;
        *open += shards.size();
        simulation.clients.read(pod.process(via), Epoch(0), shards, [=](const auto& answers) {
          *open -= std::ranges::count(answers.outcomes, pod::Outcome::kDecided);
        });
      }
    }
    run_for(250ms);
    return *open;
  }
  // Once the ways have been checked, and for longer than a visit lasts.
  void expect_all_to_read(const std::vector<uint32_t>& shards) {
    for (int round = 0; round < 16; ++round) unanswered_in_a_round(shards);
    for (int round = 0; round < 24; ++round) ASSERT_EQ(unanswered_in_a_round(shards), 0) << round;
  }
};

TEST_F(CellWithoutConnections, IsReachedByMail) {
  pod.wire.cut(around(cell(0), {.memory = false, .spares_signals = true}));
  EXPECT_TRUE(reads_first_shard(cell(2).back(), 3s));
}

TEST_F(CellWithoutConnections, AnswersEveryServerAndKeepsItsLeader) {
  const uint64_t ballots = pod.ballots;
  pod.wire.cut(around(cell(0), {.memory = false, .spares_signals = true}));
  for (const ServerId via : {cell(1).front(), cell(1).back(), cell(2).front(), cell(2).back()}) {
    EXPECT_TRUE(reads_first_shard(via, 1s)) << via.value;
    EXPECT_TRUE(reads_first_shard(via, 50ms)) << via.value;
  }
  EXPECT_EQ(pod.ballots, ballots);
}

TEST_F(CellWithoutConnections, IsReachedThoughTheNextTakesNoneEither) {
  for (const uint32_t id : {0, 1})
    pod.wire.cut(around(cell(id), {.memory = false, .spares_signals = true}));
  // The first call may run out of patience while the ways are being checked.
  reads_first_shard(cell(2).back(), 1s);
  EXPECT_TRUE(reads_first_shard(cell(2).back(), 1s));
}

TEST_F(CellWithoutConnections, AnswersBothOtherCellsThoughTheyCannotConnectToEachOther) {
  close(0);
  close(1);
  expect_all_to_read({0, 8, 16});
}

TEST_F(CellWithoutConnections, IsReachedThoughTheNextCannotReachItsMemories) {
  close(0);
  pod.wire.cut(around(cell(1), {.messages = false, .only_from = cell(0)}));
  expect_all_to_read({0});
}

TEST_F(CellWithoutConnections, ReachesTheCellBeforeThoughNotItsMemories) {
  close(0);
  pod.wire.cut(around(cell(2), {.messages = false, .only_from = cell(0)}));
  expect_all_to_read({0, 8, 16});
}

TEST_F(CellWithoutConnections, IsReachedThoughTheNextHasNeitherItsMemoriesNorConnections) {
  close(0);
  close(1);
  pod.wire.cut(around(cell(1), {.messages = false, .only_from = cell(0)}));
  for (int call = 0; call < 4; ++call) reads_first_shard(cell(2).back(), 1s);
  EXPECT_TRUE(reads_first_shard(cell(2).back(), 250ms));
}

TEST_F(CellWithoutConnections, IsReachedAfterTheNextHasChangedItsLeader) {
  close(0);
  Process& first = pod.process(cell(1).front());
  first.crash();
  run_for(1s);
  EXPECT_TRUE(reads_first_shard(cell(1)[1], 2s));
  first.start();
  pod.process(cell(1)[1]).pause();
  run_for(40ms);
  pod.process(cell(1)[1]).resume();
  for (int call = 0; call < 16; ++call) reads_first_shard(cell(1)[1], 100ms);
  expect_all_to_read({0});
}

TEST_F(CellWithoutConnections, GetsItsPlaceBackFromAStandIn) {
  close(0);
  close(1);
  for (int round = 0; round < 8; ++round) unanswered_in_a_round({0, 8, 16});
  crash(cell(0));
  for (int round = 0; round < 12; ++round) unanswered_in_a_round({0, 8, 16});
  for (const ServerId id : cell(0)) pod.process(id).start();
  expect_all_to_read({0, 8, 16});
}

TEST_F(CellWithoutConnections, GetsThePlaceThatItsLastLeaderHeld) {
  for (const uint32_t id : {0, 1, 2}) close(id);
  for (int round = 0; round < 3; ++round) unanswered_in_a_round({0, 8, 16});
  crash({cell(1).front()});
  pod.process(cell(1).front()).start();
  expect_all_to_read({0, 8, 16});
}

TEST_F(CellWithoutConnections, IsReachedThoughTheNextCannotReachItsMemoriesAndItsLeaderFlaps) {
  close(0);
  pod.wire.cut(around(cell(1), {.messages = false, .only_from = cell(0)}));
  expect_all_to_read({0});
  const auto answered = std::make_shared<int>();
  constexpr int kRounds = 40;
  for (int round = 0; round < kRounds + 8; ++round) {
    if (round < kRounds) {
      simulation.clients.read(pod.process(cell(2).back()), Epoch(0), {0}, [=](const auto& answers) {
        *answered += answers.outcomes[0] == pod::Outcome::kDecided;
      });
    }
    const auto cut =
        pod.wire.cut(around({cell(1).front()}, {.memory = false, .spares_signals = true}));
    run_for(harness.plan.tuning.timeout * 5);
    pod.wire.heal(cut);
    run_for(harness.plan.tuning.timeout * 2);
  }
  EXPECT_EQ(*answered, kRounds);
}

// tests/defects/stand-in-gives-way-twice-running
using DISABLED_FlappingHeir = CellWithoutConnections;

// About one read in 200 is lost, so it takes many rounds to show that with any seed.
TEST_F(DISABLED_FlappingHeir, CostsNoRead) {
  close(0);
  pod.wire.cut(around(cell(1), {.messages = false, .only_from = cell(0)}));
  expect_all_to_read({0});
  for (int round = 0; round < 1500 && !HasFailure(); ++round) {
    simulation.clients.read(pod.process(cell(2).back()), Epoch(0), {0}, [=](const auto& answers) {
      EXPECT_EQ(answers.outcomes[0], pod::Outcome::kDecided) << "in round " << round;
    });
    const auto cut =
        pod.wire.cut(around({cell(1).front()}, {.memory = false, .spares_signals = true}));
    run_for(harness.plan.tuning.timeout * 5);
    pod.wire.heal(cut);
    run_for(harness.plan.tuning.timeout * 2);
  }
}

TEST_F(CellWithoutConnections, LosesItsVisitorOnceItTakesThemAgain) {
  const auto cut = pod.wire.cut(around(cell(0), {.memory = false, .spares_signals = true}));
  EXPECT_TRUE(reads_first_shard(cell(2).back(), 2s));
  pod.wire.heal(cut);
  for (int call = 0; call < 50; ++call) EXPECT_TRUE(reads_first_shard(cell(2).back(), 100ms));
  pod.hooks.posting = [&](ServerId process, ServerId memory, const memory::Request&) {
    EXPECT_EQ(harness.layout.cell_of(process), harness.layout.cell_of(memory));
  };
  run_for(1s);
}

// Mail goes backwards round the ring, and cell 1 can send none to cell 0.
class BrokenRing : public CellWithoutConnections {
 protected:
  struct Call {
    uint32_t from_cell, to_cell;
  };

  explicit BrokenRing(uint32_t cells = 3) : CellWithoutConnections(cells) {
    close(0);
    close(1);
    pod.wire.cut(around(cell(1), {.messages = false, .only_from = cell(0)}));
  }
  size_t unanswered_of(const std::vector<Call>& calls) {
    const auto open = std::make_shared<size_t>(calls.size());
    for (const auto [from, to] : calls) {
      const uint32_t shard = harness.layout.shard_at(harness.layout.groups_in(CellId(to))[0], 0);
      simulation.clients.read(
          pod.process(cell(from).back()), Epoch(0), {shard},
          [=](const auto& answers) { *open -= answers.outcomes[0] == pod::Outcome::kDecided; });
    }
    run_for(250ms);
    return *open;
  }
  // The first call has taken its place before the others begin.
  void expect_answers_to(const std::vector<Call>& calls) {
    for (int round = 0; round < 8; ++round) unanswered_of({calls.front()});
    for (int round = 0; round < 24; ++round) unanswered_of(calls);
    for (int round = 0; round < 24; ++round) ASSERT_EQ(unanswered_of(calls), 0) << round;
  }
  // For five rounds on end.
  bool all_come_to_read() {
    std::vector<uint32_t> shards;
    for (uint32_t id = 0; id < harness.layout.cells(); ++id)
      shards.push_back(harness.layout.shard_at(harness.layout.groups_in(CellId(id))[0], 0));
    int answered = 0;
    for (int round = 0; round < 32 && answered < 5; ++round)
      answered = unanswered_in_a_round(shards) ? 0 : answered + 1;
    return answered == 5;
  }
  void expect_all_to_read_through_restarts_in(uint32_t id) {
    EXPECT_TRUE(all_come_to_read());
    for (const ServerId leader : {cell(id)[0], cell(id)[1]}) {
      crash({leader});
      EXPECT_TRUE(all_come_to_read()) << "without " << leader.value;
      pod.process(leader).start();
      EXPECT_TRUE(all_come_to_read()) << "with " << leader.value;
    }
  }
};

TEST_F(BrokenRing, LeavesEveryCellAWayToEveryOther) { expect_all_to_read({0, 8, 16}); }

TEST_F(BrokenRing, LeavesAWayOutOfACellThatNobodyAsks) {
  expect_answers_to({{0, 2}, {1, 0}, {1, 2}});
}

// While it is down, its places go to a second visitor. Then each keeps only some of the spare ones.
TEST_F(BrokenRing, LeavesEveryCellAWayAfterALeaderHasRestarted) {
  expect_all_to_read_through_restarts_in(2);
}

class LongBrokenRing : public BrokenRing {
 protected:
  LongBrokenRing() : BrokenRing(4) {}
};

TEST_F(LongBrokenRing, HandsACallOnFromVisitorToVisitor) {
  close(2);
  expect_answers_to({{0, 3}, {3, 2}, {2, 1}, {1, 3}});
}

// tests/defects/ring-broken-twice-leaves-no-way
using DISABLED_RingBrokenTwice = LongBrokenRing;

TEST_F(DISABLED_RingBrokenTwice, LeavesAWayAcrossIt) {
  close(2);
  pod.wire.cut(around(cell(3), {.messages = false, .only_from = cell(2)}));
  expect_answers_to({{0, 3}, {3, 0}, {1, 2}, {2, 1}, {0, 2}});
}

// tests/defects/restart-in-a-broken-ring-leaves-a-cell-unreached
using DISABLED_RestartInLongBrokenRing = LongBrokenRing;

TEST_F(DISABLED_RestartInLongBrokenRing, LeavesEveryCellAWay) {
  close(2);
  close(3);
  expect_all_to_read_through_restarts_in(2);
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

TEST_F(Patrol, ProposalsThatOutliveTheirCallsLeaveAHelperRoomForCalls) {
  const ServerId asker = cell(2).back();
  const ServerId helper = cell(1).front();
  const auto referral = [](uint64_t id, GroupId group, pod::Request request, bool is_orphan) {
    const Bytes query = encode(pod::Item(pod::Query{pod::QueryId(id), group, std::move(request)}));
    return encode(pod::Item(pod::Referral{.query = query, .is_orphan = is_orphan}));
  };
  for (const ServerId id : cell(0)) pod.memories[id.value].pause();
  crash(cell(0));
  run_for(500ms);
  Bytes message;
  for (uint64_t id = 2; id < 40'000; ++id)
    message += referral(id, GroupId(0), pod::ProposeRequest{}, true);
  message += referral(1, harness.layout.groups_in(CellId(1)).front(), pod::ReadRequest{}, false);
  bool is_answered = false;
  pod.hooks.sending = [&](Traffic, ServerId from, ServerId, ByteView sent) {
    for (const auto& response : items_in<pod::Response>(sent))
      is_answered |= from == helper && response.id == pod::QueryId(1);
  };
  pod.process(helper).receive(asker, message);
  run_for(100ms);
  EXPECT_TRUE(is_answered);
}

TEST_F(Patrol, AFormerLeaderSaysWhoLeadsNow) {
  const ServerId asker = cell(2).back();
  const ServerId former = cell(0).back();
  bool is_told = false;
  pod.hooks.sending = [&](Traffic, ServerId from, ServerId to, ByteView message) {
    const auto item = decode<pod::Item>(message);
    const auto* signal = item ? std::get_if<pod::Signal>(&*item) : nullptr;
    is_told |= from == former && to == asker && signal && signal->routes.size() == 1 &&
               consensus::proposer_of(signal->routes[0].ballot) == cell(0).front();
  };
  pod.process(former).receive(asker, encode(pod::Item(pod::Query{.request = pod::ReadRequest{}})));
  run_for(1ms);
  EXPECT_TRUE(is_told);
}

}  // namespace
}  // namespace tenure::sim
