#include "consensus/campaign.h"

#include "base/check.h"

namespace tenure::consensus {
namespace {

// Only another version can help with a log that this one cannot follow.
constexpr Duration kShortestRestIfUnreadable = 1s;
constexpr Duration kLongestRestIfUnreadable = 5min;

}  // namespace

std::optional<TakeoverPlan> Campaign::advance() {
  if (!pre_vote_ && environment_.now() < pre_vote_after_) return std::nullopt;
  if (gate_.is_inquiring()) return std::nullopt;
  if (!pre_vote_) pre_vote_ = std::make_unique<PreVote>(environment_, past_failures_);
  Missing missing = missing_from(pre_vote_->findings());
  // A pre-vote only reads, so it may hear members that the last ballot found to be of no use.
  if (holdup_) std::ranges::copy(holdup_->absent, std::back_inserter(missing.absent));
  pre_vote_->go_by(trust(missing));
  std::optional<TakeoverPlan> plan = pre_vote_->plan(highest_);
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
  } else if (pre_vote_->finished() && !past_failures_.excluded.empty()) {
    past_failures_.excluded.clear();
    has_excluded_ = true;
    pre_vote_ = std::make_unique<PreVote>(environment_, past_failures_);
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
  refusing_ = false;
  if (rest_if_unreadable_ == 0s) trouble_.clear();
}

void Campaign::follow(Leader& leader) {
  holdup_ = leader.holdup();
  awaiting_vouch_ = holdup_ ? leader.awaiting_vouch() : std::vector<ServerId>();
  if (leader.leading()) note_success();
  if (!holdup_) return;
  held_up_among_ = leader.members_at_stake();
  environment_.waits().absences.note(*holdup_, environment_.unslowed());
  if (!leader.ending() && leader.has_working_quorum(trust(*holdup_))) {
    leader.give_way("another ballot can do without the memories that hold this one up");
  }
}

bool Campaign::works(const Member& member) const {
  if (!std::ranges::count(holdup_->absent, member)) return true;
  return !is_absent(environment_, member.memory) &&
         is_or_succeeds(environment_.last_info(member.memory), member.incarnation);
}

bool Campaign::is_held_up() const {
  return holdup_ && std::ranges::any_of(held_up_among_, [&](const Members& members) {
           return !majority(members, [&](const Member& member) { return works(member); });
         });
}

bool Campaign::is_cut_off() const {
  const auto answers = [&](const Member& member) {
    return environment_.contact(member.memory) != Contact::kSilent;
  };
  const auto does_work = [&](const Member& member) { return works(member); };
  const auto may_work = [&](const Member& member) { return works(member) || !answers(member); };
  return holdup_ && std::ranges::any_of(held_up_among_, [&](const Members& members) {
           return majority(members, answers) && !majority(members, does_work) &&
                  majority(members, may_work);
         });
}

void Campaign::note_success() {
  last_pre_vote_.reset();
  gate_.forget();
  trouble_.clear();
  past_failures_ = {};
  if (!holdup_) environment_.waits().absences = {};
  has_excluded_ = false;
  rest_if_unreadable_ = 0s;
}

void Campaign::note_ending(const Leader::Ending& ending) {
  highest_ = std::max({highest_, ending.ballot, ending.outbid_by});
  trouble_ = ending.reason;
  has_excluded_ |= !past_failures_.excluded.empty();
  past_failures_.excluded = ending.exclude;
  if (ending.log == Leader::Ending::Log::kNotLoaded) past_failures_.failed_to_load = ending.ballot;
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
