#pragma once

#include "lab/bench/events.h"

namespace tenure::bench {

// A fault excuses a failover until this long, and one epoch, after it was undone.
inline constexpr Duration kTouchLingers = 1s;

// Follows the conditions, to say which servers the pod has had reason to take for dead.
class Exemptions {
 public:
  explicit Exemptions(const Geometry& geometry)
      : geometry_(geometry), touched_until_(geometry.servers(), kLongAgo) {}

  void on_conditions(const Conditions& conditions, Instant at) {
    for (size_t server = 0; server < touched_until_.size(); ++server) {
      Instant& until = touched_until_[server];
      until = conditions.touched[server] ? kNever : std::min(until, at);
    }
  }

  // Whether this epoch may rightly take a shard from that primary, which may be none.
  bool cover(int32_t primary, Epoch epoch) const {
    return primary < 0 || touched_until_[primary] >= reach_back_to(epoch);
  }
  // Nothing that was over before then excuses anything in this epoch.
  Instant reach_back_to(Epoch epoch) const { return geometry_.tick_of(epoch - 1) - kTouchLingers; }

 private:
  const Geometry& geometry_;
  std::vector<Instant> touched_until_;  // By server. kNever while a fault applies.
};

}  // namespace tenure::bench
