// A leader that cannot commit must give way to a cell-mate that can.

#include <gtest/gtest.h>

#include "sim/scripts.h"

namespace tenure::sim {
namespace {

// The leader loses its links to two of the five memories. Of the other three, one has a bad disk.
// Processes 1 and 2 reach all four sound memories throughout.
void expect_another_to_take_over(absl::FunctionRef<void(Memory&)> spoil) {
  Plan plan = calm_plan(1, 5, 5, 5);
  plan.sync_writes = true;
  Simulation simulation(plan);
  Harness& harness = simulation.harness;
  harness.scheduler.run_for(1s);
  spoil(simulation.pod.memories[2]);
  harness.scheduler.run_for(1s);
  ASSERT_GE(simulation.auditor.settled(GroupId(0)).value + 1, harness.epoch().value);

  simulation.pod.wire.cut({.picked = {true, false, false, false, false},
                           .messages = false,
                           .only_from = {ServerId(3), ServerId(4)}});
  harness.scheduler.run_for(5min);
  EXPECT_GE(simulation.auditor.settled(GroupId(0)).value + 2, harness.epoch().value);
}

TEST(DISABLED_LeaderThatCannotCommit, GivesWayIfItsMajorityHasAFullDisk) {
  expect_another_to_take_over([](Memory& memory) { memory.set_disk(memory::Access::kFailed); });
}

TEST(DISABLED_LeaderThatCannotCommit, GivesWayIfItsMajorityHasAHungDisk) {
  expect_another_to_take_over([](Memory& memory) { memory.slow_disk(1h); });
}

}  // namespace
}  // namespace tenure::sim
