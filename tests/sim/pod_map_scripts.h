// A pod whose operator makes changes by hand.
#pragma once

#include <gmock/gmock.h>

#include <set>

#include "lab/sim/simulation.h"

namespace tenure::sim {

using enum pod::Changed::Verdict;

inline pod::Add newcomers(uint32_t count) {
  pod::Add add;
  for (uint32_t i = 0; i < count; ++i) add.newcomers.push_back({RackId(i % 6), std::to_string(i)});
  return add;
}

inline std::vector<ServerId> ids(uint32_t first, uint32_t last) {
  std::vector<ServerId> ids;
  for (uint32_t id = first; id <= last; ++id) ids.emplace_back(id);
  return ids;
}

class PodMap : public testing::Test {
 protected:
  void start(Plan plan) {
    simulation_.emplace(std::move(plan));
    run_for(413ms);
  }
  void TearDown() override {
    if (simulation_ && harness().failure()) FAIL() << harness().failure()->detail;
  }

  Harness& harness() { return simulation_->harness; }
  Pod& pod() { return simulation_->pod; }
  const pod::PodMap& map() { return harness().layout.map(); }
  void run_for(Duration time) { harness().scheduler.run_for(time); }
  // False if it has not come true in the end.
  bool run_until(const std::function<bool()>& holds) {
    for (int ms = 0; ms < 10'000 && !holds() && !harness().failure(); ++ms) run_for(1ms);
    return holds();
  }

  std::shared_ptr<std::optional<pod::Changed>> ask(uint32_t via, pod::Change change) {
    const auto answer = std::make_shared<std::optional<pod::Changed>>();
    simulation_->human.change(pod().processes[via], std::move(change),
                              [answer](const pod::Changed& changed) { *answer = changed; });
    return answer;
  }
  pod::Changed decide(uint32_t via, pod::Change change) {
    const auto answer = ask(via, std::move(change));
    EXPECT_TRUE(run_until([&] { return answer->has_value(); }));
    return answer->value_or(pod::Changed{});
  }

  // Also fails the test if any group's epoch is still open at the next tick.
  void finish_on_time() {
    EXPECT_TRUE(run_until([&] {
      for (GroupId group; group.value < harness().layout.groups(); ++group) {
        EXPECT_GE(simulation_->auditor.settled(group) + 1, harness().epoch()) << group.value;
      }
      return HasFailure() || simulation_->human.complaint().empty();
    }));
  }

  // Afterwards every group lies on servers 8 to 15, which are alive, and all processes are dead.
  void move_out_and_die() {
    ASSERT_EQ(decide(7, pod::Remove{ids(0, 4)}).verdict, kDecided);
    finish_on_time();
    run_for(500ms);
    for (Process& process : pod().processes) process.crash();
    for (const ServerId id : ids(0, 7)) {
      if (pod().memory(id).running()) pod().memory(id).die(Death::kKilled);
    }
  }
  // That map knows the cell of the groups, from when it had none.
  void start_alone_with_an_old_map() {
    start(calm_plan(1, 8, 5, 8));
    ASSERT_EQ(decide(0, newcomers(8)).verdict, kDecided);
    ASSERT_TRUE(run_until([&] { return map().servers.size() == 16; }));
    ASSERT_TRUE(harness().layout.groups_in(CellId(1)).empty());
    pod().processes[7].configure(harness().layout);
    finish_on_time();
    move_out_and_die();
    pod().processes[7].start();
  }
  // Its first files name none of the groups' servers.
  void start_alone_with_a_kept_map() {
    start(calm_plan(1, 8, 5, 8));
    pod().processes[7].keep_disk();
    ASSERT_EQ(decide(0, newcomers(8)).verdict, kDecided);
    finish_on_time();
    move_out_and_die();
    pod().processes[7].start();
  }

  // Spoils both buffers of a space, past a notice's head.
  void spoil(memory::Space space, const std::vector<ServerId>& memories) {
    for (const ServerId id : memories) {
      for (const auto buffer : {memory::Region::kBuffer0, memory::Region::kBuffer1}) {
        if (pod().memory(id).store().size(space, buffer) > 0) {
          pod().memory(id).rot({space, buffer, 25});
        }
      }
    }
  }

  size_t moved_since(const pod::PodMap& before) {
    size_t moved = 0;
    for (size_t i = 0; i < before.groups.size(); ++i) moved += before.groups[i] != map().groups[i];
    return moved;
  }

  // Counts what processes do to the map's memories from now on.
  void observe() {
    pod().hooks.posting = [this, checks = pod().hooks.posting](ServerId process, ServerId memory,
                                                               const memory::Request& request) {
      for (const memory::Op& op : request.ops) {
        const auto* grant = std::get_if<memory::Grant>(&op.verb);
        if (grant && grant->space.value == pod::kMapGroup.value) {
          grants_.push_back(
              {process, memory, consensus::proposer_of(consensus::Ballot(grant->key.major))});
        }
        const auto* read = std::get_if<memory::Read>(&op.verb);
        reads_ += read && read->from.space.value >= pod::kMapGroup.value;
        if (std::holds_alternative<memory::Attach>(op.verb) &&
            harness().layout.cell_of(process) != harness().layout.cell_of(memory)) {
          attached_to_.insert(harness().layout.cell_of(memory));
        }
      }
      checks(process, memory, request);
    };
  }

  struct Grant {
    ServerId relay, memory, proposer;
  };
  std::optional<Simulation> simulation_;
  std::vector<Grant> grants_;
  size_t reads_ = 0;
  std::set<CellId> attached_to_;
};

}  // namespace tenure::sim
