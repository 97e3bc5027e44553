#include "pod/map_records.h"

#include <gmock/gmock.h>

#include "ownership/shard_request.h"
#include "pod/deciding/answers.h"
#include "pod/shapes.h"

namespace tenure::pod {
namespace {

using testing::ElementsAre;

class MapRecords : public testing::Test {
 protected:
  static constexpr GroupId kGroup{1};

  void change_map(const std::function<void(PodMap&)>& change) {
    PodMap map = layout.map();
    change(map);
    ++map.version;
    layout = layout.with(map).value();
  }
  // As a map of format 2 had it, for the shard with index 2, and for one of another group.
  void list_in_map(ServerId server) {
    change_map([&](PodMap& map) {
      map.old_lists = {{2, {ServerId(7)}}, {layout.shard_at(kGroup, 2), {server}}};
    });
  }
  bool write_one(const Layout& by) {
    const auto record = next_record_from(by, kGroup, table);
    return record && table.apply(encode(*record)) && table.restore(table.snapshot());
  }
  void follow(const Layout& by) {
    for (int records = 0; write_one(by); ++records) ASSERT_LT(records, 10);
  }

  Layout layout = Layout::make(shape_of(8)).value();
  ownership::Table table{layout.shards_in(kGroup)};
};

TEST_F(MapRecords, APodThatHasNeverChangedNeedsNone) {
  EXPECT_FALSE(next_record_from(layout, kGroup, table));
  EXPECT_FALSE(lacks_old_lists(layout, table));
}

TEST_F(MapRecords, ASetOfFormat2MissesTheServersThatItHasDroppedFromItsList) {
  ownership::Snapshot of_format_2{.old_values = std::vector<ownership::Value>(table.size())};
  of_format_2.old_sets = {{}, {}, {2, {ServerId(1)}}};
  ASSERT_TRUE(table.restore(of_format_2));
  change_map([&](PodMap& map) {
    map.old_lists = {{layout.shard_at(kGroup, 2), {ServerId(0), ServerId(1), ServerId(2)}}};
  });
  follow(layout);
  EXPECT_EQ(table.set_of(2), of_format_2.old_sets[2]);
  EXPECT_THAT(table.homes_of(2), ElementsAre(ServerId(0), ServerId(1), ServerId(2)));
}

TEST_F(MapRecords, AnOldMapsListsComeBeforeAnythingElse) {
  list_in_map(ServerId(3));
  EXPECT_TRUE(lacks_old_lists(layout, table));
  ASSERT_TRUE(write_one(layout));
  EXPECT_THAT(table.chosen().servers_of(2), ElementsAre(ServerId(3)));
  EXPECT_TRUE(table.chosen().servers_of(0).empty());
  EXPECT_TRUE(lacks_old_lists(layout, table)) << "only the roster shows that they are all there";
  follow(layout);
  EXPECT_FALSE(lacks_old_lists(layout, table));
  change_map([](PodMap& map) { map.old_lists = {}; });
  follow(layout);
  EXPECT_THAT(table.chosen().servers_of(2), ElementsAre(ServerId(3)));
}

TEST_F(MapRecords, ALogOfFormat2WaitsForTheMapThatItNames) {
  list_in_map(ServerId(3));
  table.apply(ownership::Change(ownership::OldMapRecord{2}));
  EXPECT_FALSE(next_record_from(layout, kGroup, table));
  EXPECT_TRUE(lacks_old_lists(layout, table));
  list_in_map(ServerId(4));
  follow(layout);
  EXPECT_FALSE(lacks_old_lists(layout, table));
  EXPECT_THAT(table.chosen().servers_of(2), ElementsAre(ServerId(4)));
}

TEST_F(MapRecords, TheNewerOfTwoOldMapsHoldsWhicheverLeaderComesFirst) {
  list_in_map(ServerId(3));
  const Layout older = layout;
  list_in_map(ServerId(4));
  for (const auto& [first, second] : {std::pair(older, layout), {layout, older}}) {
    table = ownership::Table(layout.shards_in(kGroup));
    ASSERT_TRUE(write_one(first));
    follow(second);
    follow(first);
    EXPECT_THAT(table.chosen().servers_of(2), ElementsAre(ServerId(4)));
  }
}

TEST_F(MapRecords, AnOldMapsListTakesNoSetsPlace) {
  table.apply(ownership::Change(std::vector<ownership::NewSet>{{2, {ServerId(5)}}}));
  list_in_map(ServerId(3));
  follow(layout);
  EXPECT_THAT(table.chosen().servers_of(2), ElementsAre(ServerId(5)));
}

TEST_F(MapRecords, ALossBringsBackNoRemovedServerAndForgetsNoShardOrRetirement) {
  change_map([](PodMap& map) {
    map.shards += 800;
    map.servers[3].standing = Standing::kRemoved;
    map.servers[4].standing = Standing::kLeaving;
    std::erase(map.map_replicas, ServerId(3));
  });
  write_off(layout, kGroup, table, Epoch(70));
  ASSERT_TRUE(table.restore(table.snapshot()));
  EXPECT_TRUE(table.roster().is_removed(ServerId(3)));
  EXPECT_TRUE(table.roster().of(ServerId(4)).is_retired);
  EXPECT_EQ(table.values().size(), layout.shards_in(kGroup));
}

TEST_F(MapRecords, OldListsThatHaveBeenCopiedGoOnlyToALogFromBeforeThat) {
  const ownership::Table old = table;
  list_in_map(ServerId(3));
  follow(layout);
  change_map([](PodMap& map) { map.has_lists = true; });
  table.apply(ownership::Change(ownership::NewLists{layout.map().version, {{2, {ServerId(5)}}}}));
  change_map([](PodMap&) {});
  EXPECT_FALSE(lacks_old_lists(layout, table));
  follow(layout);
  EXPECT_THAT(table.chosen().servers_of(2), ElementsAre(ServerId(5)));
  table = old;
  write_off(layout, kGroup, table, Epoch(70));
  EXPECT_THAT(table.chosen().servers_of(2), ElementsAre(ServerId(3)));
}

TEST_F(MapRecords, AnOldListDoesNotUndoAnEviction) {
  list_in_map(ServerId(3));
  follow(layout);
  const uint64_t ticket = layout.map().version + 1;
  table.apply(ownership::Change(ownership::NewLists{ticket, {{2, {ServerId(3), ServerId(5)}}}}));
  table.apply(ownership::Change(
      ownership::Evictions{ServerId(3), {2}, ownership::Evictions::Kind::kLeave}));
  ASSERT_THAT(table.chosen().servers_of(2), ElementsAre(ServerId(5)));
  for (int maps = 0; maps < 3; ++maps) change_map([](PodMap&) {});
  follow(layout);
  EXPECT_THAT(table.chosen().servers_of(2), ElementsAre(ServerId(5)));
}

TEST_F(MapRecords, ALogOfFormat2HasLostTheListsThatTheMapHasDropped) {
  list_in_map(ServerId(3));
  table.apply(ownership::Change(ownership::OldMapRecord{1}));
  change_map([](PodMap& map) { map.has_lists = true; });
  EXPECT_FALSE(has_lost_old_lists(layout, table));
  change_map([](PodMap& map) { map.old_lists = {}; });
  EXPECT_TRUE(has_lost_old_lists(layout, table));
}

// Whether the record that adds the row is kept beyond a hole.
class LostGrowth : public MapRecords, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(MapRecords, LostGrowth, testing::Bool());

TEST_P(LostGrowth, ALostShardIsCreatedAgainInARowThatWasAddedAfterTheKeptLog) {
  const uint32_t added = table.size();
  change_map([](PodMap& map) { map.shards += 800; });
  if (GetParam())
    table.apply_after_hole(encode(ownership::Change(ownership::Growth{layout.shards_in(kGroup)})));
  write_off(layout, kGroup, table, Epoch(70));
  ASSERT_TRUE(table.restore(table.snapshot()));
  table.apply(ownership::Change(ownership::Seal{Epoch(71)}));
  const std::vector lives(8, ownership::Life::kAlive);
  const auto is_created = [&](uint32_t index, Epoch known_loss) {
    ownership::Turnover turnover(table, {.lives = lives}, nullptr, Epoch());
    turnover.take({.kind = ownership::ShardRequest::Kind::kCreate,
                   .index = index,
                   .id = ownership::RequestId(9),
                   .servers = {ServerId(6)},
                   .known_loss = known_loss});
    const auto births = turnover.births();
    return births && table.apply(encode(*births));
  };
  EXPECT_FALSE(is_created(added - 1, Epoch(70)));
  EXPECT_FALSE(is_created(added, Epoch()));
  EXPECT_TRUE(is_created(added, Epoch(70)));
  EXPECT_FALSE(is_created(added, Epoch(70)));
  ASSERT_TRUE(table.restore(table.snapshot()));
  EXPECT_THAT(table.candidates_of(added), ElementsAre(ServerId(6)));
  EXPECT_EQ(table.shard_count(), layout.shards_in(kGroup));
}

TEST_F(MapRecords, AShardThatALossAddsAgainHasNoMachineThatWasReplacedSince) {
  const uint32_t added = table.size();
  table.apply(ownership::Change(ownership::NewLists{1, {{added, {ServerId(3), ServerId(4)}}}}));
  change_map([](PodMap& map) { map.shards += 800; });
  change_map([](PodMap& map) { map.blank_machines = {{ServerId(3), map.version + 2}}; });
  write_off(layout, kGroup, table, Epoch(70));
  EXPECT_THAT(table.candidates_of(added), ElementsAre(ServerId(4)));
}

TEST_F(MapRecords, AnEvictionThatLayInAHoleIsMadeAgain) {
  change_map([](PodMap&) {});
  follow(layout);
  table.apply(ownership::Change(ownership::NewLists{1, {{0, {ServerId(3), ServerId(4)}}}}));
  change_map([](PodMap& map) { map.blank_machines = {{ServerId(3), map.version + 2}}; });
  table.apply_after_hole(encode(ownership::Change(roster_of(layout.map()))));
  write_off(layout, kGroup, table, Epoch(70));
  EXPECT_THAT(table.candidates_of(0), ElementsAre(ServerId(4)));
}

TEST_F(MapRecords, WithoutSetsALossWithholdsShardsOnlyOnceThePodHasLists) {
  Shape shape = shape_of(8);
  shape.keeps_sets = false;
  layout = Layout::make(shape).value();
  write_off(layout, kGroup, table, Epoch(70));
  EXPECT_FALSE(table.is_withheld(2));
  change_map([](PodMap& map) { map.has_lists = true; });
  write_off(layout, kGroup, table, Epoch(140));
  EXPECT_TRUE(table.is_withheld(2));
}

TEST_F(MapRecords, ADoubtOfFormat2IsReportedThoughItsShardHasAPrimary) {
  ownership::Seal seal{Epoch(71)};
  for (uint32_t index = 0; index < table.size(); ++index) seal.changes.push_back({index, {1}});
  table.write_off(Epoch(70), /*withholds_all=*/false);
  table.apply(seal);
  GroupStatus status{.id = kGroup};
  count_primaries(layout, table, status);
  EXPECT_EQ(status.shards_without_primary, 0);
  EXPECT_EQ(status.withheld, layout.shard_at(kGroup, 0));
}

TEST_F(MapRecords, AddedShardsAreInDoubtOnlyUntilTheWholeGroupHasBeenAnsweredFor) {
  const auto add_shard = [&] {
    change_map([&](PodMap& map) { map.shards += layout.groups(); });
    follow(layout);
    return table.size() - 1;
  };
  write_off(layout, kGroup, table, Epoch(70));
  EXPECT_TRUE(table.is_in_doubt(add_shard()));
  for (uint32_t index = 0; index < table.size(); ++index)
    table.apply(ownership::EndedDoubts{{index}});
  EXPECT_FALSE(table.is_in_doubt(add_shard()));

  Bytes of_format_3 = encode(ownership::Change(ownership::Growth{table.size() + 1, true}));
  of_format_3.pop_back();
  ASSERT_TRUE(table.apply(of_format_3));
  EXPECT_TRUE(table.is_in_doubt(table.size() - 1));
}

}  // namespace
}  // namespace tenure::pod
