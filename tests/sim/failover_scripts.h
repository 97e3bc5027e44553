// Failovers that are placed by hand. tests/planted runs two of them without their guards.
#pragma once

#include "sim/scripts.h"

namespace tenure::sim {

// A pod whose epochs are so long that several servers can be found dead within one.
class Failovers : public testing::Test {
 protected:
  static constexpr Duration kEpoch = 2s;
  static constexpr uint32_t kShard = 0;
  // They lead nothing, and are the shard's only candidates.
  static constexpr ServerId kP{5};
  static constexpr ServerId kQ{6};
  static constexpr ServerId kR{7};

  // An epoch, counted from the one in which the script begins, and the primary that it names.
  using Told = std::pair<uint64_t, ServerId>;

  static Plan long_epochs(uint32_t servers = 8) {
    Plan plan = calm_plan(1, servers, 5, servers);
    plan.shape.epoch = kEpoch;
    return plan;
  }

  // P holds the shard, and an epoch has just begun.
  explicit Failovers(Plan plan = long_epochs()) : simulation_(std::move(plan)) {
    harness_.run_until(Epoch(1), 100ms);
    choose_candidates({kP});
    pass_tick();
    choose_candidates({kP, kQ, kR});
    pass_tick();
    start_ = harness_.epoch();
  }
  void TearDown() override {
    const auto& failure = harness_.failure();
    EXPECT_FALSE(failure) << failure->check << ": " << failure->detail;
  }

  Process& bystander() { return pod_.process(ServerId(4)); }
  pod::GroupStatus status() {
    for (const Process& process : pod_.processes) {
      if (!process.running()) continue;
      for (const pod::GroupStatus& group : process.node().led_groups()) {
        if (group.id == GroupId(0)) return group;
      }
    }
    return {};
  }
  void pass_tick() { harness_.run_until(harness_.epoch() + 1, 100ms); }
  void await_verdicts() { harness_.scheduler.run_for(3 * harness_.plan.tuning.timeout); }
  void kill(ServerId id) {
    pod_.process(id).crash();
    await_verdicts();
  }
  void choose_candidates(std::vector<ServerId> servers) {
    simulation_.human.change(bystander(), pod::Reshard{0, {{kShard, std::move(servers)}}});
    await_verdicts();
  }
  void decide_at_once(Epoch epoch, ServerId primary) {
    const ownership::Value value{static_cast<int32_t>(primary.value), ++last_tag_};
    simulation_.clients.answer_checker().proposed({epoch, kShard}, value, true);
    bystander().call([=](pod::Node& node) {
      ASSERT_TRUE(node.propose({epoch, {kShard}, {value.primary}, {value.tag}, true}, [](auto) {}));
    });
    harness_.scheduler.run_for(10ms);
  }

  // The shard's failovers, as they come to a watch from now on.
  const std::vector<Told>& watch(std::optional<ServerId> filter = {}, Process* via = nullptr) {
    std::vector<Told>& told = watches_.emplace_back();
    const auto take = [this, &told](const pod::SharedFailovers& failovers) {
      for (const pod::SharedFailover& failover : failovers) {
        for (size_t i = 0; i < failover->shards.size(); ++i) {
          if (failover->shards[i] != kShard) continue;
          told.emplace_back(failover->epoch - start_, ServerId(failover->primaries[i]));
        }
      }
      return true;
    };
    pod::WatchCall call{.early = true};
    if (filter) call.primary = filter->value;
    (via ? *via : bystander()).call([=](pod::Node& node) {
      ASSERT_TRUE(node.watch(call, {[](auto) { return true; }, {}, take}));
    });
    await_verdicts();
    return told;
  }

  std::optional<Told> read_in_force() {
    const auto told = std::make_shared<std::optional<Told>>();
    simulation_.clients.read_in_force(
        bystander(), {kShard}, [this, told](const pod::Answers& answers) {
          if (answers.outcomes[0] != pod::Outcome::kDecided) return;
          *told = {Epoch(answers.epochs[0]) - start_, ServerId(answers.primaries[0])};
        });
    harness_.scheduler.run_for(10ms);
    return *told;
  }

  std::vector<Told> let_a_seal_install_a_dead_primary() {
    const auto& told = watch();
    decide_at_once(start_ + 1, kR);
    kill(kR);
    kill(kQ);
    pass_tick();
    return told;
  }

  Simulation simulation_;
  Harness& harness_ = simulation_.harness;
  Pod& pod_ = simulation_.pod;
  Epoch start_;

 private:
  std::deque<std::vector<Told>> watches_;
  uint32_t last_tag_ = 0;
};

}  // namespace tenure::sim
