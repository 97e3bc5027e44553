// A leader that is more than an epoch late settles several at a time. The proposals that it holds
// for them must still have their turn.

#include "sim/scripts.h"

namespace tenure::sim {
namespace {

using ownership::Value;

// Of shard 0, by epoch.
using Decisions = std::map<Epoch, Value>;

Value propose(Simulation& simulation, Epoch epoch, int32_t primary, Decisions& decisions) {
  const Value value{primary, static_cast<uint32_t>(simulation.clients.answer_checker().moment())};
  simulation.clients.answer_checker().proposed({epoch, 0}, value, false);
  const pod::ProposeCall call{
      .epoch = epoch, .shards = {0}, .primaries = {primary}, .tags = {value.tag}};
  simulation.pod.processes.front().call([call, &decisions](pod::Node& node) {
    ASSERT_TRUE(node.propose(call, [&](const pod::Answers& answers) {
      if (answers.outcomes[0] != pod::Outcome::kDecided) return;
      decisions[Epoch(answers.epochs[0])] = {answers.primaries[0], answers.tags[0]};
    }));
  });
  return value;
}

void stand_still(Simulation& simulation, Duration length) {
  for (Process& process : simulation.pod.processes) process.pause();
  for (Memory& memory : simulation.pod.memories) memory.pause();
  simulation.harness.scheduler.run_for(length);
  for (Memory& memory : simulation.pod.memories) memory.resume();
  for (Process& process : simulation.pod.processes) process.resume();
}

TEST(LateSeal, GivesTheEpochsThatItPassesOverToTheirFirstLiveProposals) {
  const Plan plan = calm_plan(1, 5, 5, 5);
  Simulation simulation(plan);
  Scheduler& scheduler = simulation.harness.scheduler;
  constexpr int32_t kDead = 4;
  simulation.pod.processes[kDead].crash();
  scheduler.run_for(3005ms);

  Decisions expected;
  Decisions decisions;
  const Epoch now = simulation.harness.epoch();
  propose(simulation, now + 1, kDead, decisions);
  expected[now + 1] = propose(simulation, now + 1, 1, decisions);
  propose(simulation, now + 1, 2, decisions);
  propose(simulation, now + 2, kDead, decisions);
  expected[now + 2] = expected[now + 1];
  expected[now + 4] = propose(simulation, now + 4, 3, decisions);
  scheduler.run_for(1ms);

  stand_still(simulation, plan.shape.epoch * 8);
  scheduler.run_for(plan.shape.epoch / 2);
  EXPECT_EQ(decisions, expected);
  EXPECT_EQ(simulation.auditor.settled(GroupId(0)), simulation.harness.epoch());
  expect_progress(simulation);
}

// A seal for each epoch would fall further behind for ever.
TEST(LateSeal, KeepsUpAndLosesNoProposalWhereARecordTakesLongerThanAnEpoch) {
  Plan plan = calm_plan(1, 3, 3, 1);
  plan.shape.epoch = 2ms;
  plan.conditions.memory_delay = 2ms;
  Simulation simulation(plan);
  Harness& harness = simulation.harness;
  harness.scheduler.run_for(1s);

  Decisions expected;
  Decisions decisions;
  uint64_t worst_lag = 0;
  for (int32_t turn = 0; turn < 500; ++turn) {
    const Epoch epoch = harness.epoch() + 2;
    expected[epoch] = propose(simulation, epoch, turn % 3, decisions);
    harness.scheduler.run_for(plan.shape.epoch);
    worst_lag = std::max(worst_lag, harness.epoch() - simulation.auditor.settled(GroupId(0)));
  }
  harness.scheduler.run_for(1s);
  EXPECT_EQ(decisions, expected);
  // A round trip takes up to two epochs. One may be under way, and the early values and the seal
  // need one each.
  EXPECT_LE(worst_lag, 3 * 2 + 1);
}

// The primary keeps returning to one that the shard had before the seal.
TEST(LateSeal, IsOneRecordOldOnSlowDisksThoughEveryEpochHasProposalsOfEachKind) {
  constexpr Duration kRecord = 1s;
  Plan plan = calm_plan(1, 5, 5, 10);
  plan.sync_writes = true;
  Simulation simulation(plan);
  Harness& harness = simulation.harness;
  harness.scheduler.run_for(1s);
  for (Memory& memory : simulation.pod.memories) memory.slow_disk(kRecord);

  const uint32_t other = harness.layout.shard_at(GroupId(0), 1);
  int won = 0;
  Duration oldest{};
  for (int32_t turn = 0; turn < 100; ++turn) {
    for (const uint32_t shard : {0U, other}) {
      const pod::ProposeCall call{harness.epoch() + 2, {shard}, {turn % 2}, {0}, shard == other};
      simulation.clients.answer_checker().proposed({call.epoch, shard}, {turn % 2}, call.at_once);
      simulation.pod.processes.front().call([call, &won](pod::Node& node) {
        ASSERT_TRUE(node.propose(call, [call, &won](const pod::Answers& answers) {
          won +=
              answers.outcomes[0] == pod::Outcome::kDecided && answers.primaries == call.primaries;
        }));
      });
    }
    harness.scheduler.run_for(plan.shape.epoch);
    const Epoch settled = simulation.auditor.settled(GroupId(0));
    oldest = std::max(oldest, harness.wall() - harness.layout.tick_of(settled));
  }
  harness.scheduler.run_for(kRecord * 5);
  EXPECT_EQ(won, 200);
  // That is just before the next seal is decided, and is as much as a table allows.
  EXPECT_LE(oldest, kRecord * 2 + plan.shape.epoch * 2);
  EXPECT_FALSE(harness.failure());
}

// A record takes longer than an epoch, so a seal is always due.
TEST(LateSeal, LeavesARefusalItsTurnBesideAStreamOfSets) {
  Plan plan = calm_plan(1, 5, 3, 10'000);  // So that the stream leaves some without a set.
  plan.shape.candidates = 2;
  plan.shape.epoch = 100ms;
  plan.tuning = pod::tuning_for(5, plan.shape.epoch, 50ms, 500ms);
  plan.sync_writes = true;
  plan.load = {.calls_per_epoch = 10, .at_once_share = 0.3, .sets_per_timeout = 50};
  Simulation simulation(plan);
  Harness& harness = simulation.harness;
  harness.scheduler.run_for(3s);
  simulation.primaries.start();
  for (Memory& memory : simulation.pod.memories) memory.slow_disk(150ms);

  std::vector<pod::Outcome> outcomes;
  for (uint32_t call = 0, shard = 0; call < 10; ++call, ++shard) {
    harness.scheduler.run_for(500ms);
    while (simulation.auditor.sets.set_of(shard).version > 0) ++shard;
    int32_t outsider = 0;
    while (simulation.auditor.sets.allows(shard, ServerId(outsider))) ++outsider;
    const Epoch epoch = harness.epoch() + pod::kMaxTicksAhead;
    simulation.clients.answer_checker().proposed({epoch, shard}, {outsider, 7}, true);
    simulation.pod.processes.back().call([&, epoch, shard, outsider](pod::Node& node) {
      ASSERT_TRUE(node.propose({epoch, {shard}, {outsider}, {7}, /*at_once=*/true},
                               [&, epoch](const pod::Answers& answers) {
                                 EXPECT_LT(harness.epoch(), epoch) << "it waited for the seal";
                                 outcomes.push_back(answers.outcomes[0]);
                               }));
    });
  }
  harness.scheduler.run_for(3s);
  EXPECT_EQ(outcomes, std::vector(10, pod::Outcome::kRefused));
  EXPECT_FALSE(harness.failure());
}

// More than a checkpoint could hold ahead of their seals.
TEST(LateSeal, GivesAMillionProposalsTheirTurn) {
  constexpr uint32_t kShardsOfGroup = 20'000;
  constexpr int kEpochs = 56;
  Simulation simulation(calm_plan(1, 3, 3, kShardsOfGroup * 3));
  Harness& harness = simulation.harness;
  harness.scheduler.run_for(1005ms);
  size_t answered = 0;
  size_t passed_over = 0;
  for (uint32_t ahead = 4; ahead < 4 + kEpochs; ++ahead) {
    pod::ProposeCall call{.epoch = harness.epoch() + ahead};
    for (uint32_t index = 0; index < kShardsOfGroup; ++index) {
      call.shards.push_back(harness.layout.shard_at(GroupId(0), index));
      call.primaries.push_back(1);
      call.tags.push_back(simulation.clients.answer_checker().moment());
      simulation.clients.answer_checker().proposed({call.epoch, call.shards.back()},
                                                   {1, call.tags.back()}, false);
    }
    simulation.pod.processes[ahead % 3].call([&, call](pod::Node& node) {
      static_cast<void>(node.propose(call, [&, tags = call.tags](const pod::Answers& answers) {
        ++answered;
        passed_over += answers.outcomes[0] == pod::Outcome::kDecided && answers.tags[0] != tags[0];
      }));
    });
  }
  harness.scheduler.run_for(500ms);
  std::ranges::for_each(simulation.pod.processes, &Process::pause);
  harness.scheduler.run_for(harness.plan.shape.epoch * (kEpochs + 8));
  std::ranges::for_each(simulation.pod.processes, &Process::resume);
  harness.scheduler.run_for(5s);
  EXPECT_EQ(answered, kEpochs);
  EXPECT_EQ(passed_over, 0);
}

}  // namespace
}  // namespace tenure::sim
