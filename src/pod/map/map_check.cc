#include "pod/map/map_check.h"

namespace tenure::pod {
namespace {

size_t members_with_files(const consensus::PreVote& pre_vote, const consensus::Record& newest) {
  const auto findings = pre_vote.findings();
  const auto has_files = [&](const consensus::Member& member) {
    return std::ranges::any_of(findings, [&](const consensus::Finding* finding) {
      return finding->memory == member.memory && finding->newest &&
             (finding->descends_from(member.incarnation) ||
              finding->info.origin == memory::Origin::kUnsynced);
    });
  };
  return std::ranges::count_if(newest.after, has_files);
}

MapCheck::Traces traces_in(const consensus::PreVote& pre_vote, const Context& context) {
  const consensus::Record* newest = pre_vote.newest();
  if (!newest || version_after(*newest) > context.layout.map().version) return {};
  const size_t with_files = members_with_files(pre_vote, *newest);
  return {.on_most_disks = with_files >= consensus::majority_of(newest->after.size()),
          .on_a_true_disk = with_files > context.tuning.rollbacks ||
                            !consensus::voters_of(*newest, pre_vote.findings()).empty()};
}

}  // namespace

void MapCheck::confirm(std::function<void(bool)> done) {
  next_.push_back({context_.layout.map().version, context_.now(), std::move(done)});
  log_.want_map_replicas();
}

void MapCheck::beat() {
  if (pre_vote_) {
    const bool has_quorum = pre_vote_->plan({}).has_value();
    if (has_quorum ? gate_.lets_pass(pre_vote_) : pre_vote_->finished()) {
      const uint64_t newest = has_quorum ? version_after(*pre_vote_->newest()) : UINT64_MAX;
      traces_ = traces_in(*pre_vote_, context_);
      pre_vote_.reset();
      for (const Waiter& waiter : std::exchange(present_, {}))
        waiter.done(newest <= waiter.version);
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
