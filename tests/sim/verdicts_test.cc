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
class DISABLED_NoMessageBetweenCells : public Judgements {
 protected:
  DISABLED_NoMessageBetweenCells() : Judgements(4) {}
};

TEST_F(DISABLED_NoMessageBetweenCells, KeepsNoVerdictFromAnyCell) {
  for (uint32_t id = 0; id < 4; ++id) pod.wire.cut(around(cell(id), {.memory = false}));
  run_for(1s);
  crash({cell(0).back()});
  run_for(10s);
  for (uint32_t id = 0; id < 4; ++id) EXPECT_FALSE(has_dead_primary(id)) << "cell " << id;
}

}  // namespace
}  // namespace tenure::sim
