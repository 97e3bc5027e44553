// Where a pod with zones puts its cells, its groups, its map and its candidates.

#include <gmock/gmock.h>

#include <map>
#include <random>
#include <set>

#include "pod/cells.h"
#include "pod/map/changes.h"
#include "pod/shapes.h"

namespace tenure::pod {
namespace {

using testing::HasSubstr;

// Zone after zone, each with three racks of its own.
Shape zoned_shape(const std::vector<uint32_t>& sizes, uint32_t replicas = 5) {
  Shape shape{.replicas = replicas};
  for (uint32_t zone = 0; zone < sizes.size(); ++zone) {
    for (uint32_t i = 0; i < sizes[zone]; ++i) {
      shape.labels.set(ServerId(shape.racks.size()), {ZoneId(zone)});
      shape.racks.emplace_back(3 * zone + i % 3);
    }
  }
  return shape;
}

Shape in_random_order(Shape shape, uint32_t seed) {
  shape.labels.listed.resize(shape.racks.size());
  std::ranges::shuffle(shape.racks, std::mt19937(seed));
  std::ranges::shuffle(shape.labels.listed, std::mt19937(seed));
  return shape;
}

size_t most_in_a_zone(const Layout& layout, std::span<const ServerId> servers) {
  std::map<ZoneId, size_t> in_zone;
  size_t most = 0;
  for (const ServerId id : servers) most = std::max(most, ++in_zone[layout.zone_of(id)]);
  return most;
}

bool bears_any_zones_loss(const Layout& layout) {
  size_t most = most_in_a_zone(layout, layout.first_memories(kMapGroup));
  for (GroupId group; group.value < layout.groups(); ++group) {
    most = std::max(most, most_in_a_zone(layout, layout.planned_memories(group)));
  }
  return most <= layout.shape().replicas / 2;
}

std::vector<int> groups_on_memories_of(CellId cell, const Layout& layout) {
  std::vector<int> held;
  for (const ServerId id : layout.servers_in(cell)) {
    held.push_back(std::ranges::count_if(layout.groups_in(cell), [&](GroupId group) {
      return std::ranges::count(layout.first_memories(group), id) > 0;
    }));
  }
  std::ranges::sort(held);
  return held;
}

TEST(Zones, OneTieBreakerForEachCellIsEnoughInAnyOrderAndAnyRacks) {
  for (uint32_t seed = 0; seed < 200; ++seed) {
    Shape shape = zoned_shape({21, 21, 6});
    if (seed % 2) shape.racks = shape_of(48, 1 + seed % 9).racks;
    if (seed > 1) shape = in_random_order(shape, seed);
    const Layout layout = Layout::make_new(shape).value();
    ASSERT_TRUE(bears_any_zones_loss(layout)) << seed;
    ASSERT_EQ(Layout::make(layout.shape())->map(), layout.map());
  }
}

TEST(Zones, EveryPlanIsEitherSafeOrRefusedWithAdviceThatMakesItSo) {
  std::mt19937 random(1);
  int refused = 0;
  for (int round = 0; round < 3000; ++round) {
    const uint32_t replicas = 3 + 2 * (round % 3);
    std::vector<uint32_t> sizes(3 + random() % 4);
    for (uint32_t& size : sizes) size = 1 + random() % (random() % 3 ? 8 : 30);
    sizes[0] += 4;
    SCOPED_TRACE(fmt::format("{} replicas in {}", replicas, fmt::join(sizes, "/")));
    auto layout = Layout::make_new(in_random_order(zoned_shape(sizes, replicas), round));
    if (!layout) {
      ++refused;
      std::istringstream advice(layout.error().substr(layout.error().find("Add ")));
      std::string word;
      for (uint32_t count, zone; advice >> word >> count >> word >> word >> word >> zone;) {
        sizes.at(zone) += count;
      }
      layout = Layout::make_new(in_random_order(zoned_shape(sizes, replicas), round));
    }
    ASSERT_TRUE(layout) << layout.error();
    ASSERT_TRUE(bears_any_zones_loss(*layout));
  }
  EXPECT_GT(refused, 100);
  EXPECT_THAT(Layout::make_new(zoned_shape({22, 22, 4})).error(),
              HasSubstr("Add 3 servers to zone 2"));
}

TEST(Zones, ASmallRackIsSpreadOverAllCellsOfANewPodAndAStoredPodKeepsItsCells) {
  Shape shape;
  for (uint32_t id = 0; id < 48; ++id) shape.racks.emplace_back(id / 21);
  const auto cells_of_small_rack = [](const Layout& layout) {
    std::set<CellId> cells;
    for (ServerId id(42); id.value < 48; ++id) cells.insert(layout.cell_of(id));
    return cells.size();
  };
  EXPECT_EQ(cells_of_small_rack(Layout::make_new(shape).value()), 6);
  EXPECT_EQ(cells_of_small_rack(Layout::make(shape).value()), 3);
}

TEST(History, IsAsEvenOverACellsMemoriesAsRacksAndZonesAllow) {
  const Layout eight_racks = Layout::make(shape_of(48, 8)).value();
  const Layout six_racks = Layout::make(shape_of(48, 6)).value();
  const Layout zoned = Layout::make_new(zoned_shape({18, 18, 12})).value();
  for (CellId cell; cell.value < 6; ++cell) {
    EXPECT_THAT(groups_on_memories_of(cell, eight_racks), testing::Each(5));
    // Two memories of one rack can hold only eight groups between them.
    EXPECT_EQ(groups_on_memories_of(cell, six_racks), (std::vector{4, 4, 4, 4, 6, 6, 6, 6}));
    EXPECT_THAT(groups_on_memories_of(cell, zoned), testing::Each(5));
  }
}

TEST(History, IsNotPlannedAnewForADrain) {
  const Layout first = Layout::make(shape_of(48)).value();
  PodMap map = first.map();
  map.servers[3].standing = Standing::kDrained;
  const Layout drained = first.with(map).value();
  for (GroupId group; group.value < first.groups(); ++group) {
    EXPECT_EQ(drained.first_memories(group), first.first_memories(group));
  }
}

TEST(Zones, NoneHasAMajorityOfAShardsCandidates) {
  for (const uint32_t count : {2, 3, 4, 5}) {
    for (const bool racks_span_zones : {false, true}) {
      Shape shape = zoned_shape({21, 21, 6});
      if (racks_span_zones) shape.racks = shape_of(48).racks;
      shape.candidates = count;
      const Layout layout = Layout::make_new(shape).value();
      std::vector<int> first_of(48);
      for (uint32_t shard = 0; shard < 24'000; ++shard) {
        const auto drawn = layout.candidates().of(shard);
        std::set<RackId> racks;
        for (const ServerId id : drawn) racks.insert(layout.rack_of(id));
        ASSERT_EQ(racks.size(), count);
        ASSERT_LE(most_in_a_zone(layout, drawn), count / 2);
        ASSERT_TRUE(layout.candidates().allows(shard, drawn.back()));
        ++first_of[drawn.front().value];
      }
      for (const int shards : first_of) EXPECT_NEAR(shards, 500, 100);
    }
  }
}

TEST(Zones, ADrawEndsThoughZonesAndRacksCannotBothBeKeptApart) {
  Shape shape = zoned_shape({3, 1, 1}, 3);
  shape.racks[3] = shape.racks[4] = RackId(0);
  shape.candidates = 3;
  const Layout layout = Layout::make_new(shape).value();
  for (uint32_t shard = 0; shard < 100; ++shard) {
    EXPECT_EQ(most_in_a_zone(layout, layout.candidates().of(shard)), 1);
  }
}

// Stored logs are replayed by the draw. If this fails, undo the change: never edit the numbers.
TEST(Zones, TheDrawOfAStoredPodNeverChanges) {
  const auto digest_of = [](Shape shape) {
    shape.candidates = 3;
    shape.candidate_seed = 7;
    const Layout layout = Layout::make(shape).value();
    PodMap relabelled = layout.map();
    relabelled.labels.set(ServerId(5), {ZoneId(9), 9});
    const Layout later = layout.with(relabelled).value();
    uint64_t digest = 0;
    for (uint32_t shard = 0; shard < 10'000; ++shard) {
      for (const ServerId id : later.candidates().of(shard)) digest = digest * 53 + id.value;
    }
    return digest;
  };
  Shape weighted = zoned_shape({40, 40, 1});
  weighted.labels.set(ServerId(1), {ZoneId(0), 30});
  EXPECT_EQ(digest_of(shape_of(48)), 4791868207688618966U);
  EXPECT_EQ(digest_of(zoned_shape({21, 21, 6})), 8803649175001170310U);
  EXPECT_EQ(digest_of(weighted), 66308597558141550U);
}

// Racks span zones here, so the first candidates can use up the racks of the zone that is left.
Shape shape_with_shared_racks(uint64_t seed) {
  Random random(seed);
  Shape shape{
      .replicas = 3, .candidates = 3 + static_cast<uint32_t>(random.below(3)), .candidate_seed = 7};
  for (ServerId id; id.value < 9; ++id) {
    shape.racks.emplace_back(id.value < 5 ? id.value : random.below(5));
    shape.labels.set(id, {ZoneId(random.below(4))});
  }
  return shape;
}

TEST(Zones, CandidatesShareARackOnlyIfTheyMust) {
  Shape tie_breaker{.racks = {RackId(0), RackId(0), RackId(1), RackId(1), RackId(2), RackId(2),
                              RackId(3), RackId(0)},
                    .candidates = 3};
  for (ServerId id; id.value < 8; ++id)
    tie_breaker.labels.set(id, {ZoneId(id.value < 7 ? id.value % 2 : 2)});
  const auto flawless_of_200 = [](const Layout& layout) {
    int count = 0;
    for (uint32_t shard = 0; shard < 200; ++shard) {
      const auto drawn = layout.candidates().of(shard);
      std::set<RackId> racks;
      for (const ServerId id : drawn) racks.insert(layout.shape().racks[id.value]);
      count += racks.size() == drawn.size() && most_in_a_zone(layout, drawn) <= drawn.size() / 2;
    }
    return count;
  };
  EXPECT_EQ(flawless_of_200(Layout::make_new(tie_breaker).value()), 200);
  for (uint64_t seed = 0; seed < 300; ++seed) {
    Shape shape = shape_with_shared_racks(seed);
    if (flawless_of_200(Layout::make(shape).value()) == 0) continue;
    shape.draw_rule = 2;
    EXPECT_EQ(flawless_of_200(Layout::make(shape).value()), 200) << "seed " << seed;
  }
}

// Never edit these numbers either.
TEST(Zones, NeitherRuleOfTheDrawChangesWhereRacksSpanZones) {
  const auto digest_by = [](uint32_t rule) {
    uint64_t digest = 0;
    for (uint32_t seed = 0; seed < 3000; ++seed) {
      Shape shape = shape_with_shared_racks(seed);
      shape.draw_rule = rule;
      for (const ServerId id : Layout::make(shape).value().candidates().of(seed))
        digest = digest * 53 + id.value;
    }
    return digest;
  };
  EXPECT_EQ(digest_by(1), 10588813341163860206U);
  EXPECT_EQ(digest_by(2), 13396184813078374667U);
}

class ZonedChanges : public testing::Test {
 protected:
  PodStatus all_well() const {
    PodStatus status;
    for (ServerId id; id.value < layout.servers(); ++id) status.servers.push_back({id, true, true});
    for (GroupId id; id.value < layout.groups(); ++id) {
      GroupStatus& group = status.groups.emplace_back(GroupStatus{id});
      group.memories = group.voting = group.filled = layout.first_memories(id);
      group.led = true;
    }
    return status;
  }
  void begin(const Change& change) {
    layout = layout.with(begin_change(layout, change, all_well()).value()).value();
  }
  // Returns how many groups are sent to new cells.
  ptrdiff_t grow_by(const Shape& more) {
    const CellId first_new(layout.cells());
    Add add;
    for (ServerId id; id.value < more.racks.size(); ++id) {
      add.newcomers.push_back({more.racks[id.value], std::to_string(id.value), more.labels.of(id)});
    }
    begin(add);
    layout = layout.with(carry_on(layout, all_well(), {}).map).value();
    return std::ranges::count_if(layout.map().groups,
                                 [&](PodMap::Group group) { return group.goal >= first_new; });
  }

  Layout layout = Layout::make_new(zoned_shape({21, 21, 6})).value();
};

TEST_F(ZonedChanges, EachNewCellGetsOneOfTheTieBreakersThatAreAdded) {
  EXPECT_EQ(grow_by(zoned_shape({7, 7, 2})), 12);
  EXPECT_TRUE(bears_any_zones_loss(layout));
}

TEST_F(ZonedChanges, ANewCellWithNoTieBreakerGetsNoGroup) {
  EXPECT_EQ(grow_by(zoned_shape({4, 4})), 0);
}

TEST_F(ZonedChanges, GroupsLeaveACellWhoseTieBreakerIsRemoved) {
  begin(Remove{{ServerId(47)}});
  EXPECT_TRUE(layout.map().is_moving());
  EXPECT_TRUE(bears_any_zones_loss(layout));
}

TEST_F(ZonedChanges, TheLastTieBreakerGoesOnlyByForce) {
  layout = Layout::make_new(zoned_shape({4, 3, 1})).value();
  EXPECT_THAT(begin_change(layout, Remove{{ServerId(7)}}, all_well()).error(),
              HasSubstr("most of its memories in one zone"));
  EXPECT_TRUE(begin_change(layout, Remove{{ServerId(7)}, true}, all_well()));
  EXPECT_TRUE(begin_change(layout, Remove{{ServerId(6)}}, all_well()));
}

TEST_F(ZonedChanges, OnlyForcePutsEveryCopyOfAShardInOneZone) {
  Relabel relabel{{{.server = ServerId(0), .zone = ZoneId(2)}}};
  PodStatus status = all_well();
  EXPECT_TRUE(begin_change(layout, relabel, status));
  status.groups[3].merged_zones = {1, 3};
  EXPECT_THAT(begin_change(layout, relabel, status).error(), HasSubstr("shard 3 would have every"));
  relabel.force = true;
  EXPECT_TRUE(begin_change(layout, relabel, status));
}

}  // namespace
}  // namespace tenure::pod
