#pragma once

#include "consensus/log.h"
#include "consensus/search.h"

namespace tenure::consensus {

struct Hole {
  LogId log;
  Position position;            // Of an entry that no log gives.
  std::vector<Extent> extents;  // The logs to look in, up to where.
  std::vector<Record> winners;  // As in a FetchRequest.
};

// The shortfall names the memories that did not answer, and so may have more than these runs.
using OnRuns = std::function<void(std::vector<Run>, const Fetched& shortfall)>;

// Yields all that is sound after a hole, in order, also beyond further holes. It needs no
// permission. May call back at once.
void read_beyond(Environment& environment, Hole hole, Lifetime::Watch caller, OnRuns done);

// Likewise for a hole at the start of this part of a leader's log, which ends with its segment.
void read_beyond(Environment& environment, const Log& log, Range rest, Lifetime::Watch caller,
                 OnRuns done);

}  // namespace tenure::consensus
