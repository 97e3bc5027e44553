#pragma once

#include <gtest/gtest.h>

#include "pod/core/clock.h"
#include "pod/layout.h"
#include "pod/shapes.h"

namespace tenure::pod {

// Server 0 of 48, which beats every 10 ms and has a timeout of 50.
class PassingTime : public testing::Test {
 protected:
  void pass(Duration time) {
    now = {now.instant + time, now.wall + time};
    clock.begin_step(now);
  }

  Layout layout = Layout::make(shape_of(48)).value();
  const Pace pace{Tuning{.heartbeat = 10ms, .timeout = 50ms}};
  const ServerId self{0};
  Now now{Instant(1h), WallTime(2h)};
  HostClocks hosts{1s};
  Clock clock{pace, hosts, 3, now};
};

}  // namespace tenure::pod
