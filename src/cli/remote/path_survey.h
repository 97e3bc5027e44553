// Most paths between servers carry nothing until a failover needs them, so only a trial shows
// whether they work.
#pragma once

#include <map>
#include <set>

#include "client/options.h"
#include "server/diagnosis/diagnosis.h"

namespace tenure::cli {

// Has each process that answers try its paths to the others. Names those that fail twice, though
// the daemon at the far end runs.
std::vector<Finding> survey_paths(const v1::StatusResponse& status, const client::Options& options);

// The servers to try, by the server that tries them.
using Paths = std::map<uint32_t, std::set<uint32_t>>;
// Every pair of up to 128 servers. Of more, each tries its cell, and others all over the pod.
// Those are drawn anew each time, so no bad path stays hidden for good.
Paths paths_to_try(const v1::StatusResponse& status, const std::vector<uint32_t>& running);

// Of those that count as down, the processes that run another release than the pod. Such a process
// takes no calls while it waits, so only another process can tell, by its handshake.
std::vector<uint32_t> find_waiting_processes(const v1::StatusResponse& status,
                                             const client::Options& options);

}  // namespace tenure::cli
