#include <gtest/gtest.h>

#include "lab/sim/simulation.h"

namespace tenure::sim {
namespace {

class Runs : public testing::TestWithParam<uint32_t> {};

TEST_P(Runs, ANewRunHasEveryGroupAtTheNextTick) {
  Simulation simulation(lasting_plan(1, GetParam()));
  Harness& harness = simulation.harness;
  simulation.start_stopwatch();
  RunWatchers runs(simulation.pod, simulation.auditor, ServerId(1));
  for (int run = 0; run < 3; ++run) {
    const Epoch last = harness.epoch() + 1;
    harness.run_until(last, harness.plan.shape.epoch / 2);
    runs.start_run();
    harness.run_until(last + 1, -1ms);
    EXPECT_EQ(runs.reached(GroupId(0)), Epoch(0));
    harness.run_until(last + 1, harness.plan.shape.epoch / 4);
    for (GroupId group; group.value < harness.layout.groups(); ++group) {
      EXPECT_EQ(runs.reached(group), last + 1);
    }
  }
  EXPECT_FALSE(harness.failure()) << harness.failure()->detail;
}

// A new run starts on the primary of that shard. Yields how many of its shards stay with it.
size_t expect_news_of_renewals(uint32_t servers, size_t index) {
  Simulation simulation(lasting_plan(1, servers));
  Harness& harness = simulation.harness;
  simulation.start_stopwatch();
  const Epoch last = harness.epoch() + 1;
  harness.run_until(last, harness.plan.shape.epoch / 2);
  const std::vector<ownership::Value> values = simulation.auditor.values_in_force(GroupId(0));
  const int32_t primary = values.at(index).primary;
  RunWatchers runs(simulation.pod, simulation.auditor, ServerId(primary));
  runs.start_run();
  harness.run_until(last + 1, harness.plan.shape.epoch / 2);
  const std::vector<ownership::Value> next = simulation.auditor.values_in_force(GroupId(0));
  size_t kept = 0;
  for (size_t i = 0; i < values.size(); ++i) {
    if (values[i].primary != primary) continue;
    kept += next[i].primary == primary;
    EXPECT_TRUE(next[i].primary == primary || next[i].tag != 0) << "only a client may move it";
  }
  harness.run_until(last + 2, harness.plan.shape.epoch / 2);

  size_t renewed = 0;
  const auto take = [&](const pod::SharedEpochs& epochs) {
    for (const pod::SharedSettled& settled : epochs) renewed += settled->renewed.size();
    return true;
  };
  simulation.pod.process(ServerId(9)).call([&](pod::Node& node) {
    const pod::WatchCall call{.groups = {GroupId(0)}, .primary = primary, .resume_after = {last}};
    EXPECT_TRUE(node.watch(call, {take}));
  });
  harness.run_until(last + 4, 0ms);
  EXPECT_EQ(renewed, kept);
  return kept;
}

// The clients move shards at random, and one that leaves just then is not renewed.
TEST_P(Runs, AWatchThatWasAwayHearsOfTheTenuresThatANewRunBegan) {
  size_t kept = 0;
  for (size_t index = 0; index < 4 && kept == 0; ++index)
    kept = expect_news_of_renewals(GetParam(), index);
  EXPECT_GT(kept, 0);
}

TEST_P(Runs, AfterARestartAServersOwnWatchGetsNoOldTokenThoughItNamesNoLife) {
  Simulation simulation(lasting_plan(1, GetParam()));
  Harness& harness = simulation.harness;
  simulation.start_stopwatch();
  const Epoch last = harness.epoch() + 1;
  harness.run_until(last, harness.plan.shape.epoch / 4);
  const int32_t primary = simulation.auditor.values_in_force(GroupId(0)).back().primary;
  Process& process = simulation.pod.process(ServerId(primary));
  process.crash();
  process.start();

  const auto first_epoch_of_a_watch = [&] {
    const auto first = std::make_shared<Epoch>();
    const auto take = [first](const pod::SharedEpochs& epochs) {
      *first = epochs.front()->epoch;
      return false;
    };
    process.call([&](pod::Node& node) {
      EXPECT_TRUE(node.watch({.groups = {GroupId(0)}, .primary = primary}, {take}));
    });
    harness.run_until(harness.epoch() + 4, harness.plan.shape.epoch / 4);
    return *first;
  };
  EXPECT_GT(first_epoch_of_a_watch(), last);
  const Epoch newest = harness.epoch();
  EXPECT_EQ(first_epoch_of_a_watch(), newest) << "only the first waits";
}

TEST_P(Runs, AProcessSaysHowFarTheLogsOfItsWatchesAreAheadOfTime) {
  Simulation simulation(lasting_plan(1, GetParam()));
  Harness& harness = simulation.harness;
  simulation.start_stopwatch();
  const Epoch last = harness.epoch();
  for (const Duration skew : {Duration(5min), Duration(0s)}) {
    for (const ServerId id : simulation.pod.servers()) simulation.pod.skew(id, skew);
    harness.scheduler.run_for(1s);
  }

  // It is so slow that it never gets beyond its first answer.
  Process& process = simulation.pod.process(ServerId(9));
  process.call([&](pod::Node& node) {
    const pod::WatchCall call{.from_epoch = last + 20, .groups = {GroupId(0)}, .primary = 9};
    EXPECT_TRUE(node.watch(call, {[](const pod::SharedEpochs&) { return false; }}));
  });
  harness.scheduler.run_for(500ms);
  const auto ahead = process.node().readiness().ahead;
  ASSERT_EQ(ahead.size(), 1);
  EXPECT_GT(ahead[0].second, last + 5min / harness.plan.shape.epoch);
}

// The larger has fan-out caches.
INSTANTIATE_TEST_SUITE_P(Servers, Runs, testing::Values(16, 128));

}  // namespace
}  // namespace tenure::sim
