#include "pod/deciding/ticks.h"

#include <absl/container/inlined_vector.h>

#include "base/planted.h"
#include "pod/deciding/recovery.h"

namespace tenure::pod {
namespace {

constexpr Duration kMostSoundSkew = 500ms;

}  // namespace

void Ticks::note_settled() {
  settled_at_ = clock_.now();
  WallTime reached = time().value_or(reckoning());
  if (table_.is_decision()) reached = std::max(reached, layout_.tick_of(table_.settled()));
  reached_ = {clock_.monotonic(), reached};
}

WallTime Ticks::reckoning() const {
  return reached_ ? reached_->wall + (clock_.monotonic() - reached_->instant) : WallTime();
}

std::optional<WallTime> Ticks::time() const {
  if (planted(Bug::kSealByOwnClock)) return clock_.own_time();
  absl::InlinedVector<ServerId, kCellSize> memories;
  for (const consensus::Member& member : leader_.members()) memories.push_back(member.memory);
  const auto agreed = clock_.hosts().reached_by_majority(memories, clock_.monotonic());
  if (!agreed) return std::nullopt;
  const WallTime reckoned = std::min(reckoning(), clock_.time());
  // A smaller difference may be the drift of this machine's clock, which must not add up.
  return reckoned > *agreed + layout_.shape().epoch ? reckoned : *agreed;
}

Instant Ticks::overdue_at() const {
  if (table_.settled() == Epoch(0) || planted(Bug::kWaitForClocks)) return kNever;
  const Duration slow_epoch = layout_.shape().epoch * kSlowdownWhileAhead;
  if (table_.is_decision()) return settled_at_ + slow_epoch;
  // A recovery writes epochs off before their ticks. Those are waited for, unless the log was ahead
  // of time already.
  const auto now = time();
  const bool was_ahead =
      now && table_.last_loss() && was_ahead_of_time(layout_, *table_.last_loss(), *now);
  const Instant since = waits_.mark == table_.settled().value ? waits_.mark_since : settled_at_;
  return was_ahead ? since + slow_epoch * int64_t{kMaxTicksAhead} : kNever;
}

Epoch Ticks::current() const {
  const Epoch by_pace = table_.settled() + (clock_.now() >= overdue_at() ? 1 : 0);
  const auto now = time();
  return now ? std::max(layout_.epoch_at(*now), by_pace) : by_pace;
}

Epoch Ticks::furthest() const {
  // Epochs that were written off have not ticked, and a second loss could take all trace of them.
  if (table_.is_decision() || !table_.last_loss()) return current() + kMaxTicksAhead;
  const auto now = time();
  return (now ? layout_.epoch_at(*now) : table_.last_loss()->known_through) + kMaxTicksAhead;
}

bool Ticks::is_all_but_near(Epoch epoch) const {
  const WallTime latest = time().value_or(clock_.time()) + awaited_lag() + kMostSoundSkew;
  return epoch <= layout_.epoch_at(latest) + kMaxTicksAhead;
}

Duration Ticks::awaited_lag() const { return std::min(log_behind(), kLongestDelay); }

Instant Ticks::next() const {
  const auto now = time();
  if (!now) return overdue_at();
  const Duration left = layout_.tick_of(table_.settled() + 1) - *now;
  return std::min(clock_.from_monotonic(clock_.monotonic() + left), overdue_at());
}

Duration Ticks::log_ahead() const {
  const auto now = time();
  if (!now || !table_.is_decision()) return Duration::zero();
  return std::max(layout_.tick_of(table_.settled()) - *now, Duration::zero());
}

Duration Ticks::log_behind() const {
  const auto now = time();
  const bool is_held_back =
      now && log_ahead() == 0ns && clock_.time() - *now > layout_.shape().epoch;
  return is_held_back ? clock_.time() - *now : Duration::zero();
}

}  // namespace tenure::pod
