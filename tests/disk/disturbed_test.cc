// Other programs delete or replace the files of a host that is running.

#include <thread>

#include "base/clock.h"
#include "disk/rig.h"
#include "fabric/disk/log_files.h"

namespace tenure::disk {
namespace {

using testing::HasSubstr;

class Disturbed : public Rig {
 protected:
  void SetUp() override {
    open(Durability::kDisk);
    take_copy();
    work(50);
    await_sync();
  }

  // The host's thread tends its store meanwhile.
  bool comes_true(const std::function<bool()>& condition) {
    for (const Instant end = clock_now() + 20s; clock_now() < end;) {
      store->tend();
      if (condition()) return true;
      std::this_thread::sleep_for(1ms);
    }
    return false;
  }
  // Returns once a host would acknowledge it.
  void write_synced(ByteView data) {
    const Address to{kSpace, Region::kBuffer1};
    ASSERT_TRUE(comes_true([&] { return store->write(to, data) == Access::kDone; }));
    model.write(to, data);
    store->sync();
    ASSERT_TRUE(comes_true([&] { return store->synced() == store->written(); }));
  }
  // What a start would find if the power failed now.
  OfflineRegions after_power_cut() const {
    Site dark = site;
    dark.witness = scratch / "none";
    return read_offline_regions(dark).value();
  }
  void put_back(const fs::path& name) const {
    fs::copy(scratch / "copy" / name, scratch / "draft");
    fs::rename(scratch / "draft", site.dir / name);
  }
  void overwrite(const fs::path& name) const {
    write_file(site.dir / name, read_file(scratch / "copy" / name));
  }
  void write_log_again() {
    const Bytes whole(model.view(kSpace, Region::kLog));
    ASSERT_EQ(store->write({kSpace, Region::kLog}, whole), Access::kDone);
    await_sync();
  }
};

TEST_F(Disturbed, NoWriteIsAcknowledgedThatOnlyAJournalWithoutItsNameHas) {
  const std::function<void()> ways[] = {
      [&] { fs::remove(journal()); }, [&] { fs::rename(journal(), scratch / "moved"); },
      [&] { put_back("journal"); }, [&] { overwrite("journal"); }};
  char letter = 'a';
  for (const auto& disturb : ways) {
    disturb();
    const Bytes data(8, letter++);
    write_synced(data);
    OfflineRegions found = after_power_cut();
    ASSERT_EQ(found.origin, Origin::kUnwitnessed) << data;
    ASSERT_TRUE(found.spaces[kSpace].buffer1.starts_with(data));
  }
  EXPECT_EQ(restart(), Origin::kKept);
  EXPECT_TRUE(matches_model());
}

TEST_F(Disturbed, AnIdleHostWritesItsJournalAnew) {
  fs::remove(journal());
  ASSERT_TRUE(comes_true([&] { return fs::exists(journal()); }));
  EXPECT_EQ(restart(), Origin::kKept);
  EXPECT_TRUE(matches_model());
}

TEST_F(Disturbed, AHostTakesNoChangeWhileItsFolderIsAnotherAndLeavesThatAlone) {
  fs::rename(site.dir, scratch / "moved");
  fs::copy(scratch / "copy", site.dir);
  ASSERT_TRUE(comes_true([&] { return store->trouble().find("Put it back") != Bytes::npos; }));
  EXPECT_EQ(store->raise_key(kSpace, {1000, 1}), Access::kFailed);
  EXPECT_EQ(read_file(journal()), read_file(scratch / "copy/journal"));

  fs::remove_all(site.dir);
  fs::rename(scratch / "moved", site.dir);
  write_synced("it is back");
  EXPECT_EQ(restart(), Origin::kKept);
  EXPECT_TRUE(matches_model());
}

TEST_F(Disturbed, AStopWithoutTheFolderIsNotClean) {
  fs::remove_all(site.dir);
  const Result<> stopped = store->stop();
  ASSERT_FALSE(stopped);
  EXPECT_THAT(stopped.error(), HasSubstr("was deleted, moved or replaced"));
}

TEST_F(Disturbed, ALogThatIsMovedAwayIsALossAndCostsNoVoteOnceItIsMended) {
  fs::rename(log(), scratch / "moved");
  ASSERT_TRUE(comes_true([&] { return store->inventory() != 0; }));
  write_log_again();
  EXPECT_EQ(restart(), Origin::kKept);
  EXPECT_TRUE(matches_model());
}

// No leader mends the log of a group that has left this memory.
TEST_F(Disturbed, ALogThatNobodyMendsCostsNoVoteAndStaysALoss) {
  open(Durability::kDisk);
  const uint64_t end = store->size(kSpace, Region::kLog);
  fs::remove(log());
  ASSERT_TRUE(store->stop());
  stop();
  fs::remove(site.witness);
  EXPECT_EQ(restart(), Origin::kUnwitnessed);
  EXPECT_EQ(store->next_loss(kSpace, 0)->to, end);
}

TEST_F(Disturbed, WhatOnlyTheJournalHasOfADeletedLogOutlastsAPowerCut) {
  open(Durability::kDisk);
  const Address last{kSpace, Region::kLog, store->size(kSpace, Region::kLog)};
  ASSERT_EQ(store->write(last, "last"), Access::kDone);
  await_sync();
  fs::remove(log());
  ASSERT_TRUE(comes_true([&] { return after_power_cut().origin == Origin::kUnwitnessed; }));
  EXPECT_EQ(restart(), Origin::kKept);
  EXPECT_EQ(read(last, 4), "last");
  EXPECT_EQ(store->next_loss(kSpace, 0)->to, last.offset);
}

TEST_F(Disturbed, AStopIsNotCleanIfTheJournalStillNamesALogThatIsGone) {
  stop();
  static std::atomic<bool> is_full;
  is_full = false;
  before_sync = [](const fs::path& path) { return !is_full || path.filename() != "journal.new"; };
  open(Durability::kDisk);
  is_full = true;
  fs::remove(log());
  EXPECT_FALSE(store->stop());
}

TEST_F(Disturbed, AHostThatCannotMakeALogAnewSaysSo) {
  fs::create_directories(scratch / "in the way");
  fs::create_symlink(scratch / "in the way", scratch / "link");
  fs::rename(scratch / "link", log());
  ASSERT_TRUE(comes_true([&] { return store->trouble().find("log-0") != Bytes::npos; }));
  fs::remove(log());
  write_synced("it has a log");
  EXPECT_EQ(restart(), Origin::kKept);
}

TEST_F(Disturbed, ALogThatIsOverwrittenByAnOlderOfTheSameLengthIsALoss) {
  take_copy();
  open(Durability::kDisk);
  ASSERT_TRUE(File::open(log(), O_WRONLY)->write(0, read_file(scratch / "copy/log-0")));
  ASSERT_TRUE(comes_true([&] { return store->inventory() != 0; }));
  EXPECT_EQ(store->next_loss(kSpace, 0)->to, store->size(kSpace, Region::kLog));
}

TEST_F(Disturbed, ALogsLabelIsWrittenAgain) {
  flip(log(), 30);
  ASSERT_TRUE(comes_true([&] { return after_power_cut().origin == Origin::kUnwitnessed; }));
  EXPECT_EQ(store->inventory(), 0);
}

TEST_F(Disturbed, AWitnessThatIsDeletedIsMadeAnewWithWhatOnlyItHad) {
  stop();
  static std::atomic<bool> syncs_fail;
  before_sync = [](const fs::path&) { return !syncs_fail; };
  open(Durability::kDisk);
  syncs_fail = true;
  ASSERT_EQ(store->write({Space(7), Region::kLog}, "unsaved"), Access::kDone);
  fs::remove(site.witness);
  ASSERT_TRUE(comes_true([&] { return fs::exists(site.witness); }));
  EXPECT_NE(read_file(site.witness).find("unsaved"), Bytes::npos);
  syncs_fail = false;
  model.write({Space(7), Region::kLog}, "unsaved");
  write_synced("in the new witness");
  EXPECT_EQ(restart(), Origin::kKept);
  EXPECT_TRUE(matches_model());
}

TEST_F(Disturbed, AHostThatCannotMakeItsWitnessAnewTakesNoChange) {
  fs::remove(site.witness);
  fs::create_directories(site.witness / "in the way");
  ASSERT_TRUE(comes_true([&] { return store->failing(); }));
  EXPECT_THAT(store->trouble(), HasSubstr("the witness"));
  EXPECT_EQ(store->raise_key(kSpace, {1000, 1}), Access::kFailed);
  fs::remove_all(site.witness);
  write_synced("it has a witness");
  EXPECT_EQ(restart(), Origin::kKept);
}

TEST_F(Disturbed, AfterAPowerCutTheLogsShowThatTheJournalIsOld) {
  stop();
  take_copy();
  open(Durability::kDisk);
  stop();
  put_back("journal");
  fs::remove(site.witness);
  EXPECT_EQ(restart(), Origin::kOld);
}

TEST_F(Disturbed, StartsThatFailedToWriteAJournalDoNotMakeItLookOld) {
  stop();
  before_sync = [](const fs::path& path) { return path.filename() != "journal.new"; };
  for (int starts = 0; starts < 3; ++starts) open(Durability::kDisk);
  ASSERT_TRUE(store->failing());
  stop();
  before_sync = nullptr;
  fs::remove(site.witness);
  EXPECT_EQ(restart(), Origin::kUnwitnessed);
}

}  // namespace
}  // namespace tenure::disk
