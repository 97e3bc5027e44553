#include "pod/liveness/prober.h"

#include "base/check.h"
#include "base/random.h"

namespace tenure::pod {
namespace {

// One step must not take too long.
constexpr uint32_t kMostProbesInBeat = 256;
// One that has long been silent is probed in one beat of so many, and so a cell gets one in each.
constexpr uint64_t kBackOffBeats = 8;
// After so many beats in which nobody has wanted a probe, what was found is forgotten.
constexpr int kBeatsRemembered = 32;
// That takes so many times as long while packets wait, or a scan of the ring would never end.
constexpr int kSlowerForgetting = 16;
// A probe is given so many round trips. One that is slow is forgotten by an eighth in each beat.
constexpr int kRoundTripsToWait = 2;
constexpr int kBeatsToForgetRoundTrip = 8;

}  // namespace

Prober::Prober(const Layout& layout, const Pace& pace, const Clock& clock,
               PacketScheduler& scheduler, ServerId self)
    : layout_(layout),
      pace_(pace),
      clock_(clock),
      scheduler_(scheduler),
      self_(self),
      peers_(layout.servers()) {}

void Prober::beat() {
  ++beat_;
  slowest_round_trip_ -= slowest_round_trip_ / kBeatsToForgetRoundTrip;
  sent_in_beat_ = 0;
  const Duration passed = clock_.now() - std::exchange(beat_at_, clock_.now());
  if (scheduler_.has_waiting()) unforgotten_ += passed - passed / kSlowerForgetting;
}

void Prober::probe_for_verdict(ServerId process, Instant heard) {
  Peer& peer = peers_.at(process.value);
  const bool has_paused =
      std::exchange(peer.judged_at, clock_.now()) < clock_.now() - pace_.timeout;
  if (has_paused || heard > peer.heard) peer.probes_for_verdict = 0;
  peer.heard = std::max(peer.heard, heard);
  ask(process, true);
}

void Prober::ask(ServerId process, bool is_for_verdict) {
  using Urgency = PacketScheduler::Urgency;
  TENURE_CHECK(process.value < peers_.size() && sent_in_beat_ <= kMostProbesInBeat);
  if (process == self_) return;
  Peer& peer = peers_[process.value];
  const Instant now = clock_.now();
  if (!ignores(process) && peer.ignores) forgive(process);
  if (std::exchange(peer.wanted_at, now) < now - pace_.timeout) {
    peer.wanted_since = now;
    peer.round_trip = 0ns;
  }
  peer.unforgotten = unforgotten_;
  if (peer.probed_in == beat_) return;

  const Urgency urgency = urgency_of(peer, is_for_verdict);
  const bool is_long_silent = peer.ignores && now - peer.deadline > pace_.timeout;
  const bool is_due = !is_long_silent || urgency == Urgency::kForVerdict || peer.waits_for_turn ||
                      (beat_ + mix(process.value)) % kBackOffBeats == 0;
  if (is_due && sent_in_beat_ < kMostProbesInBeat &&
      scheduler_.may_send({PacketScheduler::Errand::kProbe, process.value}, urgency)) {
    return send(process, peer);
  }
  peer.waits_for_turn = is_due;
  peer.left_out_at = now;
  if (is_due) peer.waited_at = now;
}

// First asks are those of the first timeout in which a process is wanted, until it answers.
PacketScheduler::Urgency Prober::urgency_of(const Peer& peer, bool is_for_verdict) const {
  using enum PacketScheduler::Urgency;
  // No verdict waits for the probes of one that keeps answering, as on a slow network.
  const bool is_answering =
      !peer.ignores && peer.answered_at >= peer.wanted_since &&
      (peer.deadline != kNever || peer.answered_at > clock_.now() - pace_.timeout);
  if (is_for_verdict && !is_answering && peer.probes_for_verdict < pace_.probes_before_verdict)
    return kForVerdict;
  const bool is_new =
      clock_.now() - peer.wanted_since <= pace_.timeout || peer.probed_at < peer.wanted_since;
  return is_new && peer.answered_at < peer.wanted_since ? kFirst : kRepeat;
}

void Prober::send(ServerId process, Peer& peer) {
  const Instant now = clock_.now();
  peer.probed_in = beat_;
  peer.waits_for_turn = false;
  peer.probes_for_verdict += now - peer.judged_at < pace_.overdue;
  peer.probed_at = now;
  ++sent_in_beat_;
  due_.push_back(process);
  if (peer.deadline != kNever) return;
  peer.asked_at = now;
  // One that answers at every beat ignores nothing, however long the way is. Nor does one that
  // cannot, because its probes have to wait.
  const Duration round_trip =
      std::max(slowest_round_trip_, has_waited(peer) ? peer.round_trip : 0ns);
  const Duration wait = std::max(pace_.reply_wait, round_trip * kRoundTripsToWait);
  peer.deadline = std::max(now + wait, peer.answered_at + pace_.overdue);
  deadlines_.emplace(peer.deadline, process);
}

void Prober::on_reply(ServerId from) {
  Peer& peer = peers_[from.value];
  if (!answers(from)) ++version_;
  // A reply from one that was paused must not put off a verdict, so it counts only up to a limit.
  if (peer.deadline != kNever) {
    peer.round_trip =
        std::max(peer.round_trip, std::min(clock_.now() - peer.asked_at, pace_.operation));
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
  peer.left_out_at = kLongAgo;
  peer.probes_for_verdict = 0;
}

Instant Prober::advance() {
  while (!deadlines_.empty() && deadlines_.begin()->first <= clock_.now()) {
    peers_[deadlines_.extract(deadlines_.begin()).value().second.value].ignores = true;
    ++version_;
  }
  return deadlines_.empty() ? kNever : deadlines_.begin()->first;
}

bool Prober::has_waited(const Peer& peer) const {
  return peer.waited_at > peer.probed_at - pace_.overdue && peer.waited_at >= peer.wanted_since;
}

bool Prober::answers(ServerId process) const {
  const Peer& peer = peers_[process.value];
  const bool is_unasked = has_waited(peer) && peer.answered_at >= peer.wanted_since;
  const Instant as_of = is_unasked ? peer.wanted_at : peer.answered_at;
  return process == self_ || (!peer.ignores && clock_.now() - as_of < pace_.suspicion);
}

// With a long timeout, a probe's deadline may be further off than a finding is remembered.
bool Prober::ignores(ServerId process) const {
  const Peer& peer = peers_[process.value];
  const Duration remembered = pace_.beat * kBeatsRemembered + (unforgotten_ - peer.unforgotten);
  return peer.ignores && clock_.now() - std::max(peer.wanted_at, peer.deadline) <= remembered;
}

bool Prober::has_had_its_probes(ServerId process) const {
  const Peer& peer = peers_[process.value];
  // The probe of this beat has had no time for its answer.
  const int64_t ignored = peer.probes_for_verdict - (peer.probed_in == beat_ ? 1 : 0);
  // A probe that has had to wait may be given several timeouts, but not by a judge.
  const bool is_overdue = peer.deadline != kNever &&
                          peer.wanted_at > clock_.now() - pace_.overdue &&
                          peer.asked_at <= clock_.now() - pace_.timeout;
  return (ignores(process) || is_overdue) && (peer.left_out_at < clock_.now() - pace_.timeout ||
                                              ignored >= pace_.probes_before_verdict);
}

}  // namespace tenure::pod
