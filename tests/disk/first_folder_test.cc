#include "fabric/disk/first_folder.h"

#include "disk/rig.h"

namespace tenure::disk {
namespace {

class FirstFolder : public Rig {
 protected:
  // The rig's memory, as it is formatted for another machine, is also kept as the operator's copy.
  FirstFolder() {
    open();
    stop();
    take_copy();
    site.must_have_begun = true;
    fs::remove(site.witness);
  }
  void reinstall() const {
    fs::remove_all(site.dir);
    fs::create_directories(site.dir);
    copy_first_folder();
  }
  void copy_first_folder() const { fs::copy(scratch / "copy", first_folder(site.dir)); }
};

TEST_F(FirstFolder, BecomesTheMemoryAndIsNotWaitedForAgain) {
  reinstall();
  ASSERT_TRUE(waits_to_begin(site));
  ASSERT_TRUE(begin(site));
  EXPECT_EQ(restart(), Origin::kKept);
  EXPECT_EQ(store->identity().incarnation, kFormatted);
  work(20);
  copy_first_folder();
  EXPECT_EQ(restart(), Origin::kKept);
  EXPECT_TRUE(matches_model());
  stop();
  fs::remove(journal());
  EXPECT_FALSE(waits_to_begin(site));
}

TEST_F(FirstFolder, KeepsItsVoteThroughAPowerCutBeforeItsFirstWrite) {
  reinstall();
  ASSERT_TRUE(begin(site));
  fs::remove(site.witness);
  EXPECT_EQ(restart(), Origin::kUnwitnessed);
}

TEST_F(FirstFolder, ABeginningThatIsBrokenOffAtAnySyncIsFinishedByTheNextStart) {
  for (int syncs = 0; syncs < 3; ++syncs) {
    stop();
    reinstall();
    before_sync = [left = syncs](const fs::path&) mutable { return left-- > 0; };
    ASSERT_FALSE(begin(site));
    before_sync = nullptr;
    copy_first_folder();
    ASSERT_FALSE(waits_to_begin(site));
    ASSERT_TRUE(finish_beginning(site));
    EXPECT_EQ(restart(), Origin::kKept);
    EXPECT_TRUE(matches_model());
  }
}

TEST_F(FirstFolder, OneThatAnOlderReleasePutInTheMemorysPlaceHasNoVote) {
  EXPECT_EQ(restart(), Origin::kOld);
  EXPECT_THAT(store->identity().forebears, testing::IsEmpty());
}

TEST_F(FirstFolder, OneThatAnOlderReleaseHasStartedKeepsItsVote) {
  site.must_have_begun = false;
  ASSERT_EQ(restart(), Origin::kUnwitnessed);
  stop();
  site.must_have_begun = true;
  fs::remove(site.witness);
  EXPECT_EQ(restart(), Origin::kUnwitnessed);
}

}  // namespace
}  // namespace tenure::disk
