// The check of progress must not look before the pod owes anything.

#include <gtest/gtest.h>

#include "sim/scripts.h"

namespace tenure::sim {
namespace {

// Such a pod gives an added shard its first primary at the next tick.
TEST(TimeOfRest, BeginsAgainWithANewPodMap) {
  Plan plan = calm_plan(1, 5, 3, 10);
  plan.tuning.fails_over_early = false;
  const Duration rest = 2 * plan.tuning.timeout + 2 * plan.shape.epoch;
  for (Duration early = 0ns; early < 2 * plan.shape.epoch; early += plan.shape.epoch / 8) {
    Simulation simulation(plan);
    Harness& harness = simulation.harness;
    harness.run_until(Epoch(10), plan.shape.epoch / 2);
    harness.scheduler.after(rest - early, [&] {
      simulation.human.change(simulation.pod.any_process(), pod::Reshard{.shards = 20});
    });
    simulation.examine();
    ASSERT_FALSE(harness.failure()) << harness.failure()->detail;
  }
}

}  // namespace
}  // namespace tenure::sim
