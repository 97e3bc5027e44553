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

  // While the process campaigns and has no ballot.
  std::optional<TakeoverPlan> advance();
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
  // Whether members that do not work hold up its ballot, or would as they did its last one.
  bool is_held_up() const;
  // Whether those answer, and a process that reaches the silent ones could do without them.
  bool is_cut_off() const;
  // Why the last pre-vote or ballot came to nothing.
  const std::string& trouble() const { return trouble_; }

 private:
  Trust trust(const Missing& missing) const;
  // Needs a holdup.
  bool works(const Member& member) const;
  void note_success();
  void refuse();
  void rest(double retries);

  Environment& environment_;
  Random& random_;
  double spread_;
  std::unique_ptr<PreVote> pre_vote_;
  std::unique_ptr<PreVote> last_pre_vote_;
  InquiryGate gate_;
  bool refusing_ = false;
  std::string trouble_;
  Instant pre_vote_after_ = kLongAgo;

  Ballot highest_;
  PastFailures past_failures_;
  std::optional<Missing> holdup_;  // Of the last ballot.
  std::array<Members, 2> held_up_among_;
  std::vector<ServerId> awaiting_vouch_;
  bool has_excluded_ = false;  // Since it last led.
  Duration rest_if_unreadable_{};
};

}  // namespace tenure::consensus
