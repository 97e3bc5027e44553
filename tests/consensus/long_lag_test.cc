// A member that has missed much of the log.

#include <gtest/gtest.h>

#include "consensus/cell.h"

namespace tenure::consensus {
namespace {

// Only a record can tell a memory how far it has come.
TEST(LongLag, IsCopiedOnFromWhereTheLastLeaderLeftOff) {
  Cell cell;
  Process& a = cell.process(0);
  ASSERT_TRUE(a.take_over());
  ASSERT_TRUE(a.append("before"));
  cell.stop(2);
  for (int word = 0; word < 40; ++word) {
    ASSERT_TRUE(a.append(Bytes(100'000, 'w')));
    a.leader->keep_house();
    cell.run();
  }
  cell.restart(2);
  a.leader.reset();

  // Each leader has the time for a few megabytes.
  bool is_whole = false;
  for (int term = 0; term < 20 && !is_whole; ++term) {
    Process& leader = cell.process(term % 2);
    leader.large_writes_left = 4;
    ASSERT_TRUE(leader.take_over());
    leader.append("next");
    is_whole = leader.leader->health().whole.size() == 3;
    leader.leader.reset();
  }
  EXPECT_TRUE(is_whole);
}

}  // namespace
}  // namespace tenure::consensus
