#include "pod/deciding/seal_hold.h"

#include <algorithm>

namespace tenure::pod {

Instant SealHold::review(Epoch epoch) {
  const Pace& pace = context_.pace;
  const Duration slack = Pace::seal_slack(context_.layout.shape().epoch);
  const Instant end = began_ + std::min(pace.timeout, slack);
  if (context_.now() >= end) return end;
  if (std::ranges::count(membership_.lives(), Life::kDoubtful) > 0)
    all_sent_by_ = context_.now() + pace.overdue;
  // No seal that can still be on time is made to miss its epoch.
  const Instant tick = context_.clock.instant_of(context_.layout.tick_of(epoch));
  const Instant soonest = began_ + pace.reply_wait;
  const bool can_be_on_time = soonest < tick + context_.layout.shape().epoch;
  return std::min({all_sent_by_, end, can_be_on_time ? std::max(soonest, tick + slack) : end});
}

}  // namespace tenure::pod
