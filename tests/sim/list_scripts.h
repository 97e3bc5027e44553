// An operator sets lists of candidates, and faults fall between the steps of the change.
#pragma once

#include "sim/pod_map_scripts.h"

namespace tenure::sim {

class Lists : public PodMap {
 protected:
  static constexpr uint32_t kShard = 0;
  static constexpr uint32_t kCaller = 15;

  void SetUp() override { start(calm_plan(1, 16, 5, 16)); }

  std::vector<ServerId> candidates_of(uint32_t shard) {
    const auto list = simulation_->auditor.sets.candidates_of(shard);
    return {list.begin(), list.end()};
  }
  int32_t primary_of(uint32_t shard) {
    const pod::Layout& layout = harness().layout;
    const auto values = simulation_->auditor.values_in_force(layout.group_of_shard(shard));
    return values.at(layout.index_of_shard(shard)).primary;
  }
  // The oracle is not told, so it fails the run if any of these lists is decided.
  pod::Changed ask_unwatched(uint32_t via, const pod::Reshard& reshard) {
    std::optional<pod::Changed> answer;
    pod().processes[via].call([&](pod::Node& node) {
      ASSERT_TRUE(node.change({.change = reshard, .made_on = map().version},
                              [&](pod::Changed changed) { answer = changed; }));
    });
    EXPECT_TRUE(run_until([&] { return answer.has_value(); }));
    return answer.value_or(pod::Changed{});
  }

  // It has no verdict if the oracle has failed the run first.
  pod::Changed answer_to(const pod::Reshard& reshard) {
    const auto answer = ask(0, reshard);
    run_until([&] { return answer->has_value(); });
    return answer->value_or(pod::Changed{});
  }
  // The change is held up while the shard is deleted, and another is created with its number.
  pod::Changed send_a_list_for_a_deleted_shard() {
    using enum ownership::ShardRequest::Kind;
    const pod::Reshard late{.candidates = {{kShard, ids(1, 1)}}, .premises = {{.born = Epoch()}}};
    for (const pod::ShardCall& call :
         {pod::ShardCall{.kind = kDelete, .shard = kShard, .born = Epoch()},
          pod::ShardCall{kCreate, kShard, ownership::RequestId(1)}}) {
      simulation_->provisioner.ask(pod().processes[0], call, {});
      run_for(100ms);
    }
    return answer_to(late);
  }
  // The change is held up while another is made.
  pod::Changed send_a_list_for_former_homes() {
    const pod::Reshard late{.candidates = {{kShard, ids(1, 1)}},
                            .premises = {{.homes = ownership::ServerList()}}};
    EXPECT_EQ(decide(0, pod::Reshard{0, {{kShard, ids(2, 2)}}}).verdict, kDecided);
    return answer_to(late);
  }

  // The first change has its ticket when its process stalls, and goes on after the second.
  void send_a_list_late() {
    const auto late = ask(kCaller, pod::Reshard{0, {{kShard, ids(1, 1)}}});
    while (simulation_->map_auditor.newest_version() == 0) run_for(1us);
    pod().processes[kCaller].pause();
    run_for(200ms);
    ASSERT_EQ(decide(0, pod::Reshard{0, {{kShard, ids(2, 2)}}}).verdict, kDecided);
    pod().processes[kCaller].resume();
    run_until([&] { return late->has_value(); });
  }
};

// In a pod that keeps no sets, and so would otherwise go on by itself after a loss.
class LostList : public Lists {
 protected:
  void SetUp() override {
    Plan plan = calm_plan(1, 16, 5, 16);
    plan.shape.keeps_sets = false;
    plan.tuning.replace_after = 60s;
    start(plan);
  }

  // Only the memories that are then emptied have the second list.
  void lose_a_list() {
    ASSERT_EQ(decide(2, pod::Reshard{0, {{kShard, ids(1, 1)}}}).verdict, kDecided);
    run_for(500ms);
    std::vector<ServerId> members = harness().layout.first_memories(GroupId(0));
    const std::vector<ServerId> of_map = harness().layout.first_memories(pod::kMapGroup);
    std::ranges::sort(members, {}, [&](ServerId id) { return std::ranges::count(of_map, id); });
    const std::span<const ServerId> emptied = std::span(members).first(3);
    const std::span<const ServerId> kept = std::span(members).last(2);
    for (const ServerId id : kept) pod().memory(id).die(Death::kKilled);
    run_for(200ms);
    ASSERT_EQ(decide(2, pod::Reshard{0, {{kShard, ids(2, 2)}}}).verdict, kDecided);
    for (const ServerId id : emptied) pod().memory(id).die(Death::kKilled);
    for (const ServerId id : emptied) pod().memory(id).start(Back::kEmpty);
    for (const ServerId id : kept) pod().memory(id).start(Back::kIntact);
    run_for(3s);
    pod::Recovery recovery;
    // The other cell's processes have yet to hear enough of this group to answer for it.
    const pod::RecoverCall call{.confirmed = true, .clocks_were_never_ahead = true};
    pod().processes[2].call([&](pod::Node& node) {
      ASSERT_TRUE(node.recover(call, [&](auto given) { recovery = given; }));
    });
    if (!run_until([&] { return recovery.done; })) return;
    lost_through_ = recovery.lost_through;
    run_for(harness().layout.tick_of(lost_through_ + 3) - harness().wall());
  }

  Epoch lost_through_;
};

}  // namespace tenure::sim
