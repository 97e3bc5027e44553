// When a group resumes after a power cut. tests/planted shows that each limit to it is needed.

#include <gmock/gmock.h>

#include "consensus/cell.h"

namespace tenure::consensus {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

class PowerCut : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(a.take_over());
    ASSERT_TRUE(a.append("reported"));
    a.leader.reset();
    cut_power();
  }
  void cut_power() {
    for (uint32_t id = 0; id < 5; ++id) cell.lose_witness(id);
  }
  void expect_nothing_lost() {
    EXPECT_THAT(b.machine.words, ElementsAre("reported"));
    EXPECT_TRUE(b.append("next"));
  }
  const PreVote& refusal() { return *b.campaign.refusal(); }

  Cell cell{6, 5};
  Process& a = cell.process(0);
  Process& b = cell.process(1);
  const Duration wait = b.settings().heirs_wait;
};

TEST_F(PowerCut, AllMembersResumeAtOnceAndRaiseNoAlarm) {
  ASSERT_TRUE(b.campaign_for(1s));
  expect_nothing_lost();
  EXPECT_FALSE(b.events.contains(Event::kResumedOnTrust));
}

TEST_F(PowerCut, FourOfFiveResumeAfterTheWaitAndRaiseAnAlarm) {
  cell.stop(0);
  EXPECT_FALSE(b.campaign_for(wait * 9 / 10));
  EXPECT_THAT(b.campaign.trouble(), HasSubstr("resumes without them"));
  ASSERT_TRUE(b.campaign_for(wait / 5));
  expect_nothing_lost();
  EXPECT_EQ(b.events.count(Event::kResumedOnTrust), 1);

  cell.pass(b.settings().replace_after);
  b.keep_house();
  EXPECT_THAT(b.leader->health().whole, SizeIs(5));
}

TEST_F(PowerCut, OneEmptyDiskIsNoReasonForARecovery) {
  cell.wipe(0);
  ASSERT_FALSE(b.campaign_for(1s));
  EXPECT_FALSE(refusal().needs_recovery());
  EXPECT_NE(refusal().bar_to_recovery(Vouch::kOffer), "");
  EXPECT_NE(refusal().bar_to_recovery(Vouch::kDeclined), "");
  EXPECT_FALSE(a.lead(refusal().plan_to_recover({}, Vouch::kDeclined)));
  ASSERT_TRUE(b.campaign_for(wait * 2));
  expect_nothing_lost();
}

TEST_F(PowerCut, TheWaitBeginsWhenPowerIsBack) {
  for (uint32_t id = 0; id < 5; ++id) cell.stop(id);
  EXPECT_FALSE(b.campaign_for(wait * 2));
  for (uint32_t id = 1; id < 5; ++id) cell.restart(id);
  EXPECT_FALSE(b.campaign_for(wait / 2));
}

TEST_F(PowerCut, AWaitFromAnEarlierPowerCutDoesNotCount) {
  b.unreachable = {0, 1};
  EXPECT_FALSE(b.campaign_for(wait * 2));
  a.unreachable = {0};
  ASSERT_TRUE(a.take_over({.rollbacks = 1}));
  a.keep_house();
  a.leader.reset();
  cut_power();
  b.unreachable = {0};
  b.campaign.withdraw();
  EXPECT_FALSE(b.campaign_for(wait / 2));
}

TEST_F(PowerCut, ASecondOneBeginsTheWaitAgain) {
  cell.stop(0);
  EXPECT_FALSE(b.campaign_for(wait / 10));
  for (uint32_t id = 1; id < 5; ++id) cell.stop(id);
  EXPECT_FALSE(b.campaign_for(wait));
  for (uint32_t id = 1; id < 5; ++id) cell.lose_witness(id);
  EXPECT_FALSE(b.campaign_for(wait * 9 / 10));
  EXPECT_TRUE(b.campaign_for(wait / 5));
}

TEST_F(PowerCut, AnHeirThatKeepsRestartingDoesNotBeginTheWaitAgain) {
  cell.stop(0);
  for (int restarts = 0; restarts < 3; ++restarts) {
    EXPECT_FALSE(b.campaign_for(wait * 3 / 10));
    cell.lose_witness(1);
  }
  EXPECT_TRUE(b.campaign_for(wait / 5));
}

// Old copies show no sign that the group has been at work since.
TEST_F(PowerCut, AWaitThatWasLeftLongAgoTrustsNoOldCopies) {
  b.unreachable = {0};
  EXPECT_FALSE(b.campaign_for(1s));
  b.campaign.withdraw();
  std::vector<std::function<void()>> old_copies;
  for (uint32_t id = 1; id < 5; ++id) old_copies.push_back(cell.copy_disk(id));
  ASSERT_TRUE(a.take_over());
  ASSERT_TRUE(a.append("later"));
  a.leader.reset();
  cell.pass(wait * 10);

  for (const auto& put_back : old_copies) put_back();
  EXPECT_FALSE(b.campaign_for(wait / 2));
}

TEST_F(PowerCut, ABareMajorityWaitsForAVouch) {
  cell.stop(0);
  cell.stop(1);
  ASSERT_FALSE(b.campaign_for(wait * 3));
  EXPECT_THAT(refusal().awaiting_vouch(), ElementsAre(ServerId(2), ServerId(3), ServerId(4)));
  b.campaign.vouch_for({cell.member(2), cell.member(3)});
  ASSERT_FALSE(b.campaign_for(1s));
  EXPECT_THAT(refusal().awaiting_vouch(), ElementsAre(ServerId(4)));
  b.campaign.vouch_for({cell.member(4)});
  ASSERT_TRUE(b.campaign_for(1s));
  expect_nothing_lost();
}

TEST_F(PowerCut, NoVouchMakesAMajorityOfAMinority) {
  for (const uint32_t id : {0, 1, 2}) cell.wipe(id);
  b.campaign.vouch_for({cell.member(2), cell.member(3), cell.member(4)});
  ASSERT_FALSE(b.campaign_for(wait * 2));
  EXPECT_THAT(refusal().awaiting_vouch(), IsEmpty());
  EXPECT_EQ(refusal().bar_to_recovery(Vouch::kOffer), "");
}

TEST_F(PowerCut, WithNoRollbacksABareMajorityResumesAtOnce) {
  cell.stop(0);
  cell.stop(1);
  b.allow_rollbacks(0);
  ASSERT_TRUE(b.campaign_for(1s));
  expect_nothing_lost();
}

TEST_F(PowerCut, WithTwoRollbacksFourOfFiveNeverResume) {
  cell.stop(0);
  b.allow_rollbacks(2);
  EXPECT_FALSE(b.campaign_for(wait * 3));
}

TEST_F(PowerCut, ARecoveryIsRefusedUntilTheVouchIsDeclined) {
  cell.wipe(0);
  cell.wipe(1);
  ASSERT_FALSE(b.campaign_for(1s));
  EXPECT_TRUE(refusal().needs_recovery());
  EXPECT_THAT(refusal().bar_to_recovery(Vouch::kOffer), HasSubstr("can establish every decision"));
  EXPECT_FALSE(a.lead(refusal().plan_to_recover({}, Vouch::kOffer)));
  ASSERT_FALSE(b.campaign_for(1s));
  EXPECT_EQ(refusal().bar_to_recovery(Vouch::kDeclined), "");
  EXPECT_TRUE(b.recover());
}

TEST_F(PowerCut, AVouchIsNotSaidToResumeALogThatNobodyHasRead) {
  for (const uint32_t id : {0, 1}) cell.wipe(id);
  for (const uint32_t id : {2, 3, 4}) cell.store(id).flip({kSpace, memory::Region::kLog, 2});
  ASSERT_FALSE(b.campaign_for(1s));
  EXPECT_THAT(refusal().trouble(), HasSubstr("unless its log is damaged"));
  b.campaign.vouch_for({cell.member(2), cell.member(3), cell.member(4)});
  ASSERT_FALSE(b.campaign_for(1s));
  EXPECT_THAT(b.leader->ending()->reason, HasSubstr("could not be read"));
}

TEST_F(PowerCut, ARecoveryKeepsTheLastRecordIfMostDisksShowThatItWon) {
  cell.wipe(0);
  cell.wipe(1);
  ASSERT_TRUE(b.recover());
  EXPECT_THAT(b.machine.words, ElementsAre("reported", "(lost)"));
  b.keep_house();
  ASSERT_TRUE(a.take_over());
  EXPECT_THAT(a.machine.words, ElementsAre("reported", "(lost)"));
}

TEST_F(PowerCut, ARecoveryDropsALastRecordThatMayHaveLost) {
  for (const uint32_t id : {0, 1, 2}) cell.wipe(id);
  ASSERT_TRUE(b.recover());
  EXPECT_THAT(b.machine.words, ElementsAre("(lost)"));
}

}  // namespace
}  // namespace tenure::consensus
