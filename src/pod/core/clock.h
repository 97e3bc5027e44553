#pragma once

#include "pod/core/host_clocks.h"
#include "pod/core/pace.h"

namespace tenure::pod {

// A process's two ideas of time, as of the start of its step.
//
// now() measures timeouts. It stands still while the process is kept from pulsing or from stepping,
// so that one which wakes from a pause does not find everyone else overdue. See Pulser.
// time() is the median of the memory hosts' clocks. Its own wall clock serves only until they
// answer.
class Clock {
 public:
  // On the monotonic clock.
  struct Pauses {
    Duration total{};  // For how long now() has stood still.
    // The last time that the whole process did.
    Instant last_began = kLongAgo;
    Instant last_ended = kLongAgo;
  };

  // `voters`: how many hosts must have answered for their median to count.
  Clock(const Pace& pace, const HostClocks& hosts, size_t voters, Now now);

  void begin_step(Now now, const Pauses& pauses);
  void begin_step(Now now) { begin_step(now, pauses_); }

  Instant now() const { return now_; }
  Instant from_monotonic(Instant instant) const {
    return instant == kNever ? kNever : instant - pauses_.total;
  }
  // No earlier than this step.
  Instant to_monotonic(Instant due) const { return std::max(due, now_) + pauses_.total; }
  // How long the whole process has been paused, if it has been since the last step.
  Duration pause() const { return pause_; }

  // For waits that an operator or a caller sits through. It leaves out only long pauses.
  Instant unslowed() const { return unslowed_; }
  Instant monotonic() const { return monotonic_; }
  Duration uptime() const { return monotonic_ - started_; }
  WallTime time() const { return WallTime(monotonic_.time_since_epoch() + offset_); }
  WallTime own_time() const { return own_time_; }
  Instant instant_of(WallTime when) const { return now_ + (when - time()); }
  // Whether only a clock that was ahead can have given that stamp. It then shows no age.
  bool is_future(WallTime stamp) const { return stamp > time() + pace_.beat; }
  // For something that has happened: no later than now(), and allowing for the last pause.
  Instant instant_of_past(WallTime when) const;

  // By how much time() is ahead of the monotonic clock.
  Duration offset() const { return offset_; }
  // By how much another's time is ahead of time(), beyond what a delay can explain. It was read at
  // some moment since `asked`, which is on the monotonic clock.
  Duration skew_of(WallTime told, Instant asked) const;

  const HostClocks& hosts() const { return hosts_; }
  // Once a beat: makes time() follow the hosts.
  void correct();

 private:
  const Pace pace_;
  Instant monotonic_;
  const Instant started_ = monotonic_;
  Instant now_;
  Instant unslowed_ = now_;
  Pauses pauses_;
  Duration pause_{};
  size_t voters_;
  const HostClocks& hosts_;
  bool has_median_ = false;
  WallTime own_time_;
  Duration offset_;  // From the monotonic clock to time().
};

}  // namespace tenure::pod
