#include "pod/map/map_check.h"

namespace tenure::pod {
namespace {

bool have_most_members_their_files(const consensus::PreVote& pre_vote) {
  const auto findings = pre_vote.findings();
  const auto has_files = [&](const consensus::Member& member) {
    return std::ranges::any_of(findings, [&](const consensus::Finding* finding) {
      return finding->memory == member.memory && finding->newest &&
             (finding->descends_from(member.incarnation) ||
              finding->info.origin == memory::Origin::kUnsynced);
    });
  };
  const consensus::Record* newest = pre_vote.newest();
  return newest && consensus::majority(newest->after, has_files);
}

}  // namespace

void MapCheck::confirm(std::function<void(bool)> done) {
  next_.push_back({context_.layout.map().version, context_.now(), std::move(done)});
  log_.want_map_replicas();
}

void MapCheck::beat() {
  if (pre_vote_) {
    const bool has_quorum = pre_vote_->plan({}).has_value();
    if (has_quorum || pre_vote_->finished()) {
      const uint64_t newest = has_quorum ? version_after(*pre_vote_->newest()) : UINT64_MAX;
      newest_in_files_ = have_most_members_their_files(*pre_vote_)
                             ? version_after(*pre_vote_->newest())
                             : UINT64_MAX;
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
