// A memory that an earlier release has written.

#include <sys/wait.h>

#include "disk/rig.h"
#include "fabric/disk/label.h"

namespace tenure::disk {
namespace {

constexpr size_t kVersionAt = kJournalMagic.size();

class EarlierFormat : public Rig, public testing::WithParamInterface<Durability> {
 protected:
  // A host that is killed leaves changes that only its witness has.
  void SetUp() override {
    work_and_die(GetParam(), 50);
    for (const auto& file : fs::directory_iterator(site.dir)) label_as_earlier(file);
    label_as_earlier(site.witness);
  }

  static void label_as_earlier(const fs::path& path) {
    const File file = File::open(path, O_RDWR).value();
    Bytes label = file.read(0, kLabelBytes - sizeof(uint64_t)).value();
    if (!label.starts_with("tenure:")) return;
    label[kVersionAt] = kOldestFormatVersion;
    put_fixed(label, checksum(label, 0));
    ASSERT_TRUE(file.write(0, label));
  }

  bool is_marked() const { return read_file(journal())[kVersionAt] == kFormatVersion; }
};

INSTANTIATE_TEST_SUITE_P(Durability, EarlierFormat,
                         testing::Values(Durability::kMemory, Durability::kDisk));

TEST_P(EarlierFormat, IsReadWholeAndMarkedBeforeTheHostServes) {
  ASSERT_FALSE(is_marked());
  open(GetParam());
  EXPECT_TRUE(is_marked());
  EXPECT_EQ(store->found(), Origin::kKept);
  EXPECT_TRUE(matches_model());
}

TEST_P(EarlierFormat, TakesNoWriteWhileItCannotBeMarked) {
  before_sync = [](const fs::path&) { return false; };
  open(GetParam());
  EXPECT_FALSE(is_marked());
  EXPECT_EQ(change(*store, steps), Access::kFailed);
  EXPECT_TRUE(matches_model());
}

TEST_P(EarlierFormat, LosesNothingToACrashAtAnySyncOfTheMarking) {
  int crashes = 0;
  for (; !is_marked(); ++crashes) {
    const pid_t child = ::fork();
    if (child == 0) {
      before_sync = [left = crashes](const fs::path&) mutable {
        if (left-- == 0) ::_exit(0);
        return true;
      };
      open(GetParam());
      ::_exit(1);
    }
    int status = -1;
    ::waitpid(child, &status, 0);
    ASSERT_EQ(status, 0) << "it has served unmarked";
  }
  EXPECT_GT(crashes, 2);
  open(GetParam());
  EXPECT_EQ(store->found(), Origin::kKept);
  EXPECT_TRUE(matches_model());
}

}  // namespace
}  // namespace tenure::disk
