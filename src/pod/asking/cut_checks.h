#pragma once

#include "pod/core/context.h"
#include "pod/core/membership.h"
#include "pod/liveness/prober.h"

namespace tenure::pod {

// Finds the leaders and fan-out caches that could not tell this process of a failover. Between two
// ticks their silence is normal, so a watch would not notice a cut until after the next. But a
// death brings failovers. So each of them is probed then.
class CutChecks {
 public:
  CutChecks(const Context& context, const Membership& membership, Prober& prober)
      : context_(context), membership_(membership), prober_(prober) {}

  bool expects_failovers() const {
    return context_.now() < membership_.death_heard_at() + context_.pace.refresh;
  }
  // At every step while failovers are expected. One that answers costs a probe for each burst of
  // deaths.
  void check(ServerId source) {
    if (membership_.health_of(source) == Health::kAlive && !prober_.answers(source) &&
        prober_.answered_at(source) < membership_.death_heard_at()) {
      prober_.probe(source);
    }
  }
  // It has ignored a probe, though its cell calls it alive.
  bool may_be_cut_off(ServerId source) const {
    return expects_failovers() && prober_.ignores(source) &&
           membership_.health_of(source) == Health::kAlive;
  }
  // When it will have ignored a second, unless it answers before.
  Instant cut_off_at(ServerId source) const {
    if (!may_be_cut_off(source)) return kNever;
    const Instant first_ignored = membership_.death_heard_at() + context_.pace.reply_wait;
    return std::max(prober_.ignores_since(source), first_ignored) + context_.pace.beat;
  }

 private:
  const Context& context_;
  const Membership& membership_;
  Prober& prober_;
};

}  // namespace tenure::pod
