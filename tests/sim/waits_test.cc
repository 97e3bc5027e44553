// A wait ends though leaders change, processes restart or the one who waits keeps stalling.

#include "sim/pod_map_scripts.h"
#include "sim/scripts.h"

namespace tenure::sim {
namespace {

class Waits : public PodMap {
 protected:
  static constexpr Duration kWait = 4s;

  static Plan plan_for(uint32_t servers) {
    Plan plan = calm_plan(1, servers, 5, servers * 8);
    plan.sync_writes = true;
    plan.tuning.replace_after = plan.tuning.failback_after = plan.tuning.cold_start = kWait;
    return plan;
  }

  // Each is late for long enough to be deposed, and is not found dead.
  void change_leaders_for(Duration length) {
    const uint64_t before = pod().ballots;
    for (; length > 0s; length -= 1500ms) {
      hold_up_leaders(*simulation_, 45ms);
      run_for(1455ms);
    }
    EXPECT_GE(pod().ballots, before + harness().layout.groups() * 2);
  }

  long held_by(int32_t primary) {
    long held = 0;
    for (GroupId group; group.value < harness().layout.groups(); ++group) {
      held += std::ranges::count(simulation_->auditor.values_in_force(group), primary,
                                 &ownership::Value::primary);
    }
    return held;
  }

  static bool has(const LogOracle& log, uint32_t memory) {
    return std::ranges::count(log.last_decided().record.after, ServerId(memory),
                              &consensus::Member::memory) > 0;
  }
  bool first_group_has(uint32_t memory) {
    return has(simulation_->auditor.log_oracle(GroupId(0)), memory);
  }

  bool is_on_time() {
    for (GroupId group; group.value < harness().layout.groups(); ++group) {
      if (simulation_->auditor.settled(group) + 2 < harness().epoch()) return false;
    }
    return true;
  }
};

TEST_F(Waits, ShardsGoHomeThoughLeadersKeepChanging) {
  start(plan_for(8));
  pod().processes[7].crash();
  run_for(1s);
  pod().processes[7].start();
  change_leaders_for(kWait - 1s);
  EXPECT_EQ(held_by(7), 0);
  change_leaders_for(kWait);
  EXPECT_GT(held_by(7), 0);
}

TEST_F(Waits, TheMapReplacesADeadMemoryThoughReconcilersKeepChanging) {
  start(plan_for(8));
  ASSERT_TRUE(has(simulation_->map_auditor.log_oracle(), 4));
  pod().memories[4].die(Death::kKilled);
  change_leaders_for(kWait - 1s);
  EXPECT_TRUE(has(simulation_->map_auditor.log_oracle(), 4));
  change_leaders_for(kWait * 3);
  EXPECT_FALSE(has(simulation_->map_auditor.log_oracle(), 4));
}

TEST_F(Waits, AlsoIfNoReconcilerLastsAsLongAsOneLookAtTheMap) {
  Plan plan = plan_for(8);
  plan.tuning.timeout = 900ms;
  plan.tuning.patience = 4500ms;
  start(plan);
  run_for(5s);
  pod().memories[4].die(Death::kKilled);
  for (int turn = 0; turn < 8; ++turn) {
    hold_up_leaders(*simulation_, 500ms);
    run_for(1500ms);
  }
  EXPECT_FALSE(has(simulation_->map_auditor.log_oracle(), 4));
}

TEST_F(Waits, AFullDiskIsReplacedThoughLeadersKeepChanging) {
  start(plan_for(8));
  ASSERT_TRUE(first_group_has(4));
  pod().memories[4].set_disk(memory::Access::kFailed);
  change_leaders_for(kWait - 1s);
  EXPECT_TRUE(first_group_has(4));
  change_leaders_for(kWait);
  EXPECT_FALSE(first_group_has(4));
}

TEST_F(Waits, AHungDiskIsReplacedThoughLeadersKeepChanging) {
  start(plan_for(8));
  pod().memories[4].slow_disk(1h);
  change_leaders_for(kWait - 1s);
  EXPECT_TRUE(first_group_has(4));
  change_leaders_for(kWait * 3);
  EXPECT_FALSE(first_group_has(4));
}

// A rescuer that reaches no memory of its cell is dropped again and again.
TEST_F(Waits, ThatOfAPowerCutEndsThoughTheGroupsOldCellNeverReturns) {
  start(plan_for(10));
  pod().memories[9].set_hung(true);
  ASSERT_EQ(decide(5, pod::Remove{ids(0, 4)}).verdict, kDecided);
  run_for(3s);
  for (const uint32_t id : {5, 6, 7, 8}) ASSERT_TRUE(first_group_has(id));
  for (Process& process : pod().processes) process.crash();
  for (Memory& memory : pod().memories) memory.die(Death::kPowerCut);
  for (const ServerId id : ids(5, 9)) {
    pod().memory(id).start(Back::kIntact);
    pod().process(id).start();
  }
  run_for(kWait - 1s);
  EXPECT_FALSE(is_on_time());
  EXPECT_TRUE(run_until([&] { return is_on_time(); }));
}

TEST_F(Waits, NoneIsLeftAfterAPowerCutThoughTheMapsMemoriesWereFilledFromACheckpoint) {
  Plan plan = plan_for(5);
  plan.tuning.checkpoint_bytes = 256;
  start(plan);
  for (int turn = 0; turn < 20; ++turn) {
    ASSERT_EQ(decide(0, pod::Drain{ids(4, 4), turn % 2 == 0}).verdict, kDecided);
  }
  const auto are_admitted = [&] {
    const auto& members = simulation_->map_auditor.log_oracle().last_decided().record.after;
    return std::ranges::all_of(members, [&](const consensus::Member& member) {
      return member.incarnation == pod().memory(member.memory).incarnation();
    });
  };
  for (Memory& memory : pod().memories) {
    memory.die(Death::kKilled);
    memory.start(Back::kEmpty);
    ASSERT_TRUE(run_until(are_admitted));
    run_for(1s);
  }
  for (Process& process : pod().processes) process.crash();
  for (Memory& memory : pod().memories) memory.die(Death::kPowerCut);
  for (Memory& memory : pod().memories) memory.start(Back::kIntact);
  for (Process& process : pod().processes) process.start();
  EXPECT_TRUE(run_until(are_admitted));
}

TEST_F(Waits, ThatOfAPowerCutEndsHoweverOftenSomeServersBootMeanwhile) {
  start(plan_for(5));
  for (Memory& memory : pod().memories) memory.die(Death::kPowerCut);
  for (size_t boots = 0; boots < 2 * memory::kMaxForebears; ++boots) {
    for (const ServerId id : ids(0, 2)) pod().memory(id).start(Back::kIntact);
    run_for(100ms);
    for (const ServerId id : ids(0, 2)) pod().memory(id).die(Death::kPowerCut);
  }
  for (Memory& memory : pod().memories) memory.start(Back::kIntact);
  EXPECT_TRUE(run_until([&] { return is_on_time(); }));
}

TEST_F(Waits, AColdStartEndsThoughOneProcessKeepsRestarting) {
  Plan plan = plan_for(8);
  plan.tuning.keepalive = true;
  simulation_.emplace(plan);
  pod().processes[7].crash();
  for (int restarts = 0; restarts < 3; ++restarts) {
    run_for(kWait / 2);
    pod().processes[6].crash();
    run_for(500ms);
    pod().processes[6].start();
  }
  EXPECT_EQ(held_by(ownership::kNoPrimary), 0);
}

TEST_F(Waits, AProcessThatKeepsStallingTakesOverAndFindsTheOthersDead) {
  for (const uint32_t servers : {5, 16}) {
    for (const Duration between : {40ms, 60ms, 120ms}) {
      Plan plan = calm_plan(1, servers, 5, servers);
      plan.tuning = pod::tuning_for(servers, plan.shape.epoch);
      start(plan);
      Process& last = pod().processes.back();
      for (int stalls = 0; stalls < 40; ++stalls) {
        last.pause();
        run_for(70ms);
        last.resume();
        run_for(between);
        if (stalls != 10) continue;
        for (const ServerId id : ids(0, servers - 2)) pod().process(id).pause();
      }
      EXPECT_TRUE(is_on_time()) << servers << " servers, " << between / 1ms << " ms";
      EXPECT_EQ(held_by(static_cast<int32_t>(servers - 1)), servers);
      TearDown();
    }
  }
}

}  // namespace
}  // namespace tenure::sim
