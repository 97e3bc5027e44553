#include "ownership/follower.h"

#include <gtest/gtest.h>

namespace tenure::ownership {
namespace {

// The seal of epoch e lies at position 100 * e, and gives shard 0 to server e.
class FollowerTest : public testing::Test {
 protected:
  using enum Follower::Verdict;

  static Change seal(uint32_t epoch) {
    return Seal{Epoch(epoch), {{0, {static_cast<int32_t>(epoch)}}}};
  }
  static Cursor before(uint64_t epoch) { return {Epoch(epoch), 100 * epoch, 7}; }

  static Records rows_of(uint32_t epoch) {
    Table table(2);
    table.apply(seal(epoch));
    return {.to = before(epoch + 1), .rows = table.snapshot()};
  }
  static Records seals(uint32_t first, uint32_t last) {
    Records records{.from = before(first), .to = before(last + 1)};
    for (uint32_t epoch = first; epoch <= last; ++epoch) {
      records.records.push_back({before(epoch).position, encode(seal(epoch))});
    }
    return records;
  }

  Follower follower_{Table(2)};
};

TEST_F(FollowerTest, AppliesEachRecordOnceThoughTwoStreamsOverlap) {
  int applied = 0;
  const auto count = [&](const Change&) { ++applied; };
  EXPECT_EQ(follower_.take(rows_of(1)), kReplaced);
  EXPECT_EQ(follower_.take(seals(2, 3), count), kNext);
  EXPECT_EQ(follower_.take(seals(2, 2), count), kRepeat);
  EXPECT_EQ(follower_.take(rows_of(2)), kRepeat);
  EXPECT_EQ(follower_.take(seals(3, 5), count), kNext);
  EXPECT_EQ(applied, 4);
  EXPECT_EQ(follower_.cursor(), before(6));
  EXPECT_EQ(follower_.table().in_force(0).value.primary, 5);
  EXPECT_FALSE(follower_.table().knows(Epoch(4))) << "it keeps no history";
}

TEST_F(FollowerTest, TakesNoRecordsAfterAGapOrOfAnotherBranch) {
  EXPECT_EQ(follower_.take(seals(2, 2)), kGap);
  follower_.take(rows_of(1));
  EXPECT_EQ(follower_.take(seals(3, 3)), kGap);
  Records forked = seals(2, 2);
  forked.from.branch = forked.to.branch = 1;
  EXPECT_EQ(follower_.take(forked), kGap);
  EXPECT_EQ(follower_.cursor(), before(2));
}

TEST_F(FollowerTest, DropsItsTableAtARecordThatItCannotRead) {
  follower_.take(rows_of(1));
  Records garbled = seals(2, 3);
  garbled.records[1].change = "\x7f";
  EXPECT_EQ(follower_.take(garbled), kUnreadable);
  EXPECT_FALSE(follower_.has_rows());
  EXPECT_EQ(follower_.take(rows_of(3)), kReplaced);
}

}  // namespace
}  // namespace tenure::ownership
