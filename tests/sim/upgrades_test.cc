// A pod switches between releases while it runs.

#include "lab/sim/sweep.h"
#include "sim/restart_scripts.h"

namespace tenure::sim {
namespace {

constexpr uint16_t kNext = pod::kFirstProtocol + 1;

class Switches : public Restarts {
 protected:
  void switch_to(uint16_t protocol) {
    for (Process& process : pod().processes) process.launcher().install(protocol);
    simulation_->upgrades.switch_to(protocol, 10s);
  }

  bool all_run(uint16_t protocol) {
    return std::ranges::all_of(pod().processes, [&](Process& process) {
      return process.running() && process.launcher().protocol() == protocol;
    });
  }
};

TEST_F(Switches, ForwardAndBackMissNoEpochAndMoveNoShard) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    start_pod(seed, /*keepalive=*/seed % 2 == 0);
    for (const uint16_t protocol : {kNext, pod::kFirstProtocol}) {
      switch_to(protocol);
      EXPECT_LT(watch_epochs_for(3s), harness().plan.shape.epoch * 3 / 2);
      EXPECT_TRUE(all_run(protocol));
    }
    EXPECT_EQ(moves(), 0);
    ASSERT_FALSE(harness().failure()) << harness().failure()->detail;
  }
}

TEST_F(Switches, ALeaderThatWakesAMinuteLaterMakesWay) {
  start_pod(1, /*keepalive=*/false);
  Process& leader = *std::ranges::find_if(
      pod().processes, [](const Process& any) { return !any.node().led_groups().empty(); });
  leader.hold_writes();
  run_for(harness().plan.shape.epoch);
  leader.pause();
  run_for(1s);
  for (int tries = 0; tries < 3; ++tries, run_for(1s)) switch_to(kNext);
  run_for(1min);
  EXPECT_TRUE(leader.release_writes());
  leader.resume();
  EXPECT_LT(watch_epochs_for(1s), harness().plan.shape.epoch * 3 / 2);
  EXPECT_TRUE(all_run(kNext));
  EXPECT_EQ(harness().tally().at("made way by a key"), 1);
}

TEST_F(Switches, ACellWhoseProcessesAllWaitLearnsOfTheSwitchFromItsRescuer) {
  start_pod(1, /*keepalive=*/false);
  for (const ServerId id : harness().layout.servers_in(CellId(1))) {
    pod().process(id).launcher().install(kNext);
    pod().process(id).exit();
    pod().process(id).start();
  }
  run_for(2s);
  EXPECT_EQ(std::ranges::count_if(pod().processes, &Process::running), kServers / 2);
  switch_to(kNext);
  run_for(3s);
  EXPECT_TRUE(all_run(kNext));
}

TEST_F(Switches, NoOtherChangeFollowsASwitchUntilTheNewReleaseRuns) {
  start_pod(1, /*keepalive=*/false);
  switch_to(kNext);
  run_for(300ms);
  ASSERT_GT(harness().layout.map().last_switch.generation, pod::Generation());
  const pod::Changed early = decide(0, pod::Remove{{ServerId(9)}});
  EXPECT_EQ(early.verdict, pod::Changed::Verdict::kUnavailable);
  EXPECT_NE(early.reason.find("switching to another release"), std::string::npos);
  run_for(3s);
  EXPECT_EQ(decide(0, pod::Remove{{ServerId(9)}}).verdict, kDecided);
}

TEST(UpgradesSeeds, AllPass) {
  const SweepOptions options{.first_seed = 1, .last_seed = 150, .kind = Kind::kUpgrades};
  const Summary summary = sweep(options);
  expect_no_failure(options, summary);
  for (const char* rare : {"switches decided", "made way by the map", "made way by a key",
                           "waits that a notice ended", "pods taken back"})
    EXPECT_GT(summary.tally.at(rare), 10) << rare;
}

}  // namespace
}  // namespace tenure::sim
