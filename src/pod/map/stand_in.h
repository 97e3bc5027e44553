#pragma once

#include "pod/delivery/batcher.h"
#include "pod/liveness/ring.h"

namespace tenure::pod {

// To find a fault of the map's log and mend it takes a few seconds. While no reconciler lasts that
// long, the first few live processes look after the log too, and tell it what they see.
class StandIn {
 public:
  StandIn(const Context& context, const Membership& membership, const Ring& ring, Batcher& batcher)
      : context_(context), membership_(membership), ring_(ring), batcher_(batcher) {}

  // Returns whether this process stands in. `seen` is by its own last look.
  bool beat(const std::optional<MapStatus>& seen);

  void take(MapStatus seen) { report_ = {std::move(seen), context_.now()}; }
  // What a stand-in has just told this process.
  std::optional<MapStatus> report() const;

 private:
  using Run = std::pair<ServerId, uint32_t>;  // A process and its incarnation.

  bool is_among_first() const;

  const Context& context_;
  const Membership& membership_;
  const Ring& ring_;
  Batcher& batcher_;
  Run reconciler_;
  Instant reconciler_since_ = context_.now();
  Instant steady_at_ = context_.now();  // When there last was one that had lasted.
  Instant tell_at_ = kLongAgo;
  std::pair<MapStatus, Instant> report_{{}, kLongAgo};
};

}  // namespace tenure::pod
