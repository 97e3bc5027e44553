#include <gmock/gmock.h>

#include "bench/story.h"

namespace tenure::bench {
namespace {

using enum pod::Outcome;

class CheckerTest : public ::testing::Test, protected Story {
 protected:
  void expect_clean() { EXPECT_THAT(finish().violations.examples(), ::testing::IsEmpty()); }
  void expect_only(Rule rule) {
    const Violations found = finish().violations;
    EXPECT_EQ(found.count(rule), 1);
    EXPECT_EQ(found.count(), 1) << ::testing::PrintToString(found.examples());
  }
  void set_outage(bool in_outage) {
    conditions.in_outage[0] = in_outage;
    tell(conditions);
  }
};

TEST_F(CheckerTest, AnHonestRunIsClean) {
  const auto winner = at(250).propose(2, 0, {1, 7});
  const auto loser = propose(2, 0, {0, 8});
  reply(read(2, 0), answer(kUndecided));
  at(401).reply(winner, decided(2, {1, 7}));
  settle(2, {{0, {1, 7}}, {1, {2, 0}}, {2, {-1, 0}}, {3, {3, 0}}});
  reply(loser, decided(2, {1, 7}));
  at(601).settle(3);
  reply(read(0, 0), decided(3, {1, 7}));
  reply(read(1, 0), decided(1, {0, 0}));
  reply(read(2, 1), answer(kUnavailable));
  watch(0, 1, {{2, {2, 0}}, {0, {0, 0}}}, 1);
  watch(0, 2, {{0, {1, 7}}, {2, {-1, 0}}}, 1);
  expect_clean();
  EXPECT_EQ(checker.entries_checked(), 18);
}

TEST_F(CheckerTest, TwoAnswersDisagree) {
  const auto one = at(250).propose(2, 0, {1, 7});
  const auto other = propose(2, 0, {0, 8});
  at(401).reply(one, decided(2, {1, 7}));
  reply(other, decided(2, {0, 8}));
  expect_only(Rule::kAgreement);
}

TEST_F(CheckerTest, TheWatchLeavesOutAValueThatAProposerWasTold) {
  const auto call = at(250).propose(2, 0, {1, 7});
  at(401).reply(call, decided(2, {1, 7}));
  settle(2);
  expect_only(Rule::kAgreement);
}

TEST_F(CheckerTest, AnOldEpochReadsDifferentlyMuchLater) {
  for (uint64_t epoch = 2; epoch < 500; ++epoch) {
    at(epoch * 200).settle(epoch, {{0, {static_cast<int32_t>(epoch % 2), 0}}});
  }
  reply(read(101, 0), decided(101, {1, 0}));
  reply(read(100, 0), decided(100, {1, 0}));
  expect_only(Rule::kAgreement);
}

TEST_F(CheckerTest, ASlowWatcherMissesAChange) {
  at(401).settle(2, {{0, {1, 0}}});
  watch(0, 1, {{0, {0, 0}}, {2, {2, 0}}}, 1);
  watch(0, 2, {}, 1);
  expect_only(Rule::kAgreement);
}

TEST_F(CheckerTest, AValueThatNobodyProposed) {
  at(250).propose(2, 0, {1, 7});
  at(401).settle(2, {{0, {1, 9}}});
  expect_only(Rule::kValidity);
}

TEST_F(CheckerTest, AValueThatWasProposedForAnotherEpoch) {
  at(250).propose(3, 0, {1, 7});
  at(401).settle(2, {{0, {1, 7}}});
  expect_only(Rule::kValidity);
}

TEST_F(CheckerTest, AFailoverToAServerThatIsNoCandidate) {
  at(401).settle(2, {{0, {2, 0}}});
  expect_only(Rule::kValidity);
}

TEST_F(CheckerTest, ARefusedValueWins) {
  reply(at(250).propose(2, 0, {1, 7}), answer(kRefused));
  at(401).settle(2, {{0, {1, 7}}});
  expect_only(Rule::kValidity);
}

TEST_F(CheckerTest, AValueThatHasWonIsRefused) {
  const auto call = at(250).propose(2, 0, {1, 7});
  at(401).settle(2, {{0, {1, 7}}});
  reply(call, answer(kRefused));
  expect_only(Rule::kValidity);
}

TEST_F(CheckerTest, AMadeUpValueInAnEpochThatNoWatchReaches) {
  at(401).reply(read(2, 0), decided(2, {1, 9}));
  expect_only(Rule::kValidity);
}

TEST_F(CheckerTest, UndecidedAfterAWatchHadIt) {
  reply(read(1, 0), answer(kUndecided));
  expect_only(Rule::kFreshness);
}

TEST_F(CheckerTest, UndecidedAfterAProposerWasToldAtOnce) {
  reply(at(250).propose(3, 0, {1, 7}, true), decided(3, {1, 7}));
  reply(read(2, 0), answer(kUndecided));  // The epoch before may well be open.
  reply(read(0, 0), decided(1, {0, 0}));  // And the newest that is settled has not moved.
  reply(read(3, 0), answer(kUndecided));
  expect_only(Rule::kFreshness);
}

TEST_F(CheckerTest, NewestGoesBack) {
  at(401).reply(read(0, 0), decided(2, {0, 0}));
  reply(read(0, 0), decided(1, {0, 0}));
  expect_only(Rule::kFreshness);
}

TEST_F(CheckerTest, AReadThatOverlapsTheDecisionMayMissIt) {
  const auto exact = at(399).read(2, 0);
  const auto newest = read(0, 0);
  at(401).settle(2);
  reply(exact, answer(kUndecided));
  reply(newest, decided(1, {0, 0}));
  expect_clean();
}

TEST_F(CheckerTest, AWatchSkipsAnEpoch) {
  at(601).watch(0, 3);
  expect_only(Rule::kWatchOrder);
}

TEST_F(CheckerTest, AWatchRepeatsAnEpoch) {
  watch(0, 1);
  expect_only(Rule::kWatchOrder);
}

TEST_F(CheckerTest, AWatchBeginsWithoutAllShards) {
  watch(0, 1, {{0, {0, 0}}}, 1);
  EXPECT_EQ(finish().violations.count(Rule::kWatchOrder), 1);
}

TEST_F(CheckerTest, AnEpochIsWatchedBeforeItsTick) {
  at(399).watch(0, 2);
  expect_only(Rule::kTick);
}

TEST_F(CheckerTest, AProposalThatShouldWaitIsDecidedBeforeItsTick) {
  reply(at(250).propose(2, 0, {1, 7}), decided(2, {1, 7}));
  expect_only(Rule::kTick);
}

TEST_F(CheckerTest, ASealMayBeOnlyAsEarlyAsMostClocksAre) {
  conditions.clock_lead[0] = 150ms;
  tell(conditions);
  at(250).watch(0, 2);
  at(449).watch(0, 3);
  expect_only(Rule::kTick);
}

TEST_F(CheckerTest, AnEpochIsSealedWithoutAMajority) {
  at(405);
  set_outage(true);
  at(410).settle(2);  // This may have been decided just before.
  at(601).settle(3);
  expect_only(Rule::kMajority);
}

TEST_F(CheckerTest, AProposalIsDecidedAtOnceWithoutAMajority) {
  const auto before = at(240).propose(2, 2, {3, 6}, true);
  at(245);
  set_outage(true);
  reply(before, decided(2, {3, 6}));
  reply(at(250).propose(2, 0, {1, 7}, true), decided(2, {1, 7}));
  expect_only(Rule::kMajority);
}

TEST_F(CheckerTest, TheEpochsOfAnOutageMayBeSealedAfterIt) {
  set_outage(true);
  at(650);
  set_outage(false);
  settle(2);
  settle(3);
  expect_clean();
}

TEST_F(CheckerTest, AnHonestEarlyFailoverIsClean) {
  const auto waiting = at(250).propose(2, 0, {1, 7});
  const auto overlapping = read_early(0);
  at(300).reply(waiting, decided(2, {1, 7}));  // Before any watcher has heard.
  reply(overlapping, decided(1, {0, 0}));
  reply(read(0, 0), decided(1, {0, 0}));
  reply(read_early(0), decided(2, {1, 7}));
  fail_over(2, 0, {1, 7});
  fail_over(3, 0, {0, 0});
  fail_over(3, 0, {0, 0});
  reply(read(3, 0), decided(3, {0, 0}));
  at(401).settle(2, {{0, {1, 7}}});
  fail_over(4, 0, {1, 0});
  fail_over(2, 0, {1, 7}, 1);
  expect_clean();
}

TEST_F(CheckerTest, AFailoverThatNoWatcherHeardOfExplainsAnEarlyAnswer) {
  at(240).kill({0});
  reply(at(250).propose(2, 0, {1, 7}), decided(2, {1, 7}));
  at(401).settle(2, {{0, {1, 7}}});
  expect_clean();
}

TEST_F(CheckerTest, AFailoverFromAnotherServerDoesNot) {
  at(240).kill({2});
  fail_over(2, 2, {3, 0});
  reply(at(250).propose(2, 0, {1, 7}), decided(2, {1, 7}));
  at(401).settle(2, {{0, {1, 7}}, {2, {3, 0}}});
  expect_only(Rule::kTick);
}

TEST_F(CheckerTest, TheSealForgetsAFailover) {
  at(300).fail_over(2, 0, {1, 0});
  at(401).settle(2);
  expect_only(Rule::kAgreement);
}

TEST_F(CheckerTest, AReadOrALateWatcherContradictsAFailover) {
  at(300).fail_over(2, 0, {1, 0});
  reply(read(2, 0), decided(2, {0, 0}));
  fail_over(1, 0, {1, 0}, 1);
  EXPECT_EQ(finish().violations.count(Rule::kAgreement), 2);
}

TEST_F(CheckerTest, AFailoverMessageNamesAServerThatIsNoCandidate) {
  at(300).fail_over(2, 0, {2, 0});
  expect_only(Rule::kValidity);
}

TEST_F(CheckerTest, AFailoverMessageNamesNobody) {
  at(300).fail_over(2, 0, {-1, 0});
  expect_only(Rule::kForm);
}

TEST_F(CheckerTest, UndecidedAfterAFailover) {
  at(300).fail_over(2, 0, {1, 0});
  reply(read(2, 0), answer(kUndecided));
  expect_only(Rule::kFreshness);
}

TEST_F(CheckerTest, AnEarlyReadMissesAFailoverThatWasTold) {
  at(300).fail_over(2, 0, {1, 0});
  reply(read_early(0), decided(1, {0, 0}));
  expect_only(Rule::kFreshness);
}

TEST_F(CheckerTest, EarlyReadsGoBack) {
  at(250).kill({0});
  at(300).reply(read_early(0), decided(2, {1, 0}));
  reply(read_early(0), decided(1, {0, 0}));
  expect_only(Rule::kFreshness);
}

TEST_F(CheckerTest, AnEarlyReadGivesAValueThatIsDecidedButNotInForce) {
  reply(at(250).propose(2, 0, {1, 7}, true), decided(2, {1, 7}));
  reply(read_early(0), decided(2, {1, 7}));
  expect_only(Rule::kTick);
}

// A late leader decides the proposals of the epochs that it passes over, and seals only afterwards.
TEST_F(CheckerTest, AProposalThatIsReadAheadOfALateSealIsNotYetInForce) {
  at(250).propose(2, 0, {1, 7});
  at(650).reply(read(2, 0), decided(2, {1, 7}));
  reply(read_early(0), decided(1, {0, 0}));
  settle(2, {{0, {1, 7}}});
  expect_clean();
}

TEST_F(CheckerTest, AProposalThatIsReadAheadOfALateSealStaysDecided) {
  at(250).propose(2, 0, {1, 7});
  at(650).reply(read(2, 0), decided(2, {1, 7}));
  reply(read(2, 0), answer(kUndecided));
  expect_only(Rule::kFreshness);
}

TEST_F(CheckerTest, AnEarlyReadMissesAFailoverThatWasReadByItsEpoch) {
  at(650).reply(read(2, 0), decided(2, {1, 0}));
  reply(read_early(0), decided(1, {0, 0}));
  expect_only(Rule::kFreshness);
}

TEST_F(CheckerTest, APlainReadTakesAFailoverForSettled) {
  at(300).fail_over(2, 0, {1, 0});
  reply(read(0, 0), decided(2, {1, 0}));
  expect_only(Rule::kTick);
}

TEST_F(CheckerTest, NewestIsBehindAProposalThatTheSealDecided) {
  const auto call = at(250).propose(2, 0, {1, 7});
  at(401).reply(call, decided(2, {1, 7}));
  reply(read(0, 0), decided(1, {0, 0}));
  settle(2, {{0, {1, 7}}});
  expect_only(Rule::kFreshness);
}

// The watch lost its process in an announced restart, so it has only the seal's word of the
// renewal.
TEST_F(CheckerTest, ARenewalIsInForceAheadOfItsSealOnlyForItsOwnShard) {
  for (const uint32_t shard : {0, 2}) {
    at(450).reply(read_early(shard), decided(2, {static_cast<int32_t>(shard), 0}));
    reply(read(0, shard), decided(1, {static_cast<int32_t>(shard), 0}));
  }
  pod::Settled settled = columns(0, 2, {{0, {0, 0}}});
  settled.renewed = {0};
  tell(Watched{kMeasuredWatcher, settled});
  EXPECT_EQ(finish().violations.count(Rule::kFreshness), 1);
}

TEST_F(CheckerTest, AThirdUnsettledFailover) {
  for (const uint64_t epoch : {2, 3, 4}) at(300).fail_over(epoch, 0, {epoch == 3 ? 0 : 1, 0});
  expect_only(Rule::kHops);
}

TEST_F(CheckerTest, AFailoverIsDecidedWithoutAMajority) {
  at(250);
  set_outage(true);
  at(260).fail_over(2, 2, {3, 0});  // This may have been decided just before.
  at(900).fail_over(5, 0, {1, 0});
  expect_only(Rule::kMajority);
}

TEST_F(CheckerTest, AnswersThatDoNotFitTheirQuestions) {
  reply(read(1, 0), pod::Answers{});
  reply(read(1, 0), decided(2, {0, 0}));
  reply(read(1, 0), answer(kRefused));
  reply(propose(2, 0, {1, 7}), answer(kUndecided));
  at(401).tell(Watched{0, {GroupId(0), Epoch(2), {1}, {1}, {0}}});  // Of the other group.
  watch(1, 2, {{1, {4, 0}}});                                       // No such server.
  watch(0, 2, {{0, {0, 0}}, {0, {0, 0}}});
  EXPECT_EQ(finish().violations.count(Rule::kForm), 7);
}

TEST(History, FindsEveryValueOfEveryEpoch) {
  constexpr uint32_t kShards = 3000;
  Spill spill;
  History history(spill, kShards, kShards, Epoch(7));
  Random random(1);
  std::vector<std::vector<Value>> tables;
  std::vector<Value> table(kShards);
  for (uint32_t epoch = 0; epoch < 900; ++epoch) {
    // Busy stretches fill several chunks of the spill, and idle ones outlast a snapshot.
    const double share = epoch == 0 ? 1 : std::array{0.9, 0.0, 0.01}[epoch / 150 % 3];
    std::vector<Assignment> changes;
    for (uint32_t index = 0; index < kShards; ++index) {
      if (random.chance(share)) changes.push_back({index, table[index] = {1, epoch}});
    }
    history.append(changes);
    tables.push_back(table);
  }
  for (uint32_t offset = 0; offset < tables.size(); ++offset) {
    for (uint32_t index = offset % 29; index < kShards; index += 29) {
      ASSERT_EQ(history.value_at(Epoch(7 + offset), index), tables[offset][index]) << offset;
    }
  }
}

}  // namespace
}  // namespace tenure::bench
