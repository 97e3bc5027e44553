#include <gtest/gtest.h>

#include "consensus/cell.h"

namespace tenure::consensus {
namespace {

TEST(LargeState, ACheckpointThatDoesNotFitInOneWriteWaitsUntilItDoes) {
  Cell cell;
  Process& a = cell.process(0);
  ASSERT_TRUE(a.take_over());
  ASSERT_TRUE(a.append(Bytes(a.settings().checkpoint_bytes, 'x')));
  a.machine.words.front().resize(memory::kMaxOpBytes);
  ASSERT_FALSE(a.leader->keep_house());
  EXPECT_TRUE(a.leader->is_state_too_large());

  a.machine.words.front().resize(memory::kMaxOpBytes / 2);
  ASSERT_TRUE(a.append("settled"));
  ASSERT_TRUE(a.leader->keep_house());
  cell.run();
  EXPECT_FALSE(a.leader->is_state_too_large());
  EXPECT_GT(a.leader->log().tail_start, Position(0));
  EXPECT_TRUE(a.append("after"));
}

TEST(LargeRecord, EndsTheBallotAndLeavesTheLogAsItWas) {
  Cell cell;
  Process& a = cell.process(0);
  ASSERT_TRUE(a.take_over());
  ASSERT_TRUE(a.append(Bytes(kMostPayloadBytes, 'x')));
  const int writes = a.writes_posted;
  EXPECT_FALSE(a.append(Bytes(memory::kMaxOpBytes, 'y')));
  EXPECT_TRUE(a.leader->ending());
  EXPECT_EQ(a.writes_posted, writes);
  ASSERT_TRUE(a.take_over() && a.append("after"));
  EXPECT_EQ(a.machine.words.size(), 2);
}

}  // namespace
}  // namespace tenure::consensus
