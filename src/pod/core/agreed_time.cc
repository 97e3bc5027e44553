#include "pod/core/agreed_time.h"

#include <algorithm>
#include <vector>

namespace tenure::pod {
namespace {

using std::chrono::abs;

// A step of the wall clock is more often a fault than a cure, so it must last to be believed.
constexpr Duration kBelieveStepAfter = 60s;
constexpr Duration kSmallestStep = 500us;
constexpr int kTimeoutsToProve = 16;

Duration base_of(Now now) { return now.wall.time_since_epoch() - now.instant.time_since_epoch(); }

}  // namespace

AgreedTime::AgreedTime(Duration pulse, Duration timeout, Now now)
    : pulse_(pulse),
      timeout_(timeout),
      monotonic_(now.instant),
      base_(base_of(now)),
      wall_agreed_(now.instant) {}

void AgreedTime::begin_step(Now now) {
  monotonic_ = now.instant;
  const Duration base = base_of(now);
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

void AgreedTime::compare(ServerId other, WallTime theirs, Instant now) {
  samples_[other] = {theirs - own_time(), now};
}

void AgreedTime::correct(Instant now) {
  std::erase_if(samples_, [&](const auto& entry) { return now - entry.second.taken > timeout_; });
  if (samples_.empty()) {
    // Late samples look like a clock that is ahead. With nobody left to say otherwise, a survivor
    // would stay behind for ever, so it keeps only what has stood for a while.
    correction_ = std::max(correction_, proven_);
    return;
  }
  const Duration before = correction_;
  follow_samples(now);
  if (!agrees(before, correction_)) changed_at_ = now;
  if (now - changed_at_ > timeout_ * kTimeoutsToProve) proven_ = correction_;
}

// A sample is up to a pulse old when it is read, so closer than this is agreement.
bool AgreedTime::agrees(Duration a, Duration b) const { return abs(a - b) <= pulse_ * 2; }

void AgreedTime::follow_samples(Instant now) {
  std::vector<Duration> votes{Duration::zero()};
  for (const auto& [server, sample] : samples_) votes.push_back(sample.ahead);
  std::sort(votes.begin(), votes.end());

  const Duration low = votes[(votes.size() - 1) / 2];
  const Duration high = votes[votes.size() / 2];
  // In a tie, keep a time that once had a majority. Failing that, late is safer than early.
  if (!agrees(low, high) && had_majority_ && agrees(correction_, high)) return;
  // After a stall the samples that waited are late too. Those who really are behind stay so.
  if (low > correction_ || agrees(low, correction_)) agreed_at_ = now;
  if (had_majority_ && now - agreed_at_ < timeout_ * 2 && agreed_at_ != now) return;
  had_majority_ |= agrees(low, high);
  if (agrees(low, Duration::zero())) {
    correction_ = Duration::zero();
  } else if (!agrees(low, correction_) || low > correction_) {
    correction_ = low;
  }
}

}  // namespace tenure::pod
