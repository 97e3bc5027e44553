#include "pod/core/daemon_runs.h"

#include <gtest/gtest.h>

namespace tenure::pod {
namespace {

using Age = DaemonRuns::Age;

DaemonRun watching(uint64_t life) { return {DaemonRun::Call::kWatch, life}; }
DaemonRun calling(uint64_t life) { return {DaemonRun::Call::kKeepAlive, life}; }

TEST(DaemonRuns, AnOldRunStaysOldThroughAThousandMoreAndARestartOfTheProcess) {
  std::vector<DaemonRun> kept;
  DaemonRuns runs([&](const auto& all) { kept = all; });
  for (uint64_t life = 1; life <= 1000; ++life) EXPECT_EQ(runs.meet(calling(life)), Age::kNew);
  EXPECT_EQ(runs.meet(calling(1)), Age::kOld);

  DaemonRuns restarted;
  restarted.recall(kept);
  EXPECT_EQ(restarted.meet(calling(999)), Age::kOld);
  EXPECT_EQ(restarted.meet(calling(1000)), Age::kCurrent);
}

TEST(DaemonRuns, ARunMayHaveALifeForEachCallOrOneForBoth) {
  DaemonRuns runs;
  EXPECT_EQ(runs.meet(watching(1)), Age::kNew);
  EXPECT_EQ(runs.meet(calling(2)), Age::kNew);
  EXPECT_EQ(runs.meet(watching(1)), Age::kCurrent);
  EXPECT_EQ(runs.meet(watching(3)), Age::kNew);
  EXPECT_EQ(runs.meet(calling(3)), Age::kNew);
  EXPECT_EQ(runs.meet(calling(2)), Age::kOld);
  EXPECT_EQ(runs.meet(watching(3)), Age::kCurrent);
}

TEST(DaemonRuns, WithoutTheListTheEpochsThatRunsHadPutThemInOrder) {
  DaemonRuns runs;
  EXPECT_EQ(runs.meet_again(watching(1), 10), Age::kNew);
  EXPECT_EQ(runs.meet_again(watching(2), 20), Age::kNew);
  EXPECT_EQ(runs.meet(watching(2)), Age::kNew);
  EXPECT_EQ(runs.meet(watching(1)), Age::kOld);
  EXPECT_EQ(runs.meet(watching(3)), Age::kNew);
  EXPECT_EQ(runs.meet_again(watching(4), 30), Age::kOld);
}

TEST(DaemonRuns, ARunThatHungBetweenItsTwoCallsIsOldInBoth) {
  for (const auto& [first, second] :
       {std::pair(&watching, &calling), std::pair(&calling, &watching)}) {
    DaemonRuns runs;
    for (const DaemonRun run : {first(1), first(2), second(2)}) runs.meet(run);
    EXPECT_EQ(runs.meet(second(1)), Age::kOld);
    EXPECT_EQ(runs.meet(second(2)), Age::kCurrent);
  }
}

// The old run's watch has no mark, and its KeepAlive has one that shows its age.
TEST(DaemonRuns, WithoutTheListOneOfTwoRunsGoesOnInBothCalls) {
  for (const bool watches_first : {false, true}) {
    DaemonRuns runs;
    const auto come_back = [&](DaemonRun run, uint64_t mark) {
      runs.meet_again(run, mark);
      runs.meet(run);
    };
    come_back(calling(2), 2000);
    come_back(watching(2), 20);
    if (watches_first) runs.meet(watching(1));
    come_back(calling(1), 1000);
    runs.meet(watching(1));
    EXPECT_EQ(runs.meet(watching(watches_first ? 1 : 2)), Age::kCurrent);
    EXPECT_EQ(runs.meet(calling(watches_first ? 1 : 2)), Age::kCurrent);
  }
}

TEST(DaemonRuns, AListThatHasOnlyTheNewerOfTwoRunsDoesNotMakeTheOlderNew) {
  DaemonRuns runs;
  runs.recall({watching(2)});
  EXPECT_EQ(runs.meet_again(watching(2), 20), Age::kCurrent);
  EXPECT_EQ(runs.meet_again(watching(1), 10), Age::kOld);
}

}  // namespace
}  // namespace tenure::pod
