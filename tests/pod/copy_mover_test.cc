#include "pod/deciding/copy_mover.h"

#include <gmock/gmock.h>

#include "pod/deciding/rulings.h"
#include "pod/map_records.h"
#include "pod/shapes.h"

namespace tenure::pod {
namespace {

using ownership::ServerList;
using testing::Contains;
using testing::Each;
using testing::Le;
using testing::Not;

// One group of three drawn homes to a shard. Server i stands in rack i % 6, and rack 5 is retired.
class CopyMoverTest : public testing::Test {
 protected:
  static constexpr GroupId kGroup{0};
  static constexpr ServerId kLeaver{5};

  static Layout make_layout(uint32_t shards, uint32_t zones = 1) {
    Shape shape = shape_of(24);
    shape.shards = shards;
    shape.groups = 1;
    shape.candidates = 3;
    shape.candidate_seed = 7;
    for (ServerId id; id.value < 24; ++id) shape.labels.set(id, {ZoneId(id.value % zones)});
    return Layout::make(shape).value();
  }
  void start(Layout first) {
    layout = std::move(first);
    table = ownership::Table(layout.shards_in(kGroup), layout.draw_of(kGroup));
    table.apply(ownership::Change(ownership::Seal{Epoch(1)}));
  }
  void SetUp() override { start(layout); }

  void change_map(const std::function<void(PodMap&)>& change) {
    PodMap map = layout.map();
    change(map);
    ++map.version;
    std::erase_if(map.map_replicas, [&](ServerId id) { return map.is_removed(id); });
    layout = layout.with(map).value();
    while (const auto record = next_record_from(layout, kGroup, table)) table.apply(*record);
  }
  void stand_rack(Standing standing) {
    change_map([&](PodMap& map) {
      map.leaving_with_copies.clear();
      for (ServerId id = kLeaver; id.value < 24; id.value += 6) {
        map.servers[id.value].standing = standing;
        if (standing == Standing::kLeaving) map.leaving_with_copies.push_back(id);
      }
    });
  }
  void run_epochs(int count) {
    for (; count > 0; --count) {
      table.apply(ownership::Change(ownership::Seal{table.settled() + 1}));
      for (bool goes_on = true; goes_on;) {
        const auto record = mover.next_record(lives);
        ASSERT_TRUE(!record || table.apply(encode(*record)));
        goes_on = record || mover.is_busy();
      }
    }
  }
  // As primaries do, once every home stays.
  void fill() {
    std::vector<ownership::NewSet> sets;
    for (uint32_t index = 0; index < table.size(); ++index) {
      if (table.homes_of(index) != table.set_of(index).servers)
        sets.push_back({index, table.homes_of(index)});
    }
    table.apply(ownership::Change(sets));
  }
  // By server, of all homes or of those that their sets lack.
  std::vector<uint32_t> count_homes(bool only_unfilled = false) const {
    std::vector<uint32_t> counts(24);
    for (uint32_t index = 0; index < table.size(); ++index) {
      for (const ServerId id : table.homes_of(index))
        counts[id.value] +=
            !only_unfilled || !table.allows({index, {static_cast<int32_t>(id.value)}});
    }
    return counts;
  }
  void retire_rack() {
    stand_rack(Standing::kLeaving);
    for (int round = 0; round == 0 || mover.moves() != CopyMoves(); ++round) {
      ASSERT_LT(round, 1000);
      fill();
      run_epochs(2);
      ASSERT_THAT(count_homes(/*only_unfilled=*/true), Each(Le(tuning.max_fills)));
    }
    fill();
  }
  void expect_three_apart(auto domain_of) {
    for (uint32_t index = 0; index < table.size(); ++index) {
      std::set<uint32_t> domains;
      for (const ServerId id : table.homes_of(index)) {
        ASSERT_TRUE(layout.map().stays(id)) << index;
        domains.insert(domain_of(id).value);
      }
      ASSERT_EQ(domains.size(), 3) << index;
    }
  }
  ownership::LastCopies what_removal_waits_for() const {
    GroupStatus status;
    Rulings(layout, tuning, kGroup, table).report({}, {lives}, status);
    return status.last_copies;
  }
  uint32_t index_with(ServerId id) const {
    uint32_t index = 0;
    while (!std::ranges::count(table.homes_of(index), id)) ++index;
    return index;
  }

  Layout layout = make_layout(600);
  Tuning tuning{.max_fills = 8};
  ownership::Table table{0};
  std::vector<ownership::Life> lives = std::vector(24, ownership::Life::kAlive);
  uint64_t effort = 0;
  CopyMover mover{layout, tuning, table, effort};
};

TEST_F(CopyMoverTest, APodThatHasLostNoServerCostsNoPass) {
  run_epochs(3);
  EXPECT_EQ(mover.moves(), CopyMoves());
  EXPECT_EQ(effort, 0);
}

TEST_F(CopyMoverTest, ARacksHomesGoEvenlyToOtherRacksAFewAtATime) {
  start(make_layout(3 * CopyMover::kRowsInSlice));
  tuning.max_fills = 40;
  retire_rack();
  expect_three_apart([&](ServerId id) { return layout.rack_of(id); });
  std::vector<uint32_t> loads = count_homes();
  std::erase(loads, 0);
  EXPECT_LE(std::ranges::max(loads) - std::ranges::min(loads), 20) << "of about 1,843";
  const uint64_t spent = effort;
  run_epochs(20);
  EXPECT_EQ(effort, spent);
}

TEST_F(CopyMoverTest, AHomeStaysInItsZoneAndHeavierServersGetMore) {
  start(make_layout(1200, 3));
  change_map([](PodMap& map) { map.labels.set(ServerId(2), {ZoneId(2), 3}); });
  retire_rack();
  expect_three_apart([&](ServerId id) { return layout.zone_of(id); });
  EXPECT_EQ(count_homes()[2], 600);
  EXPECT_EQ(count_homes()[8], 200);
}

TEST_F(CopyMoverTest, AServerThatIsDownOrDrainedGetsNoHomeThatAnotherCouldTake) {
  change_map([](PodMap& map) { map.servers[0].standing = Standing::kDrained; });
  lives[1] = ownership::Life::kDead;
  const std::vector<uint32_t> before = count_homes();
  retire_rack();
  EXPECT_EQ(count_homes()[0], before[0]);
  EXPECT_EQ(count_homes()[1], before[1]);
}

TEST_F(CopyMoverTest, NoSetChangesAndTheRemovalWaitsWhileNothingIsFilled) {
  const uint32_t index = index_with(kLeaver);
  const ownership::CandidateSet before = table.set_of(index);
  const std::vector<uint32_t> loads = count_homes();
  stand_rack(Standing::kLeaving);
  EXPECT_FALSE(mover.moves());
  run_epochs(20);
  EXPECT_EQ(table.set_of(index), before);
  EXPECT_EQ(what_removal_waits_for().thin.count, loads[5] + loads[11] + loads[17] + loads[23]);
  EXPECT_THAT(table.homes_of(what_removal_waits_for().thin.first),
              Contains(what_removal_waits_for().unfilled_home));
  EXPECT_THAT(count_homes(/*only_unfilled=*/true), Each(Le(tuning.max_fills)));
}

TEST_F(CopyMoverTest, TheRemovalWaitsForALoneMemberThoughTheLeaverIsNoLongerAHome) {
  retire_rack();
  const ServerList homes = table.homes_of(0);
  table.apply(ownership::Change(std::vector<ownership::NewSet>{{0, {homes[0]}}}));
  EXPECT_EQ(what_removal_waits_for().thin.count, 1);
  table.apply(ownership::Change(std::vector<ownership::NewSet>{{0, {homes[0], homes[1]}}}));
  run_epochs(20);
  EXPECT_EQ(what_removal_waits_for().thin.count, 0);
}

TEST_F(CopyMoverTest, ACopyThatThePrimaryHasAddedElsewhereBecomesTheHome) {
  const uint32_t index = index_with(kLeaver);
  ServerList set = table.homes_of(index);
  ServerId added;
  while (std::ranges::count(set, added)) ++added;
  set.push_back(added);
  table.apply(ownership::Change(std::vector<ownership::NewSet>{{index, set}}));
  stand_rack(Standing::kLeaving);
  run_epochs(1);
  EXPECT_THAT(table.homes_of(index), Contains(added));
}

TEST_F(CopyMoverTest, ARemovedServerLeavesEverySetThatHasAnotherAndEndsNoDoubt) {
  table.apply(ownership::Change(
      std::vector<ownership::NewSet>{{0, {kLeaver}}, {1, {kLeaver, ServerId(11), ServerId(0)}}}));
  write_off(layout, kGroup, table, Epoch(5));
  stand_rack(Standing::kRemoved);
  run_epochs(2);
  EXPECT_EQ(table.set_of(0).servers, ServerList{kLeaver});
  EXPECT_EQ(table.set_of(1).servers, ServerList{ServerId(0)});
  EXPECT_EQ(mover.moves()->sets_with_removed, 0);
  for (uint32_t index = 1; index < table.size(); ++index) {
    ASSERT_THAT(table.set_of(index).servers, Not(Contains(kLeaver)));
    ASSERT_TRUE(table.is_in_doubt(index));
    ASSERT_EQ(table.is_primarys(index), index == 1);
  }
}

TEST_F(CopyMoverTest, AShardInDoubtWithNoMemberLeftGetsNoHomesUntilItIsReset) {
  const uint32_t index = index_with(kLeaver);
  const ServerList before = table.homes_of(index);
  tuning.max_fills = 1000;
  table.apply(ownership::Change(std::vector<ownership::NewSet>{{index, {kLeaver}}}));
  write_off(layout, kGroup, table, Epoch(5));
  stand_rack(Standing::kRemoved);
  run_epochs(20);
  EXPECT_EQ(table.homes_of(index), before);
  EXPECT_EQ(mover.moves()->without_members, (ownership::Tally{1, table.draw().shard_of(index)}));
  table.apply(ownership::Change(ownership::EndedDoubts{{index}}));
  run_epochs(20);
  EXPECT_EQ(table.homes_of(index), before) << "an operator's trust in that set finds no data";

  ServerId found;
  while (std::ranges::count(before, found) > 0) ++found;
  table.apply(ownership::Change(ownership::OperatorSets{.resets = {{index, found}}}));
  run_epochs(20);
  EXPECT_THAT(table.homes_of(index), testing::AllOf(Contains(found), Not(Contains(kLeaver))));
}

TEST_F(CopyMoverTest, ShardsThatAreAddedLaterAreBornWithAllTheirCopies) {
  retire_rack();
  stand_rack(Standing::kRemoved);
  change_map([](PodMap& map) { map.shards = 40'000; });
  ASSERT_EQ(table.size(), 40'000);
  expect_three_apart([&](ServerId id) { return layout.rack_of(id); });
  EXPECT_THAT(count_homes(/*only_unfilled=*/true), Each(0));
}

TEST_F(CopyMoverTest, ShardsThatALossMayHaveTakenGetNoServerThatTheyNeverHad) {
  stand_rack(Standing::kRemoved);
  write_off(layout, kGroup, table, Epoch(5));
  change_map([](PodMap& map) { map.shards = 700; });
  run_epochs(2);
  for (uint32_t index = 600; index < 700; ++index) {
    for (const ServerId id : table.set_of(index).servers) {
      ASSERT_TRUE(layout.map().stays(id));
      ASSERT_THAT(table.draw().of(index), Contains(id));
    }
  }
}

TEST_F(CopyMoverTest, ARetirementOutlastsTicketsAndNoOtherMap) {
  stand_rack(Standing::kLeaving);
  table.apply(ownership::Change(ownership::Retirement{{kLeaver}}));
  for (int ticket = 0; ticket < 2; ++ticket) {
    change_map([](PodMap& map) {
      map.last_tickets = {map.last_change_but_homes(), map.version + 1};
    });
    EXPECT_TRUE(table.roster().has_retired());
  }
  change_map([](PodMap&) {});
  EXPECT_FALSE(table.roster().has_retired());
}

}  // namespace
}  // namespace tenure::pod
