#pragma once

#include <algorithm>

#include "ownership/group_draw.h"

namespace tenure::ownership {

// Finds the seed of a pod in which the first shards draw servers 0, 1 and 2 in these orders.
inline GroupDraw draw_with(const std::vector<std::vector<uint32_t>>& orders) {
  const std::vector<RackId> racks{RackId(0), RackId(1), RackId(2)};
  for (uint64_t seed = 0;; seed += orders.size()) {
    const Candidates candidates(racks, 3, seed);
    uint32_t shard = 0;
    const auto is_drawn = [&](const std::vector<uint32_t>& order) {
      return std::ranges::equal(candidates.of(shard++), order, {}, &ServerId::value);
    };
    if (std::ranges::all_of(orders, is_drawn)) return {candidates};
  }
}

}  // namespace tenure::ownership
