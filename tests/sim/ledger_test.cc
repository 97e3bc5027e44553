// A check that cannot fail proves nothing, so each is shown a history that breaks it.

#include "lab/sim/ledger.h"

#include <gtest/gtest.h>

namespace tenure::sim {
namespace {

using ownership::Value;

class LedgerTest : public testing::Test {
 protected:
  std::string failed() const { return stage.failure() ? stage.failure()->check : "nothing"; }

  Stage stage{calm_plan(1, 3, 3, 6)};
  Ledger ledger{stage};
  const Instance first{Epoch(1), 0};
  const Instance second{Epoch(2), 0};
  const Value proposal{2, 77};
};

TEST_F(LedgerTest, AcceptsAProposalThatWinsAndStays) {
  ledger.proposed(first, proposal, false);
  const Ledger::Moment before = ledger.moment();
  ledger.decided(first, proposal);
  ledger.undecided(first, before);
  ledger.decided(first, proposal);
  ledger.decided(second, proposal);
  EXPECT_EQ(failed(), "nothing");
}

TEST_F(LedgerTest, CatchesTwoValuesForOneInstance) {
  ledger.decided(first, {0, 0});
  ledger.decided(first, {1, 0});
  EXPECT_EQ(failed(), "agreement");
}

TEST_F(LedgerTest, CatchesAValueThatNobodyProposed) {
  ledger.decided(first, proposal);
  EXPECT_EQ(failed(), "validity");
}

TEST_F(LedgerTest, CatchesAValueThatWinsTooEarly) {
  ledger.proposed(second, proposal, false);
  ledger.decided(first, proposal);
  EXPECT_EQ(failed(), "validity");
}

TEST_F(LedgerTest, CatchesALoserThatWinsLater) {
  ledger.proposed(first, proposal, false);
  ledger.decided(second, proposal);
  EXPECT_EQ(failed(), "nothing");
  ledger.decided(first, {0, 0});
  EXPECT_EQ(failed(), "validity");
}

TEST_F(LedgerTest, CatchesAPrimaryThatIsNoServer) {
  ledger.decided(first, {3, 0});
  EXPECT_EQ(failed(), "validity");
}

TEST_F(LedgerTest, CatchesARefusalOfTheWinner) {
  ledger.proposed(first, proposal, true);
  ledger.decided(first, proposal);
  ledger.refused(first, proposal);
  EXPECT_EQ(failed(), "refusal");
}

TEST_F(LedgerTest, CatchesUndecidedAfterAReport) {
  ledger.decided(first, {0, 0});
  ledger.undecided(first, ledger.moment());
  EXPECT_EQ(failed(), "linearizability");
}

TEST_F(LedgerTest, CatchesUndecidedInASettledEpoch) {
  ledger.settled(GroupId(0), Epoch(2));
  ledger.undecided(first, ledger.moment());
  EXPECT_EQ(failed(), "linearizability");
}

TEST_F(LedgerTest, CatchesANewestEpochThatGoesBack) {
  const Ledger::Moment before = ledger.moment();
  ledger.newest(GroupId(0), Epoch(2), ledger.moment());
  ledger.newest(GroupId(0), Epoch(1), before);
  EXPECT_EQ(failed(), "nothing");
  ledger.newest(GroupId(0), Epoch(1), ledger.moment());
  EXPECT_EQ(failed(), "linearizability");
}

}  // namespace
}  // namespace tenure::sim
