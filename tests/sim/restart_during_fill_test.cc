#include <gmock/gmock.h>

#include "sim/scripts.h"

namespace tenure::sim {
namespace {

// The only sound copy of an old entry is on a memory whose host restarts while it is asked for it.
TEST(RestartDuringFill, LeavesNoMemoryShortOfWholeForGood) {
  int stuck = 0;
  std::string trouble;
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    Plan plan = calm_plan(seed, /*servers=*/3, /*replicas=*/3, /*shards=*/1);
    plan.shape.epoch = 10ms;
    plan.tuning.checkpoint_bytes = 1;
    plan.tuning.scrub_pause = 20ms;
    Simulation simulation(plan);
    Scheduler& scheduler = simulation.harness.scheduler;
    scheduler.run_for(1005ms);

    simulation.pod.memories[2].die(Death::kKilled);
    const memory::Address at{{}, memory::Region::kLog, 100 + seed * 37 % 2000};
    for (const uint32_t id : {0, 1}) simulation.pod.memories[id].rot(at);
    scheduler.run_for(30ms + 700us * seed);
    simulation.pod.memories[2].start(Back::kIntact);
    scheduler.run_for(2s);

    const pod::GroupStatus status = status_of(simulation, 100ms).groups.at(0);
    if (status.whole.size() == 3) continue;
    ++stuck;
    trouble = status.trouble;
  }
  EXPECT_EQ(stuck, 0) << "of 200 runs. The last says: " << trouble;
}

}  // namespace
}  // namespace tenure::sim
