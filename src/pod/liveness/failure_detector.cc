#include "pod/liveness/failure_detector.h"

#include "base/check.h"

namespace tenure::pod {

FailureDetector::FailureDetector(const Pace& pace, Instant now, Instant blind_since)
    : pace_(pace), began_(now), since_(blind_since), now_(now) {
  TENURE_CHECK(blind_since <= now);
  TENURE_CHECK(pace.overdue <= pace.suspicion && pace.suspicion <= pace.timeout);
}

void FailureDetector::see(Sight sight, Instant read_at, Instant now) {
  TENURE_CHECK(now_ <= now && read_at_ <= read_at && read_at <= now);
  now_ = now;
  read_at_ = read_at;
  if (std::exchange(sight_, sight) == sight) return;
  const Duration blind_for = now - since_;
  const bool is_rescuers_first_sight = since_ == began_;
  warm_up(blind_for, now);
  // It has only been attaching. The memories that carry the beats must have time to answer too.
  if (is_rescuers_first_sight && blind_for < pace_.suspicion) may_suspect_at_ = now + pace_.retry;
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

Instant FailureDetector::counted_until(Instant seen_until, Duration time_to_wake) const {
  if (seen_until >= woke_at_ + time_to_wake) return seen_until;
  return std::max(read_before_pauses_, seen_until - pace_.timeout);
}

Health FailureDetector::judge(const Evidence& evidence) const {
  if (evidence.has_exited) return Health::kExited;
  const auto by_silence = [&](Instant from, Instant until, bool may_condemn, Health death) {
    const bool is_timed_out = counted_until(until, pace_.timeout) - from >= pace_.timeout;
    if (is_timed_out && evidence.ignores_probes && may_condemn) return death;
    const bool is_late = counted_until(until, pace_.timeout / 2) - from >= pace_.suspicion;
    return is_late ? Health::kSuspect : Health::kAlive;
  };
  if (sight_ == Sight::kDark) {
    return by_silence(std::max(evidence.heard, since_), now_, true, Health::kUnreachable);
  }
  if (sight_ == Sight::kBlind || read_at_ < may_suspect_at_) return Health::kAlive;
  return by_silence(evidence.heard, read_at_, read_at_ >= may_condemn_at_, Health::kSilent);
}

// With no board to read, the others count as absent in the end, or nobody would act for them.
std::optional<Instant> FailureDetector::as_of() const {
  if (sight_ == Sight::kClear) {
    if (read_at_ < may_suspect_at_) return std::nullopt;
    return counted_until(read_at_, pace_.timeout / 2);
  }
  if (now_ - began_ < pace_.timeout) return std::nullopt;
  return std::max(read_at_, now_ - pace_.timeout);
}

Instant FailureDetector::next_read(Instant heard) const {
  const bool is_clear = sight_ == Sight::kClear;
  const Instant from = is_clear ? heard : std::max(heard, since_);
  const auto when = [&](Duration silence, Duration time_to_wake, Instant warm_at) {
    const Instant due = from + silence;
    return std::max(std::clamp(woke_at_ + time_to_wake, due, due + pace_.timeout),
                    is_clear ? warm_at : from);
  };
  for (const Instant moment : {when(pace_.suspicion, pace_.timeout / 2, may_suspect_at_),
                               when(pace_.timeout, pace_.timeout, may_condemn_at_)}) {
    if (moment > (is_clear ? read_at_ : now_)) return moment;
  }
  return kNever;
}

}  // namespace tenure::pod
