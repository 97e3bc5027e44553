// After a loss every shard waits for a proposal that repeats `lost_through`, or for an operator.

#include "sim/pod_map_scripts.h"

namespace tenure::sim {
namespace {

using testing::ElementsAre;

class Withheld : public PodMap, public testing::WithParamInterface<bool> {
 protected:
  static constexpr int32_t kNobody = ownership::kNoPrimary;
  static constexpr int32_t kCopy = 1;

  // Shards 0 to 2 of group 0 have sets. Its shard 3 has none.
  void SetUp() override {
    start(calm_plan(1, 3, 3, 12));
    for (uint32_t index = 0; index < 3; ++index) {
      const pod::SetCandidatesCall set{
          .entries = {{.shard = shard(index), .servers = {ServerId(kCopy)}}}};
      simulation_->auditor.sets.asked(std::nullopt, set.entries[0]);
      simulation_->clients.answer_checker().listed(shard(index), ServerId(kCopy));
      pod().processes[2].call(
          [set](pod::Node& node) { ASSERT_TRUE(node.set_candidates(set, [](auto) {})); });
    }
    run_for(500ms);
  }

  Epoch lose_and_recover() {
    for (const ServerId id : ids(0, 1)) pod().memory(id).die(Death::kKilled);
    for (const ServerId id : ids(0, 1)) pod().memory(id).start(Back::kEmpty);
    run_for(500ms);
    pod::Recovery recovery;
    pod().processes[2].call([&](pod::Node& node) {
      ASSERT_TRUE(node.recover(pod().with_word({GroupId(0), true}, node),
                               [&](auto given) { recovery = given; }));
    });
    EXPECT_TRUE(run_until([&] { return recovery.done; })) << recovery.detail;
    run_for(harness().layout.tick_of(recovery.lost_through) - harness().wall());
    return recovery.lost_through;
  }

  uint32_t shard(uint32_t index) { return harness().layout.shard_at(GroupId(0), index); }

  // Proposes the copy for all four shards. Returns the primaries that won, or kNobody.
  std::vector<int32_t> propose(std::vector<Epoch> lost_through) {
    pod::ProposeCall call{.epoch = harness().epoch() + 2,
                          .at_once = GetParam(),
                          .lost_through = std::move(lost_through)};
    for (uint32_t index = 0; index < 4; ++index) {
      call.shards.push_back(shard(index));
      call.primaries.push_back(kCopy);
      call.tags.push_back(7);
      simulation_->clients.answer_checker().proposed({call.epoch, shard(index)}, {kCopy, 7},
                                                     call.at_once);
    }
    pod::Answers answers;
    pod().processes[2].call([&](pod::Node& node) {
      ASSERT_TRUE(node.propose(call, [&](pod::Answers given) { answers = std::move(given); }));
    });
    EXPECT_TRUE(run_until([&] { return !answers.outcomes.empty(); }));
    EXPECT_THAT(answers.outcomes, testing::Each(pod::Outcome::kDecided));
    run_for(harness().plan.shape.epoch * 3);
    return answers.primaries;
  }
};

TEST_P(Withheld, OnlyAProposalThatRepeatsTheLossEndsTheWait) {
  const Epoch lost = lose_and_recover();
  EXPECT_THAT(propose({}), testing::Each(kNobody));
  EXPECT_THAT(propose({Epoch(), lost, lost + 1, lost - 1}),
              ElementsAre(kNobody, kCopy, kNobody, kNobody));
  EXPECT_THAT(propose({lost, Epoch(), lost, lost}), testing::Each(kCopy));
}

TEST_P(Withheld, ToKnowOfAnEarlierLossIsNotEnough) {
  const Epoch first = lose_and_recover();
  ASSERT_THAT(propose(std::vector(4, first)), testing::Each(kCopy));
  const Epoch second = lose_and_recover();
  EXPECT_THAT(propose({first, second, first, first}),
              ElementsAre(kNobody, kCopy, kNobody, kNobody));
}

TEST_P(Withheld, AnOperatorsWordEndsTheWaitOnlyForTheLossThatItNames) {
  using enum ownership::SetVerdict;
  const auto confirm = [&](Epoch lost) {
    pod::SetAnswers answers;
    pod().processes[2].call([&](pod::Node& node) {
      ASSERT_TRUE(node.set_candidates(
          {.entries = {{.shard = shard(3), .lost_through = lost, .unchanged = true}}},
          [&](pod::SetAnswers given) { answers = std::move(given); }));
    });
    EXPECT_TRUE(run_until([&] { return !answers.empty(); }));
    EXPECT_EQ(answers.at(0).version, 0);
    return answers.at(0).verdict;
  };
  const Epoch first = lose_and_recover();
  ASSERT_THAT(propose({}), testing::Each(kNobody));
  EXPECT_EQ(confirm(first), kDecided);
  EXPECT_THAT(propose({}), ElementsAre(kNobody, kNobody, kNobody, kCopy));
  lose_and_recover();
  ASSERT_THAT(propose({}), testing::Each(kNobody));
  EXPECT_EQ(confirm(first), kRefused);
  EXPECT_THAT(propose({}), testing::Each(kNobody));
}

INSTANTIATE_TEST_SUITE_P(AtOnce, Withheld, testing::Bool());

using LateSealOfWithheld = Withheld;

TEST_F(LateSealOfWithheld, ReplacesADeadPrimaryThatEndedTheWaitInOneOfItsEpochs) {
  const Epoch lost = lose_and_recover();
  const pod::ProposeCall call{.epoch = harness().epoch() + 30,
                              .shards = {shard(0)},
                              .primaries = {kCopy},
                              .tags = {7},
                              .at_once = true,
                              .lost_through = {lost}};
  simulation_->clients.answer_checker().proposed({call.epoch, shard(0)}, {kCopy, 7}, true);
  pod::Answers answers;
  pod().processes[2].call([&](pod::Node& node) {
    ASSERT_TRUE(node.propose(call, [&](pod::Answers given) { answers = std::move(given); }));
  });
  ASSERT_TRUE(run_until([&] { return !answers.outcomes.empty(); }));
  ASSERT_THAT(answers.primaries, ElementsAre(kCopy));

  pod().processes[kCopy].crash();
  run_for(harness().layout.tick_of(call.epoch - 3) - harness().wall());
  for (const ServerId id : ids(0, 2)) pod().memory(id).pause();
  run_for(harness().plan.shape.epoch * 8);
  for (const ServerId id : ids(0, 2)) pod().memory(id).resume();
  run_for(1s);
  EXPECT_EQ(simulation_->auditor.values_in_force(GroupId(0))[0].primary, kNobody);
}

}  // namespace
}  // namespace tenure::sim
