// A group without a leader reports no shards, no sets and no loss, which looks just like having
// none. So a command that acts on what the groups report takes its status from here.
#pragma once

#include <span>

#include "client/client.h"

namespace tenure::cli {

// Waits until the leaders of these shards' groups have all answered, or of every group if no shard
// is named. It fails, and names the silent groups, if that takes longer or needs an operator.
client::Reply<v1::StatusResponse> full_status(client::Client& client, Duration patience,
                                              std::span<const uint32_t> shards = {});

}  // namespace tenure::cli
