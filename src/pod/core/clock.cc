#include "pod/core/clock.h"

#include <algorithm>

namespace tenure::pod {
namespace {

constexpr int kMostSlowdown = 16;
constexpr int kBeatsInAverage = 8;
constexpr int kTimeoutsToForget = 8;
// Twice as many make the clock twice as slow, and so on.
constexpr double kHarmlessRestarts = 16;
constexpr int kMostSlowdownForRestarts = 4;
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

void Clock::begin_step(Now now) {
  const bool was_paused = due_ < now.instant - pace_.beat;
  const Instant awake_until = was_paused ? due_ + pace_.beat : now.instant;
  now_ += slowed(std::max(awake_until - monotonic_, 0ns));
  unslowed_ += std::min(now.instant, awake_until + kLongPause) - monotonic_;
  if (was_paused) {
    paused_at_ = now_;
    paused_for_ = slowed(now.instant - awake_until);
  }
  monotonic_ = now.instant;
  due_ = kNever;
  own_time_ = now.wall;
}

Instant Clock::sleep_until(Instant due) {
  const double wait_ns = static_cast<double>((std::max(due, now_) - now_).count());
  // Never a moment short, or the step would find nothing due and sleep for no time at all.
  return due_ = monotonic_ + Duration(static_cast<int64_t>(wait_ns / rate_) +
                                      (wait_ns > 0 && is_slowed() ? kMostSlowdown + 1 : 0));
}

// One long stall moves the average little: it takes a run of late beats.
void Clock::note_lateness(Duration late) {
  const Duration counted = std::clamp(late, 0ns, lateness_ * 2 + pace_.overdue);
  lateness_ += (counted - lateness_) / kBeatsInAverage;
  lateness_ = std::min(lateness_, pace_.tolerance * kMostSlowdown);
  const double fading = in_us(pace_.beat) / in_us(pace_.timeout * kTimeoutsToForget);
  wrong_verdicts_ -= wrong_verdicts_ * fading;
  restarts_ -= restarts_ * fading;
  const double slowdown = std::max(
      {in_us(lateness_) / in_us(pace_.tolerance), wrong_verdicts_, restarts_ / kHarmlessRestarts});
  rate_ = 1 / std::clamp<double>(slowdown, 1, kMostSlowdown);
}

// On a machine that is short of CPU it is the busy who are late, and their judges are not. Each
// wrong verdict makes more of them busy. Those of one stall count as one, which changes nothing.
void Clock::note_wrong_verdict() {
  if (now_ - wrong_verdict_at_ < pace_.timeout) return;
  wrong_verdict_at_ = now_;
  ++wrong_verdicts_;
}

// Each restart is work for every process, and most for the leaders, who pass the news on and give
// out shards. Their judges would learn of that load only from a wrong verdict. On a slow clock more
// restarts share each wave of gossip and each record, and a leader that is busy is not buried.
void Clock::note_restarts(uint32_t count) {
  restarts_ = std::min(restarts_ + count, kHarmlessRestarts * kMostSlowdownForRestarts);
}

Instant Clock::instant_of_past(WallTime when) const {
  const Instant instant = instant_of(std::min(when, time()));
  return instant < paused_at_ ? std::min(instant + paused_for_, paused_at_) : instant;
}

Duration Clock::skew_of(WallTime told, Instant asked) const {
  return told - std::clamp(told, time() - (monotonic_ - asked), time());
}

}  // namespace tenure::pod
