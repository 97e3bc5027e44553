#pragma once

#include <map>

#include "consensus/quorum.h"

namespace tenure::consensus {

// For how long heirs have been waiting for each member that is absent, as one process's pre-votes
// and ballots show it.
class Absences {
 public:
  // For the process's next run. One that is not given this waits afresh, which costs only time.
  struct Kept {
    struct Absence {
      Member member;
      Duration length{};
      TENURE_FIELDS(member, length)
    };
    Position position;
    Members heirs;
    std::vector<Absence> absences;
    TENURE_FIELDS(position, heirs, absences)
  };

  // What a pre-vote or a ballot lacks for a quorum.
  void note(const Missing& missing, Instant now);
  // Whether this is the outage that was noted, and one of these has been seen absent for so long.
  bool any_as_long_as(Duration length, const Missing& missing) const;

  bool empty() const { return absences_.empty(); }
  Kept to_keep(Duration longest) const;
  void recall(const Kept& kept, Instant now);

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
  bool is_recalled_ = false;  // And not yet seen to be of the present outage.
};

}  // namespace tenure::consensus
