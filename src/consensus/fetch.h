#pragma once

#include <functional>

#include "consensus/environment.h"
#include "consensus/record.h"

namespace tenure::consensus {

struct FetchRequest {
  Range range;  // Decided, and starting at an entry.
  std::vector<ServerId> sources;
  // It may stop early once it has this many bytes.
  uint64_t enough_bytes = UINT64_MAX;
  // Records from buffers, which may have won or lost. One is taken where a log's copy is damaged,
  // but still shows that it was of that entry.
  std::vector<Record> candidates;
  // Those that are known to have won. One is taken where no log gives its entry.
  std::vector<Record> winners;

  void offer(const Record& record, bool has_won) {
    (has_won ? winners : candidates).push_back(record);
  }
};

struct Fetched {
  Bytes entries;  // Whole and sound, from the start of the range.
  // If it fell short: the sources that did not answer or could not read the next entry now, and so
  // may have it. Every other source has shown that it lacks it.
  std::vector<ServerId> silent;
  // Those of them whose disks gave an error for that very entry.
  std::vector<ServerId> unreadable;

  // Whether none of these was silent.
  bool heard_all(const std::vector<ServerId>& memories) const;
  // Whether asking again is pointless until some memory comes back.
  bool is_out_of_reach(const Environment& environment) const;
};

// The incarnations that a fetch can ask. While they stay the same, it finds nothing new.
std::vector<Incarnation> reach_of(const Environment& environment);

// Reads decided entries. Where one source has a gap or damage, it reads on from the next. It needs
// no permission, since a sound entry in any memory's log is decided. May call back at once.
void fetch(Environment& environment, const LogId& log, FetchRequest request, Lifetime::Watch caller,
           std::function<void(Fetched)> done);

}  // namespace tenure::consensus
