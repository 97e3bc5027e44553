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

INSTANTIATE_TEST_SUITE_P(Synced, FullDisks, testing::Bool(), testing::PrintToStringParamName());

}  // namespace
}  // namespace tenure::sim
