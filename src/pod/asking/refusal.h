// When a proposal may be called REFUSED. That promises that it never wins, and callers repeat their
// calls: an earlier try may have won already, or be waiting at the leader. So a process that will
// not pass a proposal on still asks the leader what has become of its instance.
#pragma once

#include "pod/core/messages.h"
#include "pod/layout.h"

namespace tenure::pod {

// Why a proposal is not passed on. Whether its epoch is too far off is for the leader to say.
enum class RefusalReason : uint8_t {
  kNone,
  kNotServing,      // A seal passes over a drained server, but nothing checks a value at once.
  kNotChosen,       // An operator has set the shard's candidates, so it may have been one before.
  kNeverCandidate,  // The shard has the candidates that it was born with.
};

RefusalReason refusal_reason(const Layout& layout, uint32_t shard, ServerId primary, bool at_once);

// Of an instance that the leader has just called undecided: whether no earlier try can have been
// taken. If one can, only the decision will tell.
bool cannot_be_pending(RefusalReason reason, const Layout& layout, const Values& from_leader);

Outcome outcome_of(RefusalReason reason, ownership::Value proposed, ownership::Value decided);

}  // namespace tenure::pod
