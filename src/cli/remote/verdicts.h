// Who was declared dead, by whom, when and why.
#pragma once

#include "cli/remote/output.h"
#include "client/client.h"
#include "server/diagnosis/states.h"

namespace tenure::cli {

using Verdict = v1::StatusResponse::Verdict;
using Verdicts = std::vector<Verdict>;  // The oldest first.

// Those of the status, and of two more processes: none knows of the verdicts on itself, or of those
// that were over before it started.
Verdicts gather_verdicts(const client::Client& client, const v1::StatusResponse& status);
// Adds those that are not the same deaths in other words.
void merge(Verdicts& verdicts, const v1::StatusResponse& witness);

// The verdict that took a shard from this server in this epoch, if one did.
const Verdict* cause_of_move(const Verdicts& verdicts, const v1::PingResponse& pod, int32_t from,
                             uint64_t epoch);

}  // namespace tenure::cli
