#pragma once

#include <functional>
#include <queue>

#include "ownership/candidates.h"
#include "ownership/value.h"

namespace tenure::ownership {

// From the best choice of primary to the worst. A doubtful server keeps its shards, and is given
// more only by a seal that has no better candidate. A drained one keeps only those that no other
// candidate is surely alive to take.
enum class Life : uint8_t { kAlive, kDoubtful, kDrained, kDoubtfulDrained, kDead };

inline bool is_sure(Life life) { return life == Life::kAlive || life == Life::kDrained; }

using CandidatesOf = std::function<Candidates::List(uint32_t index)>;

// No primary is as good as a dead one.
inline Life life_of(std::span<const Life> lives, int32_t primary) {
  return static_cast<uint32_t>(primary) < lives.size() ? lives[primary] : Life::kDead;
}

bool is_among(std::span<const ServerId> candidates, int32_t primary);

// Finds new primaries for one group's shards, spreading the load.
class Placer {
 public:
  // The search for an idle server starts at `turn`, so that groups do not all pick the same.
  // `by_preference`, the order of a shard's candidates counts instead of their load, as it always
  // does in a list that somebody chose.
  Placer(std::span<const Life> lives, std::span<const Value> values, uint32_t turn,
         bool by_preference = false);

  // Of those with the best life, the one that holds the fewest shards. None if all are dead.
  int32_t best_of(const Candidates::List& candidates);
  // The same, and it holds one more from now on.
  int32_t place(const Candidates::List& candidates);

 private:
  // Life, load and place in the search, in that order of weight.
  using Rank = uint64_t;
  static constexpr Rank kLoadUnit = Rank{1} << 16;
  static constexpr Rank kLifeUnit = kLoadUnit << 32;

  int32_t best_of_all();
  uint32_t server_at(uint32_t distance) const {
    const uint32_t server = turn_ + distance;
    return server < lives_.size() ? server : server - lives_.size();
  }
  Rank rank_of(uint32_t server, uint32_t load, uint32_t place) const {
    return static_cast<Rank>(lives_[server]) * kLifeUnit + load * kLoadUnit + place;
  }

  std::span<const Life> lives_;
  uint32_t turn_;
  bool by_preference_;
  std::vector<uint32_t> load_;
  std::priority_queue<Rank, std::vector<Rank>, std::greater<>> queue_;
  bool queued_ = false;
};

}  // namespace tenure::ownership
