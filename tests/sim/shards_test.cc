// Shards are created and deleted by request.

#include "sim/scripts.h"

namespace tenure::sim {
namespace {

TEST(ShardSeeds, AllPass) {
  const SweepOptions options{.first_seed = 1, .last_seed = 100, .kind = Kind::kShards};
  expect_no_failure(options, sweep(options));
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

}  // namespace
}  // namespace tenure::sim
