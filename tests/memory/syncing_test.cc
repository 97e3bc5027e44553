#include "memory/rig.h"

namespace tenure::memory {
namespace {

using enum Status;
using testing::ElementsAre;

class SyncingDisk : public Rig {
 protected:
  SyncingDisk() {
    store = RamStore(Durability::kDisk);
    attach({1, 2});
  }
  void finish_sync() {
    EXPECT_TRUE(store.sync_wanted());
    store.finish_sync();
    run();
  }
  void take_grant() {
    post(1, {grant(1)});
    run();
    finish_sync();
  }
};

TEST_F(SyncingDisk, OneSyncReleasesAWholeBatchInOrder) {
  const uint64_t granted = post(1, {grant(1)});
  const uint64_t read = post(1, {Read{kBuffer, 8, guard(1, 0)}});
  const uint64_t written = post(1, {Write{kBuffer, "x", guard(1, 1)}});
  order.clear();
  EXPECT_EQ(run(), kNever);
  EXPECT_THAT(order, ElementsAre());
  finish_sync();
  EXPECT_THAT(order, ElementsAre(granted, read, written));
}

TEST_F(SyncingDisk, AWriteDuringASyncWaitsForTheNext) {
  take_grant();
  const uint64_t first = post(1, {Write{kBuffer, "a", guard(1, 0)}});
  run();
  store.finish_sync();
  const uint64_t second = post(1, {Write{kBuffer, "b", guard(1, 1)}});
  run();
  EXPECT_TRUE(answered(first));
  EXPECT_FALSE(answered(second));
  finish_sync();
  EXPECT_TRUE(answered(second));
}

TEST_F(SyncingDisk, HangsOnlyIfItIsFarSlowerThanItHasBeen) {
  const auto hangs_after = [&](Duration time) {
    run();
    wait(time);
    run();
    return host->info().disk_hangs;
  };
  EXPECT_FALSE(hangs_after(1h));
  post(1, {grant(1)});
  EXPECT_FALSE(hangs_after(1s));
  EXPECT_TRUE(hangs_after(9s));
  finish_sync();
  EXPECT_FALSE(host->info().disk_hangs);
  post(1, {grant(2)});
  EXPECT_FALSE(hangs_after(20s));
  EXPECT_TRUE(hangs_after(1min));
}

TEST_F(SyncingDisk, HeartbeatsDoNotWaitForASync) {
  const uint64_t granted = post(1, {grant(1)});
  EXPECT_EQ(status(1, Write{kBoard, "beat"}), kOk);
  EXPECT_EQ(status(1, Read{kBoard, 64}), kOk);
  EXPECT_FALSE(answered(granted));
}

TEST_F(SyncingDisk, AFailedSyncAcknowledgesNothingAndEndsTheGrant) {
  take_grant();
  const uint64_t ticket = post(1, {Write{kBoard, "beat"}, Write{kBuffer, "x", guard(1, 0)},
                                   Read{kBuffer, 1, guard(1, 1)}, grant(1, Space(4))});
  run();
  store.set_health(Access::kFailed);
  run();
  EXPECT_THAT(statuses(ticket), ElementsAre(kOk, kDiskFailed, kDiskFailed, kDiskFailed));
  store.set_health(Access::kDone);
  EXPECT_EQ(status(1, Write{kBuffer, "y", guard(1, 2)}), kRefused);
}

TEST_F(SyncingDisk, WhatIsHeldIsBounded) {
  settings.piece_bytes = 1 << 20;
  restart();
  post(kOwner, {grant(1), Write{at(kBuffer, kMaxOpBytes - 1), "x", guard(1, 0)}});
  for (uint64_t i = 1; i <= 4; ++i) post(kOwner, {Read{kBuffer, kMaxOpBytes, guard(1, i)}});
  run();
  EXPECT_EQ(host->counters().bytes_read, Host::kMaxHeldBytes);
  finish_sync();
  wait(Host::kStallPause);
  EXPECT_THAT(statuses(posted), ElementsAre(kOk));
}

using AnyDisk = Rig;

TEST_F(AnyDisk, WhenFailingRefusesChangesServesReadsAndSaysSo) {
  ask(kOwner, grant(1));
  ask(kOwner, Write{kLog, "kept", guard(1, 0)});
  store.set_health(Access::kFailed);
  EXPECT_EQ(status(kOwner, Write{kLog, "lost", guard(1, 1)}), kDiskFailed);
  EXPECT_EQ(status(kOwner, grant(2)), kDiskFailed);
  EXPECT_EQ(peek(kLog), "kept");
  EXPECT_TRUE(host->info().disk_failing);

  store.set_health(Access::kDone);
  EXPECT_FALSE(host->info().disk_failing);
  EXPECT_EQ(status(kOwner, Write{kLog, "late", guard(1, 2)}), kRefused);
  EXPECT_EQ(status(kOwner, grant(2)), kOk);
}

TEST_F(AnyDisk, WhenBusyIsAskedAgainAndIsPassedOnlyByHeartbeats) {
  ask(kOwner, grant(1));
  store.set_health(Access::kBusy);
  const uint64_t write = post(kOwner, {Write{kBuffer, "x", guard(1, 0)}});
  const uint64_t read = post(kOwner, {Read{kBuffer, 1}});
  const uint64_t beat = post(kOwner, {Write{kBoard, "beat"}, Read{kBoard, 256}}, Lane::kBoard);
  order.clear();
  EXPECT_EQ(run(), now + Host::kStallPause);
  store.set_health(Access::kDone);
  wait(Host::kStallPause);
  EXPECT_THAT(order, ElementsAre(beat, write, read));
  EXPECT_EQ(replies[read].completions[0].data, "x");
}

TEST_F(AnyDisk, AWriteThatWaitedIsCheckedAgain) {
  attach({1});
  ask(1, grant(1));
  store.set_health(Access::kBusy);
  const uint64_t write = post(1, {Write{kBuffer, "x", guard(1, 0)}});
  run();
  store.set_health(Access::kDone);
  ask(kOwner, grant(2));
  wait(Host::kStallPause);
  EXPECT_THAT(statuses(write), ElementsAre(kRefused));
  EXPECT_EQ(peek(kBuffer), "");
}

TEST(RamStoreTest, APowerCutKeepsWhatWasSyncedAndLosesSomeOfTheRest) {
  const Address log{Space(1), Region::kLog};
  RamStore before(Durability::kDisk);
  before.write(log, "synced");
  before.sync();
  before.write({log.space, log.region, 6}, "a");
  before.write({log.space, log.region, 7}, "b");
  before.finish_sync();

  std::set<Bytes> outcomes;
  Random random(1);
  for (int trial = 0; trial < 200; ++trial) {
    RamStore after = before;
    after.cut_power(random);
    outcomes.emplace(after.view(log.space, log.region));
  }
  EXPECT_THAT(outcomes, testing::IsSupersetOf({"synced", "synceda", "syncedab"}));
  EXPECT_THAT(outcomes, testing::Each(testing::StartsWith("synced")));
}

}  // namespace
}  // namespace tenure::memory
