// Whether a group settles its epochs, by a pod's status. The server tells the live page by this
// rule, and the commands go by it too.
#pragma once

#include <cstdint>

#include "tenure.pb.h"

namespace tenure {

// How old the parts of a status may be.
inline constexpr uint64_t kStatusLagMs = 2000;

// How many more of its memories the group can lose and still decide. Negative: it cannot now.
int memories_to_spare(const v1::StatusResponse::Group& group);
int full_disks_among(const v1::StatusResponse& status,
                     const google::protobuf::RepeatedField<uint32_t>& memories);

// The newest epoch that has ticked, by the clocks of the memory hosts.
uint64_t current_epoch(const v1::StatusResponse& status);
// By how much the time that the group's epochs tick by is behind that of most cells.
int64_t ms_behind(const v1::StatusResponse& status, const v1::StatusResponse::Group& group);
// Whether the group has fallen further behind the ticks than a status can lag.
bool is_stalled(const v1::StatusResponse& status, const v1::StatusResponse::Group& group);
// Whether a recovery or a restore has written off epochs that have yet to tick.
bool awaits_lost_epochs(const v1::StatusResponse& status, const v1::StatusResponse::Group& group);

// Whether it has a leader and a majority, and keeps up.
bool is_deciding(const v1::StatusResponse& status, const v1::StatusResponse::Group& group);

// How many of its shards exist. One without a leader counts with its share of those announced.
uint32_t shards_in(const v1::StatusResponse& status, const v1::StatusResponse::Group& group);
uint64_t shards_in(const v1::StatusResponse& status);

}  // namespace tenure
