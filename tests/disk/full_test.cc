// A disk that has filled up, played by a limit on the size of files.

#include <sys/resource.h>

#include "disk/rig.h"
#include "fabric/disk/file.h"
#include "fabric/disk/growth.h"

namespace tenure::disk {
namespace {

class NoRoom : public Rig {
 protected:
  ~NoRoom() override { limit_files(RLIM_INFINITY); }

  static void limit_files(rlim_t bytes) {
    rlimit limit{};
    getrlimit(RLIMIT_FSIZE, &limit);
    limit.rlim_cur = std::min(bytes, limit.rlim_max);
    setrlimit(RLIMIT_FSIZE, &limit);
  }

  // Leaves an acknowledged change that no file has room for.
  void fill_up() {
    open();
    work(100);
    stop();
    open();
    // So that the witness has taken its RAM, which the limit would refuse too.
    work(1);
    limit_files(4096);
    for (memory::Store* target :
         {static_cast<memory::Store*>(store.get()), static_cast<memory::Store*>(&model)}) {
      ASSERT_EQ(target->write({kSpace, Region::kLog, 5000}, "the last words"), Access::kDone);
    }
    await([&] { return store->failing(); });
  }
};

TEST_F(NoRoom, AStopIsCleanAllTheSame) {
  fill_up();
  EXPECT_TRUE(store->stop());
  stop();
  limit_files(RLIM_INFINITY);
  fs::remove(site.witness);
  EXPECT_EQ(restart(), Origin::kUnwitnessed);
  EXPECT_TRUE(matches_model());
}

TEST_F(NoRoom, ItsLogsAreReadAfterARestart) {
  fill_up();
  for (int restarts = 0; restarts < 2; ++restarts) {
    EXPECT_EQ(restart(), Origin::kKept);
    EXPECT_TRUE(store->failing());
    EXPECT_TRUE(matches_model());
  }
  limit_files(RLIM_INFINITY);
  await([&] { return !store->failing(); });
  work(20);
  stop();
  fs::remove(site.witness);
  EXPECT_EQ(restart(), Origin::kUnwitnessed);
  EXPECT_TRUE(matches_model());
}

TEST_F(NoRoom, ADamagedReserveIsNotTrusted) {
  fill_up();
  stop();
  limit_files(RLIM_INFINITY);
  fs::remove(site.witness);
  flip(site.dir / "reserve", 520);
  EXPECT_EQ(restart(), Origin::kDamaged);
}

TEST_F(NoRoom, AStopThatIsNotCleanSaysSo) {
  fill_up();
  fs::remove(site.dir / "reserve");
  EXPECT_FALSE(store->stop());
  stop();
  limit_files(RLIM_INFINITY);
  fs::remove(site.witness);
  EXPECT_EQ(restart(), Origin::kUnsynced);
}

// The error of that write-back may have gone to an earlier life of the host.
TEST_F(NoRoom, AStopDoesNotVouchForAJournalThatOnlyTheCacheHas) {
  if (!File::open(journal(), O_RDONLY | O_DIRECT)) GTEST_SKIP() << "no reads past the cache here";
  fill_up();
  BadDisk::keep_only_in_cache(journal());
  EXPECT_FALSE(store->stop());
}

TEST(GrowthOfHistory, IsKnownWithinSecondsAndIgnoresARefill) {
  Growth growth;
  const auto note = [&](int64_t seconds, uint64_t refilled) {
    return growth.note(Instant(seconds * 1s), seconds * 10 + refilled);
  };
  EXPECT_EQ(note(0, 0), 0);
  EXPECT_EQ(note(10, 0), 864'000);
  for (int64_t seconds = 20; seconds < 7200; seconds += 10) {
    ASSERT_NEAR(note(seconds, seconds > 1000 ? 1 << 30 : 0), 864'000, 1);
  }
}

}  // namespace
}  // namespace tenure::disk
