// A process that has several cores replays the logs of a dead leader's groups on all of them.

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

}  // namespace
}  // namespace tenure::sim
