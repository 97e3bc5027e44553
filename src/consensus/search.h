// Finds where a log can be read again, when a hole has taken both the way there and the index.
#pragma once

#include "consensus/fetch.h"

namespace tenure::consensus {

// One memory's log, up to a position.
struct Extent {
  ServerId memory;
  Position end;
  // From here on it may be of any branch, so it is searched for forks even below a checkpoint.
  Position in_doubt_from = end;
};

struct SearchRequest {
  LogId log;
  std::vector<Extent> extents;
  // If set, it goes over to any branch that the logs show to have begun under a higher ballot.
  std::optional<Ballot> follows_forks_above;
  Position down_to;  // It looks no further back.
  // Sees each place that looks like an entry, with as much of the log from there as has been read.
  std::function<void(ServerId, Position, ByteView)> on_entry;
};

struct Searched {
  LogId log;
  Position position;
  Bytes checkpoint;  // The entry, which is sound. Empty if none was found.
  // The memories that failed a read beyond that, each with the end of the last part that failed.
  std::vector<Extent> unread;
  std::vector<ServerId> silent;  // Those of them that stopped answering.
};

// Reads these logs backwards from their ends, to the last sound checkpoint that any of them has.
// It needs no permission. May call back at once.
void search_back(Environment& environment, SearchRequest request, Lifetime::Watch caller,
                 std::function<void(Searched)> done);

}  // namespace tenure::consensus
