#pragma once

#include "consensus/quorum.h"

namespace tenure::consensus {

// What a takeover starts from.
struct Mandate {
  Ballot ballot;
  std::vector<ServerId> memories;
  // Left out of the takeover's quorum, because what they hold could not be finished last time.
  std::vector<ServerId> shunned;
  bool recovery = false;
  // Shunning has not helped, so old entries that no memory in reach has may be passed over.
  bool last_resort = false;
};

// Looks at a group's memories without taking any permission, so that a process which could not lead
// disturbs nobody.
class Survey {
 public:
  Survey(Environment& environment, std::vector<ServerId> shunned);

  bool finished() const { return awaited_ == 0; }
  std::vector<const Finding*> findings() const;

  // As soon as the findings allow a takeover. Its ballot is above `floor` and all that were seen.
  std::optional<Mandate> mandate(Ballot floor) const;
  // To restart a hopeless group on every memory that answered.
  Mandate mandate_to_recover(Ballot floor) const;

 private:
  Ballot next_ballot(Ballot floor) const;

  const Settings& settings_;
  std::vector<ServerId> shunned_;
  std::vector<Finding> findings_;
  size_t awaited_ = 0;
  Lifetime lifetime_;
};

}  // namespace tenure::consensus
