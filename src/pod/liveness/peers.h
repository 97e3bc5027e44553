#pragma once

#include "pod/core/context.h"
#include "pod/core/messages.h"

namespace tenure::pod {

// A process's signals to other processes: its subscriptions to their summaries, and which of them
// answer.
class Peers {
 public:
  explicit Peers(Context& context) : context_(context) { rearrange(); }
  void rearrange() { peers_.resize(context_.layout.servers()); }

  // Once a pulse, for as long as its summaries are needed.
  void subscribe(ServerId to, Scope scope);
  // Only with the next signal that goes there anyway.
  void subscribe_in_passing(ServerId to);
  // These also renew any subscription.
  void ask(ServerId to) { signal(to, std::nullopt); }
  void tell(ServerId to, Bytes summary) { signal(to, std::move(summary)); }

  // But for a new speaker's first, summaries go only to those who have lately asked. So one shows
  // that both directions work.
  void on_summary(ServerId from);
  bool answers(ServerId process) const;
  // It no longer answers, until its next summary.
  void give_up_on(ServerId process) { peers_[process.value].heard = kLongAgo; }
  // Whether it has been asked before this moment, and has not answered since.
  bool has_ignored_us_since(ServerId process, Instant then) const {
    return peers_[process.value].unanswered_since <= then;
  }

 private:
  struct Peer {
    Instant heard = kLongAgo;
    Instant asked = kLongAgo;
    Instant unanswered_since = kNever;
    Instant needed_until = kLongAgo;
    Scope scope = Scope::kCell;  // Of the last subscription.
  };

  void signal(ServerId to, std::optional<Bytes> summary);

  Context& context_;
  std::vector<Peer> peers_;
};

// How many processes may be asked in sweeps. Without a limit, a pod that is short of CPU finds its
// cells silent, and spends what CPU it has on asking them.
class SweepBudget {
 public:
  explicit SweepBudget(const Context& context)
      : context_(context), left_(context.layout.servers()) {}

  void pulse();
  // Now, or else when to try again. Never: not in this pulse.
  Instant take(size_t processes);

 private:
  const Context& context_;
  size_t left_;
  size_t in_batch_ = 0;
  Instant next_batch_at_ = kLongAgo;
};

}  // namespace tenure::pod
