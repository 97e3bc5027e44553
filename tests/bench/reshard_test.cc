#include <gtest/gtest.h>

#include "bench/story.h"

namespace tenure::bench {
namespace {

// Shard 4 is to be added, with servers 2 and 3; shard 0 is to go from servers 0 and 1 to server 3.
class Resharded : public testing::Test {
 protected:
  static Geometry changing_pod() {
    Geometry pod = tiny_pod();
    pod.reshard = {1, {{0, {3}}, {4, {2, 3}}}};
    return pod;
  }

  void ask() { story_.at(300).tell(Resharding{.asked = true}); }
  void change_in_epoch_2() {
    ask();
    story_.at(401).settle(2, {{0, {3, 0}}, {4, {2, 0}}});
    story_.tell(Resharding{true, Epoch(2)});
  }
  uint64_t broken(Rule rule) { return story_.finish().violations.count(rule); }

  Story story_{changing_pod()};
};

TEST_F(Resharded, AChangeAsAskedForIsNoViolationAndNoNeedlessFailover) {
  change_in_epoch_2();
  story_.reply(story_.read(1, 4), decided(1, {}));
  story_.propose(3, 4, {3, 7});
  story_.at(601).settle(3, {{4, {3, 7}}});
  const Report report = story_.finish();
  EXPECT_EQ(report.violations.count(), 0);
  EXPECT_EQ(report.needless_failovers, 0);
}

TEST_F(Resharded, NothingMayShowBeforeItIsAskedFor) {
  story_.at(401).settle(2, {{4, {2, 0}}});
  EXPECT_GT(broken(Rule::kValidity), 0);
}

TEST_F(Resharded, AnAddedShardGoesToItsOwnCandidates) {
  ask();
  story_.at(401).settle(2, {{4, {0, 0}}});
  EXPECT_GT(broken(Rule::kValidity), 0);
}

TEST_F(Resharded, AnAddedShardHadNoPrimaryBefore) {
  change_in_epoch_2();
  story_.reply(story_.read(1, 4), decided(1, {2, 0}));
  EXPECT_EQ(broken(Rule::kAgreement), 1);
}

TEST_F(Resharded, AFormerCandidateMayStayOnlyUntilItIsInForce) {
  ask();
  story_.at(401).settle(2);
  EXPECT_EQ(story_.checker.violations().count(), 0);
  story_.tell(Resharding{true, Epoch(3)});
  story_.at(601).settle(3, {{4, {2, 0}}});
  EXPECT_EQ(broken(Rule::kValidity), 1);
}

TEST_F(Resharded, NorDoesAProposalBringItBack) {
  change_in_epoch_2();
  story_.propose(3, 0, {1, 7});
  story_.at(601).settle(3, {{0, {1, 7}}});
  EXPECT_EQ(broken(Rule::kValidity), 1);
}

}  // namespace
}  // namespace tenure::bench
