// The dead lose their shards, and the living keep theirs, whatever has happened to the network.

#include <gmock/gmock.h>

#include "sim/cells_of_eight.h"

namespace tenure::sim {
namespace {

class Judgements : public CellsOfEight {
 protected:
  using CellsOfEight::CellsOfEight;

  std::vector<int32_t> primaries() const {
    std::vector<int32_t> all;
    for (GroupId group; group.value < harness.layout.groups(); ++group) {
      for (const auto value : simulation.auditor.values_in_force(group))
        all.push_back(value.primary);
    }
    return all;
  }
  std::set<int32_t> losers_within(Duration length) {
    const std::vector<int32_t> before = primaries();
    run_for(length);
    const std::vector<int32_t> after = primaries();
    std::set<int32_t> losers;
    for (size_t shard = 0; shard < before.size(); ++shard) {
      if (before[shard] != after[shard]) losers.insert(before[shard]);
    }
    return losers;
  }
  int verdicts_within(Duration length) {
    const auto count = std::make_shared<int>();
    pod.hooks.verdict = [count](const pod::Report&) { ++*count; };
    run_for(length);
    return *count;
  }
};

// Every third server, from the first parameter on, is cut off for so many milliseconds. They reach
// three memories in two of the cells, and so condemn all the others.
class ReturningRack : public Judgements,
                      public testing::WithParamInterface<std::tuple<int, int>> {};
INSTANTIATE_TEST_SUITE_P(OfAThird, ReturningRack,
                         testing::Combine(testing::Range(0, 3),
                                          testing::Values(81, 103, 136, 300, 397, 700, 1000,
                                                          1464)));

TEST_P(ReturningRack, CostsTheOtherServersNoShard) {
  const auto [first, length_ms] = GetParam();
  Servers cut_off;
  for (uint32_t id = first; id < harness.layout.servers(); id += 3) cut_off.emplace_back(id);
  const auto cut = pod.wire.cut(around(cut_off, {}));
  run_for(1ms * length_ms);
  pod.wire.heal(cut);
  std::set<int32_t> losers = losers_within(2s);
  for (const ServerId id : cut_off) losers.erase(static_cast<int32_t>(id.value));
  EXPECT_THAT(losers, testing::IsEmpty());
}

TEST_F(Judgements, ReachADeadCellOnASlowNetwork) {
  for (const ServerId id : cell(1)) pod.wire.slow(id, harness.plan.tuning.timeout / 3);
  for (const ServerId id : cell(2)) pod.wire.slow(id, harness.plan.tuning.timeout / 3);
  run_for(2s);
  for (const ServerId id : cell(0)) pod.memory(id).die(Death::kKilled);
  crash(cell(0));
  ASSERT_TRUE(has_dead_primary(1));
  run_for(2s);
  EXPECT_FALSE(has_dead_primary(1));
  EXPECT_FALSE(has_dead_primary(2));
}

TEST_F(Judgements, OfACutLeaderOnAnotherCellEnd) {
  pod.wire.cut(around({cell(1).front()}, {.memory = false}));
  run_for(1s);
  pod.wire.cut(around({cell(0).back()}, {.messages = false}));
  run_for(2s);
  const size_t verdicts = status_of(simulation, 5s).verdicts.size();
  EXPECT_LE(verdicts, 2);
  EXPECT_EQ(status_of(simulation, 5s).verdicts.size(), verdicts);
}

class BlockedDatagrams : public Judgements, public testing::WithParamInterface<uint32_t> {
 protected:
  BlockedDatagrams() : Judgements(GetParam()) {
    for (uint32_t id = 0; id < GetParam(); ++id)
      pod.wire.cut(around(cell(id), {.memory = false, .spares_connections = true}));
    EXPECT_THAT(losers_within(1s), testing::IsEmpty());
  }

  void expect_failover_of(const Servers& victims) {
    crash(victims);
    EXPECT_EQ(losers_within(2s).size(), victims.size());
    for (uint32_t id = 0; id < GetParam(); ++id)
      EXPECT_FALSE(has_dead_primary(id)) << "cell " << id;
  }
};
INSTANTIATE_TEST_SUITE_P(BetweenCells, BlockedDatagrams, testing::Values(4, 10));

TEST_P(BlockedDatagrams, KeepNoVerdictFromAnyCell) { expect_failover_of({cell(0).back()}); }

TEST_P(BlockedDatagrams, KeepNoVerdictFromAnyCellIfAllLeadersDie) {
  Servers leaders;
  for (uint32_t id = 0; id < GetParam(); ++id) leaders.push_back(cell(id).front());
  expect_failover_of(leaders);
}

// A board has too few places for the leaders of all other cells, and nothing else tells them.
class NoMessageBetweenCells : public Judgements, public testing::WithParamInterface<uint32_t> {
 protected:
  NoMessageBetweenCells() : Judgements(GetParam()) {}
};
INSTANTIATE_TEST_SUITE_P(OfCells, NoMessageBetweenCells, testing::Values(4, 7, 12));

TEST_P(NoMessageBetweenCells, KeepsNoVerdictFromAnyCell) {
  for (uint32_t id = 0; id < GetParam(); ++id) pod.wire.cut(around(cell(id), {.memory = false}));
  EXPECT_THAT(losers_within(1s), testing::IsEmpty());
  crash({cell(0).back()});
  EXPECT_THAT(losers_within(10s), testing::ElementsAre(cell(0).back().value));
  for (uint32_t id = 0; id < GetParam(); ++id) EXPECT_FALSE(has_dead_primary(id)) << "cell " << id;
}

TEST_F(Judgements, ComeThoughEveryMemoryAnswersLaterThanTheTimeout) {
  for (const ServerId id : pod.servers()) pod.wire.slow(id, harness.plan.tuning.timeout * 5 / 4);
  EXPECT_THAT(losers_within(5s), testing::IsEmpty());
  crash({cell(0).back()});
  EXPECT_THAT(losers_within(5s), testing::ElementsAre(cell(0).back().value));
  for (uint32_t id = 0; id < 3; ++id) EXPECT_FALSE(has_dead_primary(id)) << "cell " << id;
}

using DarkCellAmongLateMemories = Judgements;

TEST_F(DarkCellAmongLateMemories, LosesItsShards) {
  for (const ServerId id : pod.servers()) pod.wire.slow(id, harness.plan.tuning.timeout * 2 / 3);
  EXPECT_EQ(verdicts_within(2s), 0);
  for (const ServerId id : cell(0)) pod.memory(id).die(Death::kKilled);
  crash(cell(0));
  EXPECT_EQ(losers_within(4s).size(), kServersInCell);
  EXPECT_FALSE(has_dead_primary(1));
  EXPECT_FALSE(has_dead_primary(2));
}

TEST_F(DarkCellAmongLateMemories, IsToldFromOneThatIsOnlyCutFromItsJudge) {
  for (const ServerId id : pod.servers()) pod.wire.slow(id, harness.plan.tuning.timeout * 2 / 3);
  run_for(2s);
  pod.wire.cut(around(cell(0), {.only_from = cell(1)}));
  EXPECT_EQ(verdicts_within(8s), 0);
}

// Its only judge goes on hearing it after the first probe that it has ignored.
class CellThatGoesDark : public Judgements, public testing::WithParamInterface<int> {
 protected:
  CellThatGoesDark() : Judgements(2) {}
};
INSTANTIATE_TEST_SUITE_P(MsAfterItsProbesAreLost, CellThatGoesDark, testing::Values(40, 60, 300));

TEST_P(CellThatGoesDark, LosesItsShardsWithinAFewTimeouts) {
  pod.wire.cut(around(cell(1), {.memory = false, .one_way = true}));
  run_for(1ms * GetParam());
  for (const ServerId id : cell(0)) pod.memory(id).die(Death::kKilled);
  crash(cell(0));
  run_for(harness.plan.tuning.timeout * 4);
  EXPECT_FALSE(has_dead_primary(1));
}

// Nothing passes between the first cell and the last, and the second reaches both.
class CutBetweenTwoCells : public Judgements, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(AtMs, CutBetweenTwoCells, testing::Range(0, 170, 21));

TEST_P(CutBetweenTwoCells, CostsNoHealthyServerAShardThoughALeaderStops) {
  run_for(1ms * GetParam());
  pod.wire.cut(around(cell(0), {.only_from = cell(2)}));
  EXPECT_THAT(losers_within(2s + 1ms * GetParam()), testing::IsEmpty());
  pod.process(cell(0).front()).pause();
  EXPECT_THAT(losers_within(2s), testing::ElementsAre(cell(0).front().value));
}

TEST_F(Judgements, AreLeftToTheFirstInRankWhoStillPulses) {
  const Servers mates = cell(1);
  std::set<ServerId> judges;
  pod.hooks.verdict = [&](const pod::Report& verdict) { judges.insert(verdict.judge); };
  crash({mates[0], mates[1], mates[4]});
  EXPECT_THAT(losers_within(200ms),
              testing::ElementsAre(mates[0].value, mates[1].value, mates[4].value));
  EXPECT_THAT(judges, testing::ElementsAre(mates[2]));
}

TEST_F(Judgements, FallToTheNextInRankInTimeIfTheFirstDiesBeforeItsVerdict) {
  const Servers mates = cell(1);
  const Duration timeout = harness.plan.tuning.timeout;
  crash({mates[0]});
  run_for(timeout / 2);
  crash({mates[1]});
  EXPECT_THAT(losers_within(timeout), testing::Contains(mates[0].value));
}

TEST_F(Judgements, OfARescuerWaitForTheOnlyMemoryOnWhichAServerPulses) {
  Servers mates = cell(1);
  const ServerId lonely = mates.back();
  mates.pop_back();
  pod.wire.cut(around({lonely}, {.messages = false, .only_from = mates}));
  run_for(1s);
  for (Duration delay = 3ms; delay < 20ms; delay += 1ms) {
    pod.wire.slow(lonely, delay);
    const auto cut = pod.wire.cut(around(cell(1), {.memory = false, .spares_connections = true}));
    EXPECT_THAT(losers_within(200ms), testing::IsEmpty());
    pod.wire.heal(cut);
    run_for(517ms);
  }
}

// Its answers come too late for a verdict to wait for them, at every phase of the beat.
TEST_F(Judgements, OfARescuerFollowAServerOnALateMemory) {
  Servers mates = cell(1);
  const ServerId lonely = mates.back();
  mates.pop_back();
  pod.wire.cut(around({lonely}, {.messages = false, .only_from = mates}));
  run_for(1s);
  for (int phase = 0; phase < 10; ++phase) {
    pod.wire.slow(lonely, 15ms);
    run_for(500ms);
    pod.wire.slow(lonely, 16ms);
    const auto cut = pod.wire.cut(around(cell(1), {.memory = false, .spares_connections = true}));
    EXPECT_THAT(losers_within(200ms), testing::IsEmpty()) << phase;
    pod.wire.heal(cut);
    run_for(511ms);
  }
}

TEST_F(Judgements, GiveAStuckProcessNoShard) {
  const ServerId stuck = cell(1).back();
  const auto shards = [&] { return std::ranges::count(primaries(), int32_t(stuck.value)); };
  const auto before = shards();
  pod.process(stuck).hang();
  run_for(200ms);
  const Servers victims = cell(0);
  crash({victims.begin() + 1, victims.end()});
  EXPECT_EQ(losers_within(400ms).size(), victims.size() - 1);
  EXPECT_EQ(shards(), before);
}

TEST(StuckProcess, GainsNoShardAsItsLastCandidateUntilItStepsAgain) {
  Plan plan = calm_plan(1, 8, 5, 64);
  plan.shape.candidates = 2;
  plan.load = {};
  Simulation simulation(plan);
  Scheduler& scheduler = simulation.harness.scheduler;
  const ServerId stuck(7);
  const auto shards = [&] {
    ptrdiff_t count = 0;
    for (GroupId group; group.value < simulation.harness.layout.groups(); ++group) {
      count += std::ranges::count(simulation.auditor.values_in_force(group), int32_t(stuck.value),
                                  &ownership::Value::primary);
    }
    return count;
  };
  scheduler.run_for(1s);
  const ptrdiff_t before = shards();
  simulation.pod.process(stuck).hang();
  scheduler.run_for(200ms);
  for (ServerId id(1); id < stuck; ++id) simulation.pod.process(id).crash();
  scheduler.run_for(600ms);
  EXPECT_EQ(shards(), before);
  simulation.pod.process(stuck).unhang();
  scheduler.run_for(100ms);
  EXPECT_GT(shards(), before);
  EXPECT_FALSE(simulation.harness.failure());
}

TEST_F(Judgements, SpareAServerThatOnlyOtherCellsHear) {
  Servers mates = cell(1);
  const ServerId cut_off = mates.back();
  mates.pop_back();
  pod.wire.cut(around({cut_off}, {.only_from = mates}));
  EXPECT_THAT(losers_within(5s), testing::IsEmpty());
  EXPECT_EQ(status_of(simulation, 2s).verdicts.size(), 0);
  crash({cut_off});
  run_for(harness.plan.tuning.timeout * 5);
  for (uint32_t id = 0; id < 3; ++id) EXPECT_FALSE(has_dead_primary(id)) << "cell " << id;
}

// So many servers of the second cell hear only each other, though what they send arrives. The
// second parameter says whether datagrams between cells are blocked too.
class DeafServers : public Judgements, public testing::WithParamInterface<std::tuple<int, bool>> {};
INSTANTIATE_TEST_SUITE_P(Of, DeafServers,
                         testing::Combine(testing::Values(1, 2, 3, 8), testing::Bool()));

TEST_P(DeafServers, AreNotCondemnedAgainAndAgain) {
  const auto [count, blocks_datagrams] = GetParam();
  for (uint32_t id = 0; blocks_datagrams && id < 3; ++id)
    pod.wire.cut(around(cell(id), {.memory = false, .spares_connections = true}));
  Servers others = pod.servers();
  const auto end = others.begin() + ptrdiff_t{2} * kServersInCell;
  others.erase(end - count, end);
  const auto cut = pod.wire.cut(around(others, {.one_way = true}));
  run_for(4s);
  EXPECT_EQ(verdicts_within(6s), 0);

  pod.wire.heal(cut);
  run_for(3s);
  for (const pod::Death& verdict : status_of(simulation, 2s).verdicts)
    EXPECT_TRUE(verdict.was_undone) << verdict.server.value;
}

class CutFromSome : public Judgements, public testing::WithParamInterface<int> {
 protected:
  CutFromSome() : Judgements(4) { run_for(1ms * GetParam()); }
};
INSTANTIATE_TEST_SUITE_P(AtMs, CutFromSome, testing::Range(0, 170, 43));

TEST_P(CutFromSome, SparesAServerThatNeitherItsCellNorTheNextHears) {
  Servers others = cell(1);
  const ServerId hidden = others.back();
  others.pop_back();
  std::ranges::copy(cell(2), std::back_inserter(others));
  pod.wire.cut(around({hidden}, {.only_from = others}));
  EXPECT_EQ(verdicts_within(3s), 0);
}

// Only the leader's own followers can tell it that the other cell lives.
class LeaderCutFromTheOnlyOtherCell : public Judgements,
                                      public testing::WithParamInterface<std::tuple<int, int>> {
 protected:
  LeaderCutFromTheOnlyOtherCell() : Judgements(std::get<0>(GetParam())) {
    for (int dead = 2; dead < std::get<0>(GetParam()); ++dead) {
      for (const ServerId id : cell(dead)) pod.memory(id).die(Death::kKilled);
      crash(cell(dead));
    }
    run_for(2s + 1ms * std::get<1>(GetParam()));
  }
};
INSTANTIATE_TEST_SUITE_P(OfCellsAtMs, LeaderCutFromTheOnlyOtherCell,
                         testing::Combine(testing::Values(2, 3), testing::Range(0, 170, 43)));

TEST_P(LeaderCutFromTheOnlyOtherCell, CondemnsNobody) {
  pod.wire.cut(around(cell(0), {.only_from = {cell(1).front()}}));
  EXPECT_EQ(verdicts_within(3s), 0);
}

class TwoBlindCells : public Judgements {
 protected:
  TwoBlindCells() : Judgements(2) {}
};

TEST_F(TwoBlindCells, StillReportOnTheMapsLog) {
  for (const ServerId id : pod.servers()) {
    if (id != cell(0).back() && id != cell(1).back()) pod.memory(id).die(Death::kKilled);
  }
  run_for(5s);
  EXPECT_TRUE(status_of(simulation, 5s).map);
}

// In arcs of three cells, the hub of the second is the first.
class HiddenServer : public Judgements {
 protected:
  HiddenServer() : Judgements(17) {}
};
using DISABLED_ServerHiddenFromItsHub = HiddenServer;

TEST_F(DISABLED_ServerHiddenFromItsHub, IsSpared) {
  Servers others = cell(1);
  const ServerId hidden = others.back();
  others.pop_back();
  for (const uint32_t id : {0, 2}) std::ranges::copy(cell(id), std::back_inserter(others));
  pod.wire.cut(around({hidden}, {.only_from = others}));
  EXPECT_EQ(verdicts_within(3s), 0);
}

class CellBehindACut : public Judgements, public testing::WithParamInterface<int> {
 protected:
  CellBehindACut() {
    pod.wire.cut(around(cell(0), {.only_from = cell(1)}));
    EXPECT_EQ(verdicts_within(2s + 1ms * GetParam()), 0);
  }
};
INSTANTIATE_TEST_SUITE_P(AtMs, CellBehindACut, testing::Range(0, 1200, 97));

TEST_P(CellBehindACut, KeepsItsShardsThoughTheLeaderThatHearsItStops) {
  pod.process(cell(2).front()).pause();
  EXPECT_THAT(losers_within(2s), testing::ElementsAre(cell(2).front().value));
}

TEST_P(CellBehindACut, KeepsItsShardsThoughItsJudgeStandsStill) {
  pod.process(cell(1).front()).pause();
  run_for(harness.plan.tuning.timeout * 4);
  pod.process(cell(1).front()).resume();
  for (const int32_t loser : losers_within(2s)) EXPECT_GE(loser, kServersInCell);
}

TEST_P(CellBehindACut, LosesItsShardsWithinAFewTimeoutsOfGoingDark) {
  for (const ServerId id : cell(0)) pod.memory(id).die(Death::kKilled);
  crash(cell(0));
  run_for(harness.plan.tuning.timeout * 6);
  for (uint32_t id = 1; id < 3; ++id) EXPECT_FALSE(has_dead_primary(id)) << "cell " << id;
}

}  // namespace
}  // namespace tenure::sim
