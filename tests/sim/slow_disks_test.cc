// A slow disk may cost its own latency, and never progress.

#include <gmock/gmock.h>

#include "sim/scripts.h"

namespace tenure::sim {
namespace {

constexpr GroupId kSlowGroup(0);

Plan syncing_plan(uint32_t servers) {
  Plan plan = calm_plan(1, servers, 5, 1);
  plan.sync_writes = true;
  return plan;
}

// One group on five memories, three of which have just become slow.
class SlowDisks : public testing::TestWithParam<int> {
 protected:
  SlowDisks() {
    run_for(1s);
    for (const uint32_t id : {0, 1, 2}) simulation.pod.memories[id].slow_disk(sync);
  }
  void run_for(Duration length) { simulation.harness.scheduler.run_for(length); }
  // Since the tick of the oldest epoch that has not settled.
  Duration lag() {
    return simulation.harness.wall() -
           simulation.harness.layout.tick_of(simulation.auditor.settled(kSlowGroup) + 1);
  }
  void expect_to_keep_up() {
    // A seal waits for the record in flight, for one of the leader's own, and for itself.
    for (int look = 0; look < 100; ++look) {
      run_for(sync / 10 + 10ms);
      ASSERT_LE(lag(), sync * 3 + 50ms);
    }
  }
  void TearDown() override {
    for (Memory& memory : simulation.pod.memories) memory.slow_disk(0ns);
    expect_progress(simulation);
  }

  const Duration sync = GetParam() * 1ms;
  Simulation simulation{syncing_plan(5)};
};

TEST_P(SlowDisks, CostNoGrantAndNoBallot) {
  const auto key = simulation.pod.memories[0].store().highest_key({});
  expect_to_keep_up();
  EXPECT_EQ(simulation.pod.memories[0].store().highest_key({}), key);
}

TEST(SlowDisksWithASealAlwaysDue, LetNoStreamOfSetsStarveACreation) {
  Simulation simulation(syncing_plan(5));
  simulation.harness.scheduler.run_for(1s);
  for (Memory& memory : simulation.pod.memories) memory.slow_disk(250ms);
  Process& via = simulation.pod.processes.front();
  for (int turn = 0; turn < 200; ++turn) {
    const uint64_t version = simulation.auditor.sets.set_of(0).version;
    simulation.primaries.set(via, std::nullopt, {0, {}, version, {ServerId(0)}});
    if (turn % 10 == 9) {
      simulation.provisioner.ask(
          via, {ownership::ShardRequest::Kind::kCreate, 1000, ownership::RequestId(1)},
          [](const auto&) {});
    }
    simulation.harness.scheduler.run_for(100ms);
  }
  EXPECT_GT(simulation.auditor.sets.set_of(0).version, 5);
  EXPECT_GT(simulation.auditor.sets.shards.born_of(1000), Epoch());
}

TEST_P(SlowDisks, LetATakeoverFinishAtItsFirstBallot) {
  run_for(sync);
  const uint64_t ballots = simulation.pod.ballots;
  simulation.pod.processes.front().crash();
  run_for(sync * 4 + 200ms);
  expect_to_keep_up();
  EXPECT_EQ(simulation.pod.ballots, ballots + 1);
}

// As on a busy machine: whoever has a ballot is suspected sooner than a takeover could finish.
TEST_P(SlowDisks, KeepUpThoughEveryLeaderIsSoonLate) {
  constexpr Duration kLate = 45ms;
  run_for(sync * 2 + 1s);
  for (int turn = 0; turn < 20; ++turn) {
    hold_up_leaders(simulation, kLate);
    run_for(sync + 50ms);
    ASSERT_LE(lag(), sync * 3 + 50ms + kLate) << "turn " << turn;
  }
}

TEST_P(SlowDisks, LetAMemoryThatCameBackEmptyVoteAgain) {
  Memory& memory = simulation.pod.memories[4];
  memory.die(Death::kKilled);
  memory.start(Back::kEmpty);
  run_for(sync * 12 + 1s);
  EXPECT_THAT(status_of(simulation, 100ms).groups.at(0).voting, testing::SizeIs(5));
}

TEST_P(SlowDisks, LetAReadOfTheNewestEpochBeAnswered) {
  run_for(sync * 2);
  std::vector<pod::Outcome> outcomes;
  for (int call = 0; call < 10; ++call) {
    simulation.pod.processes.back().call([&](pod::Node& node) {
      ASSERT_TRUE(node.read({.shards = {0}}, [&](const pod::Answers& answers) {
        outcomes.push_back(answers.outcomes[0]);
      }));
    });
    run_for(sync / 3);
  }
  run_for(sync * 3);
  EXPECT_EQ(outcomes, std::vector(10, pod::Outcome::kDecided));
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, SlowDisks, testing::Values(10, 100, 500, 2000),
                         testing::PrintToStringParamName());

TEST(HungDisk, IsReplacedThoughItsHostAnswers) {
  Plan plan = syncing_plan(6);
  plan.tuning.replace_after = 2s;
  Simulation simulation(plan);
  simulation.harness.scheduler.run_for(1s);
  const ServerId hung = simulation.harness.layout.first_memories(kSlowGroup).front();
  simulation.pod.memory(hung).slow_disk(1h);
  simulation.harness.scheduler.run_for(3s);
  EXPECT_THAT(status_of(simulation, 100ms).groups.at(0).memories,
              testing::AllOf(testing::SizeIs(5), testing::Not(testing::Contains(hung))));
}

}  // namespace
}  // namespace tenure::sim
