// A process stamps its first sign of life by its own wall clock, and its stamps never fall.

#include <gtest/gtest.h>

#include "sim/scripts.h"

namespace tenure::sim {
namespace {

constexpr ServerId kVictim(5);

// With the timeout of a pod on separate machines, and three candidates for each shard.
Plan plan_with_candidates() {
  Plan plan = lasting_plan(/*seed=*/1, /*servers=*/16);
  plan.tuning = pod::tuning_for(16, plan.shape.epoch);
  plan.shape.shards = 320;
  plan.shape.candidates = 3;
  plan.load = {};
  return plan;
}

// The victim's process is started again while its clock is wrong by that much. The clock is set
// right, and long after that the process dies. Returns the time until its shards have moved.
Duration failover_after_a_start_with(Duration clock_error, bool exits) {
  Simulation simulation(plan_with_candidates());
  Scheduler& scheduler = simulation.harness.scheduler;
  Process& victim = simulation.pod.process(kVictim);
  const auto shards_held = [&] {
    ptrdiff_t held = 0;
    for (GroupId group; group.value < simulation.harness.layout.groups(); ++group) {
      held += std::ranges::count(simulation.auditor.values_in_force(group),
                                 static_cast<int32_t>(kVictim.value), &ownership::Value::primary);
    }
    return held;
  };

  scheduler.run_for(1s);
  victim.crash();
  victim.skew(clock_error);
  victim.start();
  scheduler.run_for(1s);
  victim.skew(0ns);
  scheduler.run_for(20s);
  EXPECT_GT(shards_held(), 0);

  // So that it is found dead early in an epoch, and no seal comes to help.
  simulation.harness.run_until(simulation.harness.epoch() + 1, exits ? 10ms : 80ms);
  const Instant died = simulation.harness.now();
  exits ? victim.exit() : victim.crash();
  while (shards_held() > 0 && simulation.harness.now() < died + 2s) scheduler.run_for(1ms);
  return simulation.harness.now() - died;
}

TEST(FutureStamps, DoNotDelayTheFailoverAfterASilence) {
  const Duration bound = usual_bounds(plan_with_candidates()).failover;
  EXPECT_LE(in_ms(failover_after_a_start_with(0s, /*exits=*/false)), in_ms(bound));
  EXPECT_LE(in_ms(failover_after_a_start_with(1h, /*exits=*/false)), in_ms(bound));
}

TEST(FutureStamps, DoNotDelayTheFailoverAfterAnExit) {
  EXPECT_LE(in_ms(failover_after_a_start_with(0s, /*exits=*/true)), in_ms(kTimeToFailOver));
  EXPECT_LE(in_ms(failover_after_a_start_with(1h, /*exits=*/true)), in_ms(kTimeToFailOver));
}

// All clocks were ahead, and are right again when all processes but one restart. That one still
// tells of their old runs. Returns the most new tokens that a shard got on the server that it had.
int renewals_after_restarts(uint64_t seed, Duration down_for) {
  Plan plan = lasting_plan(seed, /*servers=*/16);
  plan.load = {};
  Simulation simulation(std::move(plan));
  Scheduler& scheduler = simulation.harness.scheduler;
  Pod& pod = simulation.pod;
  for (const Duration error : {Duration(1h), Duration(0s)}) {
    scheduler.run_for(1s);
    for (const ServerId id : pod.servers()) {
      pod.process(id).skew(error);
      pod.memory(id).skew(error);
    }
  }
  scheduler.run_for(1500ms);
  for (const ServerId id : pod.servers()) {
    if (id != kVictim) pod.process(id).crash();
  }
  scheduler.run_for(down_for);
  for (Process& process : pod.processes) {
    if (!process.running()) process.start();
  }

  // By group, index and primary.
  std::map<std::tuple<GroupId, uint32_t, int32_t>, std::set<Epoch>> tokens;
  scheduler.run_for(1s);
  for (GroupId group; group.value < simulation.harness.layout.groups(); ++group) {
    for (const ownership::Early* failover : simulation.auditor.failovers_after(group, Epoch())) {
      for (const auto& [index, value] : failover->values)
        tokens[{group, index, value.primary}].insert(failover->epoch);
    }
  }
  EXPECT_FALSE(simulation.harness.failure());
  size_t most = 0;
  for (const auto& [tenant, epochs] : tokens) most = std::max(most, epochs.size());
  return static_cast<int>(most);
}

TEST(RestartUnderFutureStamps, CountsOnce) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    for (const Duration down_for : {5ms, 20ms, 38ms})
      EXPECT_EQ(renewals_after_restarts(seed, down_for), 1) << seed << ", " << in_ms(down_for);
  }
}

}  // namespace
}  // namespace tenure::sim
