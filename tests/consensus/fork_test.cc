// Which branch goes on after a recovery. tests/planted has the stories in which two could.

#include <gmock/gmock.h>

#include "consensus/cell.h"

namespace tenure::consensus {
namespace {

TEST(Fork, OutlastsTheReturnOfABranchWithAHigherBallot) {
  Cell cell(4, 3);
  Process& a = cell.process(0);
  for (const uint32_t id : {0, 1}) cell.wipe(id);
  ASSERT_FALSE(a.take_over());
  ASSERT_TRUE(a.lead(a.pre_vote->plan_to_recover(make_ballot(1000, {}), Vouch::kDeclined)));
  a.keep_house();
  a.leader.reset();

  cell.stop(2);
  for (const uint32_t id : {0, 1, 3}) cell.wipe(id);
  ASSERT_TRUE(a.recover());
  a.keep_house();
  ASSERT_TRUE(a.append("since"));

  cell.restart(2);
  ASSERT_TRUE(a.take_over());
  EXPECT_THAT(a.machine.words, testing::ElementsAre("(lost)", "since"));
}

TEST(Fork, ThatADeathLeftUnfinishedIsReplacedByAnother) {
  Cell cell(4, 3);
  Process& a = cell.process(0);
  Process& b = cell.process(1);
  for (const uint32_t id : {0, 1}) cell.wipe(id);
  a.delayed_from_first_write = {0};
  ASSERT_FALSE(a.recover());
  a.leader.reset();
  cell.stop(0);
  ASSERT_FALSE(b.take_over());
  EXPECT_TRUE(b.pre_vote->needs_recovery());
  ASSERT_TRUE(b.recover());
  EXPECT_TRUE(b.append("x"));
}

TEST(Fork, WaitsForNoMemberOfACellThatTheGroupHasLeft) {
  Cell cell(5, 3);
  Process& a = cell.process(0);
  a.unreachable = {0, 1};
  ASSERT_FALSE(a.take_over());
  Settings settings = a.settings();
  settings.cell.erase(settings.cell.begin(), settings.cell.begin() + 2);
  settings.servers = 5;
  EXPECT_EQ(bar_to_recovery(settings, a.pre_vote->findings(), {}), "");
}

}  // namespace
}  // namespace tenure::consensus
