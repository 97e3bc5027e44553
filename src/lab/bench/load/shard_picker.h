#pragma once

#include <optional>
#include <vector>

#include "base/random.h"
#include "lab/bench/geometry.h"
#include "lab/scenario/scenario.h"

namespace tenure::bench {

// How busy each shard is. Rank 0 is the busiest, and rank r has weight 1 / (r + 1)^zipf.
class Popularity {
 public:
  // The same seed scatters the ranks in the same way, whatever the skew.
  Popularity(const Geometry& geometry, const scenario::Load& load, uint64_t seed);

  uint32_t shard_of(uint32_t rank) const { return scattered_.empty() ? rank : scattered_[rank]; }
  // The geometry has them too, but walking the ranks would miss the cache there every time.
  std::span<const uint16_t> candidates_of(uint32_t rank) const {
    return {candidates_.data() + size_t{rank} * candidates_per_shard_, candidates_per_shard_};
  }
  // Among the ranks from `least` on.
  uint32_t draw_rank(Random& random, uint32_t least = 0) const;

 private:
  uint32_t shards_;
  std::vector<double> tail_weight_;  // Of each rank and all after it. Empty: uniform.
  std::vector<uint32_t> scattered_;
  uint32_t candidates_per_shard_;
  std::vector<uint16_t> candidates_;
};

// Draws the ranks of shards by popularity, each shard at most once until the next reset.
class DistinctShards {
 public:
  explicit DistinctShards(uint32_t shards) : taken_(shards) {}

  void reset();
  // Empty once every shard has been drawn.
  std::optional<uint32_t> draw(const Popularity& popularity, Random& random);
  // For when every shard is wanted: far cheaper than drawing, and the set is the same.
  std::optional<uint32_t> next_in_turn(const Popularity& popularity, Random& random);

 private:
  uint32_t take_from(uint32_t rank, const Popularity& popularity);

  std::vector<bool> taken_;  // By shard.
  uint32_t count_ = 0;
  uint32_t turn_ = 0;
  uint32_t least_free_rank_ = 0;
};

}  // namespace tenure::bench
