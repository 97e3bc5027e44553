#pragma once

#include <algorithm>

#include "pod/core/clock.h"
#include "pod/layout.h"

namespace tenure::pod {

// When beats and pulses fall, on the clock's time().
class Cadence {
 public:
  static Duration pulse_of(const Shape& shape, const Tuning& tuning);
  Cadence(const Layout& layout, const Tuning& tuning, const Clock& clock);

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

 private:
  const Layout& layout_;
  const Clock& clock_;
  Duration period_;
  Duration pulse_;
  Duration lead_;
  Duration head_start_;
};

}  // namespace tenure::pod
