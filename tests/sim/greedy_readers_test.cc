#include "greedy_readers.h"

namespace tenure::sim {
namespace {

TEST(GreedyReaders, ACrowdOfWatchesCostsTheLeadersOneTable) {
  EXPECT_LT(GreedyReaders().cost_of_a_crowd(), kMostTablesForACrowd);
}

TEST(GreedyReaders, OldTablesAreAskedForAFewAtATime) {
  EXPECT_LT(GreedyReaders().cost_of_old_tables_unheard(), kMostTablesUnheard);
}

TEST(GreedyReaders, BigReadsAreAnsweredAFewInAStep) {
  for (const Epoch epoch : {Epoch(0), Epoch(1)}) {
    EXPECT_LT(GreedyReaders().longest_step_of_big_reads(epoch), kMostReadsInStep);
  }
}

TEST(GreedyReaders, WatchesOfEveryServerShareOneTableAndHearOnlyOfTheirOwn) {
  constexpr uint32_t kWatches = 5100;
  GreedyReaders readers;
  const auto& told = readers.watch(kWatches, [](uint32_t i) {
    return pod::WatchCall{.primary = i % GreedyReaders::kServers, .fold = true};
  });
  readers.harness.scheduler.run_for(100ms);
  EXPECT_LT(readers.bytes, kMostTablesForACrowd * GreedyReaders::kTableBytes);
  for (uint32_t i = 0; i < kWatches; i += GreedyReaders::kServers) {
    ASSERT_EQ(told[i] + told[i + 1] + told[i + 2], GreedyReaders::kShards);
    ASSERT_EQ(told[i], told[0]);
  }
}

TEST(GreedyReaders, WatchesOfEpochsThatAreFarOffKeepNobodyWaiting) {
  GreedyReaders readers;
  const auto& told = readers.watch(101, [](uint32_t i) {
    return pod::WatchCall{.from_epoch = Epoch(i < 100 ? 1'000'000 + i : 1)};
  });
  readers.harness.scheduler.run_for(100ms);
  EXPECT_EQ(told.back(), GreedyReaders::kShards);
}

TEST(GreedyReaders, WatchesOfEpochsThatComeNearKeepNobodyWaitingAndThenBegin) {
  GreedyReaders readers;
  const Epoch first = readers.harness.epoch() + pod::kMaxTicksAhead + 2;
  const auto& idle =
      readers.watch(12, [&](uint32_t i) { return pod::WatchCall{.from_epoch = first + i}; });
  readers.harness.run_until(first - 40, 0ms);
  uint64_t told = 0;
  const auto count = [&](const pod::SharedEpochs& epochs) {
    for (const pod::SharedSettled& one : epochs) told += one->shards.size();
    return true;
  };
  readers.via().call([&](pod::Node& node) {
    ASSERT_TRUE(node.watch({}, {count, {}}) && node.watch({.from_epoch = Epoch(1)}, {count, {}}));
  });
  readers.harness.scheduler.run_for(100ms);
  EXPECT_EQ(told, 2 * GreedyReaders::kShards);
  readers.harness.run_until(first + 11, 10ms);
  EXPECT_EQ(std::ranges::count(idle, GreedyReaders::kShards), 12);
}

TEST(GreedyReaders, CancelledWatchesLeaveLittleWithTheLeaders) {
  for (const uint32_t epochs : {2, 60}) {
    EXPECT_LT(GreedyReaders().cost_of_cancelled_watches_ahead(epochs), kMostBytesForCancelled);
  }
}

TEST(GreedyReaders, AnOldTableKeepsItsPlaceInTheRationThoughItsWatchIsCancelled) {
  GreedyReaders readers;
  for (Process& process : readers.simulation.pod.processes) {
    if (&process != &readers.via()) process.pause();
  }
  const auto old = [](uint32_t i) { return pod::WatchCall{.from_epoch = Epoch(1 + i % 50)}; };
  EXPECT_LT(readers.cost_of_cancelled_watches(old, 100), kMostBytesForCancelled / 4);
}

}  // namespace
}  // namespace tenure::sim
