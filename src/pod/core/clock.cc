#include "pod/core/clock.h"

#include <algorithm>

namespace tenure::pod {
namespace {

constexpr Duration kLongPause = 1s;

}  // namespace

Clock::Clock(const Pace& pace, const HostClocks& hosts, size_t voters, Now now)
    : pace_(pace),
      monotonic_(now.instant),
      now_(now.instant),
      voters_(voters),
      hosts_(hosts),
      own_time_(now.wall),
      offset_(now.wall.time_since_epoch() - now.instant.time_since_epoch()) {}

void Clock::correct() {
  const auto median = hosts_.median(voters_, monotonic_);
  has_median_ |= median.has_value();
  if (median || !has_median_) offset_ += median.value_or(own_time_) - time();
}

void Clock::begin_step(Now now, const Pauses& pauses) {
  const Instant before = std::exchange(now_, std::max(now_, now.instant - pauses.total));
  unslowed_ += now_ - before + std::min(pauses.total - pauses_.total, kLongPause);
  pause_ = pauses.last_ended == pauses_.last_ended ? 0ns : pauses.last_ended - pauses.last_began;
  pauses_ = pauses;
  monotonic_ = now.instant;
  own_time_ = now.wall;
}

Instant Clock::instant_of_past(WallTime when) const {
  const Instant then = monotonic_ - (time() - std::min(when, time()));
  const Instant paused_from = std::clamp(then, pauses_.last_began, pauses_.last_ended);
  return std::min(now_, now_ - (monotonic_ - then) + (pauses_.last_ended - paused_from));
}

Duration Clock::skew_of(WallTime told, Instant asked) const {
  return told - std::clamp(told, time() - (monotonic_ - asked), time());
}

}  // namespace tenure::pod
