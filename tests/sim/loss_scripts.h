// What the tests of recoveries and of their previews share.
#pragma once

#include "sim/scripts.h"

namespace tenure::sim {

class LossScript : public testing::Test {
 protected:
  explicit LossScript(Plan plan) : simulation(std::move(plan)) {}
  void TearDown() override {
    EXPECT_FALSE(harness.failure())
        << harness.failure()->check << ": " << harness.failure()->detail;
  }

  void wipe(std::initializer_list<uint32_t> ids) {
    for (const uint32_t id : ids) pod.memories[id].die(Death::kKilled);
    for (const uint32_t id : ids) pod.memories[id].start(Back::kEmpty);
    scheduler.run_for(500ms);
  }

  Simulation simulation;
  Harness& harness = simulation.harness;
  Scheduler& scheduler = harness.scheduler;
  Pod& pod = simulation.pod;
};

}  // namespace tenure::sim
