#pragma once

#include "pod/core/context.h"
#include "pod/core/membership.h"

namespace tenure::pod {

// How long a new leader holds a seal that is due.
//
// Proposals lie only in a leader's RAM, so their servers have to send them again to a new one. It
// gives all of them a round trip for that. A server that is in doubt may be a late sender, so the
// new leader also waits until none is, for the timeout at most.
class SealHold {
 public:
  SealHold(const Context& context, const Membership& membership)
      : context_(context), membership_(membership) {}

  // At least once a beat. Returns from when that epoch may be sealed, by what is known now.
  Instant review(Epoch epoch);
  // A failover takes an instance too, but a dead primary's shards wait for no late sender.
  // If several epochs are due it waits longer, since it would be dated back to the first of them.
  bool holds_failovers(uint64_t epochs_due) const {
    const Pace& pace = context_.pace;
    return context_.now() < began_ + (epochs_due > 1 ? pace.reply_wait : pace.rerouting);
  }

 private:
  const Context& context_;
  const Membership& membership_;
  const Instant began_ = context_.now();
  Instant all_sent_by_ = began_ + context_.pace.reply_wait;
};

}  // namespace tenure::pod
