#include "pod/map/map_check.h"

namespace tenure::pod {

void MapCheck::confirm(std::function<void(Outcome)> done) {
  next_.push_back({context_.layout.map().version, context_.now(), std::move(done)});
  log_.want_map_replicas();
}

void MapCheck::beat() {
  if (pre_vote_) {
    const bool has_quorum = pre_vote_->plan({}).has_value();
    if (has_quorum ? gate_.lets_pass(pre_vote_) : pre_vote_->finished()) {
      const uint64_t newest = pre_vote_->newest() ? version_after(*pre_vote_->newest()) : 0;
      pre_vote_.reset();
      const Outcome unless_outdated = has_quorum ? Outcome::kNewest : Outcome::kUnknown;
      for (const Waiter& waiter : std::exchange(present_, {})) {
        waiter.done(newest > waiter.version ? Outcome::kOutdated : unless_outdated);
      }
    }
  }
  // Those whose pre-vote gave way to an inquiry wait for the next.
  if (!pre_vote_) {
    next_.insert(next_.begin(), present_.begin(), present_.end());
    present_.clear();
  }
  if (!pre_vote_ && next_.empty()) return;
  log_.want_map_replicas();
  if (pre_vote_ || gate_.is_inquiring() || !log_.is_time_for_pre_vote(next_.front().since)) return;
  present_ = std::exchange(next_, {});
  pre_vote_ = log_.pre_vote();
}

}  // namespace tenure::pod
