#include "consensus/campaign.h"

#include "base/check.h"

namespace tenure::consensus {
namespace {

// Only another version can help with a log that this one cannot follow.
constexpr Duration kShortestRestIfUnreadable = 1s;
constexpr Duration kLongestRestIfUnreadable = 5min;

}  // namespace

std::optional<TakeoverPlan> Campaign::advance(std::optional<Duration> worth) {
  const Instant rests_until = worth ? std::max(pre_vote_after_, challenge_after_) : pre_vote_after_;
  if (!pre_vote_ && environment_.now() < rests_until) return std::nullopt;
  if (gate_.is_inquiring()) return std::nullopt;
  past_failures_.failed_to_load = environment_.waits().failed_to_load;
  if (!pre_vote_) pre_vote_ = std::make_unique<PreVote>(environment_, past_failures_);
  Missing missing = missing_from(pre_vote_->findings());
  // A pre-vote only reads, so it may hear members that the last ballot found to be of no use.
  if (holdup_) std::ranges::copy(holdup_->absent, std::back_inserter(missing.absent));
  pre_vote_->go_by(trust(missing));
  std::optional<TakeoverPlan> plan = pre_vote_->plan(highest_);
  if (!plan && pre_vote_->finished() && !past_failures_.excluded.empty()) {
    past_failures_.excluded.clear();
    has_excluded_ = true;
    pre_vote_ = std::make_unique<PreVote>(environment_, past_failures_);
    return std::nullopt;
  }
  if (worth && !pre_vote_->promises_takeover_within(*worth)) {
    if (pre_vote_->finished()) concede(*worth);
    return std::nullopt;
  }
  if (plan && refusing_ && pre_vote_->newest_ballot() > last_pre_vote_->newest_ballot()) {
    // Many stand for a group that refuses. Whoever has just resumed it needs time to be seen.
    withdraw();
    rest(2);
    return std::nullopt;
  }
  if (plan && !gate_.lets_pass(pre_vote_)) return std::nullopt;
  if (plan) {
    plan->last_resort = has_excluded_;
    last_pre_vote_ = std::move(pre_vote_);
    refusing_ = false;
  } else if (pre_vote_->finished()) {
    refuse();
  }
  return plan;
}

Trust Campaign::trust(const Missing& missing) const {
  const Settings& settings = environment_.settings();
  const bool wait_is_over =
      settings.rollbacks == 0 || planted(Bug::kNoWaitForAbsent) ||
      environment_.waits().absences.any_as_long_as(settings.heirs_wait, missing);
  return {wait_is_over ? settings.rollbacks : Trust::kAnyMinority, environment_.waits().vouched};
}

void Campaign::refuse() {
  TENURE_CHECK(pre_vote_->finished());
  environment_.waits().absences.note(missing_from(pre_vote_->findings()), environment_.unslowed());
  last_pre_vote_ = std::move(pre_vote_);
  refusing_ = true;
  trouble_ = last_pre_vote_->trouble();
  // A pre-vote that reads the log costs far more than one that does not.
  rest(last_pre_vote_->failed_to_load() ? 6 : 1.5);
}

// What has not changed for long is looked at seldom.
void Campaign::concede(Duration worth) {
  withdraw();
  is_no_better_ = true;
  challenge_after_ =
      environment_.now() + std::min(worth, environment_.settings().takeover_limit) / 4;
}

TakeoverPlan Campaign::begin_recovery(Ballot floor, Vouch vouch) {
  TENURE_CHECK(refusal() != nullptr);
  pre_vote_.reset();
  refusing_ = false;
  return last_pre_vote_->plan_to_recover(std::max(highest_, floor), vouch);
}

void Campaign::vouch_for(const Members& heirs) {
  for (const Member& heir : heirs) {
    if (!std::ranges::count(environment_.settings().cell, heir.memory, &Site::memory)) continue;
    std::erase_if(environment_.waits().vouched,
                  [&](const Member& old) { return old.memory == heir.memory; });
    environment_.waits().vouched.push_back(heir);
  }
}

void Campaign::withdraw() {
  pre_vote_.reset();
  refusing_ = is_no_better_ = false;
  challenge_after_ = kLongAgo;
  if (rest_if_unreadable_ == 0s) trouble_.clear();
}

void Campaign::follow(Leader& leader) {
  holdup_ = leader.holdup();
  awaiting_vouch_ = holdup_ ? leader.awaiting_vouch() : std::vector<ServerId>();
  if (leader.leading()) note_success();
  if (const auto starvation = leader.starvation()) past_failures_.starvation = starvation;
  if (!holdup_) return;
  environment_.waits().absences.note(*holdup_, environment_.unslowed());
  if (!leader.ending() && leader.has_working_quorum(trust(*holdup_))) {
    leader.give_way("another ballot can do without the memories that hold this one up");
  }
}

void Campaign::note_success() {
  last_pre_vote_.reset();
  gate_.forget();
  trouble_.clear();
  past_failures_ = {};
  environment_.waits().failed_to_load = {};
  if (!holdup_) environment_.waits().absences = {};
  has_excluded_ = false;
  rest_if_unreadable_ = 0s;
}

void Campaign::note_ending(const Leader::Ending& ending) {
  highest_ = std::max({highest_, ending.ballot, ending.outbid_by});
  trouble_ = ending.reason;
  has_excluded_ |= !past_failures_.excluded.empty();
  past_failures_.excluded = ending.exclude;
  if (!ending.exclude.empty()) past_failures_.starvation.reset();
  if (ending.log == Leader::Ending::Log::kNotLoaded)
    environment_.waits().failed_to_load = ending.ballot;
  // Whoever won needs time to be seen. But if nobody won, and only this process knows what to try
  // next, a rest would let each of the others learn that in turn.
  if (ending.exclude.empty()) rest(2 + spread_ * random_.fraction());
  if (ending.log == Leader::Ending::Log::kUnreadable) {
    rest_if_unreadable_ =
        std::clamp(rest_if_unreadable_ * 2, kShortestRestIfUnreadable, kLongestRestIfUnreadable);
    pre_vote_after_ += rest_if_unreadable_;
  }
}

void Campaign::rest(double retries) {
  pre_vote_after_ = environment_.now() + std::chrono::duration_cast<Duration>(
                                             environment_.settings().retry_after * retries);
}

}  // namespace tenure::consensus
