// Shards are created and deleted by request.

#include "sim/scripts.h"

namespace tenure::sim {
namespace {

TEST(ShardSeeds, AllPass) {
  const SweepOptions options{.first_seed = 1, .last_seed = 100, .kind = Kind::kShards};
  expect_no_failure(options, sweep(options));
}

TEST(ShardSeeds, ThoseThatOnceFailedPass) {
  for (const uint64_t seed : {9301387, 770001167, 941038259, 941097939, 950078396, 950088517}) {
    const SweepOptions options{.first_seed = seed, .last_seed = seed, .kind = Kind::kShards};
    expect_no_failure(options, sweep(options));
  }
}

class CreatedShard : public testing::Test {
 protected:
  using Action = ownership::ShardRequest::Kind;
  static constexpr uint32_t kShard = 160;  // Of group 0.

  CreatedShard() { sim_.harness.run_until(Epoch(5), 50ms); }

  pod::ShardAnswer ask(const pod::ShardCall& call) {
    const auto told = std::make_shared<pod::ShardAnswer>();
    sim_.provisioner.ask(sim_.pod.processes[1], call,
                         [told](const auto& answer) { *told = answer; });
    sim_.harness.scheduler.run_for(5ms);
    return *told;
  }
  pod::ShardAnswer create(uint64_t id) {
    return ask({Action::kCreate, kShard, ownership::RequestId(id)});
  }
  // Whether a proposal for that epoch wins.
  bool wins(Epoch epoch, std::vector<Epoch> born) {
    const auto tag = static_cast<uint32_t>(epoch.value);
    sim_.harness.run_until(epoch - 1, 60ms);
    sim_.pod.processes[1].call([=](pod::Node& node) {
      ASSERT_TRUE(node.propose(
          {.epoch = epoch, .shards = {kShard}, .primaries = {2}, .tags = {tag}, .born = born},
          [](const auto&) {}));
    });
    sim_.harness.run_until(epoch, 50ms);
    return sim_.auditor.values_in(GroupId(0), epoch).back().tag == tag;
  }

  Simulation sim_{calm_plan(1, 16, 5, 16)};
};

TEST_F(CreatedShard, TakesOnlyProposalsThatCannotHaveBeenForItsPredecessor) {
  const Epoch old = create(1).set.born;
  EXPECT_TRUE(wins(Epoch(7), {}));
  ASSERT_FALSE(ask({.kind = Action::kDelete, .shard = kShard, .born = old}).exists);
  const pod::ShardAnswer heir = create(2);
  ASSERT_TRUE(heir.exists);
  EXPECT_FALSE(wins(Epoch(10), {}));
  EXPECT_TRUE(wins(Epoch(11), {heir.set.born}));
  EXPECT_FALSE(wins(Epoch(7) + pod::kMaxTicksAhead, {}));
  EXPECT_FALSE(wins(Epoch(80), {old}));
  EXPECT_TRUE(wins(Epoch(81), {}));
}

TEST_F(CreatedShard, OfAGroupThatIsDownHoldsUpNoOtherEntryOfACall) {
  ASSERT_TRUE(create(1).exists);
  const pod::Layout& layout = sim_.harness.layout;
  for (const ServerId id : layout.servers_in(layout.cell_of(GroupId(0))))
    sim_.pod.memory(id).die(Death::kKilled);
  const CellId other(1 - layout.cell_of(GroupId(0)).value);
  Process& via = sim_.pod.process(layout.servers_in(other).back());
  const std::vector<uint32_t> shards{kShard, kShard + layout.groups_in(other).front().value};
  ASSERT_TRUE(ask({Action::kCreate, shards[1], ownership::RequestId(2)}).exists);
  std::vector<pod::Outcome> outcomes;
  via.call([&](pod::Node& node) {
    ASSERT_FALSE(node.read({{}, shards}, [](const auto&) {}));
    ASSERT_TRUE(node.find_shards(shards, kNever, [&] {
      sim_.clients.read(via, Epoch(), shards,
                        [&](const auto& answers) { outcomes = answers.outcomes; });
    }));
  });
  sim_.harness.scheduler.run_for(5s);
  EXPECT_EQ(outcomes, (std::vector{pod::Outcome::kUnavailable, pod::Outcome::kDecided}));
}

// The simulator's own clients and operator, where a group with a created shard is recovered.
class CreatedBeforeALoss : public testing::Test {
 protected:
  static constexpr uint32_t kShard = 160;  // Of group 0.

  // With such long heartbeats the examination looks at the pod only a few times.
  static Plan plan() {
    Plan plan = calm_plan(1, 8, 3, 8);
    plan.kind = Kind::kShards;
    plan.load.shard_calls_per_timeout = 1;
    plan.shape.epoch = 5ms;
    plan.tuning.heartbeat = 50ms;
    plan.tuning.timeout = 70ms;
    plan.tuning.fails_over_early = false;
    return plan;
  }

  CreatedBeforeALoss() {
    sim_.harness.scheduler.run_for(500ms);
    sim_.provisioner.ask(sim_.pod.processes[1],
                         {ownership::ShardRequest::Kind::kCreate, kShard, ownership::RequestId(1)},
                         [](const pod::ShardAnswer& answer) { EXPECT_TRUE(answer.exists); });
    sim_.harness.scheduler.run_for(100ms);
  }

  void empty_memories(size_t count) {
    const std::vector<ServerId> members = status_of(sim_, 100ms).groups.at(0).memories;
    for (const ServerId id : std::span(members).first(count)) {
      sim_.pod.memory(id).die(Death::kKilled);
      sim_.pod.memory(id).start(Back::kEmpty);
    }
  }

  Simulation sim_{plan()};
};

TEST_F(CreatedBeforeALoss, TheOperatorsWordGoesThroughAProcessThatHasNotHeardOfIt) {
  empty_memories(2);
  expect_progress(sim_);
  EXPECT_GT(sim_.auditor.lost_through(GroupId(0)), Epoch(0));
  EXPECT_TRUE(sim_.auditor.sets.shards.born_of(kShard));
}

TEST_F(CreatedBeforeALoss, AReadMayBeRejectedOnceTheShardIsLost) {
  empty_memories(3);
  while (sim_.auditor.sets.shards.born_of(kShard) && sim_.harness.now() < Instant(10s)) {
    sim_.pod.recover(GroupId(0));
    sim_.harness.scheduler.run_for(500ms);
  }
  sim_.clients.read(sim_.pod.processes[2], Epoch(), {kShard});
  sim_.harness.scheduler.run_for(1s);
  EXPECT_FALSE(sim_.harness.failure()) << sim_.harness.failure()->detail;
  EXPECT_TRUE(sim_.harness.tally().contains("calls for shards that were lost"));
}

// Without a load of creations, the clients do not have their process find the shard first.
TEST_F(CreatedShard, FailsTheRunIfAReadOfItIsRejected) {
  ASSERT_TRUE(create(1).exists);
  sim_.clients.read(sim_.pod.processes.back(), Epoch(), {kShard});
  sim_.harness.scheduler.run_for(10ms);
  ASSERT_TRUE(sim_.harness.failure());
  EXPECT_EQ(sim_.harness.failure()->check, "call");
}

}  // namespace
}  // namespace tenure::sim
