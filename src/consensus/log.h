#pragma once

#include "consensus/checkpoint.h"
#include "consensus/fetch.h"

namespace tenure::consensus {

// The end of a group's log, as its leader holds it. The rest is in the memories.
struct Log {
  LogId id;
  Record newest;  // Decided, or in flight.
  Position tail_start;
  Bytes tail;   // The last checkpoint, and every decided entry after it.
  Index index;  // That checkpoint's.

  ByteView slice(Range range) const {
    return ByteView(tail).substr(range.from - tail_start, range.size());
  }

  // Takes the next decided entry. A checkpoint starts the tail afresh.
  void append(ByteView entry);

  // Where to look for old entries: members in turn, to share the load, and then the rest of the
  // cell.
  std::vector<ServerId> sources(const Settings& settings, Position position) const;
  // Whether every member has said that it does not have what a fetch fell short of.
  bool is_lost(const Fetched& fetched) const;
};

}  // namespace tenure::consensus
