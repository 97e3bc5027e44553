// Ext4 syncs more than it is asked to, so a power cut on it cannot show every sync to be there.
// These tests watch the calls themselves.
#include <thread>

#include "disk/rig.h"
#include "fabric/disk/journal.h"

namespace tenure::disk {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

int watched(int descriptor, int (*sync)(int)) {
  if (!before_sync || before_sync(fs::read_symlink(fmt::format("/proc/self/fd/{}", descriptor)))) {
    return sync(descriptor);
  }
  errno = EIO;
  return -1;
}

class Syncs : public Rig {
 protected:
  void record_names() {
    before_sync = [this](const fs::path& path) {
      names.push_back(path == fs::canonical(scratch) ? "parent" : path.filename());
      return true;
    };
  }

  std::vector<std::string> names;
};

TEST_F(Syncs, FormattingCoversTheDirectoryAndItsName) {
  record_names();
  ASSERT_TRUE(format({site.pod, site.server, scratch / "new", ""}, kFormatted, {}));
  EXPECT_THAT(names, ElementsAre("parent", "journal.new", "new"));
}

TEST_F(Syncs, LogsAndTheirNamesComeBeforeTheJournalThatForgetsThem) {
  record_names();
  open(Durability::kDisk);
  EXPECT_THAT(names, ElementsAre("log-0", "memory", "journal.new", "memory"));
}

TEST_F(Syncs, ChangesComeBeforeTheLabelThatCountsThem) {
  std::vector<bool> all_counted;
  before_sync = [&](const fs::path& path) {
    if (path.filename() != "journal") return true;
    const Journal::Head head = Journal::read(site, [](const Change&) {})->head;
    all_counted.push_back(head.end == fs::file_size(path));
    return true;
  };
  open(Durability::kDisk);
  work(1);
  await_sync();
  stop();
  EXPECT_THAT(all_counted, ElementsAre(false, true));
}

TEST_F(Syncs, TheLastingSpaceIsSyncedWhateverTheDurability) {
  site.lasting_space = Space(9);
  open(Durability::kMemory);
  ASSERT_EQ(store->write({Space(9), Region::kBuffer0}, "a map"), Access::kDone);
  while (store->synced() < store->written()) std::this_thread::yield();
}

// As Linux may, it forgets the pages that failed, and the next sync succeeds without them.
TEST_F(Syncs, WhatAFailedOneDroppedIsWrittenAgain) {
  for (const fs::path& victim : {log(), journal()}) {
    open(Durability::kDisk);
    work(100);
    stop();
    const auto failed = std::make_shared<bool>(false);
    before_sync = [=](const fs::path& path) {
      if (path.filename() != victim.filename() || std::exchange(*failed, true)) return true;
      fs::resize_file(path, fs::file_size(path) - 1);
      return false;
    };
    open(Durability::kDisk);
    if (change(*store, steps) == Access::kDone) change(model, steps++);
    await_sync();
    await([&] { return !store->failing() && store->synced() == store->written(); });
    stop();
    EXPECT_TRUE(*failed);
    before_sync = nullptr;
    fs::remove(site.witness);
    EXPECT_EQ(restart(), Origin::kUnwitnessed);
    EXPECT_TRUE(matches_model());
  }
}

TEST_F(Syncs, WhatAFailedOneDroppedIsWrittenAgainThoughTheJournalCannotBeRead) {
  const auto healthy = std::make_shared<std::atomic<bool>>(true);
  before_sync = [=, this](const fs::path& path) {
    if (path != log() || *healthy) return true;
    const uint64_t size = fs::file_size(path);
    fs::resize_file(path, kLabelBytes);
    fs::resize_file(path, size);
    *healthy = true;
    return false;
  };
  open();
  store->write({kSpace, Region::kLog}, "first entry");
  BadDisk::fail_reads_of(journal());
  *healthy = false;
  const Bytes piece(1 << 16, 'x');
  work(100);
  while (!*healthy) {
    if (store->write({Space(5), Region::kBuffer1}, piece) != Access::kDone)
      std::this_thread::yield();
  }
  await([&] { return !store->failing(); });
  EXPECT_TRUE(store->stop());
  BadDisk::mend();
  EXPECT_EQ(restart(), Origin::kKept);
  EXPECT_TRUE(matches_model());
}

TEST_F(Syncs, ReadsGoOnWhileTheyFail) {
  const auto healthy = std::make_shared<std::atomic<bool>>(true);
  before_sync = [=, this](const fs::path& path) { return path != log() || *healthy; };
  open();
  *healthy = false;
  ASSERT_EQ(store->write({kSpace, Region::kLog}, "first entry"), Access::kDone);
  const Bytes piece(1 << 16, 'x');
  while (!store->failing()) {
    if (store->write({Space(5), Region::kBuffer1}, piece) != Access::kDone) {
      std::this_thread::yield();
    }
  }
  // As if the kernel had dropped its pages.
  fs::resize_file(log(), kLabelBytes);
  EXPECT_EQ(read({kSpace, Region::kLog}, 11), "first entry");
  *healthy = true;
}

// The kernel goes on showing the pages that it could not write, so only a reboot shows the loss.
TEST_F(Syncs, AStopAfterAFailedOneIsCleanOnlyIfTheJournalIsWrittenAnew) {
  for (const bool has_room : {true, false}) {
    stop();
    const auto is_open = std::make_shared<std::atomic<bool>>(false);
    const auto failed = std::make_shared<std::atomic<bool>>(false);
    const auto is_anew = std::make_shared<std::atomic<bool>>(false);
    before_sync = [=, this](const fs::path& path) {
      if (path == journal() && *is_open) return failed->exchange(true);
      if (path.filename() != "journal.new" || !*failed) return true;
      return *is_anew = has_room;
    };
    open();
    *is_open = true;
    work(100);
    EXPECT_EQ(store->stop().has_value(), has_room);
    EXPECT_EQ(*is_anew, has_room);
  }
}

TEST_F(Syncs, WhileTheyFailNothingCountsAsSynced) {
  const auto healthy = std::make_shared<std::atomic<bool>>(true);
  before_sync = [=](const fs::path&) { return healthy->load(); };
  open(Durability::kDisk);
  *healthy = false;
  work(1);
  await_sync();
  EXPECT_LT(store->synced(), store->written());
  EXPECT_THAT(store->trouble(), HasSubstr("Input/output error"));
  EXPECT_EQ(change(*store, steps), Access::kFailed);
  *healthy = true;
  await([&] { return !store->failing(); });
  EXPECT_EQ(store->synced(), store->written());
}

}  // namespace

extern "C" {
int __real_fdatasync(int descriptor);
int __real_fsync(int descriptor);
int __wrap_fdatasync(int descriptor) { return watched(descriptor, __real_fdatasync); }
int __wrap_fsync(int descriptor) { return watched(descriptor, __real_fsync); }
}

}  // namespace tenure::disk
