#include "pod/liveness/prober.h"

#include "base/check.h"
#include "base/random.h"

namespace tenure::pod {
namespace {

constexpr uint32_t kMostProbesInBeat = 256;
// One that has long been silent is probed in one beat of so many, and so a cell gets one in each.
constexpr uint64_t kBackOffBeats = 8;
// If that came to more probes in a beat than this, they are further apart. When a whole pod seems
// silent the network may be congested, and a thousand processes would keep it so.
constexpr uint64_t kMostProbesOfLongSilent = 8;
constexpr uint64_t kMostProbesOfLongSilentIfCongested = 2;
// Any that is silent backs off once a beat has had so many, or those not yet probed would get none.
constexpr uint32_t kProbesBeforeBackOff = kMostProbesInBeat / 4;
// After so many turns without a probe, what was found is forgotten.
constexpr int kBackOffsRemembered = 4;
// A probe is given so many round trips. One that is slow is forgotten by an eighth in each beat.
constexpr int kRoundTripsToWait = 2;
constexpr int kBeatsToForgetRoundTrip = 8;

}  // namespace

Prober::Prober(const Layout& layout, const Pace& pace, const Clock& clock, ServerId self)
    : layout_(layout),
      pace_(pace),
      clock_(clock),
      self_(self),
      peers_(layout.servers()),
      back_off_beats_(kBackOffBeats) {}

void Prober::beat() {
  ++beat_;
  slowest_round_trip_ -= slowest_round_trip_ / kBeatsToForgetRoundTrip;
  sent_in_beat_ = 0;
  const uint64_t most =
      is_congested_ ? kMostProbesOfLongSilentIfCongested : kMostProbesOfLongSilent;
  back_off_beats_ =
      std::max({kBackOffBeats, back_off_beats_ - 1, std::exchange(long_silent_in_beat_, 0) / most});
}

void Prober::probe(ServerId process) {
  TENURE_CHECK(process.value < peers_.size() && sent_in_beat_ <= kMostProbesInBeat);
  Peer& peer = peers_[process.value];
  if (process == self_ || peer.wanted_in == beat_ || sent_in_beat_ == kMostProbesInBeat) return;
  peer.wanted_in = beat_;
  const Instant now = clock_.now();
  if (!ignores(process) && peer.ignores) forgive(process);
  const bool is_long_silent =
      peer.ignores && (is_congested_ || now - peer.deadline > pace_.timeout);
  const bool backs_off = is_long_silent || (peer.ignores && sent_in_beat_ >= kProbesBeforeBackOff);
  long_silent_in_beat_ += is_long_silent;
  if (backs_off && (beat_ + mix(process.value)) % back_off_beats_ != 0) return;
  if (is_congested_ && now - peer.answered_at < pace_.suspicion - pace_.overdue) return;

  peer.probed_at = now;
  ++sent_in_beat_;
  due_.push_back(process);
  if (peer.deadline != kNever) return;
  peer.asked_at = now;
  const Duration wait = std::max(pace_.reply_wait, slowest_round_trip_ * kRoundTripsToWait);
  // One that answers at every beat ignores nothing, however long the way is.
  peer.deadline = std::max(now + wait, peer.answered_at + pace_.overdue);
  deadlines_.emplace(peer.deadline, process);
}

void Prober::on_reply(ServerId from) {
  Peer& peer = peers_[from.value];
  if (!answers(from)) {
    ++version_;
    peer.answers_since = clock_.now();
  }
  if (clock_.now() >= peer.answers_since + pace_.forgiving) steady_at_ = clock_.now();
  // A reply from one that was paused must not put off a verdict, so it counts only up to a limit.
  if (peer.deadline != kNever) {
    slowest_round_trip_ =
        std::max(slowest_round_trip_, std::min(clock_.now() - peer.asked_at, pace_.tolerance));
  }
  forgive(from);
  peer.answered_at = clock_.now();
}

void Prober::forgive(ServerId process) {
  Peer& peer = peers_[process.value];
  deadlines_.erase({std::exchange(peer.deadline, kNever), process});
  peer.ignores = false;
}

Instant Prober::advance() {
  while (!deadlines_.empty() && deadlines_.begin()->first <= clock_.now()) {
    peers_[deadlines_.extract(deadlines_.begin()).value().second.value].ignores = true;
    ++version_;
  }
  return deadlines_.empty() ? kNever : deadlines_.begin()->first;
}

bool Prober::answers(ServerId process) const {
  const Peer& peer = peers_[process.value];
  return process == self_ || (!peer.ignores && clock_.now() - peer.answered_at < pace_.suspicion);
}

// With a long timeout, a probe's deadline may be further off than a finding is remembered.
bool Prober::ignores(ServerId process) const {
  const Peer& peer = peers_[process.value];
  return peer.ignores && clock_.now() - std::max(peer.probed_at, peer.deadline) <=
                             pace_.beat * static_cast<int>(back_off_beats_) * kBackOffsRemembered;
}

}  // namespace tenure::pod
