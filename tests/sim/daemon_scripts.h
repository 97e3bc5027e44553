// Faults of storage daemons that are placed by hand. tests/planted runs two without their guards.
#pragma once

#include <gtest/gtest.h>

#include <ranges>

#include "lab/sim/simulation.h"

namespace tenure::sim {

class Daemons : public testing::Test {
 protected:
  static constexpr uint32_t kServers = 48;

  static Plan plan() {
    Plan plan = lasting_plan(1, kServers);
    plan.shape.shards = kServers * kServers;
    plan.tuning.keepalive = true;
    plan.load = {};
    return plan;
  }
  void TearDown() override {
    const auto& failure = harness_.failure();
    EXPECT_FALSE(failure) << failure->check << ": " << failure->detail;
  }

  std::map<int32_t, uint32_t> shares() {
    std::map<int32_t, uint32_t> held;
    for (GroupId group; group.value < harness_.layout.groups(); ++group) {
      for (const auto value : simulation_.auditor.values_in_force(group)) ++held[value.primary];
    }
    return held;
  }
  uint64_t failed_over() { return harness_.tally().find("shards failed over early")->second; }

  // How often a settled epoch after this one has given a shard to another server.
  int64_t moves_after(Epoch first) {
    int64_t moves = 0;
    for (GroupId group; group.value < harness_.layout.groups(); ++group) {
      for (Epoch epoch = first; epoch < simulation_.auditor.settled(group); ++epoch) {
        const auto before = simulation_.auditor.values_in(group, epoch);
        const auto after = simulation_.auditor.values_in(group, epoch + 1);
        for (size_t i = 0; i < after.size(); ++i) moves += before[i].primary != after[i].primary;
      }
    }
    return moves;
  }

  void stop_daemons_for(Duration outage) {
    for (Daemon& daemon : pod_.daemons) daemon.stop(Trouble::kDaemonsExit);
    harness_.scheduler.run_for(outage);
  }

  // Returns the most shards that any server has afterwards.
  uint32_t start_daemons_one_by_one(Duration outage = {}) {
    stop_daemons_for(outage);
    for (Daemon& daemon : pod_.daemons) {
      harness_.scheduler.run_for(150ms);
      daemon.undo(Trouble::kDaemonsExit);
    }
    harness_.scheduler.run_for(150ms);
    return std::ranges::max(shares() | std::views::values);
  }

  // Of 25 daemons at once. Returns how many moves there were beyond one for each of their shards.
  // A seal that is due goes first, so not all need be failovers.
  int64_t extra_hops_when(Trouble how) {
    harness_.count("shards failed over early", 0);
    const uint64_t before = failed_over();
    const Epoch first = simulation_.auditor.settled(GroupId(0));
    auto held = shares();
    int64_t orphans = 0;
    const std::vector<ServerId> victims = harness_.rng.sample(pod_.servers(), 25);
    for (const ServerId id : victims) {
      orphans += held[static_cast<int32_t>(id.value)];
      pod_.daemon(id).stop(how);
    }
    harness_.scheduler.run_for(500ms);
    const auto failovers = static_cast<int64_t>(failed_over() - before);
    for (const ServerId id : victims) pod_.daemon(id).undo(how);
    harness_.scheduler.run_for(517ms);
    return std::max(moves_after(first), failovers) - orphans;
  }

  Simulation simulation_{plan()};
  Harness& harness_ = simulation_.harness;
  Pod& pod_ = simulation_.pod;
};

}  // namespace tenure::sim
