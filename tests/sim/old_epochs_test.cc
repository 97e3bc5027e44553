// Reads of epochs whose segments have to be replayed.

#include <gtest/gtest.h>

#include "sim/scripts.h"

namespace tenure::sim {
namespace {

// A large group's history waits for slack, and with these settings an epoch has none.
TEST(OldEpochs, OfALargeGroupAreReadThoughTheHeartbeatIsNearTheEpoch) {
  Plan plan = calm_plan(1, 5, 5, 5 * 17'000);
  plan.load = {};
  plan.shape.epoch = 50ms;
  plan.tuning.heartbeat = 60ms;
  plan.tuning.timeout = 300ms;
  plan.tuning.checkpoint_bytes = 64;
  Harness harness(plan);
  Pod pod(harness);
  harness.scheduler.run_for(3s);
  for (Process& process : pod.processes) process.crash();
  for (Process& process : pod.processes) process.start();
  harness.scheduler.run_for(5s);

  const auto answers = std::make_shared<pod::Answers>();
  pod.process(ServerId(0)).call([answers](pod::Node& node) {
    EXPECT_TRUE(
        node.read({Epoch(1), {0}}, [answers](pod::Answers got) { *answers = std::move(got); }));
  });
  harness.scheduler.run_for(100ms);
  EXPECT_TRUE(answers->outcomes.empty()) << "the read did not have to wait";
  harness.scheduler.run_for(5s);
  EXPECT_EQ(answers->outcomes, std::vector{pod::Outcome::kDecided});
}

}  // namespace
}  // namespace tenure::sim
