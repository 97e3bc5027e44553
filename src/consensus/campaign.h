#pragma once

#include "base/random.h"
#include "consensus/absences.h"
#include "consensus/leader.h"

namespace tenure::consensus {

// One process's attempts to lead one group. It surveys until the memories allow a takeover, rests
// in between, and learns from how each ballot ends.
class Campaign {
 public:
  // After a ballot has ended it rests for two retries, and at random for up to `spread` more.
  Campaign(Environment& environment, Random& random, double spread = 1)
      : environment_(environment), random_(random), spread_(spread) {}

  // While the process campaigns and has no ballot.
  std::optional<Mandate> advance();
  // Needs a refusal().
  Mandate begin_recovery(Ballot floor, Vouch vouch);
  // Takes an operator's word for these heirs. See Trust.
  void vouch_for(const Members& heirs);
  // The process no longer stands.
  void withdraw();

  void note_success();
  void note_ending(const Leader::Ending& ending);

  // The survey behind the takeover that is going on, or behind the refusal. May be null.
  const Survey* last_survey() const { return last_survey_.get(); }
  // That survey, if it allowed no takeover.
  const Survey* refusal() const { return refusing_ ? last_survey() : nullptr; }
  // Why the last survey or ballot came to nothing.
  const std::string& trouble() const { return trouble_; }

 private:
  Trust trust() const;
  void refuse();
  void rest(double retries);

  Environment& environment_;
  Random& random_;
  double spread_;
  std::unique_ptr<Survey> survey_;
  std::unique_ptr<Survey> last_survey_;
  bool refusing_ = false;
  std::string trouble_;
  Instant survey_after_ = kLongAgo;

  Ballot highest_;
  Caution caution_;
  Absences absences_;
  Members vouched_;           // At most one for each memory.
  bool has_shunned_ = false;  // Since it last led.
  Duration rest_if_unreadable_{};
};

}  // namespace tenure::consensus
