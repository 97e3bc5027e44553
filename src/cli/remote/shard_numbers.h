// A pod's shard numbers, by its status. Created shards may lie beyond `StatusResponse.shards`.
#pragma once

#include <vector>

#include "tenure.pb.h"

namespace tenure::cli {

// Whether calls may name it. Its shard may have been deleted.
bool has_number(const v1::StatusResponse& status, uint32_t shard);
// All of those, rising.
std::vector<uint32_t> all_numbers(const v1::StatusResponse& status);
// How many shards exist. A group without a leader counts with its share of those announced.
uint64_t shards_in(const v1::StatusResponse& status);
uint32_t shards_in(const v1::StatusResponse& status, const v1::StatusResponse::Group& group);

}  // namespace tenure::cli
