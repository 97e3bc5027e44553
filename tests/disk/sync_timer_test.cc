#include "fabric/disk/sync_timer.h"

#include <gtest/gtest.h>

#include "base/clock.h"

namespace tenure::disk {
namespace {

TEST(SyncTimer, TellsOfTheFirstSlowSyncAtOnceAndSoonForgetsIt) {
  SyncTimer timer([] { return 20ms; });
  Instant ending;
  ASSERT_TRUE(timer.run([&] {
    ending = clock_now();
    EXPECT_GE(timer.latest(ending), 20ms);
    return Result<>();
  }));
  EXPECT_EQ(timer.usual(ending), 0ns);
  EXPECT_GE(timer.latest(ending), 20ms);
  EXPECT_EQ(timer.latest(clock_now() + timer.latest(ending)), 0ns);
}

}  // namespace
}  // namespace tenure::disk
