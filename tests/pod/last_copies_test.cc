#include "pod/leading/last_copies.h"

#include <gtest/gtest.h>

#include "pod/shapes.h"

namespace tenure::pod {
namespace {

using ownership::ServerList;
using ownership::SetVerdict;

// X and Z are leaving, and Y stays.
class LastCopiesTest : public testing::Test {
 protected:
  static constexpr ServerId kX{1};
  static constexpr ServerId kY{2};
  static constexpr ServerId kZ{3};

  LastCopiesTest() {
    PodMap map = layout.map();
    map.version = 1;
    for (const ServerId id : {kX, kZ}) map.servers[id.value].standing = Standing::kLeaving;
    layout = layout.with(map).value();
    apply(ownership::Seal{Epoch(1)});
  }

  void change_map(const std::function<void(PodMap&)>& change) {
    PodMap map = layout.map();
    change(map);
    ++map.version;
    layout = layout.with(map).value();
  }
  void apply(const ownership::Change& change) { ASSERT_TRUE(table.apply(encode(change))); }
  void give(ServerList servers) { apply(std::vector<ownership::NewSet>{{0, std::move(servers)}}); }
  bool is_stranded(std::vector<ServerId> going = {}) {
    GroupStatus status;
    look_for_last_copies(layout, table, lives, held, std::move(going), status);
    return status.stranded.has_value();
  }
  std::optional<SetVerdict> verdict_on(ServerList servers, std::optional<ServerId> primary = {}) {
    return verdict_by_map(layout, table, primary, {.servers = std::move(servers)});
  }

  Layout layout = Layout::make(shape_of(8)).value();
  ownership::Table table{4};
  std::vector<Life> lives = std::vector(8, Life::kAlive);
  std::optional<uint32_t> held;
};

TEST_F(LastCopiesTest, AnotherCopyCountsIfItStaysAndIsUp) {
  give({kX, kY});
  EXPECT_FALSE(is_stranded());
  EXPECT_TRUE(is_stranded({kY}));
  lives[kY.value] = Life::kDead;
  EXPECT_TRUE(is_stranded());
  EXPECT_FALSE(is_stranded({ServerId(5)})) << "that one has no copy";
}

TEST_F(LastCopiesTest, ACopyThatIsDoubtfulDoesNotCountYet) {
  give({kX, kY});
  for (const Life life :
       {Life::kAlive, Life::kDoubtful, Life::kDrained, Life::kDoubtfulDrained, Life::kDead}) {
    lives[kY.value] = life;
    GroupStatus status;
    look_for_last_copies(layout, table, lives, held, {}, status);
    EXPECT_EQ(status.stranded.has_value(), life != Life::kAlive && life != Life::kDrained);
    EXPECT_EQ(status.awaits_news_of_copy,
              life == Life::kDoubtful || life == Life::kDoubtfulDrained);
  }
}

TEST_F(LastCopiesTest, ASetHasOnlyLeaversOnlyIfItHadBefore) {
  EXPECT_EQ(verdict_on({kX}), SetVerdict::kRefused);
  give({kX, kY});
  EXPECT_EQ(verdict_on({kX}), SetVerdict::kRefused);
  give({kX, kZ});
  EXPECT_EQ(verdict_on({kX}), std::nullopt);
  give({kX});
  EXPECT_EQ(verdict_on({kZ}), SetVerdict::kRefused);
  EXPECT_EQ(verdict_on({kX, kY}), std::nullopt);
}

TEST_F(LastCopiesTest, APrimaryIsRefusedOnlyOnceItsCopiesAreRemoved) {
  give({kX, kY});
  EXPECT_EQ(verdict_on({kX}, kY), std::nullopt);
  change_map([](PodMap& map) { map.removal_ends = true; });
  EXPECT_EQ(verdict_on({kX}, kY), SetVerdict::kUnavailable);
  EXPECT_EQ(verdict_on({kY}, kY), std::nullopt);
  change_map([](PodMap& map) {
    map.servers[kX.value].standing = Standing::kRemoved;
    std::erase(map.map_replicas, kX);
  });
  EXPECT_EQ(verdict_on({kX}, kY), SetVerdict::kRefused);
}

TEST_F(LastCopiesTest, ASetOfLeaversDoesNotShrinkToOneThatIsRemoved) {
  give({kX, kZ});
  change_map([](PodMap& map) {
    map.servers[kX.value].standing = Standing::kRemoved;
    std::erase(map.map_replicas, kX);
  });
  EXPECT_EQ(verdict_on({kX}), SetVerdict::kRefused);
  EXPECT_EQ(verdict_on({kX}, kZ), SetVerdict::kRefused);
  EXPECT_EQ(verdict_on({kZ}, kZ), std::nullopt);
}

TEST_F(LastCopiesTest, AListThatIsHeldStopsOnlyThoseWhoLeave) {
  give({kX, kY});
  held = 0;
  EXPECT_TRUE(is_stranded());
  EXPECT_TRUE(is_stranded({kX}));
  EXPECT_FALSE(is_stranded({ServerId(5)}));
}

TEST_F(LastCopiesTest, AListThatIsHeldHidesNoLastCopy) {
  give({kY});
  held = 0;
  EXPECT_TRUE(is_stranded({kY}));
}

TEST_F(LastCopiesTest, ALeaderThatLacksTheMapOfItsLogCannotTellWhoLeaves) {
  give({kX, kY});
  apply(ownership::Roster{2});
  EXPECT_EQ(verdict_on({kY}), SetVerdict::kUnavailable);
}

}  // namespace
}  // namespace tenure::pod
