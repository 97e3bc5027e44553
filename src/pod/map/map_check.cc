#include "pod/map/map_check.h"

namespace tenure::pod {

void MapCheck::confirm(std::function<void(bool)> done) {
  next_.push_back({context_.layout.map().version, context_.now(), std::move(done)});
  log_.want_map_replicas();
}

void MapCheck::beat() {
  if (pre_vote_) {
    const bool has_quorum = pre_vote_->plan({}).has_value();
    if (has_quorum || pre_vote_->finished()) {
      const uint64_t newest = has_quorum ? version_after(*pre_vote_->newest()) : UINT64_MAX;
      pre_vote_.reset();
      for (const Waiter& waiter : std::exchange(present_, {}))
        waiter.done(newest <= waiter.version);
    }
  }
  if (!pre_vote_ && next_.empty()) return;
  log_.want_map_replicas();
  if (pre_vote_ || !log_.is_time_for_pre_vote(next_.front().since)) return;
  present_ = std::exchange(next_, {});
  pre_vote_ = log_.pre_vote();
}

}  // namespace tenure::pod
