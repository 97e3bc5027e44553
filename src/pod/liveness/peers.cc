#include "pod/liveness/peers.h"

#include <algorithm>

namespace tenure::pod {
namespace {

// A process may ask everyone in the pod once, and after that this many in each pulse.
constexpr size_t kSweptPerPulse = 48;
// A longer step would outlast the time that it gives them to answer.
constexpr size_t kSweptAtOnce = 64;

}  // namespace

void Peers::subscribe(ServerId to, Scope scope) {
  Peer& peer = peers_[to.value];
  const Instant now = context_.now();
  const bool is_new = std::exchange(peer.scope, scope) != scope || peer.needed_until < now;
  subscribe_in_passing(to);
  if (is_new || now - peer.asked >= context_.clock.slowed(context_.beat_and(0.9))) ask(to);
}

void Peers::subscribe_in_passing(ServerId to) {
  peers_[to.value].needed_until = context_.now() + context_.pulses(1.5);
}

void Peers::signal(ServerId to, std::optional<Bytes> summary) {
  Peer& peer = peers_[to.value];
  const Instant now = context_.now();
  const bool subscribe = peer.needed_until >= now;
  if (subscribe) {
    if (now - peer.asked > context_.beat_and(3)) peer.unanswered_since = kNever;
    peer.unanswered_since = std::min(peer.unanswered_since, now);
    peer.asked = now;
  }
  Bytes message = encode(Item(Signal{subscribe ? std::optional(peer.scope) : std::nullopt,
                                     std::move(summary), context_.layout.map().version}));
  if (message.size() <= kMaxSignalBytes) return context_.network.signal(to, std::move(message));
  context_.network.send(to, std::move(message));
}

void Peers::on_summary(ServerId from) {
  peers_[from.value].heard = context_.now();
  peers_[from.value].unanswered_since = kNever;
}

bool Peers::answers(ServerId process) const {
  return context_.now() - peers_[process.value].heard < context_.beat_and(1);
}

void SweepBudget::pulse() {
  left_ = std::min<size_t>(left_, context_.layout.servers()) + kSweptPerPulse;
}

Instant SweepBudget::take(size_t processes) {
  const Instant now = context_.now();
  if (left_ < processes) return kNever;
  if (now >= next_batch_at_) in_batch_ = 0;
  if (context_.has_hub() && in_batch_ >= kSweptAtOnce) return next_batch_at_;
  if (in_batch_ == 0) next_batch_at_ = now + context_.pulses(0.25);
  in_batch_ += processes;
  left_ -= processes;
  return now;
}

}  // namespace tenure::pod
