// The scripts of tests/sim/daemons_test.cc, without their guards.

#include "base/planted.h"
#include "sim/daemon_scripts.h"

namespace tenure::sim {
namespace {

class UnguardedDaemons : public Daemons {
 protected:
  void TearDown() override { planted_bug = Bug::kNone; }
};

TEST_F(UnguardedDaemons, WithNoColdStartTheFirstTakesEveryShard) {
  planted_bug = Bug::kNoColdStart;
  EXPECT_GT(start_daemons_one_by_one(), kServers * kServers / 4);
}

TEST_F(UnguardedDaemons, WithNoWaitAfterAnOutageTheFirstTakesEveryShard) {
  planted_bug = Bug::kNoColdStart;
  harness_.scheduler.run_for(1s);
  EXPECT_EQ(start_daemons_one_by_one(/*outage=*/1s), kServers * kServers);
}

TEST_F(UnguardedDaemons, WithNoSuspicionShardsGoToDaemonsThatHaveHungToo) {
  planted_bug = Bug::kTrustSuspectDaemon;
  simulation_.start_stopwatch().hold_to(std::nullopt);
  EXPECT_GT(extra_hops_when(Trouble::kDaemonsHang), 0);
}

}  // namespace
}  // namespace tenure::sim
