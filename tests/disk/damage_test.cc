#include "disk/rig.h"
#include "fabric/disk/log_files.h"
#include "fabric/disk/witness.h"

namespace tenure::disk {
namespace {

using testing::AnyOf;
using testing::ElementsAre;

class ComesBack : public Rig {
 protected:
  // With a new incarnation that has no claim on the old, serves, and keeps it from then on.
  void expect_stranger(Origin origin) {
    EXPECT_EQ(restart(), origin);
    const memory::Identity identity = store->identity();
    EXPECT_NE(identity.incarnation, kFormatted);
    EXPECT_THAT(identity.forebears, ElementsAre());
    EXPECT_EQ(store->write({kSpace, Region::kLog}, "anew"), Access::kDone);
    EXPECT_EQ(restart(), Origin::kKept);
    EXPECT_EQ(store->identity(), identity);
    EXPECT_EQ(read({kSpace, Region::kLog}, 4), "anew");
  }
  Origin origin() const { return read_offline_regions(site).value().origin; }
  void run_and_stop(uint64_t count) {
    open();
    work(count);
    stop();
  }
};

TEST_F(ComesBack, Empty) {
  run_and_stop(10);
  fs::remove_all(site.dir);
  expect_stranger(Origin::kEmpty);
}

TEST_F(ComesBack, EmptyAndWithoutAWitness) {
  fs::remove_all(site.dir);
  fs::remove(site.witness);
  expect_stranger(Origin::kEmpty);
}

TEST_F(ComesBack, AsACopyFromACleanStop) {
  run_and_stop(10);
  take_copy();
  run_and_stop(1);
  restore_copy();
  expect_stranger(Origin::kOld);
}

TEST_F(ComesBack, AsACopyFromAnEarlierIncarnation) {
  take_copy();
  fs::remove_all(site.dir);
  open();
  restore_copy();
  expect_stranger(Origin::kOld);
}

TEST_F(ComesBack, AsACopyTakenWhileItRan) {
  open(Durability::kDisk);
  work(100);
  take_copy();
  work(1);
  await_sync();
  restore_copy();
  EXPECT_THAT(origin(), AnyOf(Origin::kOld, Origin::kDamaged));
}

TEST_F(ComesBack, WithOnlyItsLogOldThoughOfTheSameSize) {
  open();
  const Bytes old_log = read_file(log());
  store->write({kSpace, Region::kLog}, "F");
  restart();
  stop();
  write_file(log(), old_log);
  expect_stranger(Origin::kOld);
}

TEST_F(ComesBack, WithAnOldLogThatTheJournalMakesGood) {
  open();
  const Bytes old_log = read_file(log());
  work(100);
  stop();
  write_file(log(), old_log);
  EXPECT_EQ(restart(), Origin::kKept);
  EXPECT_TRUE(matches_model());
}

TEST_F(ComesBack, WithoutALog) {
  run_and_stop(0);
  fs::remove(log());
  expect_stranger(Origin::kDamaged);
}

TEST_F(ComesBack, WithALogCutShort) {
  run_and_stop(0);
  fs::resize_file(log(), fs::file_size(log()) - 1);
  expect_stranger(Origin::kDamaged);
}

TEST_F(ComesBack, WithALogsLabelDamaged) {
  run_and_stop(0);
  flip(log(), 30);
  expect_stranger(Origin::kDamaged);
}

TEST_F(ComesBack, WithHistoryDamagedWhichIsLeftToTheScrub) {
  run_and_stop(0);
  flip(log(), kLogStart);
  EXPECT_EQ(restart(), Origin::kKept);
}

TEST_F(ComesBack, WithoutItsJournalAndKeepsItsLogs) {
  run_and_stop(0);
  fs::remove(journal());
  EXPECT_EQ(restart(), Origin::kDamaged);
  EXPECT_EQ(read({kSpace, Region::kLog}, store->size(kSpace, Region::kLog)), "first entry");
}

TEST_F(ComesBack, WithAnyByteOfItsJournalFlippedOrCutOff) {
  most_change_bytes = 100;
  work_and_die(Durability::kDisk, 30);
  const Bytes whole = read_file(journal());
  for (const Origin if_sound : {Origin::kKept, Origin::kUnwitnessed}) {
    ASSERT_EQ(origin(), if_sound);
    for (uint64_t offset = 0; offset < whole.size(); ++offset) {
      flip(journal(), offset);
      ASSERT_EQ(origin(), Origin::kDamaged) << "flipped at " << offset;
      flip(journal(), offset);
    }
    for (uint64_t size = whole.size(); size-- > 0;) {
      fs::resize_file(journal(), size);
      ASSERT_EQ(origin(), Origin::kDamaged) << "cut at " << size;
    }
    write_file(journal(), whole);
    fs::remove(site.witness);
  }
}

TEST_F(ComesBack, WithTwoChangesSwapped) {
  open();
  store->write({kSpace, Region::kBuffer1}, "a");
  store->write({kSpace, Region::kBuffer1}, "b");
  stop();
  Bytes bytes = read_file(journal());
  const uint64_t each = kChangeHeadBytes + 1;
  std::rotate(bytes.end() - 2 * each, bytes.end() - each, bytes.end());
  write_file(journal(), bytes);
  expect_stranger(Origin::kDamaged);
}

TEST_F(ComesBack, DamagedAndKeepsWhatIsReadable) {
  open();
  store->write({kSpace, Region::kBuffer1}, "spoilt");
  store->write({Space(1), Region::kBuffer1}, "later");
  stop();
  flip(journal(), read_file(journal()).find("spoilt"));
  flip(journal(), 0);
  EXPECT_EQ(restart(), Origin::kDamaged);
  EXPECT_EQ(read({kSpace, Region::kBuffer0}, 12), "first record");
  EXPECT_EQ(store->size(kSpace, Region::kBuffer1), 0);
  EXPECT_EQ(read({Space(1), Region::kBuffer1}, 5), "later");
}

TEST_F(ComesBack, WithATailThatTheLabelDoesNotCount) {
  work_and_die(Durability::kDisk, 30);
  write_file(journal(), read_file(journal()) + "half of a change that was never acknowledged");
  fs::remove(site.witness);
  EXPECT_EQ(restart(), Origin::kUnwitnessed);
  EXPECT_TRUE(matches_model());
}

// Whatever is flipped, it either keeps every change or does not keep its incarnation.
TEST_F(ComesBack, WithAnyByteOfItsWitnessFlipped) {
  const Address to{kSpace, Region::kBuffer1};
  {
    Change change = Change::of_write(to, "only in the witness");
    ASSERT_EQ(Witness::open(site).value()->append(change), Access::kDone);
  }
  uint64_t damaged = 0;
  for (uint64_t offset = 0; offset < 4096 + 100; ++offset) {
    flip(site.witness, offset);
    OfflineRegions offline = read_offline_regions(site).value();
    if (offline.origin == Origin::kKept) {
      ASSERT_EQ(offline.spaces[kSpace].buffer1, "only in the witness") << offset;
    }
    damaged += offline.origin == Origin::kDamaged;
    flip(site.witness, offset);
  }
  EXPECT_GT(damaged, kChangeHeadBytes);
}

TEST_F(ComesBack, WithItsWitnessCutShort) {
  work_and_die(Durability::kMemory, 10);
  fs::resize_file(site.witness, kLabelBytes);
  Witness::open(site).value();
  expect_stranger(Origin::kDamaged);
}

TEST_F(ComesBack, WithHostileBytesInAnyFileAndServes) {
  Random random(1);
  for (int trial = 0; trial < 60; ++trial) {
    work_and_die(Durability::kMemory, 100);
    const fs::path victim = std::array{journal(), log(), site.witness}[trial % 3];
    const File file = File::open(victim, O_WRONLY).value();
    Bytes noise(random.below(2000), '\0');
    for (char& byte : noise) byte = static_cast<char>(random.below(trial % 2 ? 256 : 4));
    ASSERT_TRUE(file.write(random.below(std::min<uint64_t>(file.size(), 6000)), noise));
    if (random.chance(0.3)) {
      ASSERT_TRUE(file.resize(random.below(file.size())));
    }
    open();
    ASSERT_EQ(store->write({kSpace, Region::kLog, 1}, "served"), Access::kDone);
    ASSERT_EQ(read({kSpace, Region::kLog, 1}, 6), "served");
  }
}

}  // namespace
}  // namespace tenure::disk
