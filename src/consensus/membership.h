// Which memories a group should have.
#pragma once

#include "consensus/mover.h"

namespace tenure::consensus {

// The members once every memory that is ready has been admitted: new incarnations of the present
// ones, and the target of the move.
Members admit(const ProgressTracker& tracker, const Members& members, std::optional<Move> move);

// Who must accept a fork. Any memory may be a member of the old branch, by a record that was lost
// or that only the silent ones hold, so none that answers is left out.
Members all_that_answered(Findings findings);
// The members after a fork: those before it that answer, and then spares, by the rule of
// placement.h.
Members choose_afresh(const Settings& settings, Findings findings);

// The state of a group's memories, for operators.
struct Health {
  std::vector<ServerId> memories;
  std::vector<ServerId> voting;
  std::vector<ServerId> filled;  // With all the history that any memory has.
  std::vector<ServerId> whole;   // The same, but none if some history is lost.
  std::string trouble;
};

Health assess(const Environment& environment, const ProgressTracker& tracker,
              const Members& members, const LogId& log);

}  // namespace tenure::consensus
