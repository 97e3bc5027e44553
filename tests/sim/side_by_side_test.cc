// A process that has several cores replays the logs of a dead leader's groups on all of them, and
// does the same with the views that take a dead server out of the sets.

#include <gtest/gtest.h>

#include <numeric>
#include <thread>

#include "sim/scripts.h"

namespace tenure::sim {
namespace {

size_t most_at_once = 0;

void run_on_threads(std::span<const std::function<void()>> works) {
  most_at_once = std::max(most_at_once, works.size());
  const std::vector<std::jthread> threads(works.begin(), works.end());
}

// The auditor compares every answer of the new leader with its own fold of the logs.
TEST(SideBySide, ATakeoverUsesItsCoresAndNoMore) {
  constexpr uint32_t kGroups = 5;
  constexpr uint32_t kCores = 3;
  Plan plan = calm_plan(1, 5, kGroups, kGroups * 2000);
  plan.tuning.checkpoint_bytes = 4 << 20;
  Simulation simulation(plan);
  simulation.harness.cores = {kCores, run_on_threads};
  for (Process& process : simulation.pod.processes) process.crash();
  for (Process& process : simulation.pod.processes) process.start();
  simulation.harness.run_until(Epoch(2), 20ms);

  // So many moves make each log too long to be replayed in one step.
  std::vector<uint32_t> shards(plan.shape.shards);
  std::iota(shards.begin(), shards.end(), 0);
  for (int round = 0; round < 30; ++round) {
    const Epoch next = simulation.harness.epoch() + 1;
    simulation.clients.propose(simulation.pod.process(ServerId(1)), next, shards, false, 0);
    simulation.harness.run_until(next, 20ms);
  }
  for (Process& process : simulation.pod.processes) {
    if (!process.node().led_groups().empty()) process.crash();
  }
  simulation.harness.scheduler.run_for(1s);

  EXPECT_EQ(most_at_once, kCores);
  expect_progress(simulation);
}

// Each daemon compares what it has been told with the auditor's fold of the logs.
TEST(SideBySide, ViewsThatExcuseAServerAreAppliedTogether) {
  constexpr uint32_t kServers = 8;
  constexpr uint32_t kGroups = 5;
  Plan plan = lasting_plan(1, kServers);
  plan.shape.groups = kGroups;
  plan.shape.shards = 500 * kServers;
  plan.shape.candidates = 3;
  plan.tuning.keepalive = true;
  plan.load = {.keepers = 1};
  Simulation simulation(plan);
  Pod& pod = simulation.pod;
  simulation.harness.cores = {kServers, run_on_threads};
  for (Process& process : pod.processes) process.crash();
  for (Process& process : pod.processes) process.start();
  std::deque<ServedDaemons> daemons;
  std::vector<ServedDaemons::Run*> runs;
  for (const ServerId id : pod.servers()) {
    pod.daemon(id).stop(Trouble::kDaemonsHang);
    auto& own = daemons.emplace_back(pod, simulation.auditor, simulation.clients, id);
    runs.push_back(&own.start_run());
  }
  simulation.harness.run_until(simulation.harness.epoch() + 10, 40ms);

  const ServerId victim(kServers - 1);
  ASSERT_TRUE(pod.process(victim).node().led_groups().empty());
  most_at_once = 0;
  pod.process(victim).crash();
  runs.pop_back();
  simulation.harness.scheduler.run_for(plan.tuning.timeout + 40ms);

  EXPECT_EQ(most_at_once, kGroups);
  size_t held = 0;
  for (const ServedDaemons::Run* run : runs) {
    held += run->held.size();
    for (const auto& [shard, tenure] : run->held)
      ASSERT_EQ(std::ranges::count(tenure.set.servers, victim), 0);
  }
  EXPECT_EQ(held, plan.shape.shards);
  for (const ServedDaemons& own : daemons) EXPECT_EQ(own.complaint(), "");
  const auto& failure = simulation.harness.failure();
  EXPECT_FALSE(failure) << failure->check << ": " << failure->detail;
}

}  // namespace
}  // namespace tenure::sim
