// A client that repeats one proposal, while an operator changes what may be proposed.
#pragma once

#include "sim/pod_map_scripts.h"

namespace tenure::sim {

class Refusals : public PodMap {
 protected:
  static constexpr uint32_t kShard = 7;
  static constexpr ownership::Value kValue{3, 77};
  using Answer = std::shared_ptr<std::optional<pod::Outcome>>;

  void SetUp() override { start(calm_plan(1, 8, 5, 16)); }

  Answer propose(uint32_t via, Epoch epoch, bool at_once, ownership::Value value = kValue) {
    const auto answer = std::make_shared<std::optional<pod::Outcome>>();
    simulation_->clients.answer_checker().proposed({epoch, kShard}, value, at_once);
    const pod::ProposeCall call{.epoch = epoch,
                                .shards = {kShard},
                                .primaries = {value.primary},
                                .tags = {value.tag},
                                .at_once = at_once};
    pod().processes[via].call([=, this](pod::Node& node) {
      ASSERT_TRUE(node.propose(call, [=, this](const pod::Answers& answers) {
        *answer = answers.outcomes.front();
        decided_ = {answers.primaries.front(), answers.tags.front()};
      }));
    });
    return answer;
  }
  std::optional<pod::Outcome> await(const Answer& answer) {
    for (int ms = 0; ms < 20'000 && !*answer; ++ms) run_for(1ms);
    return *answer;
  }
  void set_candidates(std::vector<ServerId> servers) {
    ASSERT_EQ(decide(0, pod::Reshard{.candidates = {{kShard, std::move(servers)}}}).verdict,
              kDecided);
    run_for(300ms);
  }

  // The first try waits at the leader all along, and wins. Returns the answer to the second.
  std::optional<pod::Outcome> repeat_while_it_is_no_candidate() {
    const Epoch epoch = harness().epoch() + 20;
    const Answer first = propose(1, epoch, false);
    set_candidates(ids(0, 1));
    const Answer second = propose(2, epoch, false);
    run_for(100ms);
    set_candidates(ids(0, 3));
    EXPECT_EQ(await(first), pod::Outcome::kDecided);
    EXPECT_EQ(decided_, kValue);
    return await(second);
  }

  ownership::Value decided_;  // By the last answer.
};

}  // namespace tenure::sim
