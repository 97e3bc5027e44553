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
  const Instant last_on_time = context_.clock.instant_of(context_.layout.tick_of(epoch) + slack);
  return std::min(
      {all_sent_by_, end, last_on_time > began_ + pace.reply_wait ? last_on_time : end});
}

}  // namespace tenure::pod
