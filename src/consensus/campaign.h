#pragma once

#include "base/random.h"
#include "consensus/inquiry.h"
#include "consensus/leader.h"
#include "consensus/waits.h"

namespace tenure::consensus {

// One process's attempts to lead one group. It holds pre-votes until the memories allow a takeover,
// rests in between, and learns from how each ballot ends.
class Campaign {
 public:
  // After a ballot has ended it rests for two retries, and at random for up to `spread` more.
  Campaign(Environment& environment, Random& random, double spread = 1)
      : environment_(environment), random_(random), spread_(spread) {}

  // While the process campaigns and has no ballot. If the group has a live leader, `worth` is the
  // longest takeover that is worth deposing it for, and the pre-vote must promise one so quick.
  std::optional<TakeoverPlan> advance(std::optional<Duration> worth = {});
  // Needs a refusal().
  TakeoverPlan begin_recovery(Ballot floor, Vouch vouch);
  // Takes an operator's word for these heirs. See Trust.
  void vouch_for(const Members& heirs);
  // The process no longer campaigns.
  void withdraw();

  // After each advance() of its ballot. One that is held up is ended as soon as the wait or a vouch
  // would let the next one decide.
  void follow(Leader& leader);
  void note_ending(const Leader::Ending& ending);

  // The pre-vote behind the takeover that is going on, or behind the refusal. May be null.
  const PreVote* last_pre_vote() const { return last_pre_vote_.get(); }
  // That pre-vote, if it allowed no takeover.
  const PreVote* refusal() const { return refusing_ ? last_pre_vote() : nullptr; }
  // As Leader::awaiting_vouch, of its last ballot.
  const std::vector<ServerId>& awaiting_vouch() const { return awaiting_vouch_; }
  // Whether its last pre-vote has shown that it could do no better than the live leader.
  bool is_no_better() const { return is_no_better_; }
  // Why the last pre-vote or ballot came to nothing.
  const std::string& trouble() const { return trouble_; }

 private:
  Trust trust(const Missing& missing) const;
  void note_success();
  void refuse();
  void concede(Duration worth);
  void rest(double retries);

  Environment& environment_;
  Random& random_;
  double spread_;
  std::unique_ptr<PreVote> pre_vote_;
  std::unique_ptr<PreVote> last_pre_vote_;
  InquiryGate gate_;
  bool refusing_ = false;
  bool is_no_better_ = false;
  std::string trouble_;
  Instant pre_vote_after_ = kLongAgo;
  Instant challenge_after_ = kLongAgo;  // Likewise, against a live leader.

  Ballot highest_;
  PastFailures past_failures_;
  std::optional<Missing> holdup_;  // Of the last ballot.
  std::vector<ServerId> awaiting_vouch_;
  bool has_excluded_ = false;  // Since it last led.
  Duration rest_if_unreadable_{};
};

}  // namespace tenure::consensus
