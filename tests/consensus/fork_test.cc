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

// A pre-vote has missed memory 3, and calls for another fork. Then that memory's disk fills.
class ForkBesideAFullDisk : public testing::Test {
 protected:
  void SetUp() override {
    for (const uint32_t id : {0, 1}) cell.wipe(id);
    ASSERT_TRUE(cell.process(0).recover());
    cell.process(0).leader.reset();
    b.unreachable = {3};
    ASSERT_FALSE(b.take_over());
    ASSERT_TRUE(b.pre_vote->needs_recovery());
    b.unreachable.clear();
  }
  void set_disk(memory::Access health) {
    cell.store(3).set_health(health);
    cell.refresh_info(3);
  }
  bool recover() {
    set_disk(memory::Access::kFailed);
    return b.lead(b.pre_vote->plan_to_recover({}, Vouch::kDeclined));
  }

  Cell cell{4, 3};
  Process& b = cell.process(1);
};

TEST_F(ForkBesideAFullDisk, IsNotReplacedAndGoesOnOnceThereIsRoom) {
  EXPECT_FALSE(recover());
  ASSERT_TRUE(b.leader->ending());
  EXPECT_THAT(b.leader->ending()->reason, testing::HasSubstr("waits for the disk of memory 3"));
  set_disk(memory::Access::kDone);
  ASSERT_TRUE(b.take_over());
  EXPECT_THAT(b.machine.words, testing::ElementsAre("(lost)"));
}

TEST_F(ForkBesideAFullDisk, IsReplacedOnceThatHostIsStopped) {
  ASSERT_FALSE(recover());
  cell.stop(3);
  EXPECT_TRUE(b.recover());
}

TEST_F(ForkBesideAFullDisk, IsReplacedIfThatMemoryHasLostItsData) {
  cell.wipe(3);
  EXPECT_TRUE(recover());
}

TEST_F(ForkBesideAFullDisk, IsReplacedIfAnotherHasLostItsData) {
  cell.wipe(0);
  EXPECT_TRUE(recover());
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
