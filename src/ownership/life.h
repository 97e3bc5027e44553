#pragma once

#include <algorithm>

#include "ownership/candidates.h"
#include "ownership/value.h"

namespace tenure::ownership {

// From the best choice of primary to the worst. A doubtful server keeps its shards, and is given
// more only by a seal that has no better candidate. A drained one keeps only those that no other
// candidate is surely alive to take. Servers that are joining or leaving count as drained.
enum class Life : uint8_t { kAlive, kDoubtful, kDrained, kDoubtfulDrained, kDead };

inline bool is_sure(Life life) { return life == Life::kAlive || life == Life::kDrained; }

// No primary is as good as a dead one.
inline Life life_of(std::span<const Life> lives, int32_t primary) {
  return static_cast<uint32_t>(primary) < lives.size() ? lives[primary] : Life::kDead;
}

inline bool is_among(std::span<const ServerId> candidates, int32_t primary) {
  return candidates.empty() || std::ranges::count(candidates, ServerId(primary)) > 0;
}

}  // namespace tenure::ownership
