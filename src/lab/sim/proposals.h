#pragma once

#include <algorithm>
#include <map>

#include "consensus/record.h"

namespace tenure::sim {

// One record under one ballot, and the memories that have acknowledged it.
struct Proposal {
  struct Acknowledgement {
    consensus::Member by;
    uint64_t losses;  // Of that memory, at the time.
  };

  consensus::Ballot ballot;
  consensus::Record record;
  std::vector<Acknowledgement> acknowledgements;
  Instant posted_at;
  Instant read_by;  // Its takeover was over by then, so no later heir counts.
  // An operator has since restarted the log, which frees the memories to forget this.
  bool superseded = false;
  uint64_t generation = 0;  // Of the grants under which it was last acknowledged.
};

// Every proposal that has been made in one log.
struct Proposals {
  std::multimap<consensus::Position, Proposal*> by_position;
  std::map<consensus::Position, Proposal*> decided;  // On the present branch.

  const Proposal& last_decided() const { return *decided.rbegin()->second; }
};

// How a member takes part in a quorum.
enum class Part { kNone, kByHeir, kSurely };  // The last: as itself, or by an heir with a vouch.

// Of each set, so many that a majority is left whichever `rollbacks` of the heirs are struck out. A
// restart needs all.
template <typename PartOf>
bool has_quorum(const consensus::Record& record, uint32_t rollbacks, PartOf part_of) {
  const auto suffices = [&](const consensus::Members& members) {
    size_t left = 0;
    uint32_t struck_out = 0;
    for (const consensus::Member& member : members) {
      const Part part = part_of(member);
      if (part == Part::kNone && record.starts_branch()) return false;
      if (part == Part::kByHeir && struck_out < rollbacks) {
        ++struck_out;
      } else if (part != Part::kNone) {
        ++left;
      }
    }
    return 2 * left > members.size();
  };
  return suffices(record.before) && suffices(record.after);
}

}  // namespace tenure::sim
