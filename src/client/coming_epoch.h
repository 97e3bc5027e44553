#pragma once

#include <optional>
#include <span>

#include "client/client.h"
#include "tenure.pb.h"

namespace tenure::client {

// The first epoch that a proposal for the shard is in time for, if the status is fresh. Without a
// shard, or if its group has no leader to speak for it: that of the group which is furthest on.
uint64_t coming_epoch_in(const v1::StatusResponse& pod, std::optional<uint32_t> shard = {});

// Just after a recovery or a restore, the first epoch that was not given up is over 64 ticks away,
// and a proposal for it would be refused. No shards stand for all.
bool is_too_soon_to_propose(const v1::StatusResponse& pod, std::span<const uint32_t> shards);
// Only a leader knows how far its log has come. Without shards, any group's leader will do.
bool lacks_leader(const v1::StatusResponse& pod, std::span<const uint32_t> shards);
// The first status by which it is not too soon. It also waits for a takeover, but not for a group
// that is down.
Reply<v1::StatusResponse> await_coming_epochs(Client& client, std::span<const uint32_t> shards,
                                              Timeout timeout = {});

}  // namespace tenure::client
