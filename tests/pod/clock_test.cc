#include "pod/passing_time.h"

namespace tenure::pod {
namespace {

class ClockTest : public PassingTime {
 protected:
  // As a Pulser tells of it.
  void pause(Duration length) {
    now = {now.instant + length, now.wall + length};
    clock.begin_step(now, {length, now.instant - length, now.instant});
  }
};

TEST_F(ClockTest, TimeoutsDoNotRunWhileTheProcessIsPaused) {
  const Instant before = clock.now();
  pass(5ms);
  pause(10s);
  EXPECT_EQ(clock.now() - before, 5ms);
  EXPECT_EQ(clock.time(), now.wall);
  EXPECT_EQ(clock.to_monotonic(before + 6ms), now.instant + 1ms);
}

TEST_F(ClockTest, WhatHappenedJustBeforeAPauseIsStillRecent) {
  const Instant before = clock.now();
  const WallTime then = clock.time();
  pass(5ms);
  pause(10s);
  pass(5ms);
  EXPECT_EQ(clock.instant_of_past(then), before);
  EXPECT_EQ(clock.instant_of_past(now.wall + 1h), clock.now());
}

}  // namespace
}  // namespace tenure::pod
