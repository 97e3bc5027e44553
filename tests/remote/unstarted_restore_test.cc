#include "cli/remote/unstarted_restore.h"

#include <gmock/gmock.h>

#include "base/clock.h"

namespace tenure::cli {
namespace {

class LateStart : public testing::Test {
 protected:
  static constexpr Duration kDay = 24h;

  LateStart() {
    EXPECT_NE(mkdtemp(top_.data()), nullptr);
    setenv("XDG_STATE_HOME", top_.c_str(), 1);
  }
  ~LateStart() override { std::filesystem::remove_all(top_); }

  // An epoch lasts a day, and the pod goes on after epoch 400.
  std::filesystem::path restored(uint64_t pod, Duration age) {
    const std::filesystem::path dir = std::filesystem::path(top_) / std::to_string(pod);
    const WallTime then = wall_now() - age;
    EXPECT_TRUE((UnstartedRestore{PodId(pod), PodId(9), then - kDay * 400, kDay, Epoch(400), then})
                    .write(dir));
    return dir;
  }

 private:
  std::string top_ = testing::TempDir() + "late-start-XXXXXX";
};

TEST_F(LateStart, NeedsTheWordAgain) {
  const auto dir = restored(1, 1h);
  EXPECT_THAT(allow_start(dir, {}).error(), testing::HasSubstr("--after-epoch"));
  EXPECT_TRUE(allow_start(dir, 35));
  EXPECT_TRUE(allow_start(dir, {}));
}

TEST_F(LateStart, SoDoesAFreshOneOnceAnotherHasStarted) {
  const auto older = restored(1, 1s);
  const auto newer = restored(2, 0s);
  EXPECT_TRUE(allow_start(older, {}));
  EXPECT_FALSE(allow_start(newer, {}));
}

TEST_F(LateStart, IsRefusedIfAnotherPodHasReachedItsEpochsOrSoonMay) {
  const auto dir = restored(1, kDay * 10);
  EXPECT_THAT(allow_start(dir, 405).error(), testing::HasSubstr("`tenure restore` anew"));
  EXPECT_FALSE(allow_start(dir, 399));
  EXPECT_FALSE(allow_start(restored(2, kDay * 366), 0));
}

}  // namespace
}  // namespace tenure::cli
