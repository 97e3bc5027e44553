#include <sys/stat.h>

#include <future>

#include "disk/rig.h"
#include "fabric/disk/journal.h"
#include "fabric/disk/log_files.h"
#include "fabric/disk/witness.h"

namespace tenure::disk {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Files : public Rig {
 protected:
  static std::string error_of_opening(const Site& site) {
    const auto opened = FileStore::open(site, Durability::kMemory, [] {});
    return opened ? "" : opened.error();
  }
  uint64_t witness_ram_bytes() const {
    return File::open(site.witness, O_RDONLY)->allocated_bytes();
  }
};

TEST_F(Files, AFormattedMemoryStartsAsItWasFormatted) {
  EXPECT_EQ(restart(), Origin::kKept);
  EXPECT_EQ(store->identity().incarnation, kFormatted);
  EXPECT_TRUE(matches_model());
}

TEST_F(Files, OneFormattedElsewhereStartsAsAnHeir) {
  fs::remove(site.witness);
  fs::remove_all(site.dir);
  ASSERT_TRUE(format({site.pod, site.server, site.dir, ""}, kFormatted, {}));
  EXPECT_EQ(restart(), Origin::kUnwitnessed);
  EXPECT_THAT(store->identity().forebears, ElementsAre(kFormatted));
}

TEST_F(Files, FormattingNeverOverwrites) {
  const Result<> formatted = format(site, Incarnation(5), {});
  ASSERT_FALSE(formatted);
  EXPECT_THAT(formatted.error(), HasSubstr("is not empty"));
  EXPECT_EQ(restart(), Origin::kKept);
}

TEST_F(Files, OfAnotherPodOrServerAreAnErrorAndStayUntouched) {
  const fs::path other = scratch / "other";
  EXPECT_THAT(error_of_opening({PodId(9), site.server, site.dir, other}),
              HasSubstr("belongs to server 2 of pod 0000000000000001"));
  EXPECT_THAT(error_of_opening({site.pod, ServerId(9), site.dir, other}), HasSubstr("belongs to"));
  EXPECT_FALSE(fs::exists(other));
  EXPECT_THAT(error_of_opening({PodId(9), site.server, other, site.witness}),
              HasSubstr("belongs to"));
  EXPECT_EQ(restart(), Origin::kKept);
}

TEST_F(Files, OfAnotherVersionAreAnError) {
  for (const uint32_t version : {kOldestFormatVersion - 1, kFormatVersion + 1}) {
    Bytes label = read_file(journal()).substr(0, kLabelBytes - 8);
    label[kJournalMagic.size()] = static_cast<char>(version);
    put_fixed(label, checksum(label, 0));
    write_file(journal(), label);
    EXPECT_THAT(error_of_opening(site), HasSubstr("has format version " + std::to_string(version)));
    EXPECT_EQ(read_file(journal()), label);
  }
}

TEST_F(Files, InUseAreAnError) {
  open();
  EXPECT_THAT(error_of_opening(site), HasSubstr("in use"));
  EXPECT_THAT(error_of_opening({site.pod, site.server, scratch / "other", site.witness}),
              HasSubstr("in use"));
  EXPECT_FALSE(cut_power(site, 1));
}

TEST_F(Files, MustNotHoldTheirOwnWitness) {
  EXPECT_THAT(error_of_opening({site.pod, site.server, site.dir / "", site.dir / "witness"}),
              HasSubstr("lies inside"));
}

TEST_F(Files, APipeInPlaceOfTheJournalIsAnErrorAndNoHang) {
  fs::remove(journal());
  mkfifo(journal().c_str(), 0600);
  EXPECT_THAT(error_of_opening(site), HasSubstr("not a plain file"));
}

TEST_F(Files, ReadsSeeEveryChangeSavedOrNot) {
  open();
  for (int round = 0; round < 200; ++round) {
    work(50);
    ASSERT_TRUE(matches_model());
  }
  EXPECT_EQ(restart(), Origin::kKept);
  EXPECT_TRUE(matches_model());
}

TEST_F(Files, ChangesAndReadsGoOnWhileTheThreadThatSavesIsStuck) {
  std::promise<void> unstuck;
  store = *FileStore::open(site, Durability::kDisk,
                           [stuck = unstuck.get_future().share()] { stuck.wait(); });
  work(20'000);
  EXPECT_LT(store->synced(), store->written());
  EXPECT_GT(witness_ram_bytes(), 10 << 20);
  EXPECT_TRUE(matches_model());
  unstuck.set_value();
  EXPECT_EQ(restart(), Origin::kKept);
  EXPECT_TRUE(matches_model());
}

// A new time of access goes through the file system's own journal, where it waits for any sync.
TEST_F(Files, AReadOfHistoryWritesNoTimeOfAccess) {
  open(Durability::kDisk);
  work(200);
  restart();
  const fs::path log = log_path(site.dir, list_logs(site.dir)->at(0));
  const timespec long_ago[] = {{.tv_sec = 1}, {.tv_nsec = UTIME_OMIT}};
  ASSERT_EQ(::utimensat(AT_FDCWD, log.c_str(), long_ago, 0), 0);
  EXPECT_TRUE(matches_model());
  struct stat status {};
  ASSERT_EQ(::stat(log.c_str(), &status), 0);
  EXPECT_EQ(status.st_atim.tv_sec, 1);
}

TEST_F(Files, TheJournalAndTheWitnessDoNotGrowWithHistory) {
  most_change_bytes = 32 << 10;
  open(Durability::kDisk);
  for (int round = 0; round < 800; ++round) {
    work(8);
    await_sync();
    ASSERT_LT(fs::file_size(journal()), 12 << 20);
    ASSERT_LT(witness_ram_bytes(), 512 << 10);
  }
  EXPECT_GT(history_bytes(site.dir), 12 << 20);
  EXPECT_TRUE(matches_model());
  stop();
  EXPECT_LE(witness_ram_bytes(), 4096);
}

TEST_F(Files, ALogMayBeHugeAndSparse) {
  const Address far{kSpace, Region::kLog, uint64_t{100} << 30};
  open();
  store->write(far, "far");
  EXPECT_EQ(restart(), Origin::kKept);
  EXPECT_EQ(store->size(kSpace, Region::kLog), far.offset + 3);
  EXPECT_EQ(read({kSpace, Region::kLog, far.offset - 1}, 4), Bytes("\0far", 4));
  EXPECT_LT(history_bytes(site.dir), 1 << 20);
  stop();
  EXPECT_EQ(read_offline_regions(site)->spaces[kSpace].log.substr(far.offset), "far");
}

TEST_F(Files, HistoryThatIsNotCachedIsRead) {
  open();
  work(3000);
  restart();
  posix_fadvise(File::open(log(), O_RDONLY)->descriptor().get(), 0, 0, POSIX_FADV_DONTNEED);
  EXPECT_TRUE(matches_model());
}

TEST_F(Files, TheOfflineRegionsOfAKilledHostHoldAllThatItAcknowledged) {
  work_and_die(Durability::kMemory, 2000);
  const Bytes journal_before = read_file(journal());
  const Result<OfflineRegions> offline = read_offline_regions(site);
  ASSERT_TRUE(offline);
  EXPECT_EQ(offline->origin, Origin::kKept);
  EXPECT_EQ(offline->spaces.size(), model.spaces());
  for (const auto& [space, found] : offline->spaces) {
    EXPECT_EQ(found.highest_key, model.highest_key(space));
    EXPECT_TRUE(found.buffer0 == model.view(space, Region::kBuffer0));
    EXPECT_TRUE(found.buffer1 == model.view(space, Region::kBuffer1));
    EXPECT_TRUE(found.log == model.view(space, Region::kLog));
  }
  EXPECT_TRUE(read_file(journal()) == journal_before);
}

TEST_F(Files, AWitnessThatIsNotSavedFillsUpAndThenGivesItsRamBack) {
  const std::unique_ptr<Witness> witness = Witness::open(site).value();
  const Bytes data(16 << 10, 'w');
  const auto append = [&] {
    Change change = Change::of_write({kSpace, Region::kLog}, data);
    return witness->append(change);
  };
  uint64_t appended = 0;
  while (append() == Access::kDone) ++appended;
  EXPECT_EQ(append(), Access::kBusy);
  EXPECT_GT(appended * data.size(), Witness::kHalfBytes * 0.99);
  EXPECT_EQ(
      std::ranges::count(witness->unsaved(UINT64_MAX)->changes, Change::Kind::kLog, &Change::kind),
      appended);

  for (int i = 0; i < 1000; ++i) {
    witness->set_saved(witness->written());
    ASSERT_EQ(append(), Access::kDone);
  }
  EXPECT_LT(witness_ram_bytes(), 300 << 10);
}

}  // namespace
}  // namespace tenure::disk
