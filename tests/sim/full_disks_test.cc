// History is spread evenly, so a pod's disks fill up together.

#include <gmock/gmock.h>

#include <ranges>

#include "sim/scripts.h"

namespace tenure::sim {
namespace {

using memory::Access;
using pod::Outcome;

// The parameter says whether writes are synced.
class FullDisks : public testing::TestWithParam<bool> {
 protected:
  static Plan plan() {
    Plan plan = calm_plan(1, 5, 5, 1);
    plan.shape.epoch = 20ms;
    plan.tuning.checkpoint_bytes = 200;
    plan.sync_writes = GetParam();
    return plan;
  }

  FullDisks() {
    simulation.harness.scheduler.run_for(2010ms);
    last = simulation.auditor.settled(GroupId(0));
    for (Memory& memory : simulation.pod.memories) memory.set_disk(Access::kFailed);
    simulation.harness.scheduler.run_for(1s);
  }

  void change_leader() {
    simulation.pod.processes.front().crash();
    simulation.harness.scheduler.run_for(1s);
  }

  std::optional<Outcome> read(Epoch epoch) {
    std::optional<Outcome> outcome;
    simulation.pod.processes.back().call([&](pod::Node& node) {
      ASSERT_TRUE(node.read({.epoch = epoch, .shards = {0}},
                            [&](const pod::Answers& answers) { outcome = answers.outcomes[0]; }));
    });
    simulation.harness.scheduler.run_for(2s);
    return outcome;
  }

  void TearDown() override {
    for (Memory& memory : simulation.pod.memories) memory.set_disk(Access::kDone);
    expect_progress(simulation);
  }

  Simulation simulation{plan()};
  Epoch last;
};

TEST_P(FullDisks, LeaveOldEpochsReadableAfterAChangeOfLeader) {
  EXPECT_EQ(read(last), Outcome::kDecided);
  change_leader();
  const uint64_t ballots = simulation.pod.ballots;
  EXPECT_EQ(read(Epoch(1)), Outcome::kDecided);
  EXPECT_EQ(read(last - 1), Outcome::kDecided);
  EXPECT_EQ(simulation.pod.ballots, ballots);
}

TEST_P(FullDisks, LetNobodyGuessWhatIsNewestOrUndecided) {
  change_leader();
  EXPECT_EQ(read(Epoch(0)), Outcome::kUnavailable);
  EXPECT_EQ(read(last + 1), Outcome::kUnavailable);
}

TEST_P(FullDisks, HaveNoVotesInTheStatus) {
  change_leader();
  EXPECT_THAT(status_of(simulation, 2s).groups.at(0).voting, testing::IsEmpty());
}

TEST_P(FullDisks, CostASuccessorOneBallotThoughItHasNotHeardThatThereIsRoom) {
  const uint64_t ballots = simulation.pod.ballots;
  for (Memory& memory : simulation.pod.memories) memory.set_disk(Access::kDone);
  change_leader();
  EXPECT_EQ(simulation.pod.ballots - ballots, simulation.harness.layout.groups());
}

TEST_P(FullDisks, AreNotBlamedOnceMostMemoriesAreDead) {
  change_leader();
  const auto dead = simulation.pod.memories | std::views::take(3);
  for (Memory& memory : dead) memory.die(Death::kKilled);
  simulation.harness.scheduler.run_for(1s);
  EXPECT_THAT(status_of(simulation, 2s).groups.at(0).trouble,
              testing::HasSubstr("no memory majority"));
  for (Memory& memory : dead) memory.start(Back::kIntact);
}

TEST_P(FullDisks, AreNotBlamedIfMostMemoriesDieDuringATakeover) {
  const auto dead = simulation.pod.memories | std::views::take(3);
  auto& hook = simulation.pod.hooks.event;
  const auto checks = hook;
  hook = [&](ServerId process, Event event, GroupId group) {
    if (event == Event::kBallot) {
      for (Memory& memory : dead) memory.die(Death::kKilled);
    }
    checks(process, event, group);
  };
  change_leader();
  hook = checks;
  EXPECT_THAT(status_of(simulation, 2s).groups.at(0).trouble,
              testing::HasSubstr("no memory majority"));
  for (Memory& memory : dead) memory.start(Back::kIntact);
}

// Group 0's log as a backup gets it. Empty if no leader is sure of its end.
std::optional<Bytes> exported_log(Simulation& simulation) {
  Bytes log;
  for (;;) {
    std::optional<pod::LogPiece> piece;
    simulation.pod.processes.back().call([&](pod::Node& node) {
      ASSERT_TRUE(node.read_log({GroupId(0), consensus::Position(log.size())},
                                [&](std::optional<pod::LogPiece> answer) { piece = answer; }));
    });
    simulation.harness.scheduler.run_for(10ms);
    if (!piece) simulation.harness.scheduler.run_for(2s);
    if (!piece || (piece->may_end_early && piece->entries.empty())) return std::nullopt;
    log += piece->entries;
    if (!piece->may_end_early && piece->next >= piece->end) return log;
  }
}

Epoch last_seal_in(ByteView log) {
  Epoch last;
  while (!log.empty()) {
    const consensus::Entry entry = consensus::pop_entry(log);
    if (entry.kind != consensus::EntryKind::kChange) continue;
    const auto change = decode<ownership::Change>(entry.payload).value();
    if (const auto* seal = std::get_if<ownership::Seal>(&change)) last = seal->epoch;
  }
  return last;
}

// The disks fill at any moment: when a checkpoint is due, or while a seal waits for its sync.
TEST_P(FullDisks, LetABackupHaveAllThatWasReportedAndNothingThatMayLose) {
  for (int moment = 0; moment < 240; ++moment) {
    const int full = moment % 2 == 0 ? 3 : 5;
    SCOPED_TRACE(moment);
    Simulation filling(plan());
    auto& memories = filling.pod.memories;
    auto& scheduler = filling.harness.scheduler;
    for (Memory& memory : memories) memory.slow_disk(4ms);
    scheduler.run_for(500ms + moment * 1500us);
    for (Memory& memory : memories | std::views::take(full)) memory.set_disk(Access::kFailed);
    scheduler.run_for(100ms);
    filling.pod.processes.front().crash();
    scheduler.run_for(1s);
    const std::optional<Bytes> saved = exported_log(filling);
    ASSERT_TRUE(saved);
    EXPECT_EQ(last_seal_in(*saved), filling.auditor.settled(GroupId(0)));

    for (Memory& memory : memories | std::views::drop(3)) memory.die(Death::kKilled);
    for (Memory& memory : memories | std::views::take(full)) memory.set_disk(Access::kDone);
    scheduler.run_for(1s);
    EXPECT_TRUE(exported_log(filling).value_or("").starts_with(*saved));
  }
}

// The four memories that answer look just as they would if the seal had lost.
TEST_P(FullDisks, LeaveTheLastSealReadableThoughOneOfItsBareMajorityIsDown) {
  Plan slow = calm_plan(1, 5, 5, 1);
  slow.sync_writes = GetParam();
  Simulation bare(slow);
  auto& memories = bare.pod.memories;
  Harness& harness = bare.harness;
  harness.scheduler.run_for(1s);
  for (Memory& memory : memories | std::views::drop(3)) memory.set_disk(Access::kFailed);
  harness.run_until(harness.epoch() + 3, 100ms);
  const Epoch reported = bare.auditor.settled(GroupId(0));
  for (Memory& memory : memories) memory.set_disk(Access::kFailed);
  memories[0].die(Death::kKilled);
  bare.pod.processes.front().crash();
  harness.scheduler.run_for(2s);

  std::optional<Outcome> outcome;
  bare.pod.processes.back().call([&](pod::Node& node) {
    ASSERT_TRUE(node.read({.epoch = reported, .shards = {0}},
                          [&](const pod::Answers& answers) { outcome = answers.outcomes[0]; }));
  });
  harness.scheduler.run_for(2s);
  EXPECT_EQ(outcome, Outcome::kDecided);
  EXPECT_EQ(last_seal_in(exported_log(bare).value_or("")), reported);
}

// The last memory of the seal's majority is killed before it answers. That write counts like any
// other, unless the pod promises a sync, which it never had.
TEST_P(FullDisks, LeaveASealReadableThatLandedUnansweredUnlessItNeedsASync) {
  Plan grouped = calm_plan(1, 5, 5, 5);
  grouped.sync_writes = GetParam();
  Simulation torn(grouped);
  Harness& harness = torn.harness;
  const GroupId group(0);
  Memory& third = torn.pod.memories[2];
  const auto has_landed = [&] {
    const auto held = StoredLog(torn.pod, group).newest_in(third);
    return held->record.position == torn.auditor.log_oracle(group).last_decided().record.end();
  };
  harness.scheduler.run_for(1s);
  for (Memory& memory : torn.pod.memories | std::views::drop(3)) memory.set_disk(Access::kFailed);
  // A host answers for all groups together, so it may stall in the write for a later group.
  for (int tick = 0; tick < 20 && !has_landed(); ++tick) {
    third.set_disk(Access::kDone);
    harness.run_until(harness.epoch() + 1, 50ms);
    third.stall_next_write();
    harness.run_until(harness.epoch() + 1, 5ms);
  }
  ASSERT_TRUE(has_landed());
  const Epoch epoch = harness.epoch();
  ASSERT_EQ(torn.auditor.settled(group) + 1, epoch);

  torn.pod.processes.front().crash();
  third.die(Death::kKilled);
  third.set_disk(Access::kFailed);
  third.start(Back::kIntact);
  harness.scheduler.run_for(1s);
  std::optional<Outcome> outcome;
  torn.clients.read(torn.pod.processes.back(), epoch, {0},
                    [&](const pod::Answers& answers) { outcome = answers.outcomes[0]; });
  harness.scheduler.run_for(2s);
  EXPECT_EQ(outcome, GetParam() ? Outcome::kUnavailable : Outcome::kDecided);

  // The oracle now holds every later ballot to whatever was reported.
  for (Memory& memory : torn.pod.memories) memory.set_disk(Access::kDone);
  expect_progress(torn);
}

INSTANTIATE_TEST_SUITE_P(Synced, FullDisks, testing::Bool(), testing::PrintToStringParamName());

}  // namespace
}  // namespace tenure::sim
