#pragma once

#include <map>

#include "consensus/progress_tracker.h"

namespace tenure::consensus {

struct Move {
  ServerId from;
  ServerId to;
};

// Chooses which member a leader replaces next: one that has been of no use for too long, then one
// that is leaving, and last one whose place a spare would fill better (placement.h).
//
// A move of that last kind is by choice. It costs a copy of all history, so it waits unless it
// spreads the log better, and it waits longer each time that its target has had to be replaced.
class Mover {
 public:
  std::optional<Move> plan(const Environment& environment, const ProgressTracker& tracker,
                           const Members& members);

 private:
  std::optional<ServerId> ousting_;  // It is being replaced for being of no use.
  std::map<ServerId, int> times_ousted_;
  std::optional<ServerId> chosen_;  // The target of the move by choice, without a break since:
  Instant chosen_at_;
};

}  // namespace tenure::consensus
