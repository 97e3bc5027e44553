#include "client/progress.h"

#include <gmock/gmock.h>

namespace tenure::client {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Verdict = Progress::Verdict;

constexpr Instant kStart{1h};
constexpr bool kMain = true;
constexpr bool kDetour = false;

Progress two_groups() {
  v1::WatchRequest request;
  request.add_groups(0);
  request.add_groups(1);
  return {request, 200ms, kStart};
}

TEST(Progress, TakesEachEpochOnceFromWhicheverStreamBringsItFirst) {
  Progress progress = two_groups();
  EXPECT_EQ(progress.receive(0, 7, kMain, kStart), Verdict::kNext);
  EXPECT_EQ(progress.receive(0, 8, kDetour, kStart), Verdict::kNext);
  EXPECT_EQ(progress.receive(0, 8, kMain, kStart), Verdict::kRepeat);
  EXPECT_EQ(progress.receive(0, 10, kMain, kStart), Verdict::kGap);
  EXPECT_EQ(progress.receive(0, 9, kMain, kStart), Verdict::kNext);
}

TEST(Progress, KnowsWhenEveryGroupHasHadAnEpoch) {
  Progress progress = two_groups();
  progress.receive(0, 7, kMain, kStart);
  progress.receive(0, 8, kMain, kStart);
  EXPECT_FALSE(progress.has_every_group());
  progress.receive(1, 8, kDetour, kStart);
  EXPECT_TRUE(progress.has_every_group());
}

TEST(Progress, CountsLatenessFromTheTickAndNotFromALateArrival) {
  Progress progress = two_groups();
  for (const uint32_t group : {0, 1}) progress.receive(group, 1, kMain, kStart);
  for (const uint32_t group : {0, 1}) progress.receive(group, 2, kMain, kStart + 290ms);
  progress.receive(0, 3, kMain, kStart + 401ms);
  EXPECT_THAT(progress.overdue(kStart + 499ms, 100ms).groups, IsEmpty());
  EXPECT_THAT(progress.overdue(kStart + 502ms, 100ms).groups, ElementsAre(1));
}

TEST(Progress, AGroupStaysOverdueWhileOnlyTheDetourBringsIt) {
  Progress progress = two_groups();
  for (const uint32_t group : {0, 1}) progress.receive(group, 1, kMain, kStart);
  progress.receive(1, 2, kDetour, kStart + 310ms);
  const Progress::Overdue overdue = progress.overdue(kStart + 320ms, 100ms);
  EXPECT_THAT(overdue.groups, ElementsAre(0, 1));
  EXPECT_EQ(overdue.helped, 1);
}

TEST(Progress, AGroupThatIsCatchingUpIsNotOverdue) {
  Progress progress = two_groups();
  progress.receive(0, 5000, kMain, kStart);
  progress.receive(1, 3, kMain, kStart + 50ms);
  EXPECT_THAT(progress.overdue(kStart + 140ms, 100ms).groups, IsEmpty());
  EXPECT_THAT(progress.overdue(kStart + 160ms, 100ms).groups, ElementsAre(1));
}

TEST(Progress, TakesARunOfEpochsThatBeginsNoLaterThanTheNext) {
  Progress progress = two_groups();
  progress.receive(0, 7, kMain, kStart);
  EXPECT_EQ(progress.receive(0, 5000, kMain, kStart, false, 4991), Verdict::kGap);
  EXPECT_EQ(progress.receive(0, 5000, kMain, kStart, false, 4992), Verdict::kNext);
}

TEST(Progress, ForgetsWhenEpochsTickedBeforeTheyWentAtHalfPace) {
  Progress progress = two_groups();
  Instant now = kStart;
  for (uint64_t epoch = 1; epoch < 2000; ++epoch) {
    now += epoch < 1000 ? 400ms : 200ms;
    for (const uint32_t group : {0, 1}) progress.receive(group, epoch, kMain, now);
  }
  EXPECT_THAT(progress.overdue(now + 200ms, 100ms).groups, IsEmpty());
}

}  // namespace
}  // namespace tenure::client
