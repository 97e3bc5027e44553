#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "base/random.h"
#include "consensus/checkpoint.h"
#include "disk/rig.h"
#include "fabric/disk/archive.h"
#include "fabric/disk/log_loader.h"

namespace tenure::disk {
namespace {

using memory::ArchiveState;
using testing::HasSubstr;

constexpr uint64_t kChunk = kArchiveChunkBytes;
constexpr uint64_t kClosedBytes = 3 * kChunk;

// A log of three closed chunks and a little more. No store has been opened with the archive yet.
class Archived : public Rig {
 protected:
  Archived() {
    open();
    write(0, kClosedBytes + (1 << 20));
    tick();
    stop();
    site.archive = scratch / "archive";
    site.keep_bytes = 1 << 20;
    fs::create_directory(site.archive);
  }

  // Bytes that can be compressed, with zeros among them.
  void write(uint64_t offset, uint64_t length) {
    for (const uint64_t end = offset + length; offset < end;) {
      Bytes data(std::min<uint64_t>(end - offset, 32 << 10), '\0');
      for (char& byte : data) byte = static_cast<char>(random.below(4));
      const Address to{kSpace, Region::kLog, offset};
      while (store->write(to, data) == Access::kBusy) std::this_thread::yield();
      model.write(to, data);
      offset += data.size();
    }
  }

  // Writes are what moves history on.
  void tick() {
    while (store->write({kSpace, Region::kBuffer1}, "tick") == Access::kBusy) continue;
    model.write({kSpace, Region::kBuffer1}, "tick");
  }
  void write_until(const std::function<bool()>& condition) {
    for (; !condition(); std::this_thread::sleep_for(1ms)) tick();
  }

  void move_all() {
    write_until([&] {
      return store->disk().archived_bytes == kClosedBytes && history_bytes(site.dir) < 2 << 20;
    });
  }
  void await_state(ArchiveState state) {
    write_until([&] { return store->disk().archive == state; });
  }
  static bool is_partial(const fs::path& path) { return path.filename() == "partial"; }
  Bytes expected(uint64_t offset, uint64_t length) const {
    return Bytes(model.view(kSpace, Region::kLog).substr(offset, length));
  }

  Random random{1};
};

TEST_F(Archived, ClosedHistoryLeavesTheDiskCompressedAndReadsTheSame) {
  open();
  move_all();
  EXPECT_LT(fs::file_size(chunk_path(site, {kSpace, kChunk})), kChunk / 2);
  EXPECT_TRUE(matches_model());
  EXPECT_EQ(restart(), Origin::kKept);
  EXPECT_EQ(store->prepare({kSpace, Region::kLog, 5}, 1 << 20), Access::kNotYet);
  EXPECT_EQ(store->prepare({kSpace, Region::kLog, kClosedBytes}, 1 << 20), Access::kDone);
  EXPECT_TRUE(matches_model());
}

TEST_F(Archived, AWriteIntoItCountsAtOnceAndIsArchivedInTurn) {
  open();
  move_all();
  EXPECT_TRUE(matches_model());
  write(kChunk - 1001, 5003);
  write(77, 1);
  EXPECT_TRUE(matches_model());
  restart();
  stop();
  open();
  EXPECT_TRUE(matches_model());
  move_all();
  EXPECT_TRUE(matches_model());
}

TEST_F(Archived, ALogIsLoadedStraightIntoItButForItsEndAndChunksWithGaps) {
  fs::remove_all(site.dir);
  fs::create_directory(site.dir);
  const Bytes before_gap(kChunk + 7, 'a');
  const Bytes after_gap(3 * kChunk - 100, 'b');
  LogLoader loader(site);
  ASSERT_TRUE(loader.write({kSpace, 0}, ByteView(before_gap).substr(0, 5)));
  ASSERT_TRUE(loader.write({kSpace, 5}, ByteView(before_gap).substr(5)));
  ASSERT_TRUE(loader.write({kSpace, kChunk + 100}, after_gap));
  ASSERT_TRUE(loader.end_log() && loader.sync());
  ASSERT_TRUE(format(site, kFormatted, {}, loader.changes()));
  EXPECT_LT(history_bytes(site.dir), 2 * kChunk + (1 << 20));

  open();
  EXPECT_EQ(store->found(), Origin::kKept);
  EXPECT_TRUE(fs::exists(chunk_path(site, {kSpace, 2 * kChunk})));
  const Bytes whole = before_gap + Bytes(93, '\0') + after_gap;
  for (uint64_t at = 0; at < whole.size(); at += 1 << 20) {
    EXPECT_TRUE(read({kSpace, Region::kLog, at}, 1 << 20) == whole.substr(at, 1 << 20)) << at;
  }
}

// As after a recovery that went far back.
TEST_F(Archived, WhatATakeoverWouldReadStaysWhereverTheLogOnceEnded) {
  const consensus::LogId log{site.pod, GroupId(kSpace.value)};
  consensus::Record record = consensus::first_record(log, {{site.server, kFormatted}});
  record.checkpoint = consensus::Position(kChunk / 2);
  record.position = consensus::Position(kChunk + kChunk / 2);
  const fs::path archive = std::exchange(site.archive, {});
  open();
  store->write({kSpace, Region::kBuffer0}, make_buffer(log, {}, record, kFormatted, {}));
  site.archive = archive;
  open();
  write_until([&] { return fs::exists(chunk_path(site, {kSpace, 2 * kChunk})); });
  EXPECT_EQ(store->prepare({kSpace, Region::kLog, kChunk / 2}, kChunk), Access::kDone);

  // It goes once the log has gone on.
  store->write({kSpace, Region::kBuffer0}, "another record");
  move_all();
}

TEST_F(Archived, AWriteDuringTheCopyIsNotLost) {
  const auto stage = std::make_shared<std::atomic<int>>(0);
  before_sync = [=](const fs::path& path) {
    if (int first = 0; is_partial(path) && stage->compare_exchange_strong(first, 1)) stage->wait(1);
    return true;
  };
  open();
  write_until([&] { return *stage == 1; });
  write(100, 1000);
  // Enough for the logs to be synced, after which most writes are forgotten.
  for (int times = 0; times < 20; ++times) write(kClosedBytes, 1 << 20);
  *stage = 2;
  stage->notify_all();
  move_all();
  EXPECT_TRUE(matches_model());
}

TEST_F(Archived, NothingLeavesTheDiskWhileCopiesFailOrReadBackWrong) {
  for (const char* words : {"Input/output error", "does not read back"}) {
    stop();
    before_sync = [=, this](const fs::path& path) {
      if (!is_partial(path)) return true;
      flip(path, 5000);
      return words[0] == 'd';
    };
    open();
    await_state(ArchiveState::kUnwritable);
    EXPECT_THAT(store->archive_trouble(), HasSubstr(words));
    restart();
    EXPECT_GE(history_bytes(site.dir), kClosedBytes);
    EXPECT_TRUE(matches_model());
  }
}

// The folder goes just after a probe, so the copy finds what it would before the first.
TEST_F(Archived, TheFirstCopyNeedsNoProbeToHaveMadeItsFolder) {
  Archive archive(site, /*in_use=*/false, [] {});
  while (!fs::remove(archive_folder(site))) std::this_thread::sleep_for(1ms);
  archive.begin_copy({kSpace, 0}, {});
  std::optional<Archive::Outcome> outcome;
  while (!(outcome = archive.take_outcome())) std::this_thread::sleep_for(1ms);
  EXPECT_TRUE(outcome->copied) << archive.trouble();
}

TEST_F(Archived, ACopyAndItsNamesAreSyncedAndThenTheJournalBeforeAnyRoomIsFreed) {
  const auto names = std::make_shared<std::vector<std::string>>();
  const auto mutex = std::make_shared<std::mutex>();
  before_sync = [=, this](const fs::path& path) {
    const std::lock_guard lock(*mutex);
    const bool has_begun = !names->empty() || is_partial(path);
    if (has_begun && history_bytes(site.dir) > kClosedBytes) names->push_back(path.filename());
    return true;
  };
  open();
  move_all();
  stop();
  ASSERT_GE(names->size(), 6);
  EXPECT_THAT(std::span(*names).first(4),
              testing::ElementsAre("partial", "log-0", "0000000000000001-2", "archive"));
  EXPECT_THAT(*names, testing::IsSupersetOf({"journal.new", "memory"}));
}

TEST_F(Archived, ACrashOrAPowerCutAtAnySyncOfAMoveLosesNothing) {
  take_copy();
  bool has_finished = false;
  for (int fatal = 0; !has_finished; ++fatal) {
    restore_copy();
    fs::remove(site.witness);
    fs::remove_all(archive_folder(site));
    const pid_t child = fork();
    if (child == 0) {
      std::atomic<int> syncs = -1;
      before_sync = [&](const fs::path& path) {
        if ((syncs >= 0 || is_partial(path)) && ++syncs == fatal) raise(SIGKILL);
        return true;
      };
      site.keep_bytes += 2 * kChunk;
      open();
      write_until([&] { return history_bytes(site.dir) < kClosedBytes; });
      _exit(0);
    }
    int status = 0;
    waitpid(child, &status, 0);
    has_finished = WIFEXITED(status);
    if (fatal % 2 == 1) {
      ASSERT_TRUE(cut_power(site, fatal));
    }
    EXPECT_LE(restart(), Origin::kUnsynced);
    ASSERT_TRUE(matches_model()) << "after sync " << fatal;
  }
}

TEST_F(Archived, AFirstMoveThatOnlyTheWitnessKnowsOfCountsThoughArchiveDirIsGone) {
  const Address moved{kSpace, Region::kLog, 0};
  const pid_t child = fork();
  if (child == 0) {
    std::atomic<bool> is_open = false;
    std::atomic<bool> is_journal_stuck = false;
    before_sync = [&](const fs::path& path) {
      if (is_partial(path)) is_journal_stuck.wait(false);
      if (!is_open || path != journal()) return true;
      is_journal_stuck = true;
      is_journal_stuck.notify_all();
      for (;;) pause();
    };
    open(Durability::kDisk);
    is_open = true;
    write_until([&] { return store->prepare(moved, 10) != Access::kDone; });
    raise(SIGKILL);
  }
  waitpid(child, nullptr, 0);

  const fs::path archive = std::exchange(site.archive, {});
  EXPECT_EQ(restart(), Origin::kKept);
  EXPECT_EQ(read(moved, 10), "the read failed");
  EXPECT_THAT(store->archive_trouble(), HasSubstr("archive_dir is not set"));
  stop();
  site.archive = archive;
  open();
  EXPECT_TRUE(matches_model());
}

TEST_F(Archived, AMissingArchiveIsNeitherTakenForEmptyNorMadeAgain) {
  open();
  move_all();
  stop();
  fs::rename(site.archive, scratch / "unmounted");
  fs::create_directory(site.archive);
  open();
  await_state(ArchiveState::kUnreachable);
  EXPECT_EQ(read({kSpace, Region::kLog, 0}, 10), "the read failed");
  write(kChunk, 500);
  write(kClosedBytes, 5000);
  EXPECT_EQ(read({kSpace, Region::kLog, kChunk}, 500), expected(kChunk, 500));
  EXPECT_EQ(read({kSpace, Region::kLog, kClosedBytes}, 5000), expected(kClosedBytes, 5000));
  EXPECT_TRUE(fs::is_empty(site.archive));

  fs::rename(scratch / "unmounted", site.archive);
  await_state(ArchiveState::kWorking);
  write_until([&] { return matches_model(); });

  stop();
  site.archive.clear();
  open();
  await_state(ArchiveState::kUnreachable);
  EXPECT_THAT(store->archive_trouble(), HasSubstr("archive_dir is not set"));
}

TEST_F(Archived, WhatItHasLostReadsAsZerosUntilItIsWrittenAgain) {
  open();
  move_all();
  stop();
  flip(chunk_path(site, {kSpace, 0}), 5000);
  fs::remove(chunk_path(site, {kSpace, kChunk}));
  flip(chunk_path(site, {kSpace, 2 * kChunk}), 30);
  open();
  constexpr uint64_t kBlock = kArchiveBlockBytes;
  EXPECT_TRUE(read({kSpace, Region::kLog, 0}, kClosedBytes) ==
              Bytes(kBlock, '\0') + expected(kBlock, kChunk - kBlock) + Bytes(2 * kChunk, '\0'));
  write(0, kBlock);
  write(kChunk, 2 * kChunk);
  restart();
  restart();
  move_all();
  EXPECT_TRUE(matches_model());
}

TEST_F(Archived, FilesThatItLacksAreToldOfWithoutARead) {
  const auto next_loss = [&](uint64_t from) {
    std::optional<memory::Loss> loss;
    write_until([&] { return (loss = store->next_loss(kSpace, from)).has_value(); });
    return std::pair(loss->from, loss->to);
  };
  const std::pair<uint64_t, uint64_t> none;
  open();
  move_all();
  EXPECT_EQ(next_loss(0), none);
  stop();
  fs::resize_file(chunk_path(site, {kSpace, 0}), 5000);
  open();
  EXPECT_EQ(next_loss(0), std::pair(uint64_t{0}, kChunk));
  EXPECT_EQ(next_loss(kChunk), none);

  const uint64_t inventory = store->inventory();
  fs::rename(site.archive, scratch / "away");
  write_until([&] { return !store->next_loss(kSpace, 0); });
  EXPECT_NE(store->inventory(), inventory);
  fs::remove(scratch / "away" /
             chunk_path(site, {kSpace, 2 * kChunk}).lexically_relative(site.archive));
  fs::rename(scratch / "away", site.archive);
  EXPECT_EQ(next_loss(kChunk), std::pair(2 * kChunk, 3 * kChunk));

  write(0, kChunk);
  write(2 * kChunk, kChunk);
  EXPECT_EQ(next_loss(0), none);
}

TEST_F(Archived, ASectorOfItThatStaysBadIsALossAndHoldsUpNothingElse) {
  site.bad_after = 0s;
  open();
  move_all();
  BadDisk::spoil_page(chunk_path(site, {kSpace, kChunk}), 2 * kPageBytes);
  const Address spoilt{kSpace, Region::kLog, kChunk};
  write_until([&] { return read(spoilt, 100) == Bytes(100, '\0'); });
  write_until([&] { return store->next_loss(kSpace, 0).has_value(); });
  EXPECT_EQ(store->next_loss(kSpace, 0)->from, kChunk);
  EXPECT_EQ(store->next_loss(kSpace, 0)->to, kChunk + kArchiveBlockBytes);
}

TEST_F(Archived, OneThatFailsEveryReadHasLostNothing) {
  site.bad_after = 0s;
  open();
  move_all();
  BadDisk::fail_reads_of(site.archive);
  write_until([&] {
    EXPECT_EQ(read({kSpace, Region::kLog, 0}, 10), "the read failed");
    return BadDisk::failed_reads() >= 4;
  });
  BadDisk::mend();
  write_until([&] { return store->next_loss(kSpace, 0).has_value(); });
  EXPECT_EQ(store->next_loss(kSpace, 0)->to, 0);
}

// As storage does whose cache still works.
TEST_F(Archived, OneThatKeepsAProbeAndGivesNoChunkHasLostNothing) {
  site.bad_after = 0s;
  open();
  move_all();
  BadDisk::fail_reads_of(log_path(archive_folder(site), {kSpace}));
  write_until([&] {
    EXPECT_EQ(read({kSpace, Region::kLog, 0}, 10), "the read failed");
    return HasFailure() || BadDisk::failed_reads() >= 100;
  });
}

TEST_F(Archived, TheInventoryOfAHostThatHasRestartedIsANewOne) {
  const auto settled_inventory = [&] {
    write_until([&] { return store->next_loss(kSpace, 0).has_value(); });
    return store->inventory();
  };
  open();
  move_all();
  restart();
  const uint64_t before = settled_inventory();
  fs::remove(chunk_path(site, {kSpace, 0}));
  ASSERT_EQ(restart(), Origin::kKept);
  EXPECT_NE(settled_inventory(), before);
}

TEST_F(Archived, AFileThatIsCutShortIsFoundHoweverOld) {
  open();
  move_all();
  stop();
  for (uint64_t chunk = 3; chunk < 100; ++chunk) {
    fs::create_hard_link(chunk_path(site, {kSpace, kChunk}),
                         chunk_path(site, {kSpace, chunk * kChunk}));
  }
  fs::resize_file(chunk_path(site, {kSpace, 0}), 5000);
  open();
  write_until([&] { return store->next_loss(kSpace, 0).has_value(); });
  EXPECT_EQ(store->next_loss(kSpace, 0)->to, kChunk);
}

TEST_F(Archived, AChunkWithABadSectorHoldsUpNoOther) {
  restart();  // So that the journal no longer has its bytes.
  stop();
  BadDisk::spoil_page(log(), kLogStart);
  open();
  write_until([&] { return store->disk().archived_bytes == kClosedBytes - kChunk; });
}

TEST_F(Archived, AHalfFilledChunkOfANewDiskReplacesNoFile) {
  open();
  move_all();
  stop();
  const Bytes first = read_file(chunk_path(site, {kSpace, 0}));
  fs::remove_all(site.dir);
  open();
  write(0, 10'000);
  write(kChunk, 2 * kChunk + (1 << 20));
  restart();
  restart();
  write_until([&] { return store->disk().archived_bytes >= 2 * kChunk; });
  EXPECT_EQ(store->disk().archived_bytes, 2 * kChunk);
  EXPECT_TRUE(read_file(chunk_path(site, {kSpace, 0})) == first);
}

}  // namespace
}  // namespace tenure::disk
