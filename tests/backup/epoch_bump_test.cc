#include "server/backup/epoch_bump.h"

#include <gmock/gmock.h>

namespace tenure::backup {
namespace {

using server::PodFile;
using testing::HasSubstr;

constexpr Duration kDay = 24h;
constexpr Duration kEpoch = 200ms;
constexpr WallTime kGenesis(kDay * 365 * 56);
constexpr WallTime kTaken = kGenesis + kDay * 400;

PodFile original() { return {.servers = {{}, {}, {}}, .id = PodId(7), .genesis = kGenesis}; }

PodFile restored(const EpochBump& epoch_bump) {
  return {.id = PodId(8), .genesis = epoch_bump.genesis, .lineage = epoch_bump.lineage};
}

// The furthest that the pod can have decided anything by then.
Epoch reach(WallTime genesis, WallTime time) { return Epoch((time - genesis) / kEpoch + 65); }

TEST(EpochBump, TheFirstEpochIsAboutToTick) {
  const WallTime now = kTaken + 1234567us;
  const EpochBump epoch_bump = plan_epoch_bump(original(), kTaken, now, {}).value();
  EXPECT_EQ(epoch_bump.lost_through, Epoch((now - epoch_bump.genesis) / kEpoch));
}

TEST(EpochBump, AnOriginalThatRunsOnForAYearDoesNotReachIt) {
  for (const WallTime taken : {kGenesis + 1s, kTaken}) {
    const EpochBump epoch_bump = plan_epoch_bump(original(), taken, taken, {}).value();
    EXPECT_GT(epoch_bump.lost_through, reach(kGenesis, taken + kDay * 364));
  }
}

TEST(EpochBump, AClockThatIsMonthsBehindDoesNoHarm) {
  const EpochBump epoch_bump = plan_epoch_bump(original(), kTaken, kTaken + 1h, {}).value();
  EXPECT_GT(epoch_bump.lost_through, reach(kGenesis, kTaken + kDay * 300));
}

TEST(EpochBump, AClockThatIsBeforeTheBackupIsRefused) {
  EXPECT_THAT(plan_epoch_bump(original(), kTaken, kTaken - 1h, {}).error(),
              HasSubstr("3600 s before"));
}

TEST(EpochBump, AnOriginalWhoseClocksWereYearsAheadIsPassedOnAnOperatorsWord) {
  const WallTime by_its_clocks = kTaken + kDay * 3000;
  const Epoch seen = reach(kGenesis, by_its_clocks);
  const EpochBump epoch_bump =
      plan_epoch_bump(original(), by_its_clocks, kTaken, {.seen = seen}).value();
  EXPECT_GT(epoch_bump.lost_through, reach(kGenesis, by_its_clocks + kDay * 364));
  EXPECT_EQ(epoch_bump.lost_through, Epoch((kTaken - epoch_bump.genesis) / kEpoch));
}

TEST(EpochBump, EachKnownRestoreIsLeftAYearBehind) {
  const WallTime now = kTaken + kDay;
  const EpochBump first = plan_epoch_bump(original(), kTaken, kTaken, {}).value();
  const Epoch in_a_year = reach(first.genesis, now + kDay * 363);
  EXPECT_GT(plan_epoch_bump(restored(first), now, now, {})->lost_through, in_a_year);
  const Epoch seen = reach(first.genesis, now);
  EXPECT_GT(plan_epoch_bump(original(), kTaken, now, {.seen = seen})->lost_through, in_a_year);
}

TEST(EpochBump, ARestoreThatIsUnknownAndHasStoppedIsPassedWhicheverBackupItCameFrom) {
  const WallTime older = kTaken - kDay * 30;
  const WallTime now = kTaken + 1min;
  for (const auto& [one, other] : {std::pair(older, kTaken), std::pair(kTaken, older)}) {
    const EpochBump first = plan_epoch_bump(original(), one, kTaken, {}).value();
    EXPECT_GT(plan_epoch_bump(original(), other, now, {})->lost_through, reach(first.genesis, now));
  }
}

TEST(EpochBump, ABackupThatIsAheadOfTheClockIsPassed) {
  const Epoch saved = reach(kGenesis, kTaken + kDay * 3000);
  EXPECT_GT(plan_epoch_bump(original(), kTaken, kTaken, {.saved = saved})->lost_through,
            reach(kGenesis, kTaken + kDay * 3364));
}

TEST(EpochBump, TheEndOfEpochsIsARefusal) {
  const auto after_years = [](int years) { return Epoch(kDay * 365 * years / kEpoch); };
  EXPECT_TRUE(plan_epoch_bump(original(), kTaken, kTaken, {.seen = after_years(48)}));
  EXPECT_FALSE(plan_epoch_bump(original(), kTaken, kTaken, {.seen = after_years(50)}));
  EXPECT_FALSE(plan_epoch_bump(original(), kTaken, kTaken, {.seen = Epoch(UINT64_MAX)}));
  EXPECT_FALSE(plan_epoch_bump(original(), kTaken, kTaken + kDay * 365 * 50, {}));
}

}  // namespace
}  // namespace tenure::backup
