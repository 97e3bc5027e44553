// A disk that fails reads: all of them for a while, or those of a sector for good.

#include <sys/stat.h>
#include <sys/uio.h>

#include <set>
#include <thread>

#include "disk/rig.h"
#include "fabric/disk/bad_sectors.h"
#include "fabric/disk/log_files.h"

namespace tenure::disk {
namespace {

// By inode, so that a bad page stays with its file whatever that is called.
using Page = std::pair<ino_t, uint64_t>;

struct Faults {
  std::mutex mutex;
  std::atomic<bool> any = false;
  std::string part_of_path;
  uint64_t one_in = 1;
  uint64_t reads_of_path = 0;
  std::set<Page> pages;
  std::atomic<ino_t> only_in_cache = 0;
  uint64_t failed_reads = 0;
  // A file system that cannot say what is cached. Reads get their bytes, and then may not return.
  std::atomic<bool> always_waits = false;
  std::atomic<bool> nowait_yields_nothing = false;  // As Linux 5.9 and 5.10 may.
  std::atomic<bool> stuck = false;
  std::atomic<int> stuck_reads = 0;
  std::atomic<bool> seeks_fail = false;
} faults;

Page page_in(int descriptor, uint64_t offset) {
  struct stat status {};
  ::fstat(descriptor, &status);
  return {status.st_ino, page_of(offset)};
}

// How many of these bytes come before the first that fails, or -1 if that is the first.
ssize_t readable(int descriptor, size_t length, off_t offset) {
  if (!faults.any) return length;
  const std::lock_guard lock(faults.mutex);
  const std::string path = fs::read_symlink(fmt::format("/proc/self/fd/{}", descriptor));
  const Page first = page_in(descriptor, offset);
  const auto bad = faults.pages.lower_bound(first);
  const bool is_out = !faults.part_of_path.empty() &&
                      path.find(faults.part_of_path) != std::string::npos &&
                      ++faults.reads_of_path % faults.one_in == 0;
  if (is_out || faults.pages.contains(first)) {
    ++faults.failed_reads;
    errno = EIO;
    return -1;
  }
  if (bad == faults.pages.end() || bad->first != first.first) return length;
  return std::min<uint64_t>(length, bad->second - offset);
}

ssize_t once_unstuck(ssize_t count) {
  if (faults.stuck) ++faults.stuck_reads;
  faults.stuck.wait(true);
  return count;
}

bool is_writable(int descriptor, size_t length, uint64_t offset) {
  if (!faults.any) return true;
  const std::lock_guard lock(faults.mutex);
  const uint64_t end = offset + length;
  for (const uint64_t edge : {offset, end}) {
    if (edge != page_of(edge) && faults.pages.contains(page_in(descriptor, edge))) return false;
  }
  faults.pages.erase(faults.pages.lower_bound(page_in(descriptor, offset)),
                     faults.pages.lower_bound(page_in(descriptor, end)));
  return true;
}

class Reads : public Rig {
 protected:
  static constexpr uint64_t kBadOffset = 2 * kPageBytes;
  static constexpr Address kBad{kSpace, Region::kLog, kBadOffset};

  // The log is in its own file alone, and the journal has other changes.
  Reads() {
    open(Durability::kDisk);
    put({kSpace, Region::kLog}, Bytes(5 * kPageBytes, 'h'));
    stop();
    open(Durability::kDisk);
    put({kSpace, Region::kBuffer1}, Bytes(5 * kPageBytes, 'r'));
    stop();
    fs::remove(site.witness);
  }

  void put(Address to, ByteView data) {
    ASSERT_EQ(store->write(to, data), Access::kDone);
    model.write(to, data);
  }
  Access try_read(Address from) {
    Bytes byte(1, '\0');
    for (;;) {
      const Access access = store->read(from, byte);
      if (access != Access::kBusy && access != Access::kNotYet) return access;
    }
  }
  std::vector<fs::path> kept_journals() const {
    std::vector<fs::path> paths(fs::directory_iterator(site.dir), {});
    std::erase_if(paths, [](const fs::path& path) {
      return !path.filename().string().starts_with("journal.unreadable");
    });
    return paths;
  }
};

TEST_F(Reads, AFileWhoseExtentsCannotBeReadIsNotReadable) {
  EXPECT_TRUE(is_mostly_readable(log()));
  faults.seeks_fail = true;
  EXPECT_FALSE(is_mostly_readable(log()));
  faults.seeks_fail = false;
}

TEST_F(Reads, AReadThatMayNotWaitAndYieldsNothingIsNotTakenForZeros) {
  open(Durability::kDisk);
  ASSERT_TRUE(matches_model());  // This opens the log for reads that may not wait.
  faults.nowait_yields_nothing = true;
  EXPECT_TRUE(matches_model());
  faults.nowait_yields_nothing = false;
}

TEST_F(Reads, WhatIsCutOffARunningHostsLogIsALossUntilItIsWrittenAgain) {
  const auto loss = [&] {
    return std::pair(store->next_loss(kSpace, 0)->from, store->next_loss(kSpace, 0)->to);
  };
  const auto cut_and_await_notice = [&](bool grows_again) {
    const uint64_t inventory = store->inventory();
    const uint64_t end = store->size(kSpace, Region::kLog);
    fs::resize_file(log(), kLogStart + 100);
    if (grows_again) put({kSpace, Region::kLog, end}, "more");
    while (store->inventory() == inventory) std::this_thread::yield();
    return end;
  };
  const auto write_again = [&](uint64_t end) {
    put({kSpace, Region::kLog, 100}, Bytes(end - 100, 'm'));
    await_sync();
    EXPECT_EQ(loss().second, 0);
  };
  for (const bool grows_again : {false, true}) {
    // A start writes the journal anew before it takes a write. The log is then in its file alone.
    open(Durability::kDisk);
    put({kSpace, Region::kBuffer1}, "r");
    await_sync();
    const uint64_t end = cut_and_await_notice(grows_again);
    ASSERT_EQ(loss(), std::pair(uint64_t{100}, end));
    write_again(end);
    // A second cut is noticed too. The host may mend that one at once, from its journal.
    write_again(cut_and_await_notice(grows_again));
  }
  EXPECT_EQ(restart(), Origin::kKept);
  EXPECT_TRUE(matches_model());
}

TEST_F(Reads, ARestartDoesNotForgetWhatWasCutOff) {
  open(Durability::kDisk);
  const uint64_t end = store->size(kSpace, Region::kLog);
  fs::resize_file(log(), kLogStart + 100);
  put({kSpace, Region::kLog, end}, "more");
  await_sync();
  for (int restarts = 0; restarts < 2; ++restarts) {
    open(Durability::kDisk);
    ASSERT_EQ(store->found(), Origin::kKept);
    put({kSpace, Region::kLog, end}, "more");
    await_sync();
    EXPECT_NE(store->inventory(), 0);
    EXPECT_EQ(store->next_loss(kSpace, 0)->from, 100);
    EXPECT_EQ(store->next_loss(kSpace, 0)->to, end);
  }
}

TEST_F(Reads, ALogThatIsDeletedUnderItsHostIsALossAndGetsANewFile) {
  open(Durability::kDisk);
  const uint64_t end = store->size(kSpace, Region::kLog);
  read({kSpace, Region::kLog}, end);
  fs::remove(log());
  const Instant patience = clock_now() + 30s;
  while (store->inventory() == 0 && clock_now() < patience) std::this_thread::sleep_for(1ms);
  ASSERT_EQ(store->next_loss(kSpace, 0)->to, end);
  for (uint64_t from = 0; from < end; from += kPageBytes) {
    put({kSpace, Region::kLog, from}, Bytes(std::min(kPageBytes, end - from), 'm'));
  }
  await_sync();
  EXPECT_EQ(store->next_loss(kSpace, 0)->to, 0);
  EXPECT_TRUE(matches_model());
  EXPECT_EQ(fs::file_size(log()), kLogStart + end);
}

TEST_F(Reads, AStartWaitsForThemAndHasLostNothing) {
  site.bad_after = 1h;
  for (const fs::path& victim : {site.dir, journal(), log()}) {
    BadDisk::fail_reads_of(victim);
    std::thread mender([] {
      while (BadDisk::failed_reads() < 2) std::this_thread::yield();
      BadDisk::mend();
    });
    EXPECT_LE(restart(), Origin::kUnwitnessed);
    mender.join();
    EXPECT_TRUE(matches_model());
    stop();
  }
}

TEST_F(Reads, AStartThatGivesUpTouchesNothingAndTheNextFindsAll) {
  site.bad_after = 0s;
  const Bytes before = read_file(journal());
  BadDisk::fail_reads_of(site.dir);
  const auto refused = FileStore::open(site, Durability::kDisk, [] {});
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error(), testing::HasSubstr("start this host again when the disk works"));
  EXPECT_FALSE(read_offline_regions(site));
  BadDisk::mend();
  EXPECT_EQ(read_file(journal()), before);
  EXPECT_EQ(restart(), Origin::kUnwitnessed);
  EXPECT_TRUE(matches_model());
}

// As storage does whose cache still works: it keeps a new file, and gives back no old one.
TEST_F(Reads, AFileOfWhichNothingCanBeReadIsAwayAndNotDamaged) {
  site.bad_after = 0s;
  const Bytes before = read_file(journal());
  for (const fs::path& victim : {journal(), log()}) {
    BadDisk::fail_reads_of(victim);
    const auto refused = FileStore::open(site, Durability::kDisk, [] {});
    ASSERT_FALSE(refused);
    EXPECT_THAT(refused.error(), testing::HasSubstr("start this host again when the disk works"));
    BadDisk::mend();
  }
  EXPECT_EQ(read_file(journal()), before);
  EXPECT_EQ(restart(), Origin::kUnwitnessed);
  EXPECT_TRUE(matches_model());
}

TEST_F(Reads, ThoseThatFailNowAndThenAreNoDamage) {
  site.bad_after = 0s;
  BadDisk::fail_reads_of(journal(), 2);
  EXPECT_EQ(restart(), Origin::kUnwitnessed);
  EXPECT_TRUE(matches_model());
}

TEST_F(Reads, AFileThatStaysAwayCanBeMovedAside) {
  site.bad_after = 0s;
  BadDisk::fail_reads_of(journal());
  ASSERT_FALSE(FileStore::open(site, Durability::kDisk, [] {}));
  fs::rename(journal(), scratch / "aside");
  BadDisk::mend();
  EXPECT_EQ(restart(), Origin::kDamaged);
  EXPECT_EQ(read(kBad, 1), "h");
}

TEST_F(Reads, AWriteClearsNoPageOfALogThatIsAway) {
  site.bad_after = 0s;
  open(Durability::kDisk);
  BadDisk::spoil_page(log(), kLogStart + kBadOffset);
  BadDisk::fail_reads_of(log());
  put(kBad, "new");
  store->sync();
  await([&] { return store->failing(); });
  // Until it has been tried again a few times, or has landed.
  const uint64_t failed = BadDisk::failed_reads();
  while (store->failing() && BadDisk::failed_reads() < 3 * failed + 3) std::this_thread::yield();
  BadDisk::mend();
  await([&] { return store->synced() == store->written(); });
  EXPECT_TRUE(matches_model());
}

TEST_F(Reads, ASectorOfTheJournalThatStaysBadIsDamageAndTheFileIsKept) {
  site.bad_after = 0s;
  const Bytes before = read_file(journal());
  BadDisk::spoil_page(journal(), kBadOffset);
  EXPECT_EQ(restart(), Origin::kDamaged);
  EXPECT_EQ(read({kSpace, Region::kBuffer0}, 12), "first record");
  EXPECT_EQ(restart(), Origin::kKept);
  ASSERT_EQ(kept_journals().size(), 1);
  EXPECT_EQ(read_file(kept_journals()[0]), before);
}

TEST_F(Reads, ALogsLabelThatStaysBadIsDamageAndIsWrittenAgain) {
  site.bad_after = 0s;
  BadDisk::spoil_page(log(), 0);
  EXPECT_EQ(restart(), Origin::kDamaged);
  EXPECT_FALSE(store->failing());
  EXPECT_EQ(BadDisk::bad_pages(), 0);
  EXPECT_TRUE(matches_model());
}

TEST_F(Reads, ASectorOfALogIsUnreadableAtFirstAndFailsNothingElse) {
  site.bad_after = 1h;
  open();
  BadDisk::spoil_page(log(), kLogStart + kBadOffset);
  EXPECT_EQ(try_read(kBad), Access::kUnreadable);
  EXPECT_EQ(try_read({kSpace, Region::kLog}), Access::kDone);
  EXPECT_FALSE(store->failing());
}

TEST_F(Reads, ASectorOfALogThatStaysBadIsZerosButADiskThatIsAwayIsNot) {
  site.bad_after = 0s;
  open();
  BadDisk::spoil_page(log(), kLogStart + kBadOffset);
  EXPECT_EQ(read({kSpace, Region::kLog, kBadOffset - 1}, kPageBytes + 2),
            "h" + Bytes(kPageBytes, '\0') + "h");
  BadDisk::fail_reads_of(site.dir);
  EXPECT_EQ(try_read(kBad), Access::kUnreadable);
}

// As where the old part of a log has gone to the archive.
TEST_F(Reads, OneSectorThatStaysBadJustAfterAHoleIsZerosToo) {
  constexpr Address kAfterHole{kSpace, Region::kLog, 1024 * kPageBytes};
  site.bad_after = 0s;
  open(Durability::kDisk);
  put(kAfterHole, Bytes(5 * kPageBytes, 'h'));
  stop();
  fs::remove(site.witness);
  open();
  BadDisk::spoil_page(log(), kLogStart + kAfterHole.offset);
  EXPECT_EQ(try_read(kAfterHole), Access::kDone);
  BadDisk::fail_reads_of(log());
  EXPECT_EQ(try_read(kAfterHole), Access::kUnreadable);
}

TEST_F(Reads, ALogThatGivesOnlyWhatWasWrittenLastIsAway) {
  site.bad_after = 0s;
  open();
  for (uint64_t page = 0; page < 4; ++page) {
    BadDisk::spoil_page(log(), kLogStart + page * kPageBytes);
  }
  EXPECT_EQ(try_read(kBad), Access::kUnreadable);
}

TEST_F(Reads, AWriteOfPartOfABadPageLandsInTheEnd) {
  site.bad_after = 0s;
  open(Durability::kDisk);
  BadDisk::spoil_page(log(), kLogStart + kBadOffset);
  put(kBad, "mended");
  store->sync();
  await([&] { return store->synced() == store->written(); });
  EXPECT_EQ(BadDisk::bad_pages(), 0);
  EXPECT_EQ(read(kBad, 6), "mended");
}

class StuckReads : public Reads {
 protected:
  StuckReads() {
    open(Durability::kDisk);
    faults.stuck_reads = 0;
    faults.always_waits = faults.stuck = true;
  }
  ~StuckReads() override {
    unstick();
    faults.always_waits = false;
  }

  static void unstick() {
    faults.stuck = false;
    faults.stuck.notify_all();
  }
};

TEST_F(StuckReads, HoldUpNothingElseAndNoStop) {
  EXPECT_EQ(try_read(kBad), Access::kUnreadable);
  put({kSpace, Region::kBuffer0}, "goes on");
  await_sync();
  EXPECT_EQ(read({kSpace, Region::kBuffer0}, 7), "goes on");
  stop();
  unstick();
  EXPECT_EQ(restart(), Origin::kKept);
}

TEST_F(StuckReads, MissNoWriteThatWasSavedMeanwhile) {
  Bytes byte(1, '\0');
  ASSERT_NE(store->read(kBad, byte), Access::kDone);
  while (faults.stuck_reads == 0) std::this_thread::yield();
  put(kBad, "n");
  await_sync();
  unstick();
  while (store->read(kBad, byte) != Access::kDone) std::this_thread::yield();
  EXPECT_EQ(byte, "n");
}

}  // namespace

void BadDisk::fail_reads_of(std::string part_of_path, uint64_t one_in) {
  const std::lock_guard lock(faults.mutex);
  faults.one_in = one_in;
  faults.reads_of_path = 0;
  faults.part_of_path = std::move(part_of_path);
  faults.any = true;
}

void BadDisk::spoil_page(const fs::path& path, uint64_t offset) {
  const std::lock_guard lock(faults.mutex);
  faults.pages.insert(page_in(File::open(path, O_RDONLY)->descriptor().get(), offset));
  faults.any = true;
}

void BadDisk::keep_only_in_cache(const fs::path& path) {
  faults.only_in_cache = page_in(File::open(path, O_RDONLY)->descriptor().get(), 0).first;
}

size_t BadDisk::bad_pages() {
  const std::lock_guard lock(faults.mutex);
  return faults.pages.size();
}

uint64_t BadDisk::failed_reads() {
  const std::lock_guard lock(faults.mutex);
  return faults.failed_reads;
}

void BadDisk::mend() {
  const std::lock_guard lock(faults.mutex);
  faults.any = false;
  faults.only_in_cache = 0;
  faults.part_of_path.clear();
  faults.pages.clear();
  faults.failed_reads = 0;
}

extern "C" {
ssize_t __real_pread(int descriptor, void* into, size_t length, off_t offset);
ssize_t __real_preadv2(int descriptor, const iovec* into, int count, off_t offset, int flags);
ssize_t __real_pwrite(int descriptor, const void* from, size_t length, off_t offset);

ssize_t __wrap_pread(int descriptor, void* into, size_t length, off_t offset) {
  const ssize_t sound = readable(descriptor, length, offset);
  const ssize_t count = sound < 0 ? sound : __real_pread(descriptor, into, sound, offset);
  if (count > 0 && faults.only_in_cache != 0 && (::fcntl(descriptor, F_GETFL) & O_DIRECT) != 0 &&
      page_in(descriptor, 0).first == faults.only_in_cache) {
    std::memset(into, 0, count);
  }
  return once_unstuck(count);
}

ssize_t __wrap_preadv2(int descriptor, const iovec* into, int /*count*/, off_t offset, int flags) {
  if (faults.nowait_yields_nothing && flags != 0) return 0;
  if (faults.always_waits && flags != 0) {
    errno = EOPNOTSUPP;
    return -1;
  }
  const ssize_t sound = readable(descriptor, into->iov_len, offset);
  const iovec part{into->iov_base, static_cast<size_t>(sound)};
  return sound < 0 ? sound : once_unstuck(__real_preadv2(descriptor, &part, 1, offset, flags));
}

ssize_t __wrap_pwrite(int descriptor, const void* from, size_t length, off_t offset) {
  if (is_writable(descriptor, length, offset)) {
    return __real_pwrite(descriptor, from, length, offset);
  }
  errno = EIO;
  return -1;
}
}

}  // namespace tenure::disk

extern "C" off_t __real_lseek(int descriptor, off_t offset, int whence);
extern "C" off_t __wrap_lseek(int descriptor, off_t offset, int whence) {
  if (!tenure::disk::faults.seeks_fail) return __real_lseek(descriptor, offset, whence);
  errno = EIO;
  return -1;
}
