#pragma once

#include "consensus/quorum.h"

namespace tenure::consensus {

// For how long heirs have been waiting for each member that is absent, as one process's pre-votes
// show it. A process that starts waits afresh, which costs only time.
class Absences {
 public:
  // The findings of a pre-vote that has finished without a quorum.
  void note(Findings findings, Instant now);
  // Whether these findings are of the outage that was noted, and lack a member that has been seen
  // absent for so long.
  bool any_as_long_as(Duration length, Findings findings) const;

 private:
  struct Absence {
    Member member;
    Instant since;
  };

  Position position_;  // Of the newest record seen.
  std::vector<Absence> absences_;
  Instant noted_at_;
};

}  // namespace tenure::consensus
