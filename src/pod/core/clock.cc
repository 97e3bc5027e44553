#include "pod/core/clock.h"

#include <algorithm>

namespace tenure::pod {
namespace {

using std::chrono::abs;

// A step of the wall clock is more often a fault than a cure, so it must last to be believed.
constexpr Duration kBelieveStepAfter = 60s;
constexpr Duration kSmallestStep = 500us;
constexpr int kSlowestPace = 16;
constexpr int kTimeoutsToProve = 16;
// Time for a beat to be written, read and passed on to other cells before the tick.
constexpr Duration kLongestLead = 3ms;

Duration period_of(Duration epoch, Duration heartbeat) {
  return heartbeat >= epoch ? heartbeat : epoch / ((epoch + heartbeat / 2) / heartbeat);
}

// With a hub, the roll call and the moves that follow a mass fault take most of an epoch each. So
// the call begins early enough to end a quarter of the way into the epoch.
Duration head_start_of(const Shape& shape, const Tuning& tuning, Duration pulse) {
  if (!needs_hub(cells_for(shape.racks.size()), tuning)) return Duration::zero();
  const Duration excess = reaction_time(tuning) + pulse - shape.epoch / 4;
  return pulse * std::clamp<int64_t>((excess + pulse / 2) / pulse, 0, pulses_per_beat(tuning) / 2);
}

}  // namespace

Clock::Clock(const Layout& layout, const Tuning& tuning, Now now)
    : layout_(layout),
      timeout_(tuning.timeout),
      period_(period_of(layout.shape().epoch, tuning.heartbeat)),
      pulse_(period_ / pulses_per_beat(tuning)),
      lead_(std::min(pulse_ / 4, kLongestLead)),
      head_start_(head_start_of(layout.shape(), tuning, pulse_)),
      has_hub_(needs_hub(layout.cells(), tuning)),
      monotonic_(now.instant),
      now_(now.instant),
      base_(now.wall.time_since_epoch() - now.instant.time_since_epoch()),
      wall_agreed_(now.instant) {}

void Clock::begin_step(Now now) {
  const Instant awake_until = due_ < now.instant - pulse_ ? due_ + pulse_ : now.instant;
  now_ += slowed(std::max(awake_until - monotonic_, 0ns));
  // Not twice in a row, or one that is always late would never suspect anyone.
  if (beats_are_rare() && due_ < now.instant - pulse_ * 3 / 2 && now_ > woke_at_ + period_ * 2)
    woke_at_ = now_;
  monotonic_ = now.instant;
  due_ = kNever;
  follow_wall(now.wall.time_since_epoch() - now.instant.time_since_epoch());
}

Instant Clock::sleep_until(Instant due) {
  const double wait_ns = static_cast<double>((std::max(due, now_) - now_).count());
  // Never a moment short, or the step would find nothing due and sleep for no time at all.
  return due_ = monotonic_ + Duration(static_cast<int64_t>(wait_ns / pace_) +
                                      (wait_ns > 0 && pace_ < 1 ? kSlowestPace + 1 : 0));
}

void Clock::beat(Duration late) {
  // A hub is starved, and speakers are given up on, long before rare beats are a quarter late.
  const Duration harmless = strains_early() ? stagger() + pulse_ / 3 : period_ / 4;
  const Duration unit = strains_early() ? pulse_ * 2 : period_;
  const auto beyond_harmless = [&] { return std::max(strain_ - harmless, 0ns); };
  // One long pause counts for little, but lateness that lasts adds up fast.
  const Duration most = unit + (strains_early() ? beyond_harmless() : strain_) * 4;
  strain_ += (std::clamp(late, 0ns, most) - strain_) / 8;
  const double excess = beyond_harmless() / (unit * 1.0);
  pace_ = 1 / std::min<double>(1 + excess * 4, kSlowestPace);
}

void Clock::follow_wall(Duration base) {
  const Duration step = base - base_;
  if (abs(step) > kSmallestStep) {
    const bool cures = abs(correction_ - step) < abs(correction_) / 2;
    if (!cures && monotonic_ - wall_agreed_ < kBelieveStepAfter) return;
    base_ = base;
    if (cures || !samples_.empty()) correction_ -= step;
    proven_ = Duration::zero();
    samples_.clear();
  }
  wall_agreed_ = monotonic_;
}

WallTime Clock::last_beat() const {
  const auto phase = [](Duration since, Duration period) {
    return (since % period + period) % period;
  };
  const Duration epoch = layout_.shape().epoch;
  // Beats that fall just after those of the clock that is followed would find its time equally
  // stale at every look, and stay that far behind it. Looking a little sooner closes the distance.
  const Duration sooner = correction_ == Duration::zero() ? Duration::zero() : pulse_ / 8;
  Duration since = time() + head_start_ + lead_ + sooner - layout_.shape().genesis;
  // Counting from each tick keeps rounding from adding up.
  if (period_ < epoch) since = phase(since, epoch);
  return time() - phase(since, period_);
}

Duration Clock::head_start_left() const {
  const Duration left = layout_.tick_of(layout_.epoch_at(time()) + 1) - lead_ - time();
  return left <= head_start_ ? std::max(left, 0ns) : 0ns;
}

WallTime Clock::last_pulse() const {
  const WallTime beat = last_beat();
  return beat + std::min((time() - beat) / pulse_, period_ / pulse_ - 1) * pulse_;
}

void Clock::compare(ServerId other, WallTime theirs) {
  samples_[other] = {theirs - own_time(), now()};
}

void Clock::correct() {
  std::erase_if(samples_, [&](const auto& entry) { return now() - entry.second.taken > timeout_; });
  if (samples_.empty()) {
    // Late samples look like a clock that is ahead. With nobody left to say otherwise, a survivor
    // would stay behind for ever, so it keeps only what has stood for a while.
    correction_ = std::max(correction_, proven_);
    return;
  }
  const Duration before = correction_;
  follow_samples();
  if (!agrees(before, correction_)) changed_at_ = now();
  if (now() - changed_at_ > timeout_ * kTimeoutsToProve) proven_ = correction_;
}

// A sample is up to a pulse old when it is read, so closer than this is agreement.
bool Clock::agrees(Duration a, Duration b) const { return abs(a - b) <= pulse_ * 2; }

void Clock::follow_samples() {
  std::vector<Duration> votes{Duration::zero()};
  for (const auto& [server, sample] : samples_) votes.push_back(sample.ahead);
  std::sort(votes.begin(), votes.end());

  const Duration low = votes[(votes.size() - 1) / 2];
  const Duration high = votes[votes.size() / 2];
  // In a tie, keep a time that once had a majority. Failing that, late is safer than early.
  if (!agrees(low, high) && had_majority_ && agrees(correction_, high)) return;
  // After a stall the samples that waited are late too. Those who really are behind stay so.
  if (low > correction_ || agrees(low, correction_)) agreed_at_ = now();
  if (had_majority_ && now() - agreed_at_ < timeout_ * 2 && agreed_at_ != now()) return;
  had_majority_ |= agrees(low, high);
  if (agrees(low, Duration::zero())) {
    correction_ = Duration::zero();
  } else if (!agrees(low, correction_) || low > correction_) {
    correction_ = low;
  }
}

}  // namespace tenure::pod
