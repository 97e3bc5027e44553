#pragma once

#include "client/client.h"
#include "pod/settings.h"

namespace tenure::cli {

// Replays each group's log from its last checkpoint with this release's code, as a takeover would,
// and compares every shard's value, set and homes with what the running pod says. It only reads.
// Yields the number of shards.
Result<uint64_t> compare_tables(client::Client& client, const pod::Shape& shape);

}  // namespace tenure::cli
