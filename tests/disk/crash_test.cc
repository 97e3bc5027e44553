#include "disk/rig.h"

namespace tenure::disk {
namespace {

using testing::ElementsAre;

class Crash : public Rig {
 protected:
  // Early enough to catch a start, and late enough to catch a compaction.
  Duration any_instant() { return 1us * random.below(random.chance(0.3) ? 8'000 : 60'000); }

  Random random{1};
};

TEST_F(Crash, SigkillAtAnyInstantKeepsTheIncarnationAndEveryAcknowledgedWrite) {
  for (int trial = 0; trial < 60; ++trial) {
    work_and_kill(random.chance(0.3) ? Durability::kDisk : Durability::kMemory, any_instant());
    if (random.chance(0.3)) continue;  // Then the next is killed while it recovers.
    ASSERT_EQ(restart(), Origin::kKept);
    ASSERT_EQ(store->identity().incarnation, kFormatted);
    redo_unacknowledged();
    ASSERT_TRUE(matches_model());
  }
}

TEST_F(Crash, APowerCutWithDiskDurabilityLeavesAnHeirWithEveryAcknowledgedWrite) {
  for (int trial = 0; trial < 30; ++trial) {
    open(Durability::kDisk);
    const Incarnation before = store->identity().incarnation;
    work_and_kill(Durability::kDisk, any_instant());
    ASSERT_TRUE(cut_power(site, trial));
    ASSERT_EQ(restart(), Origin::kUnwitnessed);
    ASSERT_EQ(store->identity().forebears.back(), before);
    redo_unacknowledged();
    ASSERT_TRUE(matches_model());
  }
}

TEST_F(Crash, APowerCutWithMemoryDurabilityLosesWritesAndIsNotTakenForDamage) {
  for (int trial = 0; trial < 10; ++trial) {
    work_and_die(Durability::kMemory, 3000);
    ASSERT_TRUE(cut_power(site, trial));
    ASSERT_EQ(restart(), Origin::kUnsynced);
    ASSERT_THAT(store->identity().forebears, ElementsAre());
    ASSERT_FALSE(matches_model());
  }
}

TEST_F(Crash, APowerCutAfterACleanStopLosesNothing) {
  open();
  work(3000);
  stop();
  const uint64_t history_before = history_bytes(site.dir);
  ASSERT_TRUE(cut_power(site, 1));
  EXPECT_LT(history_bytes(site.dir), history_before) << "the journal has to make this good";
  EXPECT_EQ(restart(), Origin::kUnwitnessed);
  EXPECT_THAT(store->identity().forebears, ElementsAre(kFormatted));
  EXPECT_TRUE(matches_model());
}

TEST_F(Crash, AKilledStartNeverMakesOldFilesLookTrustworthy) {
  take_copy();
  for (int trial = 0; trial < 30; ++trial) {
    open();
    work(1);
    restore_copy();
    work_and_kill(Durability::kMemory, 1us * random.below(8'000));
    open();
    ASSERT_EQ(store->identity().origin, Origin::kOld);
  }
}

}  // namespace
}  // namespace tenure::disk
