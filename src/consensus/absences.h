#pragma once

#include <map>

#include "consensus/quorum.h"

namespace tenure::consensus {

// For how long heirs have been waiting for each member that is absent, as one process's pre-votes
// and ballots show it. A process that starts waits afresh, which costs only time.
class Absences {
 public:
  // What a pre-vote or a ballot lacks for a quorum.
  void note(const Missing& missing, Instant now);
  // Whether this is the outage that was noted, and one of these has been seen absent for so long.
  bool any_as_long_as(Duration length, const Missing& missing) const;

 private:
  struct Absence {
    Member member;
    Instant since;
  };

  bool is_another_outage(const Missing& missing) const;

  Position position_;                      // Of the newest record seen.
  std::map<ServerId, Incarnation> heirs_;  // As they were last seen.
  std::vector<Absence> absences_;
  Instant noted_at_;
};

}  // namespace tenure::consensus
