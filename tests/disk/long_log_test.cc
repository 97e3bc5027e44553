#include <thread>

#include "base/random.h"
#include "disk/rig.h"
#include "fabric/disk/archive.h"

namespace tenure::disk {
namespace {

// Two chunks and a little more, around the end of the log's second file.
class LongLog : public Rig {
 protected:
  static constexpr uint64_t kSeam = uint64_t{16} << 40;
  static constexpr Address kFrom{kSpace, Region::kLog, kSeam - kArchiveChunkBytes};
  static constexpr uint64_t kPieceBytes = 30'001;

  void write_all() {
    Random random(1);
    for (char& byte : bytes) byte = static_cast<char>(random.next());
    for (uint64_t done = 0; done < bytes.size(); done += kPieceBytes) {
      const Address to{kSpace, Region::kLog, kFrom.offset + done};
      const ByteView piece = ByteView(bytes).substr(done, kPieceBytes);
      ASSERT_TRUE(memory::fits_in_space(to, piece.size()));
      while (store->write(to, piece) == Access::kBusy) std::this_thread::yield();
    }
  }
  bool reads_the_same() {
    const Address odd{kSpace, Region::kLog, kFrom.offset + 1};
    return read(odd, bytes.size() - 1) == bytes.substr(1) &&
           store->size(kSpace, Region::kLog) == kFrom.offset + bytes.size();
  }

  Bytes bytes = Bytes(2 * kArchiveChunkBytes + 5000, '\0');
};

TEST_F(LongLog, GoesOnInAnotherFileAndOutlastsAPowerCut) {
  open(Durability::kDisk);
  ASSERT_NO_FATAL_FAILURE(write_all());
  EXPECT_TRUE(reads_the_same());
  await_sync();
  stop();
  ASSERT_TRUE(cut_power(site, 1));
  EXPECT_EQ(restart(), Origin::kUnwitnessed);
  EXPECT_TRUE(reads_the_same());
  EXPECT_EQ(restart(), Origin::kKept);
  EXPECT_TRUE(reads_the_same());
}

TEST_F(LongLog, AFileOfItThatIsMissingIsNoticed) {
  for (const char* name : {"log-0", "log-0.1", "log-0.2"}) {
    open();
    ASSERT_NO_FATAL_FAILURE(write_all());
    ASSERT_EQ(restart(), Origin::kKept);
    stop();
    ASSERT_TRUE(fs::remove(site.dir / name));
    EXPECT_EQ(restart(), Origin::kDamaged) << name;
  }
}

TEST_F(LongLog, IsArchivedOnBothSidesOfTheSeam) {
  open();
  ASSERT_NO_FATAL_FAILURE(write_all());
  site.archive = scratch / "archive";
  fs::create_directory(site.archive);
  open();
  for (; history_bytes(site.dir) > 1 << 20; std::this_thread::sleep_for(1ms)) {
    store->write({kSpace, Region::kBuffer1}, "tick");
  }
  EXPECT_EQ(restart(), Origin::kKept);
  EXPECT_TRUE(reads_the_same());
  while (!store->next_loss(kSpace, 0)) std::this_thread::sleep_for(1ms);
  EXPECT_EQ(store->next_loss(kSpace, 0)->to, 0);
}

}  // namespace
}  // namespace tenure::disk
