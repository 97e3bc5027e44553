#include <gtest/gtest.h>

#include "lab/sim/simulation.h"

namespace tenure::sim {
namespace {

constexpr uint32_t kThousand = 1000;

// Kills all but so many of 1,000 processes under load. The examination then wants every group to
// settle on time, and a live primary for every shard.
void survive(uint32_t survivors) {
  Plan plan = calm_plan(survivors, kThousand, 5, 5 * kThousand);
  plan.tuning = {.heartbeat = 50ms, .timeout = 150ms};
  plan.load.calls_per_epoch = 50;
  plan.load.at_once_share = 0.3;
  Simulation simulation(plan);
  Harness& harness = simulation.harness;

  simulation.clients.start_load();
  harness.scheduler.run_for(613ms);
  for (const ServerId id : harness.rng.sample(simulation.pod.servers(), kThousand - survivors)) {
    simulation.pod.process(id).crash();
  }
  harness.scheduler.run_for(400ms);
  simulation.examine();

  ASSERT_FALSE(harness.failure()) << harness.failure()->check << ": " << harness.failure()->detail;
  EXPECT_EQ(harness.tally().at("groups that end settling"), kThousand);
}

TEST(ThousandServers, SettleEveryShardWith501Dead) { survive(499); }
TEST(ThousandServers, SettleEveryShardWith999Dead) { survive(1); }

}  // namespace
}  // namespace tenure::sim
