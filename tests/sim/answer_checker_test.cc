// A check that cannot fail proves nothing, so each is shown a history that breaks it.

#include "lab/sim/answer_checker.h"

#include <gtest/gtest.h>

namespace tenure::sim {
namespace {

using ownership::Value;

class AnswerCheckerTest : public testing::Test {
 protected:
  std::string failed() const { return harness.failure() ? harness.failure()->check : "nothing"; }

  Harness harness{calm_plan(1, 3, 3, 6)};
  AnswerChecker answer_checker{harness};
  const Instance first{Epoch(1), 0};
  const Instance second{Epoch(2), 0};
  const Value proposal{2, 77};
};

TEST_F(AnswerCheckerTest, AcceptsAProposalThatWinsAndStays) {
  answer_checker.proposed(first, proposal, false);
  const AnswerChecker::Moment before = answer_checker.moment();
  answer_checker.decided(first, proposal);
  answer_checker.undecided(first, before);
  answer_checker.decided(first, proposal);
  answer_checker.decided(second, proposal);
  EXPECT_EQ(failed(), "nothing");
}

TEST_F(AnswerCheckerTest, CatchesTwoValuesForOneInstance) {
  answer_checker.decided(first, {0, 0});
  answer_checker.decided(first, {1, 0});
  EXPECT_EQ(failed(), "agreement");
}

TEST_F(AnswerCheckerTest, CatchesAValueThatNobodyProposed) {
  answer_checker.decided(first, proposal);
  EXPECT_EQ(failed(), "validity");
}

TEST_F(AnswerCheckerTest, CatchesAValueThatWinsTooEarly) {
  answer_checker.proposed(second, proposal, false);
  answer_checker.decided(first, proposal);
  EXPECT_EQ(failed(), "validity");
}

TEST_F(AnswerCheckerTest, CatchesALoserThatWinsLater) {
  answer_checker.proposed(first, proposal, false);
  answer_checker.decided(second, proposal);
  EXPECT_EQ(failed(), "nothing");
  answer_checker.decided(first, {0, 0});
  EXPECT_EQ(failed(), "validity");
}

TEST_F(AnswerCheckerTest, CatchesAPrimaryThatIsNoServer) {
  answer_checker.decided(first, {3, 0});
  EXPECT_EQ(failed(), "validity");
}

TEST_F(AnswerCheckerTest, CatchesARefusalOfTheWinner) {
  answer_checker.proposed(first, proposal, true);
  answer_checker.decided(first, proposal);
  answer_checker.refused(first, proposal);
  EXPECT_EQ(failed(), "refusal");
}

TEST_F(AnswerCheckerTest, CatchesUndecidedAfterAReport) {
  answer_checker.decided(first, {0, 0});
  answer_checker.undecided(first, answer_checker.moment());
  EXPECT_EQ(failed(), "linearizability");
}

TEST_F(AnswerCheckerTest, CatchesUndecidedInASettledEpoch) {
  answer_checker.settled(GroupId(0), Epoch(2));
  answer_checker.undecided(first, answer_checker.moment());
  EXPECT_EQ(failed(), "linearizability");
}

TEST_F(AnswerCheckerTest, CatchesANewestEpochThatGoesBack) {
  const AnswerChecker::Moment before = answer_checker.moment();
  answer_checker.newest(GroupId(0), Epoch(2), answer_checker.moment());
  answer_checker.newest(GroupId(0), Epoch(1), before);
  EXPECT_EQ(failed(), "nothing");
  answer_checker.newest(GroupId(0), Epoch(1), answer_checker.moment());
  EXPECT_EQ(failed(), "linearizability");
}

}  // namespace
}  // namespace tenure::sim
