#include "pod/core/eligibility.h"

#include "pod/passing_time.h"

namespace tenure::pod {
namespace {

class EligibilityTest : public PassingTime {
 protected:
  // How many changes and how many returns a report on P brings.
  using Counts = std::pair<uint64_t, uint64_t>;

  EligibilityTest() { hear(Health::kAlive); }

  Counts hear(Health health, uint32_t incarnation = 7, bool leads = false) {
    const Eligibility::View before = eligibility.view();
    pass(1s);
    membership.take({p, {clock.time(), incarnation, Fitness::kPrompt, leads}, health});
    pass(1s);
    membership.advance();
    const Eligibility::View& after = eligibility.view();
    return {after.changes - before.changes, after.returns - before.returns};
  }

  const ServerId p{1};
  const Tuning tuning;
  Membership membership{layout, pace, clock, self, 1};
  DaemonRuns runs;
  DaemonMonitor daemons{layout, tuning, clock, membership, self, runs};
  Eligibility eligibility{layout, tuning, membership, daemons};
};

TEST_F(EligibilityTest, NeitherSuspicionNorAChangeOfLeaderCallsForAFailover) {
  EXPECT_EQ(hear(Health::kAlive, 7, true), Counts(0, 0));
  EXPECT_EQ(hear(Health::kSuspect), Counts(0, 0));
  EXPECT_EQ(eligibility.view().lives[p.value], Life::kDoubtful);
}

TEST_F(EligibilityTest, TheEndOfADoubtDoesAndSoDoARestartAndADeath) {
  hear(Health::kSuspect);
  EXPECT_EQ(hear(Health::kAlive), Counts(1, 0));
  EXPECT_EQ(hear(Health::kAlive, 8), Counts(1, 0));
  EXPECT_EQ(hear(Health::kSilent, 8), Counts(1, 0));
}

TEST_F(EligibilityTest, AReturnIsCountedApart) {
  hear(Health::kSilent);
  EXPECT_EQ(hear(Health::kAlive, 8), Counts(0, 1));
  EXPECT_EQ(eligibility.view().incarnations[p.value], 8);
}

TEST_F(EligibilityTest, WithoutKeepaliveADaemonsCallIsNoNewsAndAServeStreamIsNewsOnce) {
  ASSERT_TRUE(daemons.take({1s, self, 7}));
  EXPECT_FALSE(daemons.review().sign);
  daemons.set_stream(DaemonSign::Stream::kOpen);
  membership.issue(Fitness::kPrompt, false, daemons.review().sign.value());
  EXPECT_EQ(membership.own().daemon.stream, DaemonSign::Stream::kOpen);
  EXPECT_FALSE(daemons.review().sign);
  EXPECT_EQ(daemons.incarnation_of(self), membership.incarnation_of(self));
}

}  // namespace
}  // namespace tenure::pod
