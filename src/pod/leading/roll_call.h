#pragma once

#include "pod/core/context.h"

namespace tenure::pod {

// When a leader may seal: after the tick, once every process has beaten at it or has timed out, and
// in any case soon enough not to miss the epoch (journal/roll-call.md). Its term starts now.
class RollCall {
 public:
  explicit RollCall(const Context& context) : context_(context), opened_(context.now()) {}

  // The newest epoch that may be sealed now. If none may, one that is no later than `settled`.
  Epoch sealable_epoch(Epoch settled) const;
  // When that may have changed, even if there is no news of who is alive.
  Instant next_chance(Epoch settled) const;

 private:
  // Until then, proposals that the last leader held are on their way here.
  Instant ready_at() const { return opened_ + context_.cadence.lead(); }
  Instant end_of(Epoch epoch) const;
  Instant packed_end_of(Epoch epoch) const;

  const Context& context_;
  Instant opened_;
};

}  // namespace tenure::pod
