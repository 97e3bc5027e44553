// The last process of a pod has every caller, and must seal before it serves them.

#include <gtest/gtest.h>

#include "sim/scripts.h"

namespace tenure::sim {
namespace {

Plan plan_with(Duration epoch, Duration heartbeat) {
  Plan plan = calm_plan(1, 16, 5, 256);
  plan.load = {};
  plan.shape.epoch = epoch;
  plan.tuning.heartbeat = heartbeat;
  plan.tuning.timeout = heartbeat * 5;
  plan.tuning.checkpoint_bytes = 64;
  return plan;
}

// How long the last of 16 processes takes over a read that comes just after a tick.
std::optional<Duration> time_of_read(Epoch of, Duration epoch, Duration heartbeat) {
  Simulation simulation(plan_with(epoch, heartbeat));
  Harness& harness = simulation.harness;
  harness.run_until(Epoch(60), 0ms);
  for (ServerId id(1); id.value < 16; ++id) simulation.pod.process(id).crash();
  harness.run_until(Epoch(120), 1ms);

  std::optional<Duration> took;
  const auto note = [&, asked = harness.now()](const pod::Answers& answers) {
    if (answers.outcomes[0] == pod::Outcome::kDecided) took = harness.now() - asked;
  };
  simulation.clients.read(simulation.pod.process(ServerId(0)), of, {0}, note);
  harness.scheduler.run_for(2s);
  EXPECT_FALSE(harness.failure()) << harness.failure()->detail;
  return took;
}

TEST(BusyRescuer, AnswersReadsAfterItsSeals) {
  for (const Epoch of : {Epoch(0), Epoch(1)}) {
    const std::optional<Duration> took = time_of_read(of, 200ms, 10ms);
    EXPECT_GT(took, 5ms) << of.value;
    EXPECT_LT(took, 50ms) << of.value;
  }
}

TEST(BusyRescuer, AnswersReadsThoughItsSealsLeaveNoSlack) {
  for (const Epoch of : {Epoch(0), Epoch(1)}) EXPECT_TRUE(time_of_read(of, 50ms, 60ms)) << of.value;
}

TEST(BusyRescuer, AndItsSuccessorDoNotUseUpTheCallersPatienceBetweenThem) {
  Simulation simulation(plan_with(5ms, 10ms));
  Harness& harness = simulation.harness;
  harness.scheduler.run_for(500ms);
  for (ServerId id(3); id.value < 16; ++id) simulation.pod.process(id).crash();
  harness.scheduler.run_for(500ms);

  std::optional<pod::Outcome> outcome;
  simulation.clients.read(simulation.pod.process(ServerId(2)), Epoch(1), {0},
                          [&](const pod::Answers& answers) { outcome = answers.outcomes[0]; });
  for (const ServerId leader : {ServerId(0), ServerId(1)}) {
    harness.scheduler.run_for(leader == ServerId(0) ? 550ms : 250ms);
    ASSERT_FALSE(outcome);
    simulation.pod.process(leader).crash();
  }
  harness.scheduler.run_for(harness.plan.tuning.patience);
  EXPECT_EQ(outcome, pod::Outcome::kDecided);
  EXPECT_FALSE(harness.failure()) << harness.failure()->detail;
}

}  // namespace
}  // namespace tenure::sim
