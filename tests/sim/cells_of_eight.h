#pragma once

#include <gtest/gtest.h>

#include <algorithm>

#include "pod/core/messages.h"
#include "sim/scripts.h"

namespace tenure::sim {

using Servers = std::vector<ServerId>;

template <typename Kind>
std::vector<Kind> items_in(ByteView message) {
  std::vector<Kind> items;
  for (Reader in(message); in.ok() && !in.rest().empty();) {
    pod::Item item;
    get(in, item);
    if (const auto* wanted = std::get_if<Kind>(&item); wanted && in.ok()) items.push_back(*wanted);
  }
  return items;
}

class CellsOfEight : public testing::Test {
 protected:
  static constexpr uint32_t kServersInCell = 8;

  static Plan plan(uint32_t servers) {
    Plan plan = calm_plan(1, servers, 5, servers * servers);
    plan.sync_writes = true;
    plan.load = {};
    return plan;
  }
  Cut around(const Servers& servers, Cut cut) const {
    cut.picked.resize(harness.layout.servers());
    for (const ServerId id : servers) cut.picked[id.value] = true;
    return cut;
  }

  explicit CellsOfEight(uint32_t cells = 3) : CellsOfEight(plan(cells * kServersInCell)) {}
  explicit CellsOfEight(const Plan& chosen) : simulation(chosen) { run_for(1s); }
  void TearDown() override { EXPECT_FALSE(harness.failure()) << harness.failure()->detail; }

  void run_for(Duration length) { harness.scheduler.run_for(length); }
  Servers cell(uint32_t id) const {
    const auto servers = harness.layout.servers_in(CellId(id));
    return {servers.begin(), servers.end()};
  }
  void crash(const Servers& servers) {
    for (const ServerId id : servers) pod.process(id).crash();
  }
  bool settles(uint32_t cell) const {
    return std::ranges::all_of(harness.layout.groups_in(CellId(cell)), [&](GroupId group) {
      return simulation.auditor.settled(group) >= harness.layout.epoch_at(harness.wall() - 500ms);
    });
  }
  bool has_dead_primary(uint32_t cell) {
    for (const GroupId group : harness.layout.groups_in(CellId(cell))) {
      for (const ownership::Value value : simulation.auditor.values_in_force(group)) {
        if (value.primary != ownership::kNoPrimary &&
            !pod.process(ServerId(value.primary)).running()) {
          return true;
        }
      }
    }
    return false;
  }
  void expect_rescue_of_first_cell() {
    run_for(6s);
    EXPECT_TRUE(settles(0));
    const uint64_t ballots = pod.ballots;
    run_for(6s);
    EXPECT_EQ(pod.ballots, ballots);
    EXPECT_FALSE(has_dead_primary(0));
  }
  bool reads_first_shard(ServerId via, Duration within) {
    const auto is_decided = std::make_shared<bool>();
    simulation.clients.read(pod.process(via), Epoch(0), {0}, [=](const pod::Answers& answers) {
      *is_decided = answers.outcomes[0] == pod::Outcome::kDecided;
    });
    run_for(within);
    return *is_decided;
  }

  Simulation simulation;
  Harness& harness = simulation.harness;
  Pod& pod = simulation.pod;
};

}  // namespace tenure::sim
