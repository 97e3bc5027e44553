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

}  // namespace
}  // namespace tenure::sim
