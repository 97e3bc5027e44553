#pragma once

#include "pod/core/agreed_time.h"

namespace tenure::pod {

// A process's two ideas of time, as of the start of its step.
//
// now() measures timeouts. It stands still while the process is kept from running, so that one
// which wakes from a pause does not find everyone else overdue, and it can be slowed down.
// time() says when epochs tick, and is agreed with the other processes.
class Clock {
 public:
  Clock(Duration pulse, Duration timeout, Now now);

  // Returns by how much the step is later than sleep_until() asked for.
  Duration begin_step(Now now);
  // Translates to the monotonic clock.
  Instant sleep_until(Instant due);

  Instant now() const { return now_; }
  Instant from_monotonic(Instant instant) const {
    return instant == kNever ? kNever : now_ + slowed(instant - monotonic_);
  }
  // From now on, timeouts take this many times as long, up to a limit.
  void slow_down(double times);
  bool is_slowed() const { return pace_ < 1; }
  // What a stretch of real time comes to on now().
  Duration slowed(Duration real) const {
    return pace_ == 1 ? real : Duration(static_cast<int64_t>(real.count() * pace_));
  }

  WallTime time() const { return agreed_.time(); }
  // time() without its correction, for others to compare theirs with.
  WallTime own_time() const { return agreed_.own_time(); }
  Instant instant_of(WallTime when) const { return now_ + slowed(when - time()); }
  // Another process's own_time(), as it was a moment ago.
  void compare(ServerId other, WallTime theirs) { agreed_.compare(other, theirs, now_); }
  // Once a pulse: follows the others' clocks.
  void correct() { agreed_.correct(now_); }

 private:
  Duration pulse_;
  Instant monotonic_;
  Instant due_ = kNever;
  Instant now_;
  double pace_ = 1;
  AgreedTime agreed_;
};

}  // namespace tenure::pod
