#pragma once

#include <map>

#include "base/ids.h"
#include "base/time.h"

namespace tenure::pod {

// The time by which epochs tick. It is the wall clock as it stood at start, carried on by the
// monotonic clock, and corrected when most other processes differ by more than two pulses.
class AgreedTime {
 public:
  // A sample of another's time counts for one timeout.
  AgreedTime(Duration pulse, Duration timeout, Now now);

  void begin_step(Now now);
  WallTime time() const { return own_time() + correction_; }
  WallTime own_time() const { return WallTime(monotonic_.time_since_epoch() + base_); }

  // In these two, `now` is on the clock of timeouts.
  void compare(ServerId other, WallTime theirs, Instant now);
  void correct(Instant now);

 private:
  struct Sample {
    Duration ahead;
    Instant taken;
  };

  void follow_samples(Instant now);
  bool agrees(Duration a, Duration b) const;

  Duration pulse_;
  Duration timeout_;
  Instant monotonic_;
  Duration base_;  // From the monotonic clock to own_time().
  Instant wall_agreed_;
  Duration correction_{};
  Instant changed_at_ = kLongAgo;
  Duration proven_{};  // The last correction that stood for long.
  bool had_majority_ = false;
  Instant agreed_at_ = kLongAgo;  // When most were last found no further behind than time().
  std::map<ServerId, Sample> samples_;
};

}  // namespace tenure::pod
