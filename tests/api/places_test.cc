#include "server/api/places.h"

#include <gtest/gtest.h>

#include "server/api/appetite.h"

namespace tenure::server {
namespace {

class PlacesTest : public testing::Test {
 protected:
  // Returns how many it got. They are numbered in the order in which they are taken.
  size_t take(Caller caller, size_t count, size_t amount = 1) {
    const size_t before = shares.size();
    for (size_t i = 0; i < count; ++i) {
      auto share = places.take(
          caller, amount, [this, n = shares.size()] { asked.push_back(n); }, now);
      if (share) shares.push_back(std::move(share));
    }
    return shares.size() - before;
  }
  void let_them_go() {
    for (const size_t n : std::exchange(asked, {})) shares[n].reset();
  }

  Places places{100};
  Instant now;
  std::vector<Places::Share> shares;
  std::vector<size_t> asked;
};

TEST_F(PlacesTest, OneCallerMayHaveThemAllAndNoMore) {
  EXPECT_EQ(take({Role::kRead, 1}, 200), 100U);
  EXPECT_TRUE(asked.empty());
  shares.clear();
  EXPECT_EQ(places.count(), 0U);
  EXPECT_EQ(take({Role::kRead, 1}, 200), 100U);
}

TEST_F(PlacesTest, TheNewestOfTheGreediestGiveWay) {
  take({Role::kRead, 1}, 70);
  take({Role::kRead, 2}, 30);
  EXPECT_EQ(take({Role::kRead, 3}, 1, 3), 1U);
  EXPECT_EQ(asked, (std::vector<size_t>{69, 68, 67}));
  let_them_go();
  EXPECT_EQ(take({Role::kRead, 1}, 1), 0U);
}

TEST_F(PlacesTest, TwoWhoWantAllEndWithHalfEach) {
  take({Role::kRead, 1}, 100);
  size_t got = 0;
  for (int i = 0; i < 100; ++i) {
    got += take({Role::kRead, 2}, 1);
    let_them_go();
  }
  EXPECT_EQ(got, 50U);
}

TEST_F(PlacesTest, ACrowdOfConnectionsKeepsNoOtherRoleOut) {
  for (uintptr_t connection = 0; connection < 100; ++connection) take({Role::kRead, connection}, 1);
  EXPECT_EQ(take({Role::kRead, 100}, 1), 0U);
  EXPECT_EQ(take({Role::kAdmin, 101}, 10), 10U);
  EXPECT_EQ(take({Role::kWrite, 102}, 10), 10U);
}

TEST_F(PlacesTest, CallersWhoAreAlikeTakeTurns) {
  for (uintptr_t connection = 0; connection < 100; ++connection, now += 1ms)
    take({Role::kRead, connection}, 1);
  now += Places::kLeastTurn;
  EXPECT_EQ(take({Role::kRead, 100}, 2), 1U);
  EXPECT_EQ(take({Role::kRead, 101}, 1), 1U);
  EXPECT_EQ(asked, (std::vector<size_t>{0, 1}));

  // However fast those who gave way come back, the newcomers have their turn.
  size_t returned = 0;
  for (uintptr_t connection = 200; connection < 1000; ++connection) {
    let_them_go();
    returned += take({Role::kRead, connection}, 1);
  }
  EXPECT_EQ(returned, 98U);
  EXPECT_TRUE(shares[100] && shares[101]);
}

TEST_F(PlacesTest, ACrowdPushesOutNobodyFromElsewhere) {
  take({Role::kRead, 0, 1}, 5);
  for (uintptr_t connection = 1; connection < 1000; ++connection, now += Places::kLeastTurn) {
    ASSERT_EQ(take({Role::kRead, connection, 2}, 1), 1U);
    ASSERT_TRUE(asked.empty() || asked.back() >= 5);
    let_them_go();
  }
  EXPECT_EQ(take({Role::kRead, 0, 1}, 20), 20U);
}

TEST_F(PlacesTest, EachOfABurstOfNewcomersIsMadeRoomFor) {
  for (uintptr_t connection = 0; connection < 100; ++connection) take({Role::kRead, connection}, 1);
  EXPECT_EQ(take({Role::kWrite, 100}, 10, 2), 10U);
  let_them_go();
  EXPECT_EQ(places.count(), 80U + 10U);
}

TEST_F(PlacesTest, ThoseWhoAreSlowToGoCannotBreakTheBound) {
  take({Role::kRead, 0}, 100);
  for (uintptr_t connection = 1; connection < 100; ++connection) take({Role::kRead, connection}, 1);
  EXPECT_EQ(places.count(), Places::most_for(100));
}

TEST_F(PlacesTest, NorCanTheGreedyUseUpThatBoundBetweenThem) {
  take({Role::kRead, 1}, 100);
  take({Role::kRead, 2}, 100);
  take({Role::kRead, 3}, 100);
  EXPECT_EQ(take({Role::kRead, 4}, 1), 1U);
}

TEST(Appetite, ACallerIsModestUntilItAsksForMuchAndAgainAfterASecond) {
  Appetite appetite;
  Instant now{};
  for (int call = 0; call < 1000; ++call) ASSERT_TRUE(appetite.take(33, now += 1ms));
  EXPECT_FALSE(appetite.take(1 << 18, now));
  EXPECT_FALSE(appetite.take(1, now + 500ms));
  EXPECT_TRUE(appetite.take(1, now + 1s));
}

}  // namespace
}  // namespace tenure::server
