#include "pod/liveness/failure_detector.h"

#include <cmath>

#include "base/check.h"

namespace tenure::pod {
namespace {

constexpr double kMostFalseAlarms = 4;
constexpr double kRestartsPerFalseAlarm = 16;

}  // namespace

FailureDetector::FailureDetector(const Pace& pace, Instant now, Instant blind_since)
    : pace_(pace), began_(now), since_(blind_since), now_(now) {
  TENURE_CHECK(blind_since <= now);
  TENURE_CHECK(pace.overdue <= pace.suspicion && pace.suspicion <= pace.timeout);
}

void FailureDetector::see(Sight sight, Instant read_at, Instant now) {
  TENURE_CHECK(now_ <= now && read_at_ <= read_at && read_at <= now);
  now_ = now;
  read_at_ = read_at;
  timeout_ = std::chrono::round<Duration>(pace_.timeout * std::max(false_alarms(now), 1.0));
  if (std::exchange(sight_, sight) == sight) return;
  const Duration blind_for = now - since_;
  const bool is_rescuers_first_sight = since_ == began_;
  warm_up(blind_for, now);
  // It has only been attaching, and each pulse that it now reads tells its own age. Memories that
  // have kept it waiting for longer may just have started, with empty boards.
  if (is_rescuers_first_sight && blind_for < pace_.timeout)
    may_suspect_at_ = may_condemn_at_ = began_;
}

void FailureDetector::warm_up(Duration blind_for, Instant now) {
  const Duration length = std::clamp(blind_for, pace_.overdue, pace_.timeout);
  since_ = now;
  may_suspect_at_ = now + length / 2;
  may_condemn_at_ = now + length;
}

void FailureDetector::note_pause(Duration length, Instant now) {
  if (length < pace_.suspicion) return;
  if (now >= woke_at_ + pace_.timeout) read_before_pauses_ = read_at_;
  woke_at_ = now;
}

// Those of one stall count as one.
void FailureDetector::note_false_alarm(Instant now) {
  if (now < false_alarm_at_ + timeout_) return;
  false_alarm_at_ = now;
  count_false_alarms(1, now);
}

void FailureDetector::note_restart(Instant now) {
  count_false_alarms(1 / kRestartsPerFalseAlarm, now);
}

void FailureDetector::count_false_alarms(double more, Instant now) {
  false_alarms_ = std::min(false_alarms(now) + more, kMostFalseAlarms);
  counted_at_ = now;
}

double FailureDetector::false_alarms(Instant now) const {
  if (false_alarms_ == 0) return 0;
  return false_alarms_ * std::exp(-in_us(now - counted_at_) / in_us(pace_.forgiving));
}

Instant FailureDetector::counted_until(Instant seen_until, Duration time_to_wake) const {
  if (seen_until >= woke_at_ + time_to_wake) return seen_until;
  return std::max(read_before_pauses_, seen_until - pace_.timeout);
}

Health FailureDetector::judge(const Evidence& evidence) const {
  if (evidence.has_exited) return Health::kExited;
  const auto by_silence = [&](Instant from, Instant until, bool may_condemn, Health death) {
    const bool is_timed_out = counted_until(until, pace_.timeout) - from >= timeout_;
    if (is_timed_out && evidence.ignores_probes && may_condemn) return death;
    const bool is_late = counted_until(until, pace_.time_to_wake) - from >= pace_.suspicion;
    return is_late ? Health::kSuspect : Health::kAlive;
  };
  if (sight_ == Sight::kDark) {
    return by_silence(std::max(evidence.heard, since_), now_, true, Health::kUnreachable);
  }
  if (sight_ == Sight::kLate) {
    const bool is_timed_out = next_read(evidence.heard) == kNever;
    return is_timed_out && evidence.ignores_probes ? Health::kSilent : Health::kAlive;
  }
  if (sight_ == Sight::kBlind || read_at_ < may_suspect_at_) return Health::kAlive;
  return by_silence(evidence.heard, read_at_, read_at_ >= may_condemn_at_, Health::kSilent);
}

// With no board to read, the others count as absent in the end, or nobody would act for them.
std::optional<Instant> FailureDetector::as_of() const {
  if (sight_ == Sight::kClear) {
    if (read_at_ < may_suspect_at_) return std::nullopt;
    return counted_until(read_at_, pace_.time_to_wake);
  }
  if (now_ - began_ < pace_.timeout) return std::nullopt;
  return std::max(read_at_, now_ - pace_.timeout);
}

Instant FailureDetector::next_read(Instant heard) const {
  if (sight_ == Sight::kLate) {
    const Instant due = std::max({heard, since_, woke_at_}) + pace_.hung;
    return due > read_at_ ? due : kNever;
  }
  const bool is_clear = sight_ == Sight::kClear;
  const Instant from = is_clear ? heard : std::max(heard, since_);
  const auto when = [&](Duration silence, Duration time_to_wake, Instant warm_at) {
    const Instant due = from + silence;
    return std::max(std::clamp(woke_at_ + time_to_wake, due, due + pace_.timeout),
                    is_clear ? warm_at : from);
  };
  for (const Instant moment : {when(pace_.suspicion, pace_.time_to_wake, may_suspect_at_),
                               when(timeout_, pace_.timeout, may_condemn_at_)}) {
    if (moment > (is_clear ? read_at_ : now_)) return moment;
  }
  return kNever;
}

}  // namespace tenure::pod
