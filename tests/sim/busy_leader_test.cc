// A leader that has much to do must still beat on time, or it is deposed with no fault.

#include <gtest/gtest.h>

#include "sim/scripts.h"

namespace tenure::sim {
namespace {

// One cell, whose groups have as many shards as those of the usual pod.
class BusyLeader : public testing::Test {
 protected:
  static constexpr uint32_t kShards = 8 * 5208;

  static Plan plan() {
    Plan plan = calm_plan(1, 8, 5, kShards);
    plan.load = {};
    return plan;
  }

  BusyLeader() { harness.scheduler.run_for(1s); }

  Simulation simulation{plan()};
  Harness& harness = simulation.harness;
  Pod& pod = simulation.pod;
  Process& leader = pod.processes.front();
};

TEST_F(BusyLeader, MakesFewSealsInAStepIfEveryShardHasAProposal) {
  pod::ProposeCall call{harness.epoch() + 2};
  for (uint32_t shard = 0; shard < kShards; ++shard) {
    call.shards.push_back(shard);
    call.primaries.push_back(shard % 8);
    call.tags.push_back(1);
  }
  leader.call(
      [&](pod::Node& node) { ASSERT_TRUE(node.propose(call, [](const pod::Answers&) {})); });
  harness.run_until(call.epoch - 1, harness.plan.shape.epoch - 10ms);

  std::map<Instant, size_t> records_in_step;
  pod.hooks.event = [&, checks = pod.hooks.event](ServerId process, Event event, GroupId group) {
    if (event == Event::kRecordPosted) ++records_in_step[harness.now()];
    checks(process, event, group);
  };
  harness.scheduler.run_for(20ms);
  ASSERT_FALSE(records_in_step.empty());
  for (const auto& [step, records] : records_in_step) EXPECT_LE(records, 2);
  for (GroupId group; group.value < 8; ++group) {
    EXPECT_EQ(simulation.auditor.settled(group), call.epoch);
  }
}

}  // namespace
}  // namespace tenure::sim
