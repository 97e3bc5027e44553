// The steps of an announced restart, which an upgrade takes too.
#pragma once

#include "cli/changing.h"

namespace tenure::cli::restart_command {

// Returns once every group goes by it. A length of 0 ends it.
Result<v1::StatusResponse> announce(Changing& changing, uint64_t length_ms);

// Returns when no shard waits any more, or the time is over. In that case `awaited` has the servers
// that shards were last seen to wait for.
Result<v1::StatusResponse> await_servers(Changing& changing, std::vector<uint32_t>& awaited);

}  // namespace tenure::cli::restart_command
