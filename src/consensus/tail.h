// What a takeover must load: the log from the last checkpoint up to the record that it adopts.
#pragma once

#include "consensus/fetch.h"
#include "consensus/quorum.h"

namespace tenure::consensus {

// The memories whose newest record is at this one's position.
std::vector<ServerId> holders_of(const Record& record, Findings findings);

// Asks the holders first: they have just answered, and got the log before they got the record.
FetchRequest request_for_tail(const Settings& settings, const Record& record, Findings findings);

// Whether the tail reaches the record. If just the last entry is missing, and a memory that lags
// has it in a buffer, it is added from there.
bool complete_tail(Bytes& tail, const Record& record, Findings findings);

}  // namespace tenure::consensus
