#pragma once

#include <algorithm>
#include <map>

#include "pod/layout.h"

namespace tenure::pod {

// A process's two ideas of time.
//
// now() measures timeouts. It stands still while the process is kept from running, so that one
// which wakes from a pause does not find everyone else overdue. And it slows down while the process
// is late for beat after beat: on a machine that is short of CPU, suspicion would only make more
// work.
//
// time() says when epochs tick. It is the wall clock as it stood at start, carried on by the
// monotonic clock, and corrected when most other processes disagree.
class Clock {
 public:
  Clock(const Layout& layout, const Tuning& tuning, Now now);

  void begin_step(Now now);
  // Translates to the monotonic clock.
  Instant sleep_until(Instant due);
  Instant from_monotonic(Instant instant) const {
    return instant == kNever ? kNever : now_ + slowed(instant - monotonic_);
  }
  // What a stretch of real time comes to on now().
  Duration slowed(Duration real) const {
    return pace_ == 1 ? real : Duration(static_cast<int64_t>(real.count() * pace_));
  }

  // Whether it has just overslept. The whole machine may have, and where beats are rare the others
  // then seem silent until they too have had a core.
  bool has_just_woken() const { return now_ < woke_at_ + pulse_ * 3; }
  // Whether this process is one of a large pod with rare beats, and has been late for them.
  bool is_strained() const { return pace_ < 1 && strains_early(); }

  Instant now() const { return now_; }
  WallTime time() const { return own_time() + correction_; }
  WallTime own_time() const { return WallTime(monotonic_.time_since_epoch() + base_); }
  Instant instant_of(WallTime when) const { return now_ + slowed(when - time()); }

  // Beats fall at the same moments in every process, and one of them just ahead of each tick.
  Duration period() const { return period_; }
  Duration lead() const { return lead_; }
  WallTime last_beat() const;
  // In a pod with a hub and rare beats, that one comes this many whole pulses sooner still.
  Duration head_start() const { return head_start_; }
  // Zero, unless the time is between that beat and its tick.
  Duration head_start_left() const;

  // Pulses are the pace of a process that is waiting for something. Where the timeout is under
  // three beats there are several to a beat, and a process with nothing to do rests through them.
  // Otherwise each beat is one pulse.
  Duration pulse() const { return pulse_; }
  Duration rest() const { return period_ - pulse_; }
  bool beats_are_rare() const { return pulse_ < period_; }
  // How long after the others a resting process beats, so that it finds their beats on the board.
  Duration stagger() const { return beats_are_rare() ? lead_ : Duration::zero(); }
  // How early a beat may seem and still count as this one. Clocks that are within two pulses of
  // each other are not corrected, and a rest leaves room to allow for that.
  Duration leeway() const { return pulse_ / 3 + std::min(pulse_ * 2, rest() / 2); }
  WallTime last_pulse() const;

  // Another process's own_time(), as it was a moment ago.
  void compare(ServerId other, WallTime theirs);
  // Once a beat, with how late it is.
  void beat(Duration late);
  // Once a pulse: follows the others' clocks.
  void correct();

 private:
  struct Sample {
    Duration ahead;
    Instant taken;
  };

  bool strains_early() const { return has_hub_ && beats_are_rare(); }
  void follow_wall(Duration base);
  void follow_samples();
  bool agrees(Duration a, Duration b) const;

  const Layout& layout_;
  Duration timeout_;
  Duration period_;
  Duration pulse_;
  Duration lead_;
  Duration head_start_;
  bool has_hub_;

  Instant monotonic_;
  Instant due_ = kNever;
  Instant now_;
  Instant woke_at_ = kLongAgo;
  Duration strain_{};  // How late its beats have been.
  double pace_ = 1;

  Duration base_;
  Instant wall_agreed_;
  Duration correction_{};
  Instant changed_at_ = kLongAgo;
  Duration proven_{};  // The last correction that stood for long.
  bool had_majority_ = false;
  Instant agreed_at_ = kLongAgo;  // When most were last found no further behind than time().
  std::map<ServerId, Sample> samples_;
};

}  // namespace tenure::pod
