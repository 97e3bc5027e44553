#include "client/scout.h"

#include <algorithm>

#include "base/clock.h"

namespace tenure::client {
namespace {

// After rounds in vain, as while a group is down. Each costs a handshake with every server.
constexpr Duration kLeastRest = 200ms;
constexpr Duration kMostRestPerServer = 30ms;

}  // namespace

void Scout::send(Search::Plan plan) {
  const Instant now = clock_now();
  if (search_ || now < rests_until_ || servers_.size() == servers_.given_standbys()) return;
  plan.first.reset();
  plan.prefers_given = false;
  plan.is_thorough = true;
  plan.start = now;
  search_.emplace(servers_, plan, random_.next());
}

Instant Scout::poll(Instant now) {
  if (!search_) return kNever;
  if (!search_->is_over(now)) return search_->poll(now);
  const std::optional<size_t> found = search_->found(now);
  const Duration most = std::max<Duration>(kMostRestPerServer * servers_.size(), kLeastRest);
  pause_ = search_->is_good() ? 0ns : std::clamp(pause_ * 2, kLeastRest, most);
  if (search_->is_good()) ++finds_;
  rests_until_ = now + pause_;
  search_.reset();
  // Even a poor one: it may reach what the standbys do not, though its ping does not say so.
  if (found) servers_.make_standby(*found);
  servers_.drop_others();
  return kNever;
}

}  // namespace tenure::client
