#pragma once

#include "pod/core/roster.h"

namespace tenure::pod {

// Whether many processes are dead: a quarter of those whom someone is watching. Only a large pod
// acts on that, and only there is it counted.
class DeathToll {
 public:
  DeathToll(const Layout& layout, const Tuning& tuning, const Clock& clock, const Cadence& cadence,
            const Roster& roster)
      : layout_(layout), tuning_(tuning), clock_(clock), cadence_(cadence), roster_(roster) {}

  void count();
  // For how long many have been dead, up to now.
  Duration high_for() const { return clock_.now() - high_since_.value_or(clock_.now()); }
  // Whether many were dead at a count within this time.
  bool was_high_within(Duration time) const { return clock_.now() < last_high_ + time; }

 private:
  const Layout& layout_;
  const Tuning& tuning_;
  const Clock& clock_;
  const Cadence& cadence_;
  const Roster& roster_;
  std::optional<Instant> high_since_;
  Instant last_high_ = kLongAgo;
};

}  // namespace tenure::pod
