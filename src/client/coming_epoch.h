#pragma once

#include <optional>

#include "tenure.pb.h"

namespace tenure::client {

// The first epoch that a proposal for the shard is in time for, if the status is fresh. Without a
// shard, or if its group has no leader to speak for it: that of the group which is furthest on.
uint64_t coming_epoch_in(const v1::StatusResponse& pod, std::optional<uint32_t> shard = {});

}  // namespace tenure::client
