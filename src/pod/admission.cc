#include "pod/admission.h"

#include <algorithm>

#include "pod/calls.h"

namespace tenure::pod {
namespace {

// The share of an epoch by which a leader should be done with it. The rest is for the way to the
// watchers, and for a failover.
constexpr double kGoalShare = 0.5;
// A leader whose beat is later than some 0.4 timeouts is deposed, and a takeover is more work
// still.
constexpr double kBeatShare = 0.25;
constexpr double kMostGrowth = 1.5;
constexpr double kMostShrinkage = 0.5;
// Lateness rises faster than the load once the cores are full, so only some of the slack is used.
constexpr double kCaution = 0.25;

}  // namespace

Admission::Admission(const Layout& layout, const Tuning& tuning, const Clock& clock)
    : layout_(layout), tuning_(tuning), clock_(clock), allowance_(tuning.first_allowance) {}

void Admission::note_unfinished_epoch() {
  follow_clock();
  seals_late_ = std::max(seals_late_, clock_.time() - layout_.tick_of(current_));
}

void Admission::note_beat(Duration late) {
  follow_clock();
  beats_late_ = std::max(beats_late_, late);
}

Duration Admission::admit_read() const {
  return arrears_ > tuning_.timeout ? tuning_.timeout / 4 : Duration::zero();
}

Duration Admission::admit_proposals(Epoch epoch, size_t weight) {
  if (const Duration wait = admit_read(); wait > 0ns) return wait;
  follow_clock();
  size_t& admitted = admitted_[std::clamp(epoch, current_, current_ + kMaxTicksAhead)];
  const Duration into = std::max(clock_.time() - layout_.tick_of(current_), 0ns);
  // A flood must not be let in all at once while a heavy epoch is being sealed, and before it is
  // known how long that takes.
  const bool paced = epoch > current_ && into < goal() && admitted_[current_] > allowance_ / 2;
  if (paced && admitted >= std::max<size_t>(allowance_ * kGoalShare, kLeastAllowance)) {
    return goal() - into;
  }
  if (admitted >= next_allowance()) return std::max<Duration>(layout_.shape().epoch - into, 1ms);
  admitted += weight;
  return Duration::zero();
}

void Admission::follow_clock() {
  const Epoch current = layout_.epoch_at(clock_.time());
  if (current == current_) return;
  allowance_ = next_allowance();
  current_ = current;
  seals_late_ = beats_late_ = {};
  admitted_.erase(admitted_.begin(), admitted_.lower_bound(current));
}

Duration Admission::goal() const {
  return std::chrono::duration_cast<Duration>(layout_.shape().epoch * kGoalShare);
}

size_t Admission::next_allowance() const {
  const auto found = admitted_.find(current_);
  const size_t load = found == admitted_.end() ? 0 : found->second;
  const double speed = std::min(goal() / (seals_late_ + 1.0ns),
                                tuning_.timeout * kBeatShare / (beats_late_ + 1.0ns));
  const bool is_light = load < kLeastAllowance;
  if (speed < 1 && !is_light) {
    // One late epoch may be a failover's doing, and need not touch a load that had room to spare.
    const double base = std::min<double>(allowance_, load * kMostGrowth);
    return std::max<size_t>(base * std::max(speed, kMostShrinkage), kLeastAllowance);
  }
  const double growth = std::clamp(1 + (speed - 1) * kCaution, 1.0, kMostGrowth);
  // What is not used is not proven.
  return std::min<size_t>(allowance_ * growth, std::max(tuning_.first_allowance, load * 2));
}

}  // namespace tenure::pod
