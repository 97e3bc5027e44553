// Maps that are decided, and then known to few or to none.

#include "sim/pod_map_scripts.h"

namespace tenure::sim {
namespace {

class LostMap : public PodMap {
 protected:
  // A restart keeps all that the logs show, so they must go with the buffers.
  void ruin_map_log(const std::vector<ServerId>& memories) {
    const memory::Space space(pod::kMapGroup.value);
    spoil(space, memories);
    for (const ServerId id : memories) {
      Memory& memory = pod().memory(id);
      for (uint64_t at = 0; at < memory.store().size(space, memory::Region::kLog); at += 8) {
        memory.rot({space, memory::Region::kLog, at});
      }
    }
  }
  // These processes start afresh, and find no notice of any change.
  void forget_map(const std::vector<ServerId>& servers) {
    spoil(pod::kNoticeSpace, servers);
    for (const ServerId id : servers) pod().process(id).crash();
    for (const ServerId id : servers) pod().process(id).start();
  }
};

TEST_F(LostMap, AMapIsFoundThoughItsProposerToldNobody) {
  start(calm_plan(1, 3, 3, 3));
  pod().hooks.acknowledging = [&, checks = pod().hooks.acknowledging](ServerId memory,
                                                                      const memory::Write& write) {
    checks(memory, write);
    if (simulation_->map_auditor.newest_version() > 0) pod().processes[2].crash();
  };
  pod().wire.cut({{false, false, true}, true, false, false});
  ask(2, pod::Drain{ids(1, 1), true});
  EXPECT_TRUE(run_until([&] { return !harness().layout.is_serving(ServerId(1)); }));
}

TEST_F(LostMap, IsReadFromItsLogEvenWithoutAQuorum) {
  start(calm_plan(1, 3, 3, 3));
  ASSERT_EQ(decide(0, pod::Drain{ids(1, 1), true}).verdict, kDecided);
  ASSERT_EQ(decide(0, pod::Drain{ids(2, 2), true}).verdict, kDecided);
  run_for(500ms);
  forget_map(ids(0, 2));
  spoil(memory::Space(pod::kMapGroup.value), ids(1, 2));
  EXPECT_TRUE(
      run_until([&] { return !pod().processes[0].node().layout().is_serving(ServerId(1)); }));
}

TEST_F(LostMap, IsReadFromACheckpointEvenWithoutAQuorum) {
  Plan plan = calm_plan(1, 3, 3, 3);
  plan.tuning.checkpoint_bytes = 1;
  start(plan);
  const LogOracle& log_oracle = simulation_->map_auditor.log_oracle();
  const auto ends_in_checkpoint = [&] {
    return log_oracle.last_decided().record.checkpoint == log_oracle.last_decided().record.position;
  };
  for (bool drained = true; map().version == 0 || !ends_in_checkpoint(); drained = !drained) {
    ASSERT_EQ(decide(0, pod::Drain{ids(1, 1), drained}).verdict, kDecided);
    ASSERT_LT(map().version, 10);
    run_for(500ms);
  }
  forget_map(ids(0, 2));
  spoil(memory::Space(pod::kMapGroup.value), ids(1, 2));
  EXPECT_TRUE(run_until([&] { return pod().processes[0].node().layout().map() == map(); }));
}

// The process that restarts the log has a newer map than the checkpoint had, and one as long.
TEST_F(LostMap, ARestartMakesUpNoCheckpointThatHasRotted) {
  Plan plan = calm_plan(1, 3, 3, 3);
  plan.tuning.checkpoint_bytes = 1;
  start(plan);
  const LogOracle& log_oracle = simulation_->map_auditor.log_oracle();
  const auto last = [&] { return log_oracle.last_decided().record; };
  const auto has_changes_after_checkpoint = [&] {
    const auto checkpoint = log_oracle.decided().find(last().checkpoint);
    return checkpoint->first.value > 0 && std::distance(checkpoint, log_oracle.decided().end()) > 2;
  };
  for (bool drained = true; !has_changes_after_checkpoint(); drained = !drained) {
    ASSERT_EQ(decide(0, pod::Drain{ids(1, 1), drained}).verdict, kDecided);
    ASSERT_LT(map().version, 20);
    run_for(500ms);
  }
  const auto servers = map().servers;
  const memory::Space space(pod::kMapGroup.value);
  pod().memories[0].rot({space, memory::Region::kLog, last().checkpoint.value + 25});
  ruin_map_log(ids(1, 2));
  ASSERT_EQ(decide(0, pod::Drain{}).verdict, kDecided);
  ASSERT_TRUE(harness().map_was_restarted);
  EXPECT_EQ(map().servers, servers);
  simulation_->examine();
}

TEST_F(LostMap, NoticesThatAreDamagedInTurnAreWrittenAgain) {
  start(calm_plan(1, 3, 3, 3));
  ASSERT_EQ(decide(0, pod::Drain{ids(1, 1), true}).verdict, kDecided);
  for (Memory& memory : pod().memories) {
    run_for(500ms);
    memory.die(Death::kKilled);
    spoil(pod::kNoticeSpace, {memory.id()});
    run_for(300ms);
    memory.start(Back::kIntact);
  }
  run_for(500ms);
  spoil(memory::Space(pod::kMapGroup.value), ids(0, 2));
  for (Process& process : pod().processes) process.crash();
  pod().processes[0].start();
  EXPECT_TRUE(run_until([&] { return pod().processes[0].node().layout().map() == map(); }));
}

TEST_F(LostMap, ShardsKeepTheirListsThoughARestartHasForgottenTheChange) {
  Plan plan = calm_plan(1, 3, 3, 1);
  plan.shape.candidates = 1;
  start(plan);
  const ServerId other((harness().layout.candidates().of(0).front().value + 1) % 3);
  ASSERT_EQ(decide(0, pod::Reshard{0, {{0, {other}}}}).verdict, kDecided);
  run_for(500ms);
  forget_map(ids(0, 2));
  spoil(memory::Space(pod::kMapGroup.value), ids(0, 2));
  ASSERT_EQ(decide(0, pod::Drain{}).verdict, kDecided);
  ASSERT_TRUE(harness().map_was_restarted);
  simulation_->examine();
  EXPECT_EQ(ServerId(simulation_->auditor.values_in_force(GroupId(0))[0].primary), other);
}

TEST_F(LostMap, AProcessWithServersThatARestartHasForgottenStartsAfresh) {
  start(calm_plan(1, 5, 3, 5));
  ASSERT_EQ(decide(0, newcomers(1)).verdict, kDecided);
  finish_on_time();
  pod().processes[4].pause();
  pod().processes[5].crash();
  forget_map(ids(0, 3));
  spoil(pod::kNoticeSpace, ids(4, 5));
  ruin_map_log(ids(0, 5));
  ASSERT_EQ(decide(0, pod::Drain{}).verdict, kDecided);
  ASSERT_EQ(map().servers.size(), 5);
  pod().processes[4].resume();
  EXPECT_TRUE(run_until([&] {
    const Process& late = pod().processes[4];
    return late.running() && late.node().layout().map() == map();
  }));
}

// Each that reads the restart must stop, and finds the older map in the notices when it starts.
TEST_F(LostMap, ARestartGetsRoundThoughEveryProcessHasServersThatItHasForgotten) {
  start(calm_plan(1, 5, 3, 5));
  ASSERT_EQ(decide(0, newcomers(1)).verdict, kDecided);
  finish_on_time();
  for (const ServerId id : ids(4, 5)) pod().process(id).crash();
  pod().memories[4].die(Death::kKilled);
  forget_map(ids(0, 3));
  spoil(pod::kNoticeSpace, ids(5, 5));
  ruin_map_log(ids(0, 5));
  pod().hooks.acknowledging = [&, checks = pod().hooks.acknowledging](ServerId memory,
                                                                      const memory::Write& write) {
    checks(memory, write);
    if (!harness().tally().contains("pod map restarted") || pod().memories[4].running()) return;
    for (const ServerId id : ids(0, 3)) pod().process(id).crash();
    pod().memories[4].start(Back::kIntact);
  };
  ask(0, pod::Drain{});
  ASSERT_TRUE(run_until([&] { return pod().memories[4].running(); }));
  for (const ServerId id : ids(0, 4)) pod().process(id).start();
  EXPECT_TRUE(run_until([&] { return map().servers.size() == 5; }));
  EXPECT_TRUE(harness().tally().contains("processes stopped by a forgotten map"));
  simulation_->examine();
}

}  // namespace
}  // namespace tenure::sim
