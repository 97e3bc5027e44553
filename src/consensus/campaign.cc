#include "consensus/campaign.h"

namespace tenure::consensus {
namespace {

// Only another version can help with a log that this one cannot follow.
constexpr Duration kShortestRestIfUnreadable = 1s;
constexpr Duration kLongestRestIfUnreadable = 5min;

}  // namespace

std::optional<Mandate> Campaign::advance() {
  if (!survey_ && environment_.now() < survey_after_) return std::nullopt;
  if (!survey_) survey_ = std::make_unique<Survey>(environment_, caution_);
  std::optional<Mandate> mandate = survey_->mandate(highest_);
  if (mandate) {
    mandate->last_resort = has_shunned_;
    last_survey_ = std::move(survey_);
    refusing_ = false;
  } else if (survey_->finished() && !caution_.shunned.empty()) {
    caution_.shunned.clear();
    has_shunned_ = true;
    survey_.reset();
  } else if (survey_->finished()) {
    refuse();
  }
  return mandate;
}

void Campaign::refuse() {
  last_survey_ = std::move(survey_);
  refusing_ = true;
  trouble_ = last_survey_->trouble();
  // A survey that reads the log costs far more than one that does not.
  rest(last_survey_->failed_to_load() ? 6 : 1.5);
}

Mandate Campaign::begin_recovery(Ballot floor) {
  survey_.reset();
  refusing_ = false;
  return last_survey_->mandate_to_recover(std::max(highest_, floor));
}

void Campaign::withdraw() {
  survey_.reset();
  refusing_ = false;
  if (rest_if_unreadable_ == 0s) trouble_.clear();
}

void Campaign::note_success() {
  last_survey_.reset();
  trouble_.clear();
  caution_ = {};
  has_shunned_ = false;
  rest_if_unreadable_ = 0s;
}

void Campaign::note_ending(const Leader::Ending& ending) {
  highest_ = std::max({highest_, ending.ballot, ending.outbid_by});
  trouble_ = ending.reason;
  has_shunned_ |= !caution_.shunned.empty();
  caution_.shunned = ending.shun;
  if (ending.log == Leader::Ending::Log::kNotLoaded) caution_.failed_to_load = ending.ballot;
  // Whoever won needs time to be seen.
  rest(2 + spread_ * random_.fraction());
  if (ending.log == Leader::Ending::Log::kUnreadable) {
    rest_if_unreadable_ =
        std::clamp(rest_if_unreadable_ * 2, kShortestRestIfUnreadable, kLongestRestIfUnreadable);
    survey_after_ += rest_if_unreadable_;
  }
}

void Campaign::rest(double retries) {
  survey_after_ = environment_.now() + std::chrono::duration_cast<Duration>(
                                           environment_.settings().retry_after * retries);
}

}  // namespace tenure::consensus
