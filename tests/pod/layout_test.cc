#include <gmock/gmock.h>

#include <set>

#include "pod/shapes.h"

namespace tenure::pod {
namespace {

TEST(Layout, EverySizeHasCellsThatFitTheAccessorsAndHoldEveryShard) {
  for (const uint32_t replicas : {3, 5, 7}) {
    for (uint32_t servers = replicas; servers <= 70; ++servers) {
      const Layout layout = Layout::make(shape_of(servers, 6, replicas)).value();
      uint32_t shards = 0;
      for (GroupId group; group.value < layout.groups(); ++group) {
        shards += layout.shards_in(group);
        const auto memories = layout.first_memories(group);
        ASSERT_EQ(std::set(memories.begin(), memories.end()).size(), replicas);
        for (const ServerId memory : memories)
          ASSERT_EQ(layout.cell_of(memory), layout.cell_of(group));
      }
      ASSERT_EQ(shards, layout.shape().shards);
      for (CellId cell; cell.value < layout.cells(); ++cell)
        ASSERT_LE(layout.servers_in(cell).size(), 8);
    }
  }
}

TEST(Layout, AGroupsMemoriesStandInDifferentRacksHoweverServersAreNumbered) {
  Shape by_rack = shape_of(48);
  std::ranges::sort(by_rack.racks);
  for (const Shape& shape : {shape_of(48), by_rack}) {
    const Layout layout = Layout::make(shape).value();
    for (GroupId group; group.value < layout.groups(); ++group) {
      std::set<RackId> racks;
      for (const ServerId memory : layout.first_memories(group))
        racks.insert(layout.rack_of(memory));
      ASSERT_EQ(racks.size(), 5);
    }
  }
}

TEST(Layout, AnImpossibleShapeSaysWhatWouldWork) {
  EXPECT_THAT(Layout::make(shape_of(4)).error(), testing::HasSubstr("use 3 replicas"));
  Shape shape = shape_of(48, 2);
  shape.candidates = 3;
  EXPECT_THAT(Layout::make(shape).error(), testing::HasSubstr("use at most 2"));
}

TEST(Layout, AnEpochBeginsAtItsTickAndNotBefore) {
  const Layout layout = Layout::make(shape_of(8)).value();
  EXPECT_EQ(layout.epoch_at(layout.tick_of(Epoch(7))), Epoch(7));
  EXPECT_EQ(layout.epoch_at(layout.tick_of(Epoch(7)) - 1ns), Epoch(6));
  EXPECT_GT(layout.tick_of(Epoch(UINT64_MAX)), layout.tick_of(Epoch(7)));
}

TEST(Layout, AFewGroupsToACellShareItsMemoriesEvenly) {
  for (const uint32_t per_cell : {2, 3, 4}) {
    Shape shape = shape_of(48, 8);
    shape.groups_per_cell = per_cell;
    const Layout layout = Layout::make(shape).value();
    ASSERT_EQ(layout.groups(), 6 * per_cell);
    std::vector<int> held(48);
    for (GroupId group; group.value < layout.groups(); ++group) {
      for (const ServerId memory : layout.first_memories(group)) ++held[memory.value];
    }
    EXPECT_LE(std::ranges::max(held), std::ranges::min(held) + 1) << per_cell;
  }
}

TEST(Layout, ALargePodHasFewGroupsUnlessTheyWouldBeLarge) {
  for (uint32_t servers = 3; servers <= 48; ++servers) EXPECT_EQ(groups_for(servers, 250'000), 0);
  EXPECT_EQ(groups_for(96, 500'000), 48);
  EXPECT_EQ(groups_for(1000, 5'208'000), 48);
  EXPECT_EQ(groups_for(1000, 60'000'000), 458);
  EXPECT_EQ(groups_for(1000, 150'000'000), 0);
}

TEST(Layout, ANumberOfGroupsIsSpreadEvenlyRoundTheRing) {
  for (const uint32_t servers : {9, 49, 250, 1000}) {
    Shape shape = shape_of(servers, 8);
    shape.groups = std::min(servers, 48U);
    const Layout layout = Layout::make(shape).value();
    ASSERT_EQ(layout.groups(), shape.groups);
    // Of nine servers, the last has a cell that is too small for a group.
    const uint32_t cells = servers == 9 ? 1 : layout.cells();
    double so_far = 0;
    for (CellId cell; cell.value < cells; ++cell) {
      so_far += static_cast<double>(layout.groups_in(cell).size());
      EXPECT_NEAR(so_far, (cell.value + 1.0) * shape.groups / cells, 1) << servers;
    }
  }
}

TEST(Layout, HasNoMoreGroupsThanServersUnlessTheyAreCountedByServer) {
  Shape shape = shape_of(16, 8);
  shape.groups = 17;
  EXPECT_THAT(Layout::make(shape).error(), testing::HasSubstr("set groups_per_server"));
}

}  // namespace
}  // namespace tenure::pod
