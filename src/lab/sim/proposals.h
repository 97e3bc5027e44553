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
  // An operator has since restarted the log, which frees the memories to forget this.
  bool superseded = false;
};

// Every proposal that has been made in one log.
struct Proposals {
  std::multimap<consensus::Position, Proposal*> by_position;
  std::map<consensus::Position, Proposal*> decided;  // On the present branch.

  const Proposal& last_decided() const { return *decided.rbegin()->second; }
};

// Of each set, a majority as themselves; or else all, as themselves or by their heirs. A restart
// needs all. `counts(member, or_heir)` says whether the member takes part, as itself or else by an
// heir.
template <typename Counts>
bool has_quorum(const consensus::Record& record, Counts counts) {
  const auto suffices = [&](const consensus::Members& members) {
    const auto itself = [&](const consensus::Member& member) { return counts(member, false); };
    const auto or_heir = [&](const consensus::Member& member) { return counts(member, true); };
    return (!record.starts_branch() &&
            2 * std::ranges::count_if(members, itself) > std::ssize(members)) ||
           std::ranges::all_of(members, or_heir);
  };
  return suffices(record.before) && suffices(record.after);
}

}  // namespace tenure::sim
