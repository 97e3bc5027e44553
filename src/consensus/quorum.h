// When enough memories have been heard.
#pragma once

#include <algorithm>
#include <span>
#include <string>

#include "consensus/inspect.h"

namespace tenure::consensus {

constexpr size_t majority_of(size_t members) { return members / 2 + 1; }

template <typename Predicate>
bool majority(const Members& members, Predicate holds) {
  return static_cast<size_t>(std::count_if(members.begin(), members.end(), holds)) >=
         majority_of(members.size());
}

// Every memory that has a say in this record, once.
std::vector<ServerId> memories_of(const Record& record);

using Findings = std::span<const Finding* const>;

// The members after this record that have answered as themselves.
std::vector<ServerId> voters_of(const Record& record, Findings findings);

struct Verdict {
  enum class Kind {
    kQuorum,    // Majorities of the members before and after the newest record have answered.
    kHeirs,     // A majority will not do, but every member has answered, itself or by an heir.
    kTooFew,    // More answers could make it one of those.
    kHopeless,  // They could not.
  };
  Kind kind = Kind::kTooFew;
  const Accepted* newest = nullptr;  // Points into the findings.

  bool may_lead() const { return kind == Kind::kQuorum || kind == Kind::kHeirs; }
};

// Whether these findings are sure to include the last decided record, or a later one.
Verdict judge(const Settings& settings, Findings findings);

// For an operator: what each memory said, and what follows from it.
std::string explain(const Settings& settings, Findings findings);
// Why an operator may not restart the group from these findings. Empty if they may. A quorum is no
// bar if the log since the last checkpoint is lost.
std::string bar_to_recovery(const Settings& settings, Findings findings, bool log_lost = false);

}  // namespace tenure::consensus
