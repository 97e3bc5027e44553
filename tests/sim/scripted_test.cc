// Runs with faults placed by hand, under the same checks as the random ones.

#include "sim/scripts.h"

namespace tenure::sim {
namespace {

// The most epochs by which any leader's group trails the true time.
uint64_t worst_lag(Simulation& simulation) {
  uint64_t lag = 0;
  for (const Process& process : simulation.pod.processes) {
    for (const pod::GroupStatus& group : process.node().led_groups()) {
      const Epoch now = simulation.harness.epoch();
      lag = std::max(lag, now - std::min(now, group.settled_epoch));
    }
  }
  return lag;
}

// How wrong it is, and whose: the first process leads its cell, and the second only shares its
// board.
class WrongClock : public testing::TestWithParam<std::tuple<Duration, uint32_t>> {};

TEST_P(WrongClock, NeitherSealsTheFutureNorDelaysAnyGroup) {
  Plan plan = calm_plan(1, 12, 5, 24);
  Simulation simulation(plan);
  const auto [skew, id] = GetParam();
  Process& wrong = simulation.pod.processes[id];
  wrong.crash();
  simulation.pod.skew(wrong.id(), skew);
  wrong.start();

  simulation.harness.scheduler.run_for(500ms);
  for (int epoch = 0; epoch < 10; ++epoch) {
    simulation.harness.scheduler.run_for(plan.shape.epoch);
    EXPECT_EQ(worst_lag(simulation), 0);
  }
  EXPECT_FALSE(simulation.pod.processes.front().node().led_groups().empty());
  EXPECT_LE(simulation.auditor.earliest_seal(), 1ms);
  expect_progress(simulation);
}

INSTANTIATE_TEST_SUITE_P(AheadOrBehind, WrongClock,
                         testing::Combine(testing::Values(1500ms, -1500ms), testing::Values(0, 1)));

// Neither can know which is right, so the later time holds. But no later than that.
TEST(TwoClocks, ThatDisagreeSettleByTheOneThatIsBehind) {
  for (Duration behind = 30ms; behind < 40ms; behind += 500us) {
    Plan plan = calm_plan(1, 3, 3, 1);
    plan.shape.epoch = 5ms;
    Simulation simulation(plan);
    for (Process& process : simulation.pod.processes) process.crash();
    simulation.pod.skew(ServerId(1), -behind);
    simulation.pod.processes[0].start();
    simulation.pod.processes[1].start();
    simulation.harness.scheduler.run_for(2500ms);

    const Harness& harness = simulation.harness;
    EXPECT_GE(simulation.auditor.settled(GroupId(0)),
              harness.layout.epoch_at(harness.wall() - behind - plan.tuning.heartbeat / 4))
        << in_ms(behind);
  }
}

// Its beats come early, and the next is most of an epoch away.
TEST(AClockThatIsALittleFast, HoldsUpNoSealWhereBeatsAreRare) {
  for (const uint32_t servers : {24, 120}) {
    for (const Duration ahead : {10ms, 20ms, 35ms}) {
      Plan plan = calm_plan(1, servers, 5, servers);
      plan.tuning = {.heartbeat = 100ms, .timeout = 180ms};
      Simulation simulation(plan);
      Harness& harness = simulation.harness;
      for (const uint32_t id : {8, 19}) {
        Process& process = simulation.pod.process(ServerId(id));
        process.crash();
        simulation.pod.skew(process.id(), ahead);
        process.start();
      }

      for (Epoch epoch(10); epoch < Epoch(15); ++epoch) {
        harness.scheduler.run_for(harness.layout.tick_of(epoch) + 25ms - harness.wall());
        for (GroupId group; group.value < harness.layout.groups(); ++group) {
          ASSERT_EQ(simulation.auditor.settled(group), epoch) << servers << ", " << in_ms(ahead);
        }
      }
    }
  }
}

TEST(Survivor, IsNotSetBackForEverByStaleSignals) {
  Plan plan = calm_plan(1, 16, 5, 16);
  plan.shape.epoch = 40ms;
  Simulation simulation(plan);
  Scheduler& scheduler = simulation.harness.scheduler;
  Process& survivor = simulation.pod.processes.front();

  scheduler.run_for(500ms);
  survivor.pause();
  scheduler.run_for(30ms);
  for (Process& other : simulation.pod.processes) {
    if (&other != &survivor) other.crash();
  }
  scheduler.run_for(300ms);
  survivor.resume();
  expect_progress(simulation);
}

TEST(Survivor, AnyOneOf48ThatStartsAfterTheRestHaveDiedSettlesEveryShard) {
  for (const uint32_t survivor : {0, 21, 47}) {
    Simulation simulation(calm_plan(survivor, 48, 5, 480));
    simulation.harness.scheduler.run_for(413ms);
    for (Process& process : simulation.pod.processes) process.crash();
    simulation.pod.processes[survivor].start();
    expect_progress(simulation);
    EXPECT_EQ(simulation.harness.tally().at("groups that end settling"), 48);
  }
}

TEST(Status, NamesEveryLeaderAtAProcessThatHasNotAskedAboutOtherCellsBefore) {
  Simulation simulation(calm_plan(1, 24, 5, 48));
  Scheduler& scheduler = simulation.harness.scheduler;
  // Leaders stay until they fail, so afterwards none is the first of its cell.
  for (CellId cell; cell.value < simulation.harness.layout.cells(); ++cell) {
    Process& first = simulation.pod.processes[simulation.harness.layout.servers_in(cell)[0].value];
    first.crash();
    scheduler.after(1s, [&first] { first.start(); });
  }
  scheduler.run_for(4s);

  const pod::PodStatus status = status_of(simulation, 1s);
  ASSERT_EQ(status.groups.size(), 24);
  for (const pod::GroupStatus& group : status.groups) EXPECT_EQ(group.trouble, "");
}

TEST(Proposal, ForALaterEpochIsGivenUpSoonAfterItsTickThoughItsProcessWasPaused) {
  const Plan plan = calm_plan(1, 3, 3, 1);
  Simulation simulation(plan);
  Process& via = simulation.pod.processes.front();
  simulation.harness.scheduler.run_for(1005ms);
  bool answered = false;
  via.call([&](pod::Node& node) {
    const pod::ProposeCall call{.epoch = Epoch(30), .shards = {0}, .primaries = {0}, .tags = {1}};
    ASSERT_TRUE(node.propose(call, [&](const pod::Answers&) { answered = true; }));
  });
  simulation.harness.scheduler.run_for(1ms);
  for (Memory& memory : simulation.pod.memories) memory.die(Death::kKilled);
  via.pause();
  simulation.harness.scheduler.run_for(5s);
  via.resume();
  simulation.harness.scheduler.run_for(plan.tuning.patience * 2);
  EXPECT_TRUE(answered);
}

TEST(History, IsNotHeldUpByAMemoryThatHasJustDied) {
  for (const uint32_t dead : {0, 1, 2}) {
    Plan plan = calm_plan(1, 3, 3, 1);
    plan.shape.epoch = 10ms;
    plan.tuning.checkpoint_bytes = 200;
    Simulation simulation(plan);
    simulation.harness.scheduler.run_for(1s);

    simulation.pod.memories[dead].die(Death::kKilled);
    std::vector<pod::Outcome> outcomes;
    simulation.clients.read(simulation.pod.processes.front(), Epoch(1), {0},
                            [&](const pod::Answers& answers) { outcomes = answers.outcomes; });
    simulation.harness.scheduler.run_for(plan.tuning.timeout);
    EXPECT_EQ(outcomes, std::vector{pod::Outcome::kDecided}) << "memory " << dead;
  }
}

TEST(Recovery, KeepsTheHistoryBeforeACheckpointThatIsDamagedEverywhere) {
  Plan plan = calm_plan(1, 3, 3, 1);
  plan.shape.epoch = 10ms;
  plan.tuning.checkpoint_bytes = 200;
  Simulation simulation(plan);
  const LogOracle& log_oracle = simulation.auditor.log_oracle(GroupId(0));
  simulation.harness.scheduler.run_for(1005ms);
  while (log_oracle.last_decided().record.checkpoint == log_oracle.last_decided().record.position) {
    simulation.harness.scheduler.run_for(plan.shape.epoch);
  }

  const uint64_t checkpoint = log_oracle.last_decided().record.checkpoint.value;
  for (Memory& memory : simulation.pod.memories) memory.rot({{}, memory::Region::kLog, checkpoint});
  simulation.pod.processes.front().crash();
  expect_progress(simulation);
  EXPECT_EQ(simulation.harness.tally().at("recovered by an operator"), 1);
  EXPECT_TRUE(simulation.auditor.is_in_history(GroupId(0), Epoch(80), 0));
  EXPECT_FALSE(simulation.harness.tally().contains("groups that lost history"));
}

// No process reads the log while it waits, so it offers a vouch. Only that brings the damage out.
TEST(Recovery, IsAskedForOnceAVouchHasEndedAWaitThatHidADamagedLog) {
  Plan plan = calm_plan(1, 5, 5, 1);
  plan.sync_writes = true;
  plan.tuning.replace_after = 1h;
  Simulation simulation(plan);
  Pod& pod = simulation.pod;
  simulation.harness.scheduler.run_for(1005ms);

  const consensus::Record last = simulation.auditor.log_oracle(GroupId(0)).last_decided().record;
  for (Process& process : pod.processes) process.crash();
  for (Memory& memory : pod.memories) memory.rot({{}, memory::Region::kLog, last.checkpoint.value});
  for (const uint32_t id : {1, 3, 4}) {
    pod.memories[id].die(Death::kShutDown);
    pod.memories[id].start(id == 1 ? Back::kEmpty : Back::kIntact);
  }
  for (Process& process : pod.processes) process.start();
  simulation.harness.scheduler.run_for(1s);
  const pod::GroupStatus waiting = status_of(simulation, 1s).groups.at(0);
  ASSERT_FALSE(waiting.needs_recovery);
  ASSERT_EQ(waiting.awaiting_vouch, (std::vector{ServerId(3), ServerId(4)}));

  expect_progress(simulation);
  EXPECT_TRUE(simulation.harness.tally().contains("recovered by an operator"));
}

TEST(Recovery, IsRefusedByACellThatHearsNoOtherAndSoMayHaveAnOldMap) {
  Simulation simulation(calm_plan(1, 16, 3, 16));
  Scheduler& scheduler = simulation.harness.scheduler;
  Pod& pod = simulation.pod;
  const auto recover = [&](uint32_t servers_in_newest_map = 0) {
    scheduler.run_for(2s);
    pod::Recovery recovery;
    pod.processes.front().call([&](pod::Node& node) {
      const pod::RecoverCall call{.confirmed = true,
                                  .servers_in_newest_map = servers_in_newest_map,
                                  .answers_for_clocks = true,
                                  .none_may_begin = true};
      std::ignore = node.recover(call, [&](auto answer) { recovery = answer; });
    });
    scheduler.run_for(1s);
    return recovery;
  };
  scheduler.run_for(1005ms);
  for (uint32_t id = 0; id < 8; ++id) {
    pod.processes[8 + id].crash();
    pod.memories[8 + id].die(Death::kKilled);
    pod.memories[id].die(Death::kKilled);
    pod.memories[id].start(Back::kEmpty);
  }
  const pod::Recovery refused = recover();
  EXPECT_FALSE(refused.possible);
  EXPECT_NE(refused.detail.find("may have moved"), std::string::npos) << refused.detail;
  // That one may have been down when a group moved.
  pod.processes.back().start();
  EXPECT_FALSE(recover().possible);
  for (Process& process : pod.processes) process.start();
  EXPECT_FALSE(recover().possible);
  EXPECT_TRUE(recover(16).done);
}

TEST(Recovery, IsAllowedWhereANeighbourLeadsTheOnlyOtherCell) {
  Simulation simulation(calm_plan(1, 16, 3, 16));
  Scheduler& scheduler = simulation.harness.scheduler;
  Pod& pod = simulation.pod;
  scheduler.run_for(1005ms);
  for (Process& process : pod.processes) {
    if (process.id() != ServerId(1)) process.crash();
  }
  scheduler.run_for(1s);
  // With no group left to lead at home, the first of the cell speaks for it, and rescues nothing.
  pod.processes.front().start();
  for (uint32_t id = 0; id < 8; ++id) pod.memories[id].die(Death::kKilled);
  scheduler.run_for(1s);
  for (uint32_t id = 0; id < 8; ++id) pod.memories[id].start(Back::kEmpty);
  expect_progress(simulation);
}

TEST(Recovery, IsRefusedWhileTheClocksAreBehindTheLog) {
  Simulation simulation(calm_plan(1, 3, 3, 1));
  Scheduler& scheduler = simulation.harness.scheduler;
  Pod& pod = simulation.pod;
  const auto recover_with_clocks_off_by = [&](Duration skew) {
    for (Process& process : pod.processes) {
      process.crash();
      simulation.pod.skew(process.id(), skew);
      process.start();
    }
    scheduler.run_for(500ms);
    pod::Recovery recovery;
    pod.processes.back().call([&](pod::Node& node) {
      std::ignore = node.recover(pod.with_word({GroupId(0), true}, node),
                                 [&](auto answer) { recovery = answer; });
    });
    scheduler.run_for(500ms);
    return recovery;
  };
  scheduler.run_for(5005ms);
  for (const uint32_t id : {0, 1}) pod.memories[id].die(Death::kKilled);
  for (const uint32_t id : {0, 1}) pod.memories[id].start(Back::kEmpty);

  const pod::Recovery refused = recover_with_clocks_off_by(-3s);
  EXPECT_FALSE(refused.possible);
  EXPECT_NE(refused.detail.find("clock"), std::string::npos) << refused.detail;
  // Too little behind to be refused, so the log says where to count from.
  const pod::Recovery done = recover_with_clocks_off_by(-2200ms);
  ASSERT_TRUE(done.done) << done.detail;
  EXPECT_GE(done.lost_through, done.known_through + (pod::kMaxTicksAhead + 4));
}

// With every disk lost, no record shows that the clock is wrong. The memories' own clocks do.
TEST(Recovery, WritesOffEnoughThoughItsProcessIsAloneAndBehind) {
  Plan plan = calm_plan(1, 3, 3, 1);
  plan.shape.epoch = 10ms;
  Simulation simulation(plan);
  simulation.harness.scheduler.run_for(3005ms);
  for (Process& process : simulation.pod.processes) process.crash();
  for (Memory& memory : simulation.pod.memories) memory.die(Death::kKilled);
  for (Memory& memory : simulation.pod.memories) memory.start(Back::kEmpty);
  simulation.pod.skew(ServerId(0), -2s);
  simulation.pod.processes.front().start();
  simulation.human.change(simulation.pod.processes.front(), pod::Drain{});  // Restarts the map.
  simulation.harness.scheduler.run_for(1500ms);
  simulation.pod.recover(GroupId(0));
  simulation.harness.scheduler.run_for(500ms);
  EXPECT_FALSE(simulation.harness.failure()) << simulation.harness.failure()->detail;
  EXPECT_GE(simulation.auditor.lost_through(GroupId(0)), Epoch(450 + pod::kMaxTicksAhead));
}

TEST(Status, ShowsWhatThePreVoteFoundDuringATakeover) {
  Simulation simulation(calm_plan(1, 3, 3, 1));
  Scheduler& scheduler = simulation.harness.scheduler;
  Pod& pod = simulation.pod;
  scheduler.run_for(1005ms);
  pod::PodStatus status;
  pod.hooks.event = [&](ServerId id, Event event, GroupId) {
    if (event != Event::kBallot) return;
    pod.process(id).call([&](pod::Node& node) {
      std::ignore = node.status([&](pod::PodStatus answer) { status = std::move(answer); });
    });
    pod.process(id).hold_writes();
  };
  pod.processes.front().crash();
  scheduler.run_for(200ms);
  ASSERT_EQ(status.groups.size(), 1);
  EXPECT_NE(status.groups[0].trouble, "");
  EXPECT_GE(status.groups[0].settled_epoch, Epoch(4));
}

TEST(Recovery, IsReportedByTheNextLeaderToo) {
  Simulation simulation(calm_plan(1, 5, 5, 1));
  Scheduler& scheduler = simulation.harness.scheduler;
  Pod& pod = simulation.pod;
  const auto recover = [&](bool confirmed) {
    pod::Recovery recovery;
    pod.processes.back().call([&](pod::Node& node) {
      std::ignore = node.recover(pod.with_word({GroupId(0), confirmed}, node),
                                 [&](auto answer) { recovery = answer; });
    });
    scheduler.run_for(500ms);
    return recovery;
  };
  scheduler.run_for(1005ms);
  EXPECT_FALSE(recover(true).done);

  for (const uint32_t id : {0, 1, 2}) pod.memories[id].die(Death::kKilled);
  pod.processes[0].crash();
  for (const uint32_t id : {0, 1, 2}) pod.memories[id].start(Back::kEmpty);
  scheduler.run_for(500ms);
  const pod::Recovery foreseen = recover(false);
  const pod::Recovery first = recover(true);
  ASSERT_TRUE(first.done) << first.detail;
  EXPECT_EQ(first.known_through, foreseen.known_through);
  EXPECT_TRUE(simulation.auditor.is_in_history(GroupId(0), first.known_through, 0));
  EXPECT_FALSE(simulation.auditor.is_in_history(GroupId(0), first.known_through + 1, 0));

  ASSERT_FALSE(pod.processes[1].node().led_groups().empty());
  pod.processes[1].crash();
  const pod::Recovery second = recover(true);
  EXPECT_TRUE(second.done) << second.detail;
  EXPECT_EQ(second.known_through, first.known_through);
  EXPECT_EQ(second.lost_through, first.lost_through);
  EXPECT_FALSE(recover(false).possible);
}

TEST(Status, ShowsLiveProcessesAsUpThoughTheTimeoutIsUnderTwoBeats) {
  Plan plan = calm_plan(1, 8, 3, 8);
  plan.tuning.heartbeat = 30ms;
  plan.tuning.timeout = 54ms;
  plan.conditions.step_delay = 300us;
  Simulation simulation(plan);
  simulation.harness.scheduler.run_for(1s);
  for (int look = 0; look < 300; ++look) {
    const pod::PodStatus status = status_of(simulation, 10100us);
    ASSERT_EQ(std::ranges::count(status.servers, true, &pod::ServerStatus::process_up), 8) << look;
  }
}

}  // namespace
}  // namespace tenure::sim
