// What one ballot has waited for counts for the next, but never so that a wait ends early.

#include <gmock/gmock.h>

#include "consensus/cell.h"

namespace tenure::consensus {
namespace {

using testing::Contains;

// Memory 2 was of no use to the last ballot, for most of a wait, and has been well since.
class OldWait : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(a.take_over());
    a.keep_house();
    a.delayed = {2};
    ASSERT_TRUE(a.append("x"));
    cell.pass(wait * 9 / 10);
    a.keep_house();
    ASSERT_TRUE(is_member());
    a.leader.reset();
    a.delayed = {};
    cell.run();
  }
  bool stays_though_late_for(Duration length) {
    a.delayed_from_first_write = {2};
    EXPECT_TRUE(a.take_over());
    cell.pass(length);
    for (int round = 0; round < 8; ++round) {
      cell.pass(a.settings().retry_after);
      if (a.leader->idle()) a.leader->keep_house();
      cell.run();
    }
    return is_member();
  }
  bool is_member() { return testing::Value(a.leader->health().memories, Contains(ServerId(2))); }

  Cell cell{/*memories=*/4, /*replicas=*/3};
  Process& a = cell.process(0);
  const Duration wait = a.settings().replace_after;
};

TEST_F(OldWait, CountsForABallotThatFollowsSoon) {
  cell.pass(wait);
  EXPECT_FALSE(stays_though_late_for(wait / 5));
}

TEST_F(OldWait, CountsForAProcessThatHasSeenNoneOfIt) {
  Process& b = cell.process(1);
  b.delayed_from_first_write = {2};
  ASSERT_TRUE(b.take_over());
  cell.pass(wait / 5);
  b.keep_house();
  EXPECT_THAT(b.leader->health().memories, testing::Not(Contains(ServerId(2))));
}

TEST_F(OldWait, Expires) {
  cell.pass(wait * 10);
  EXPECT_TRUE(stays_though_late_for(wait / 5));
}

// As when there was no spare, or the map's memory came back before it could be replaced.
TEST_F(OldWait, ThatWasOverLeavesTheMemoryTimeToAnswer) {
  a.delayed_from_first_write = {2};
  ASSERT_TRUE(a.take_over());
  cell.pass(wait * 2);
  a.leader->append("it notes the wait");
  cell.run();
  ASSERT_GE(a.leader->log().waited.at(0).length, wait * 2);
  a.leader.reset();
  a.delayed = {};
  cell.run();
  EXPECT_TRUE(stays_though_late_for(0s));
}

}  // namespace
}  // namespace tenure::consensus
