#include "lab/sim/sweep.h"
#include "sim/daemon_scripts.h"

namespace tenure::sim {
namespace {

TEST(DaemonSeeds, AllPass) {
  const SweepOptions options{.first_seed = 1, .last_seed = 400, .kind = Kind::kDaemons};
  for (const Verdict& verdict : sweep(options).failures) {
    ADD_FAILURE() << options.flags_for(verdict.seed) << ": " << verdict.failure->detail;
  }
}

// Its machine is short of CPU, which the process has just felt itself.
class CrowdedDaemon : public Daemons {
 protected:
  static constexpr ServerId kOwn{20};

  CrowdedDaemon() { harness_.scheduler.run_for(1s); }
  void hold_up_loop() {
    pod_.process(kOwn).hang();
    pod_.process(kOwn).call([](pod::Node&) {});
    harness_.scheduler.run_for(timeout_ * 9 / 10);
    pod_.process(kOwn).unhang();
    harness_.scheduler.run_for(timeout_ / 4);
  }
  // Returns whether that has cost its server the shards.
  bool loses_shards_in_stall_of(Duration length) {
    pod_.daemon(kOwn).stop(Trouble::kDaemonsHang);
    harness_.scheduler.run_for(length);
    const bool has_lost = !shares().contains(kOwn.value);
    pod_.daemon(kOwn).undo(Trouble::kDaemonsHang);
    harness_.scheduler.run_for(timeout_ / 2);
    return has_lost;
  }

  const Duration timeout_ = harness_.plan.tuning.timeout;  // It is the daemon's ttl too.
};

TEST_F(CrowdedDaemon, KeepsItsShardsThroughAStallOfTwiceItsTtl) {
  hold_up_loop();
  EXPECT_FALSE(loses_shards_in_stall_of(timeout_ * 2));
}

TEST_F(CrowdedDaemon, IsGivenLongerAfterAStallOfItsOwnThatItHasOutlived) {
  EXPECT_FALSE(loses_shards_in_stall_of(timeout_ * 2 / 3));
  EXPECT_FALSE(loses_shards_in_stall_of(timeout_ * 5 / 4));
  EXPECT_FALSE(loses_shards_in_stall_of(timeout_ * 2));
}

TEST_F(CrowdedDaemon, StillLosesThemAfterFourTimesItsTtl) {
  hold_up_loop();
  EXPECT_TRUE(loses_shards_in_stall_of(timeout_ * 4 + 10ms));
}

TEST_F(CrowdedDaemon, IsJudgedAsEverOnceItsMachineHasBeenPromptForTwoSeconds) {
  hold_up_loop();
  harness_.scheduler.run_for(2s);
  EXPECT_TRUE(loses_shards_in_stall_of(timeout_ + 10ms));
}

TEST_F(Daemons, AColdStartSharesTheShardsOutHoweverSlowlyTheDaemonsCome) {
  EXPECT_EQ(start_daemons_one_by_one(), kServers);
  EXPECT_EQ(shares().size(), kServers);
}

TEST_F(Daemons, SoDoesTheEndOfAnOutageOfThemAll) {
  harness_.scheduler.run_for(1s);
  EXPECT_EQ(start_daemons_one_by_one(/*outage=*/1s), kServers);
  EXPECT_EQ(shares().size(), kServers);
}

// The last of them come back before the next tick in one case, and after it in the other.
TEST_F(Daemons, EvenIfNoTickFellInIt) {
  for (const Duration between : {1ms, 4ms}) {
    harness_.run_until(harness_.epoch() + 5, 1ms);
    stop_daemons_for(harness_.plan.tuning.timeout * 2);
    for (Daemon& daemon : pod_.daemons) {
      harness_.scheduler.run_for(between);
      daemon.undo(Trouble::kDaemonsExit);
    }
    harness_.scheduler.run_for(500ms);
    EXPECT_LE(std::ranges::max(shares() | std::views::values), kServers * 2);
  }
}

TEST_F(Daemons, OneThatComesBackAloneWaitsNoLongerThanTheOutageOrAColdStart) {
  harness_.scheduler.run_for(1s);
  for (const Duration outage : {500ms, 8000ms}) {
    stop_daemons_for(outage);
    pod_.daemon(ServerId(20)).undo(Trouble::kDaemonsExit);
    const Duration wait = std::min(outage, harness_.plan.tuning.cold_start);
    harness_.scheduler.run_for(wait / 2);
    EXPECT_EQ(shares()[ownership::kNoPrimary], kServers * kServers);
    harness_.scheduler.run_for(wait / 2 + harness_.plan.tuning.timeout);
    EXPECT_EQ(shares()[20], kServers * kServers);
  }
}

TEST_F(Daemons, NobodyWaitsForTheDaemonOfAProcessThatIsDead) {
  harness_.scheduler.run_for(1s);
  for (Process& process : pod_.processes) {
    if (process.id() != ServerId(20)) process.crash();
  }
  stop_daemons_for(2s);
  pod_.daemon(ServerId(20)).undo(Trouble::kDaemonsExit);
  harness_.scheduler.run_for(harness_.plan.tuning.timeout);
  EXPECT_EQ(shares()[20], kServers * kServers);
}

TEST_F(Daemons, AProcessThatRestartsHasNoColdStartOfItsOwn) {
  pod_.daemon(ServerId(47)).stop(Trouble::kDaemonsExit);
  harness_.scheduler.run_for(harness_.plan.tuning.cold_start);
  simulation_.start_stopwatch();
  const auto cell = harness_.layout.servers_in(CellId(0));
  for (const ServerId id : cell) pod_.process(id).crash();
  for (const ServerId id : cell) pod_.process(id).start();
  harness_.scheduler.run_for(1s);
  EXPECT_FALSE(shares().contains(ownership::kNoPrimary));
}

TEST_F(Daemons, AMassFaultMovesEachShardOnceAndOnTimeAndChangesNoLeader) {
  simulation_.start_stopwatch().hold_to(
      Bounds{.failover = harness_.plan.tuning.timeout + 10ms, .settle = 10ms});
  const uint64_t ballots = pod_.ballots;
  for (int round = 0; round < 4; ++round) {
    EXPECT_EQ(extra_hops_when(Trouble::kDaemonsHang), 0);
    EXPECT_EQ(extra_hops_when(Trouble::kDaemonsExit), 0);
    EXPECT_EQ(extra_hops_when(Trouble::kDaemonsLeave), 0);
  }
  EXPECT_EQ(pod_.ballots, ballots);
}

TEST_F(Daemons, LeavingWaitsForNoTtl) {
  simulation_.start_stopwatch().hold_to(
      Bounds{.failover = harness_.plan.tuning.heartbeat * 2, .settle = 10ms});
  EXPECT_EQ(extra_hops_when(Trouble::kDaemonsLeave), 0);
}

}  // namespace
}  // namespace tenure::sim
