#pragma once

#include "base/check.h"
#include "consensus/checkpoint.h"
#include "consensus/fetch.h"
#include "consensus/quorum.h"

namespace tenure::consensus {

// Sound entries, one after another.
struct Run {
  Position position;
  Bytes entries;

  Position end() const { return position + entries.size(); }
};

// The end of a group's log, as its leader holds it. The rest is in the memories.
struct Log {
  LogId id;
  Record newest;  // Decided, or in flight.
  Position tail_start;
  Bytes tail;                  // The last checkpoint, and every decided entry after it.
  Index index;                 // That checkpoint's.
  std::vector<ServerId> gone;  // Members that have been of no use for so long that they must go.
  Waited waited;               // Its next record says so.
  BallotProgress ballots;      // This leader's own, and those that its takeover found.
  // No members, about to be given up, and not away for long. Each may have been a member once.
  std::vector<ServerId> departing;
  // What a recovery has kept on both sides of holes in the segment before its fork.
  std::vector<Run> salvaged;

  Position tail_end() const { return tail_start + tail.size(); }
  ByteView slice(Range range) const {
    TENURE_CHECK(tail_start <= range.from && range.to <= tail_end());
    return ByteView(tail).substr(range.from - tail_start, range.size());
  }

  // Takes the next decided entry. A checkpoint starts the tail afresh.
  void append(ByteView entry);

  // Where to look for old entries: members in turn, to share the load, then the rest of the
  // cell, and then former cells.
  std::vector<ServerId> sources(const Settings& settings, Position position) const;
  // Whether every member has said that it does not have what a fetch fell short of.
  bool is_lost(const Fetched& fetched) const { return fetched.heard_all(memories_of(newest)); }
  // Those that are worth waiting for, if they are silent and may have the only copy of an entry.
  std::vector<ServerId> awaited() const;
};

}  // namespace tenure::consensus
