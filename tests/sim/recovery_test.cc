// How far a recovery writes off, and who leads after it. The auditor fails any run in which an
// epoch that was decided is not written off.

#include "pod/deciding/recovery.h"
#include "sim/loss_scripts.h"

namespace tenure::sim {
namespace {

class Loss : public LossScript {
 protected:
  explicit Loss(Plan plan = calm_plan(1, 3, 3, 6)) : LossScript(std::move(plan)) {
    scheduler.run_for(1005ms);
  }

  void set_all_clocks_off_by(Duration error) {
    for (const ServerId id : pod.servers()) pod.skew(id, error);
    scheduler.run_for(3s);
  }
  pod::Recovery recover(pod::RecoverCall call = {.confirmed = true}, Duration within = 500ms) {
    pod::Recovery recovery;
    pod.processes.back().call([&](pod::Node& node) {
      std::ignore =
          node.recover(pod.with_word(call, node), [&](auto answer) { recovery = answer; });
    });
    scheduler.run_for(within);
    return recovery;
  }
  Epoch settled() { return simulation.auditor.settled(GroupId(0)); }
  const consensus::Record& last_decided() {
    return simulation.auditor.log_oracle(GroupId(0)).last_decided().record;
  }
  void expect_it_to_settle_within(Duration time) {
    const Epoch before = settled();
    scheduler.run_for(time);
    EXPECT_GT(settled(), before);
  }
};

class SecondLoss : public Loss {
 protected:
  SecondLoss() : Loss(with_many_checkpoints()) {}

  static Plan with_many_checkpoints() {
    Plan plan = calm_plan(1, 3, 3, 6);
    plan.tuning.checkpoint_bytes = 1;
    return plan;
  }
};

TEST_F(SecondLoss, IsRecoveredThoughACheckpointFollowedTheFirst) {
  wipe({0, 1});
  ASSERT_TRUE(recover().done);
  const consensus::Position fork = last_decided().checkpoint;
  for (int refill = 0; refill < 100 && last_decided().checkpoint == fork; ++refill) {
    pod.memories[0].die(Death::kKilled);
    pod.memories[0].start(Back::kEmpty);
    scheduler.run_for(100ms);
  }
  ASSERT_GT(settled(), harness.epoch() + 20);
  wipe({0, 1});
  const pod::Recovery second = recover();
  EXPECT_TRUE(second.done) << second.detail;
}

class LossBesideAFastClock : public Loss {
 protected:
  LossBesideAFastClock() : Loss(calm_plan(1, 11, 3, 6)) {
    const std::vector<ServerId> members = harness.layout.first_memories(GroupId(0));
    pod.memory(members[2]).skew(30s);
    scheduler.run_for(5s);
    wipe({members[0].value, members[1].value});
    by_that_clock = harness.layout.epoch_at(harness.wall() + 30s);
  }

  Process& of_another_cell() { return pod.process(harness.layout.servers_in(CellId(1)).front()); }
  Epoch lost_through() {
    const pod::Recovery recovery = recover({.confirmed = true}, 2s);
    EXPECT_TRUE(recovery.done) << recovery.detail;
    return recovery.lost_through;
  }

  Epoch by_that_clock;
};

TEST_F(LossBesideAFastClock, IsNoLongerIfEveryProcessHasRunOn) {
  const Epoch through = lost_through();
  EXPECT_LE(through, harness.epoch() + pod::kMaxTicksAhead + 4);
  expect_it_to_settle_within(15s);
}

// Others may have been as far ahead, under a leader that nobody here has heard.
TEST_F(LossBesideAFastClock, IsCountedFromThatClockIfAProcessIsSilent) {
  of_another_cell().crash();
  EXPECT_GT(lost_through(), by_that_clock + pod::kMaxTicksAhead);
}

TEST_F(LossBesideAFastClock, WaitsOneRoundForASilentProcess) {
  of_another_cell().crash();
  EXPECT_TRUE(recover({.confirmed = false}, 500ms).possible);
}

TEST_F(LossBesideAFastClock, IsCountedFromThatClockIfAProcessHasRestarted) {
  of_another_cell().crash();
  of_another_cell().start();
  scheduler.run_for(1s);
  EXPECT_GT(lost_through(), by_that_clock + pod::kMaxTicksAhead);
}

TEST_F(Loss, IsRecoveredAgainThoughAFastClockGaveTheFirstForkTheHigherBallot) {
  pod.memories[0].skew(20s);
  wipe({0, 1, 2});
  ASSERT_TRUE(recover().done);
  const consensus::Ballot first = last_decided().forks.at(0).ballot;
  pod.memories[0].copy_disk();
  pod.memories[0].skew(0s);
  for (Process& process : pod.processes) process.crash();
  wipe({0, 1, 2});
  for (Process& process : pod.processes) process.start();
  scheduler.run_for(2s);
  const pod::Recovery second = recover({.confirmed = true, .clocks_are_right = true});
  ASSERT_TRUE(second.done) << second.detail;
  EXPECT_LT(last_decided().forks.at(0).ballot, first);
  expect_it_to_settle_within(40s);

  pod.memories[0].die(Death::kKilled);
  pod.memories[0].start(Back::kOld);
  for (Process& process : pod.processes) process.crash();
  for (Process& process : pod.processes) process.start();
  expect_it_to_settle_within(5s);
  EXPECT_LT(last_decided().forks.at(0).ballot, first);
}

TEST_F(Loss, EpochsThatWereWrittenOffBringNoLaterOnesWithinReach) {
  wipe({0, 1});
  const pod::Recovery first = recover();
  ASSERT_TRUE(first.done) << first.detail;
  pod.processes.back().call([&](pod::Node& node) {
    std::ignore =
        node.propose({first.lost_through + pod::kMaxTicksAhead, {0}, {1}, {7}, true}, [](auto) {});
  });
  scheduler.run_for(500ms);
  wipe({0, 1, 2});
  EXPECT_TRUE(recover().done);
}

// A process's time follows the hosts' clocks only at its beats, so for a moment it can be far ahead
// of what its pre-vote has just heard. So it is in one that has just started with a wrong clock.
TEST_F(Loss, IsNotCountedFromATimeThatIsFarAheadOfMostMemories) {
  wipe({0, 1});
  int refusals = 0;
  const auto count = [&](const pod::Recovery& preview) {
    refusals += !preview.possible && preview.detail.starts_with("this process's time is far ahead");
  };
  // A pre-vote falls into that moment in only about one round of twenty.
  for (int round = 0; round < 200; ++round) {
    for (const ServerId id : pod.servers()) pod.skew(id, 5min);
    scheduler.run_for(201ms);
    for (const ServerId id : pod.servers()) pod.skew(id, 0s);
    for (int i = 0; i < 30; ++i, scheduler.run_for(1ms)) {
      pod.processes.back().call(
          [&](pod::Node& node) { std::ignore = node.recover(pod.with_word({}, node), count); });
    }
  }
  scheduler.run_for(500ms);
  EXPECT_GT(refusals, 0);
  EXPECT_LT(recover().lost_through, harness.epoch() + 2 * pod::kMaxTicksAhead);
}

// A recovery counts what may be lost from the last seal. No seal carries a dead server's value.
TEST_F(Loss, NoValueIsDecidedAtOnceFarBeyondTheLastSeal) {
  pod.processes[1].crash();
  scheduler.run_for(1s);
  for (const ServerId id : pod.servers()) pod.memory(id).pause();
  scheduler.run_for(harness.plan.shape.epoch * (pod::kMaxTicksAhead + 10));
  const Epoch epoch = harness.epoch() + 20;
  std::optional<Epoch> settled_then;
  const auto note = [&](const pod::Answers& answers) {
    if (!settled_then && answers.outcomes[0] == pod::Outcome::kDecided) settled_then = settled();
  };
  for (int ms = 0; ms < 2000; ms += 10, scheduler.run_for(10ms)) {
    if (ms == 200) std::ranges::for_each(pod.servers(), [&](auto id) { pod.memory(id).resume(); });
    pod.processes[0].call([&](pod::Node& node) {
      std::ignore = node.propose({epoch, {0}, {1}, {7}, true}, note);
    });
  }
  scheduler.run_for(2s);
  ASSERT_TRUE(settled_then);
  EXPECT_LE(epoch, *settled_then + pod::kMaxTicksAhead + 1);
}

TEST_F(Loss, AValueDecidedAtOnceOutlivesTheEpochThatIsWrittenOff) {
  const Epoch epoch = settled() + 40;
  pod::Answers answers;
  const auto keep = [&](pod::Answers given) { answers = std::move(given); };
  pod.processes.back().call([&](pod::Node& node) {
    std::ignore = node.propose({epoch, {0}, {1}, {7}, true}, keep);
  });
  scheduler.run_for(500ms);
  ASSERT_EQ(answers.outcomes, std::vector{pod::Outcome::kDecided});
  wipe({0, 1});
  ASSERT_GE(recover().lost_through, epoch);

  pod.processes.back().call([&](pod::Node& node) {
    std::ignore = node.read({epoch, {0, 3}}, keep);
  });
  scheduler.run_for(500ms);
  ASSERT_EQ(answers.outcomes, (std::vector{pod::Outcome::kDecided, pod::Outcome::kUnavailable}));
  EXPECT_EQ(answers.tags[0], 7);
}

TEST_F(Loss, SoDoesOneThatWasDecidedAfterAHole) {
  const Epoch before = settled();
  const consensus::Position hole = last_decided().end();
  scheduler.run_for(500ms);
  const Epoch epoch = settled() + 2;
  pod::Answers answers;
  const auto keep = [&](pod::Answers given) { answers = std::move(given); };
  pod.processes.back().call([&](pod::Node& node) {
    std::ignore = node.propose({epoch, {0}, {1}, {7}}, keep);
  });
  scheduler.run_for(500ms);
  ASSERT_LT(last_decided().checkpoint, hole);
  pod.memories[2].rot({{}, memory::Region::kLog, hole.value + consensus::kEntryHeaderBytes});
  wipe({0, 1});
  const pod::Recovery recovery = recover();
  ASSERT_TRUE(recovery.done) << recovery.detail;
  EXPECT_EQ(recovery.known_through, before);

  pod.processes.back().call([&](pod::Node& node) {
    std::ignore = node.read({epoch, {0, 3}}, keep);
  });
  scheduler.run_for(500ms);
  ASSERT_EQ(answers.outcomes, (std::vector{pod::Outcome::kDecided, pod::Outcome::kUnavailable}));
  EXPECT_EQ(answers.tags[0], 7);
}

TEST_F(Loss, ABackupLacksOnlyTheHoleItself) {
  scheduler.run_for(200ms);
  const consensus::Range hole{last_decided().position, last_decided().end()};
  scheduler.run_for(1s);
  ASSERT_LT(last_decided().checkpoint, hole.from);
  pod.memories[2].rot({{}, memory::Region::kLog, hole.from.value + consensus::kEntryHeaderBytes});
  wipe({0, 1});
  ASSERT_TRUE(recover().done);

  std::optional<pod::LogPiece> piece;
  pod.processes.back().call([&](pod::Node& node) {
    std::ignore = node.read_log({GroupId(0), hole.from}, [&](auto given) { piece = given; });
  });
  scheduler.run_for(500ms);
  ASSERT_TRUE(piece && piece->entries.empty());
  EXPECT_EQ(piece->next, hole.to);
}

TEST_F(Loss, AProposalThatLostToOneInAHoleDoesNotWinInItsPlace) {
  const Epoch epoch = settled() + 4;
  pod::Answers answers;
  const auto keep = [&](pod::Answers given) { answers = std::move(given); };
  const consensus::Position from = last_decided().end();
  const auto propose = [&](const pod::ProposeCall& call) {
    answers = {};
    pod.processes.back().call([&](pod::Node& node) { std::ignore = node.propose(call, keep); });
    for (int step = 0; step < 1000 && answers.tags.empty(); ++step) scheduler.run_for(100us);
    EXPECT_EQ(answers.tags.at(0), 7);
  };
  propose({epoch, {0}, {1}, {7}, true});
  const consensus::Position hole = last_decided().position;
  // Its other shard is still open, so it gets a record.
  propose({epoch, {0, 3}, {1, 1}, {8, 8}, true});
  scheduler.run_for(1s);
  ASSERT_LT(last_decided().checkpoint, from);
  pod.memories[2].rot({{}, memory::Region::kLog, hole.value + consensus::kEntryHeaderBytes});
  wipe({0, 1});
  ASSERT_TRUE(recover().done);

  const auto read = [&](Epoch asked) {
    answers = {};
    pod.processes.back().call([&](pod::Node& node) {
      std::ignore = node.read({asked, {0}}, keep);
    });
    scheduler.run_for(500ms);
    return answers.outcomes.at(0);
  };
  EXPECT_EQ(read(epoch), pod::Outcome::kUnavailable) << "tag " << answers.tags[0];
  scheduler.run_for(20s);
  EXPECT_EQ(read(settled()), pod::Outcome::kDecided);
  EXPECT_NE(answers.tags[0], 8);
}

TEST_F(Loss, ItsCheckpointShowsAboutWhichBallotItHad) {
  wipe({0, 1});
  ASSERT_TRUE(recover().done);
  const consensus::Fork fork = last_decided().forks.at(0);
  ByteView entry =
      pod.memories[2].store().view({}, memory::Region::kLog).substr(fork.position.value);
  const ByteView table = consensus::parse_checkpoint(consensus::pop_entry(entry))->state;
  const consensus::Ballots ballots =
      pod::ballots_that_wrote_off(harness.layout, table.substr(0, 12));
  EXPECT_GE(consensus::round_of(fork.ballot), ballots.first_round);
  EXPECT_LE(consensus::round_of(fork.ballot), ballots.last_round);
  EXPECT_LT(consensus::proposer_of(fork.ballot).value, ballots.proposers);
}

TEST_F(Loss, ALogThatIsAheadIsRecoveredFromItsOwnEndOnAnOperatorsWord) {
  set_all_clocks_off_by(5min);
  set_all_clocks_off_by(0s);
  wipe({0, 1});
  const Epoch reached = settled();
  const pod::Recovery refused = recover();
  EXPECT_FALSE(refused.possible);
  EXPECT_NE(refused.detail.find("--after-epoch"), std::string::npos) << refused.detail;

  const pod::Recovery done = recover({.confirmed = true, .clocks_are_right = true});
  ASSERT_TRUE(done.done) << done.detail;
  EXPECT_GE(done.lost_through, reached + pod::kMaxTicksAhead);
  expect_it_to_settle_within(30s);
}

TEST_F(Loss, TheWaitAfterThatOutlastsItsLeaders) {
  set_all_clocks_off_by(5min);
  set_all_clocks_off_by(0s);
  wipe({0, 1});
  const pod::Recovery done = recover({.confirmed = true, .clocks_are_right = true});
  ASSERT_TRUE(done.done) << done.detail;
  for (int turn = 0; turn < 8; ++turn) {
    hold_up_leaders(simulation, 45ms);
    scheduler.run_for(4s);
  }
  EXPECT_GT(settled(), done.lost_through);
}

TEST_F(Loss, ALogIsSeenToBeAheadThoughOnlyItsLastRecordLeapt) {
  const Epoch before = settled();
  for (const ServerId id : pod.servers()) pod.skew(id, 5min);
  while (settled() < before + 1000) scheduler.run_for(1ms);
  scheduler.run_for(1ms);
  for (const ServerId id : pod.servers()) pod.skew(id, 0s);
  wipe({0, 1});
  const Epoch reached = settled();
  EXPECT_FALSE(recover().possible);

  const pod::Recovery done = recover({.confirmed = true, .clocks_are_right = true});
  ASSERT_TRUE(done.done) << done.detail;
  EXPECT_GE(done.lost_through, reached + pod::kMaxTicksAhead);
}

// As in a pod that was restored.
TEST_F(Loss, ALogIsSeenToBeALittleAheadThoughItHasAFork) {
  wipe({0, 1});
  ASSERT_TRUE(recover().done);
  expect_it_to_settle_within(20s);
  set_all_clocks_off_by(10s);
  set_all_clocks_off_by(0s);
  wipe({0, 1});
  ASSERT_LT(settled(), harness.epoch() + pod::kMaxTicksAhead);
  // Only the buffers are left to show it.
  for (uint64_t at = 0; at < pod.memories[2].store().size({}, memory::Region::kLog); at += 8) {
    pod.memories[2].rot({{}, memory::Region::kLog, at});
  }
  const pod::Recovery refused = recover({});
  EXPECT_NE(refused.detail.find("--after-epoch"), std::string::npos) << refused.detail;
}

TEST_F(Loss, WhereNoDiskShowsThatTheLogWasAheadTheCallerCanSaySo) {
  set_all_clocks_off_by(5min);
  set_all_clocks_off_by(0s);
  wipe({0, 1, 2});
  const Epoch reached = settled();
  EXPECT_FALSE(recover({.confirmed = true, .after_epoch = reached}).possible);
  const pod::Recovery done =
      recover({.confirmed = true, .after_epoch = reached, .clocks_are_right = true});
  ASSERT_TRUE(done.done) << done.detail;
  EXPECT_GE(done.lost_through, reached + pod::kMaxTicksAhead);
  expect_it_to_settle_within(30s);
}

// Memory 0 misses a leap of the clocks, and is then all that is left of group 0.
TEST(Recovery, HeedsWhatOtherGroupsThatRefuseHaveSettled) {
  Simulation simulation(calm_plan(1, 5, 3, 5));
  Scheduler& scheduler = simulation.harness.scheduler;
  Pod& pod = simulation.pod;
  scheduler.run_for(1s);
  const auto members = simulation.harness.layout.first_memories(GroupId(0));
  ASSERT_TRUE(std::ranges::count(members, ServerId(0)) &&
              !std::ranges::count(members, ServerId(4)));
  pod.memories[0].die(Death::kKilled);
  for (const ServerId id : pod.servers()) pod.skew(id, 5min);
  scheduler.run_for(3s);
  for (Process& process : pod.processes) process.crash();
  for (const ServerId id : pod.servers()) pod.skew(id, 0s);
  for (const uint32_t id : {1, 2, 3}) {
    pod.memories[id].die(Death::kKilled);
    pod.memories[id].start(Back::kEmpty);
  }
  pod.memories[0].start(Back::kIntact);
  for (Process& process : pod.processes) process.start();
  scheduler.run_for(1s);

  pod::Recovery recovery;
  for (const bool clocks_are_right : {false, true}) {
    pod.processes[0].call([&](pod::Node& node) {
      std::ignore = node.recover(
          pod.with_word({.confirmed = true, .clocks_are_right = clocks_are_right}, node),
          [&](auto answer) { recovery = answer; });
    });
    scheduler.run_for(1s);
    EXPECT_EQ(recovery.done, clocks_are_right) << recovery.detail;
  }
  EXPECT_FALSE(simulation.harness.failure());
}

// Every process of a cell stands for a group that has had no leader for a while.
TEST(Recovery, IsFollowedByNoOtherTakeover) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Plan plan = calm_plan(seed, 8, 5, 8);
    plan.conditions.memory_delay = 500us;
    Simulation simulation(plan);
    Scheduler& scheduler = simulation.harness.scheduler;
    Pod& pod = simulation.pod;
    scheduler.run_for(500ms);
    for (Memory& memory : pod.memories) memory.die(Death::kKilled);
    for (Memory& memory : pod.memories) memory.start(Back::kEmpty);
    scheduler.run_for(2s);
    const uint64_t before = pod.ballots;
    for (GroupId group; group.value < 8; ++group) {
      pod.recover(group);
      scheduler.run_for(simulation.harness.rng.between(20ms, 40ms));
    }
    scheduler.run_for(2s);
    EXPECT_EQ(pod.ballots - before, 8) << "seed " << seed;
  }
}

}  // namespace
}  // namespace tenure::sim
