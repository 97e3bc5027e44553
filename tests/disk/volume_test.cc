// Full disks and power cuts. Those on a real file system need the right to mount one.
#include <sched.h>
#include <sys/mount.h>
#include <sys/resource.h>

#include <thread>

#include "disk/rig.h"
#include "memory/host.h"

namespace tenure::disk {
namespace {

using testing::HasSubstr;

class FullDisk : public Rig {
 protected:
  void work_until_refused() {
    while (change(*store, steps) == Access::kDone) change(model, steps++);
    await([&] { return store->failing(); });
  }
  void expect_recovery() {
    await([&] { return !store->failing(); });
    EXPECT_EQ(store->trouble(), "");
    work(100);
    EXPECT_TRUE(matches_model());
    stop();
    fs::remove(site.witness);
    EXPECT_EQ(restart(), Origin::kUnwitnessed);
    EXPECT_TRUE(matches_model()) << "in the files alone";
  }
};

class SizeLimit : public FullDisk {
 protected:
  SizeLimit() { getrlimit(RLIMIT_FSIZE, &before_); }
  ~SizeLimit() override { lift(); }
  void limit(uint64_t bytes) {
    const rlimit limited{bytes, before_.rlim_max};
    setrlimit(RLIMIT_FSIZE, &limited);
  }
  void lift() { setrlimit(RLIMIT_FSIZE, &before_); }

 private:
  rlimit before_{};
};

TEST_F(SizeLimit, LosesNothingAndClearsByItself) {
  open();
  limit(8 << 10);
  work_until_refused();
  const bool matched = matches_model();
  const std::string trouble = store->trouble();
  lift();
  EXPECT_TRUE(matched);
  EXPECT_THAT(trouble, HasSubstr("File too large"));
  expect_recovery();
}

TEST_F(SizeLimit, IsNeverTakenForASyncOrACleanStop) {
  open(Durability::kDisk);
  limit(100);
  work(1);
  await_sync();
  const bool synced = store->synced() == store->written();
  stop();
  lift();
  EXPECT_FALSE(synced);
  EXPECT_EQ(restart(), Origin::kKept);
  EXPECT_TRUE(matches_model());
}

// An ext4 volume in a file, mounted where only this program sees it.
class Volume : public FullDisk {
 protected:
  void SetUp() override {
    fs::create_directory(mount_point());
    const bool mounted = unshare(CLONE_NEWNS) == 0 &&
                         mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0 &&
                         shell("truncate -s 256M {0} && mkfs.ext4 -q -b 4096 -m 0 {0}") && attach();
    if (!mounted) GTEST_SKIP() << "cannot mount a file system here";
    fs::copy(site.dir, mount_point() / "memory");
    site.dir = mount_point() / "memory";
    ASSERT_TRUE(shell("sync -f {1}"));
  }
  void TearDown() override {
    stop();
    while (umount2(mount_point().c_str(), MNT_DETACH) == 0) {
    }
  }

  fs::path mount_point() const { return scratch / "mount"; }
  // {0} is the volume's file, and {1} where it is mounted.
  bool shell(std::string_view command) const {
    const std::string line =
        fmt::format(fmt::runtime(command), (scratch / "volume").string(), mount_point().string());
    return std::system(("(" + line + ") >/dev/null 2>&1").c_str()) == 0;
  }
  bool attach() const { return shell("mount -o loop,commit=600 {0} {1}"); }
  // The volume's file has only what the file system has sent to its device, and none of its cache.
  void pull_plug() const {
    ASSERT_TRUE(shell("cp {0} {0}.cut && umount {1} && mv {0}.cut {0}") && attach());
    fs::remove(site.witness);
  }
  // Ext4 refuses a large file the last block, and gives it to a small one.
  void fill() const {
    shell("fallocate -l 200M {1}/ballast; sync -f {1}");
    shell("dd if=/dev/zero bs=4k >> {1}/ballast; sync -f {1}");
    shell("for i in $(seq 100); do echo crumb > {1}/crumb$i || break; done; sync -f {1}");
    ASSERT_EQ(fs::space(mount_point()).available, 0);
  }
  void make_room() const { fs::remove(mount_point() / "ballast"); }
};

TEST_F(Volume, APowerCutWithDiskDurabilityLosesNoAcknowledgedWrite) {
  Random random(1);
  most_change_bytes = 20'000;
  for (int trial = 0; trial < 12 && history_bytes(site.dir) < 10 << 20; ++trial) {
    work_and_kill(Durability::kDisk, 1us * random.below(50'000));
    pull_plug();
    open(Durability::kDisk);
    ASSERT_EQ(store->found(), Origin::kUnwitnessed);
    redo_unacknowledged();
    ASSERT_TRUE(matches_model());
  }
}

TEST_F(Volume, APowerCutRightAfterACompactionOrAStartLosesNothing) {
  most_change_bytes = 20'000;
  for (const uint64_t count : {2500, 0, 20}) {
    work_and_die(Durability::kDisk, count);
    pull_plug();
    ASSERT_EQ(restart(), Origin::kUnwitnessed);
    ASSERT_TRUE(matches_model());
  }
}

TEST_F(Volume, APowerCutAfterFormattingOrACleanStopLosesNothing) {
  site.dir = mount_point() / "new" / "memory";
  ASSERT_TRUE(format(site, kFormatted, {}));
  model = memory::RamStore();
  pull_plug();
  ASSERT_EQ(restart(), Origin::kUnwitnessed);
  work(1000);
  stop();
  pull_plug();
  EXPECT_EQ(restart(), Origin::kUnwitnessed);
  EXPECT_TRUE(matches_model());
}

TEST_F(Volume, APowerCutWithMemoryDurabilityIsOwnedUpTo) {
  work_and_die(Durability::kMemory, 1000);
  pull_plug();
  EXPECT_EQ(restart(), Origin::kUnsynced);
  EXPECT_FALSE(matches_model());
}

TEST_F(Volume, WhenFullLosesNothingEvenOverARestartAndClearsByItself) {
  open();
  fill();
  work_until_refused();
  EXPECT_THAT(store->trouble(), HasSubstr("No space left"));
  EXPECT_TRUE(matches_model());
  EXPECT_EQ(restart(), Origin::kKept);
  EXPECT_TRUE(matches_model());
  make_room();
  expect_recovery();
}

TEST_F(Volume, WhenFullTellsAfterARestartWhichBuffersItHadNotSynced) {
  open(Durability::kDisk);
  ASSERT_EQ(store->write({kSpace, Region::kBuffer0}, "acknowledged"), Access::kDone);
  await_sync();
  fill();
  ASSERT_EQ(store->write({kSpace, Region::kBuffer1}, Bytes(64 << 10, 'x')), Access::kDone);
  await_sync();
  open(Durability::kDisk);
  ASSERT_TRUE(store->failing());

  std::optional<memory::HostInfo> info;
  memory::Host host({.owner = site.server}, store->identity(), *store,
                    [&](memory::Sender, memory::Reply reply) {
                      info = memory::parse_info(reply.completions.at(0).data);
                    });
  host.receive({site.server}, {{{memory::OpId(1), memory::Attach{}}}}, {});
  host.advance(Instant() + 1s, 100);
  ASSERT_TRUE(info);
  EXPECT_EQ(info->unsynced, (std::vector<memory::Buffer>{{kSpace, Region::kBuffer1}}));
}

TEST_F(Volume, WhenFullAtTheStartOfANewIncarnationStillStarts) {
  open();
  stop();
  fs::remove(site.witness);
  fill();
  EXPECT_EQ(restart(), Origin::kUnwitnessed);
  EXPECT_EQ(store->write({kSpace, Region::kBuffer0}, "x"), Access::kFailed);
  EXPECT_EQ(restart(), Origin::kUnwitnessed);
  make_room();
  expect_recovery();
}

// It has some 70 MiB, and an archive that is away.
class SmallVolume : public Volume {
 protected:
  void SetUp() override {
    Volume::SetUp();
    if (IsSkipped()) return;
    ASSERT_TRUE(shell("fallocate -l 150M {1}/ballast"));
    site.archive = scratch / "archive";
  }
  bool append() {
    const Address to{kSpace, Region::kLog, model.size(kSpace, Region::kLog)};
    const Bytes data(32 << 10, static_cast<char>(1 + to.offset % 251));
    Access access = Access::kBusy;
    while (access == Access::kBusy) access = store->write(to, data);
    return access == Access::kDone && model.write(to, data) == Access::kDone;
  }
  // With no write, as on a host whose groups have stopped.
  void bring_archive_back_until(const std::function<bool()>& condition) {
    fs::create_directory(site.archive);
    for (; !condition(); std::this_thread::sleep_for(1ms)) store->tend();
  }
  bool has_cleared() const { return !store->failing() && history_bytes(site.dir) < 24 << 20; }
};

TEST_F(SmallVolume, IsShortOfRoomLongBeforeItIsFullAndUntilTheArchiveHasCaughtUp) {
  open();
  const uint64_t at_first = store->disk().free_bytes;
  while (!store->short_of_room()) ASSERT_TRUE(append());
  restart();
  while (!store->short_of_room()) ASSERT_TRUE(append());
  restart();
  EXPECT_GT(store->disk().free_bytes, at_first / 3);
  EXPECT_LT(store->disk().free_bytes, at_first * 2 / 3);
  bring_archive_back_until([&] { return has_cleared() && !store->short_of_room(); });
  EXPECT_TRUE(matches_model());
}

TEST_F(SmallVolume, WhenFullClearsByItselfOnceItsArchiveIsBack) {
  open();
  while (append()) continue;
  ASSERT_TRUE(shell("dd if=/dev/zero bs=4k > {1}/rest; true"));
  bring_archive_back_until([&] { return has_cleared(); });
  expect_recovery();
}

TEST_F(SmallVolume, WhenFullClearsAfterAPowerCutToo) {
  open(Durability::kDisk);
  uint64_t acknowledged = 0;
  while (append()) {
    if (model.size(kSpace, Region::kLog) % (1 << 20) >= 32 << 10) continue;
    await_sync();
    if (store->synced() == store->written()) acknowledged = model.size(kSpace, Region::kLog);
  }
  stop();
  ASSERT_TRUE(shell("dd if=/dev/zero bs=4k > {1}/rest; sync -f {1}"));
  pull_plug();
  open(Durability::kDisk);
  bring_archive_back_until([&] { return has_cleared(); });
  stop();
  pull_plug();
  EXPECT_EQ(restart(), Origin::kUnwitnessed);
  EXPECT_TRUE(read({kSpace, Region::kLog}, acknowledged) ==
              model.view(kSpace, Region::kLog).substr(0, acknowledged));
}

TEST_F(Volume, AWitnessWithoutRoomRefusesAndRaisesNoSignal) {
  site.dir = scratch / "memory";
  site.witness = mount_point() / "witness";
  ASSERT_EQ(mount("tmpfs", mount_point().c_str(), "tmpfs", 0, "size=100k"), 0);
  open();
  work(1000);
  const Bytes large(200 << 10, 'x');
  Access access = Access::kBusy;
  while (access == Access::kBusy) access = store->write({kSpace, Region::kLog}, large);
  EXPECT_EQ(access, Access::kFailed);
  work(1000);
  EXPECT_TRUE(matches_model());
}

}  // namespace
}  // namespace tenure::disk
