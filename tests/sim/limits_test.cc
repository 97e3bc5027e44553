// Limits that took back part of a promise. Those that are disabled are open bugs:
// journal/limits.md.

#include "sim/pod_map_scripts.h"
#include "sim/scripts.h"

namespace tenure::sim {
namespace {

TEST(DISABLED_LoneSurvivorOfAThousand, KeepsTheUsualBounds) {
  time_fault(shipped_plan(1, 1000), 195ms, [](Pod& pod) {
    for (const ServerId id : pod.harness.rng.sample(pod.servers(), 999)) pod.process(id).crash();
  });
}

class Limits : public PodMap {
 protected:
  static constexpr Duration kWait = 4s;

  static Plan plan_for(uint32_t servers) {
    Plan plan = calm_plan(1, servers, 5, servers);
    plan.sync_writes = true;
    plan.tuning.replace_after = kWait;
    return plan;
  }
  static bool has(const LogOracle& log, ServerId memory) {
    return std::ranges::count(log.last_decided().record.after, memory, &consensus::Member::memory);
  }
};

class EveryProcessRestarts : public Limits {
 protected:
  void keep_restarting(int turns = 8) {
    for (int turn = 0; turn < turns; ++turn) {
      for (Process& process : pod().processes) process.crash();
      for (Process& process : pod().processes) process.start();
      run_for(kWait / 2);
    }
  }
};

TEST_F(EveryProcessRestarts, AndADeadMemoryIsReplaced) {
  start(plan_for(8));
  pod().memories[4].die(Death::kKilled);
  keep_restarting();
  EXPECT_FALSE(has(simulation_->auditor.log_oracle(GroupId(0)), ServerId(4)));
  EXPECT_FALSE(has(simulation_->map_auditor.log_oracle(), ServerId(4)));
}

TEST_F(EveryProcessRestarts, AndAMemoryThatHasMendedIsWaitedForAfresh) {
  start(plan_for(8));
  for (int outage = 0; outage < 4; ++outage) {
    pod().memories[4].die(Death::kKilled);
    keep_restarting(1);
    pod().memories[4].start(Back::kIntact);
    keep_restarting(1);
  }
  EXPECT_TRUE(has(simulation_->auditor.log_oracle(GroupId(0)), ServerId(4)));
  EXPECT_TRUE(has(simulation_->map_auditor.log_oracle(), ServerId(4)));
}

TEST_F(EveryProcessRestarts, AndFourOfFiveResumeAfterAPowerCut) {
  start(plan_for(5));
  for (Process& process : pod().processes) process.crash();
  for (Memory& memory : pod().memories) memory.die(Death::kPowerCut);
  for (const ServerId id : ids(0, 3)) pod().memory(id).start(Back::kIntact);
  for (Process& process : pod().processes) process.start();
  const Epoch cut = harness().epoch();
  keep_restarting();
  EXPECT_GT(simulation_->auditor.settled(GroupId(0)), cut);
  EXPECT_EQ(simulation_->map_auditor.log_oracle().last_decided().record.after.at(0).incarnation,
            pod().memories[0].incarnation());
}

TEST_F(EveryProcessRestarts, AndNeitherTimeUnwatchedNorAnEarlierPowerCutShortensTheWait) {
  start(plan_for(5));
  const Epoch cut = harness().epoch() + 1;
  for (int cuts = 0; cuts < 4; ++cuts) {
    for (Memory& memory : pod().memories) memory.die(Death::kPowerCut);
    for (const ServerId id : ids(0, 3)) pod().memory(id).start(Back::kIntact);
    keep_restarting(1);
    for (Process& process : pod().processes) process.crash();
    run_for(kWait * 2);
    for (Process& process : pod().processes) process.start();
    run_for(kWait / 4);
  }
  EXPECT_LE(simulation_->auditor.settled(GroupId(0)), cut);
}

class EveryProcessForgets : public Limits {};

TEST_F(EveryProcessForgets, AndADeadMemoryIsReplaced) {
  start(plan_for(8));
  pod().memories[4].die(Death::kKilled);
  for (int turn = 0; turn < 8; ++turn) {
    for (Process& process : pod().processes) process.crash();
    for (Process& process : pod().processes) process.empty_disk();
    for (Process& process : pod().processes) process.start();
    run_for(kWait / 2);
  }
  EXPECT_FALSE(has(simulation_->auditor.log_oracle(GroupId(0)), ServerId(4)));
  EXPECT_FALSE(has(simulation_->map_auditor.log_oracle(), ServerId(4)));
}

class EveryRunIsShort : public Limits {};

TEST_F(EveryRunIsShort, AndTheMapReplacesADeadMemory) {
  start(plan_for(8));
  pod().memories[4].die(Death::kKilled);
  for (int turn = 0; turn < 40; ++turn) {
    for (Process& process : pod().processes) process.crash();
    for (Process& process : pod().processes) process.start();
    run_for(800ms);
  }
  EXPECT_FALSE(has(simulation_->auditor.log_oracle(GroupId(0)), ServerId(4)));
  EXPECT_FALSE(has(simulation_->map_auditor.log_oracle(), ServerId(4)));
}

TEST_F(EveryRunIsShort, AndForgetsAllYetADeadMemoryIsReportedAndReplacedAfterItsWait) {
  for (const Duration run : {340ms, 500ms, 700ms, 1100ms}) {
    SCOPED_TRACE(run / 1ms);
    start(plan_for(8));
    pod().memories[4].die(Death::kKilled);
    const auto reboot = [&] {
      for (Process& process : pod().processes) process.crash();
      for (Process& process : pod().processes) process.empty_disk();
      for (Process& process : pod().processes) process.start();
    };
    const auto logs_with_it_after = [&](Duration length) {
      for (; length >= run; length -= run) {
        reboot();
        run_for(run);
      }
      return std::pair(has(simulation_->auditor.log_oracle(GroupId(0)), ServerId(4)),
                       has(simulation_->map_auditor.log_oracle(), ServerId(4)));
    };
    EXPECT_EQ(logs_with_it_after(kWait - 500ms), std::pair(true, true));
    EXPECT_EQ(status_of(*simulation_, 100ms).map.value_or(pod::MapStatus{}).trouble,
              "memory 4 does not answer");
    EXPECT_EQ(logs_with_it_after(kWait * 2), std::pair(false, false));
    TearDown();
  }
}

TEST_F(EveryRunIsShort, AndTheMapReplacesADeadMemoryOfAnotherCell) {
  Plan plan = plan_for(24);
  plan.tuning = pod::tuning_for(24, plan.shape.epoch, 0ms, 200ms);
  plan.tuning.replace_after = kWait * 3;
  start(plan);
  run_for(4s);
  const LogOracle& log = simulation_->map_auditor.log_oracle();
  const ServerId victim = log.last_decided().record.after.back().memory;
  ASSERT_NE(harness().layout.cell_of(victim), CellId(0));
  pod().memory(victim).die(Death::kKilled);
  for (int turn = 0; turn < 10; ++turn) {
    for (Process& process : pod().processes) process.exit();
    for (Process& process : pod().processes) process.start();
    run_for(1600ms);
  }
  EXPECT_FALSE(has(log, victim));
}

class MapOnBadDisks : public Limits {};

TEST_F(MapOnBadDisks, ReplacesAMemberThatHangsThoughNoGroupWritesToIt) {
  start(plan_for(8));
  ASSERT_EQ(decide(0, newcomers(3)).verdict, kDecided);
  run_for(kWait * 4);
  const auto holds_no_group = [&](const consensus::Member& member) {
    return harness().layout.groups_in(harness().layout.cell_of(member.memory)).empty();
  };
  const auto members = simulation_->map_auditor.log_oracle().last_decided().record.after;
  const auto idle = std::ranges::find_if(members, holds_no_group);
  ASSERT_NE(idle, members.end());
  pod().memory(idle->memory).slow_disk(1h);
  run_for(kWait * 8);
  EXPECT_FALSE(has(simulation_->map_auditor.log_oracle(), idle->memory));
}

TEST_F(MapOnBadDisks, TakesAChangeThoughAllAreSlow) {
  start(plan_for(8));
  for (Memory& memory : pod().memories) memory.slow_disk(2s);
  run_for(20s);
  const auto answer = ask(0, pod::Reshard{40});
  run_for(120s);
  ASSERT_TRUE(*answer);
  EXPECT_EQ((*answer)->verdict, kDecided);
}

}  // namespace
}  // namespace tenure::sim
