#pragma once

#include "pod/core/host_clocks.h"
#include "pod/core/pace.h"

namespace tenure::pod {

// A process's two ideas of time, as of the start of its step.
//
// now() measures timeouts. It stands still while the process is kept from running, so that one
// which wakes from a pause does not find everyone else overdue. It runs slow while the process
// keeps being late, or verdicts keep turning out wrong, as with Lifeguard's local health. And it
// does while many processes restart.
// time() is the median of the memory hosts' clocks. Its own wall clock serves only until they
// answer.
class Clock {
 public:
  // `voters`: how many hosts must have answered for their median to count.
  Clock(const Pace& pace, const HostClocks& hosts, size_t voters, Now now);

  void begin_step(Now now);
  // Translates to the monotonic clock.
  Instant sleep_until(Instant due);
  // Once a beat: how late this process is itself, for want of a core or of a good link.
  void note_lateness(Duration late);
  // Some process that was found dead, or suspected, had only been late. It counts from the next
  // beat.
  void note_wrong_verdict();
  // So many more processes of the pod have restarted. Likewise.
  void note_restarts(uint32_t count);

  Instant now() const { return now_; }
  Instant from_monotonic(Instant instant) const {
    return instant == kNever ? kNever : now_ + slowed(instant - monotonic_);
  }
  // How long the process was kept from beginning this step, beyond a beat.
  Duration pause() const { return paused_at_ == now_ ? paused_for_ : 0ns; }
  bool is_slowed() const { return rate_ < 1; }

  // For waits that an operator or a caller sits through. It never runs slow, and leaves out only
  // long pauses.
  Instant unslowed() const { return unslowed_; }
  Instant monotonic() const { return monotonic_; }
  Duration uptime() const { return monotonic_ - started_; }
  WallTime time() const { return WallTime(monotonic_.time_since_epoch() + offset_); }
  WallTime own_time() const { return own_time_; }
  Instant instant_of(WallTime when) const { return now_ + slowed(when - time()); }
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
  // What a stretch of real time comes to on now().
  Duration slowed(Duration real) const {
    return rate_ == 1 ? real : Duration(static_cast<int64_t>(real.count() * rate_));
  }

  const Pace pace_;
  Instant monotonic_;
  const Instant started_ = monotonic_;
  Instant due_ = kNever;
  Instant now_;
  Instant unslowed_ = now_;
  Instant paused_at_ = kLongAgo;
  Duration paused_for_{};
  Duration lateness_{};        // A moving average.
  double wrong_verdicts_ = 0;  // A count that fades.
  double restarts_ = 0;        // Likewise.
  Instant wrong_verdict_at_ = kLongAgo;
  double rate_ = 1;
  size_t voters_;
  const HostClocks& hosts_;
  bool has_median_ = false;
  WallTime own_time_;
  Duration offset_;  // From the monotonic clock to time().
};

}  // namespace tenure::pod
