#include "pod/core/admission.h"

#include <algorithm>

namespace tenure::pod {
namespace {

// The share of an epoch by which a leader should be done with it. The rest is for the way to the
// watchers, and for a failover.
constexpr double kGoalShare = 0.4;
// A leader whose beat is some 0.4 timeouts late is deposed, and a takeover is more work still.
constexpr double kBeatShare = 0.25;
constexpr double kSlackEnds = 0.75;
constexpr double kMostGrowth = 1.5;
constexpr double kMostShrinkage = 0.5;
// One seal may take three quarters of an epoch before a load that had room to spare is trimmed.
constexpr double kRoomForOneFailover = 0.75 / kGoalShare;
// Lateness rises faster than the load once the cores are full, so only some of the slack is used.
constexpr double kCaution = 0.25;

constexpr size_t kReadsPerProposal = 4;
constexpr size_t kExtraCostAtOnce = 2;
// Of one request, no more than this is held against a client that sends one large call at a time.
constexpr size_t kMostCounted = 1024;
// The modest callers of each role may go beyond the quotas by this share of the least one.
constexpr double kModestShare = 0.25;
// So many take a leader about 10 ms, which is less than lies between a suspicion and its verdict.
constexpr size_t kEnoughGrowthsInHand = 2048;
// A slow disk makes seals late too, and sets must still grow.
constexpr size_t kEnoughGrowthsInLateEpoch = 4096;
// A longer timeout does not make a fault more work.
constexpr Duration kLongestLullInFault = 125ms;

}  // namespace

Admission::Admission(const Layout& layout, const Tuning& tuning, const Clock& clock)
    : layout_(layout),
      tuning_(tuning),
      clock_(clock),
      proposals_{tuning.least_quota, tuning.first_quota},
      reads_{tuning.least_quota * kReadsPerProposal, tuning.first_quota * kReadsPerProposal} {}

void Admission::note_unfinished_epoch() {
  follow_clock();
  seals_late_ = std::max(seals_late_, since_tick());
}

void Admission::note_beat(Duration late) {
  follow_clock();
  beats_late_ = std::max(beats_late_, late);
}

Duration Admission::admit_call() const {
  return queue_delay_ > tuning_.timeout ? tuning_.timeout / 4 : Duration::zero();
}

Duration Admission::admit_proposals(Epoch epoch, size_t weight) {
  follow_clock();
  return admit(proposals_, std::clamp(epoch, current_, current_ + kMaxTicksAhead), weight);
}

// This and the next are work for the time before the next tick, whichever epoch they name.
Duration Admission::admit_at_once(size_t weight) {
  follow_clock();
  return admit(proposals_, current_ + 1,
               weight + std::min(weight, kMostCounted) * kExtraCostAtOnce);
}

Duration Admission::admit_reads(size_t weight) {
  follow_clock();
  return admit(reads_, current_ + 1, std::min(weight, kMostCounted));
}

bool Admission::admit_modest(Modesty modesty, size_t weight) {
  follow_clock();
  size_t& used = modest_used_[modesty];
  if (used >= proposals_.least * kModestShare) return false;
  used += weight;
  return true;
}

bool Admission::admit_growths(GroupId group, size_t sets) {
  // Such a group is waiting for its memories and not for the thread, or has another leader.
  std::erase_if(growths_, [&](const auto& one) {
    return one.second.last_taken <= clock_.now() - tuning_.timeout;
  });
  size_t in_hand = 0;
  for (const auto& [any, growths] : growths_) in_hand += growths.sets;
  follow_clock();
  const bool is_late = std::max(seals_late_, seals_were_late_) > goal();
  if (is_in_fault() || in_hand >= kEnoughGrowthsInHand ||
      (is_late && growths_since_tick_ >= kEnoughGrowthsInLateEpoch)) {
    return false;
  }
  growths_since_tick_ += sets;
  Growths& own = growths_[group];
  own = {own.sets + sets, clock_.now()};
  return true;
}

void Admission::note_growths_answered(GroupId group, size_t sets) {
  if (sets == 0) return;
  const auto own = growths_.find(group);
  if (own != growths_.end()) own->second.sets -= std::min(own->second.sets, sets);
}

bool Admission::has_slack() const {
  const Duration busy = std::min(std::max(seals_late_, seals_were_late_), goal());
  return !is_in_fault() && clock_.now() > rushed_at_ + tuning_.heartbeat && since_tick() > busy &&
         since_tick() < layout_.shape().epoch * kSlackEnds;
}

bool Admission::is_short_of_time() const {
  return is_in_fault() || std::max(beats_late_, beats_were_late_) > tuning_.heartbeat;
}

void Admission::note_deciding(GroupId group) {
  deciding_[group] = clock_.now();
  note_rush();
}

void Admission::note_rush() {
  rushed_at_ = clock_.now();
  if (is_in_fault() && has_fault_a_death_) prolong_fault();
}

void Admission::note_death() {
  prolong_fault();
  has_fault_a_death_ = true;
}

// It is a leaky bucket: each moment of a fault is repaid by itself and by one moment of calm.
void Admission::prolong_fault() {
  const Instant now = clock_.now();
  has_fault_a_death_ &= is_in_fault();
  fault_ends_ = std::max(fault_ends_, now);
  faults_repaid_at_ = std::max(faults_repaid_at_, now);
  const Duration lull = std::min(tuning_.timeout, kLongestLullInFault);
  const Duration more =
      std::min(now + lull - fault_ends_, (now + tuning_.patience - faults_repaid_at_) / 2);
  fault_ends_ += more;
  faults_repaid_at_ += more * 2;
}

bool Admission::is_any_deciding() const {
  return std::ranges::any_of(
      deciding_, [&](const auto& one) { return one.second > clock_.now() - tuning_.timeout; });
}

bool Admission::holds_reads() const {
  return is_rescuing_ && (clock_.now() < rushed_at_ + tuning_.heartbeat || is_any_deciding());
}

Duration Admission::admit(Quota& quota, Epoch epoch, size_t weight) {
  if (const Duration wait = admit_call(); wait > 0ns) return wait;
  size_t& used = quota.used[epoch];
  const Duration into = since_tick();
  // A flood must not be let in all at once while a heavy epoch is being sealed, and before it is
  // known how long that takes.
  const bool paced =
      epoch > current_ && into < goal() && quota.used_in(current_) > quota.current / 2;
  if (paced && used >= std::max<size_t>(quota.current * kGoalShare, quota.least)) {
    return goal() - into;
  }
  if (used >= next(quota)) return std::max<Duration>(layout_.shape().epoch - into, 1ms);
  used += weight;
  return Duration::zero();
}

void Admission::follow_clock() {
  const Epoch current = layout_.epoch_at(clock_.time());
  if (current == current_) return;
  for (Quota* quota : {&proposals_, &reads_}) {
    quota->current = next(*quota);
    quota->used.erase(quota->used.begin(), quota->used.lower_bound(current));
  }
  current_ = current;
  modest_used_.clear();
  growths_since_tick_ = 0;
  seals_were_late_ = std::exchange(seals_late_, {});
  beats_were_late_ = std::exchange(beats_late_, {});
}

Duration Admission::since_tick() const {
  return std::max(clock_.time() - layout_.tick_of(current_), 0ns);
}

Duration Admission::goal() const {
  return std::chrono::duration_cast<Duration>(layout_.shape().epoch * kGoalShare);
}

size_t Admission::next(const Quota& quota) const {
  const size_t load = quota.used_in(current_);
  const double speed = std::min(goal() / (seals_late_ + 1.0ns),
                                tuning_.timeout * kBeatShare / (beats_late_ + 1.0ns));
  if (speed < 1 && load >= quota.least) {
    // One late epoch may be a failover's doing, and need not touch a load that had room to spare.
    const double base = std::min<double>(quota.current, load * kRoomForOneFailover);
    return std::max<size_t>(base * std::max(speed, kMostShrinkage), quota.least);
  }
  const double growth = std::clamp(1 + (speed - 1) * kCaution, 1.0, kMostGrowth);
  // What is not used is not proven.
  return std::min<size_t>(quota.current * growth, std::max(quota.first, load * 2));
}

size_t Admission::Quota::used_in(Epoch epoch) const {
  const auto found = used.find(epoch);
  return found == used.end() ? 0 : found->second;
}

}  // namespace tenure::pod
