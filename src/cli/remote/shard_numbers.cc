#include "cli/remote/shard_numbers.h"

#include <algorithm>

namespace tenure::cli {

bool has_number(const v1::StatusResponse& status, uint32_t shard) {
  const uint32_t groups = status.groups_size();
  return shard < status.shards() ||
         (groups > 0 && shard / groups < status.groups(static_cast<int>(shard % groups)).numbers());
}

std::vector<uint32_t> all_numbers(const v1::StatusResponse& status) {
  uint32_t end = status.shards();
  for (const auto& group : status.groups())
    end = std::max<uint32_t>(end, group.numbers() * status.groups_size());
  std::vector<uint32_t> numbers;
  for (uint32_t shard = 0; shard < end; ++shard) {
    if (has_number(status, shard)) numbers.push_back(shard);
  }
  return numbers;
}

}  // namespace tenure::cli
