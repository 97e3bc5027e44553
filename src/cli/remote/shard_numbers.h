// A pod's shard numbers, by its status. Created shards may lie beyond `StatusResponse.shards`.
#pragma once

#include <vector>

#include "server/diagnosis/settling.h"

namespace tenure::cli {

// Whether calls may name it. Its shard may have been deleted.
bool has_number(const v1::StatusResponse& status, uint32_t shard);
// All of those, rising.
std::vector<uint32_t> all_numbers(const v1::StatusResponse& status);

}  // namespace tenure::cli
