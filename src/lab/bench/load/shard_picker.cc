#include "lab/bench/load/shard_picker.h"

#include <algorithm>
#include <cmath>

#include "lab/bench/shuffle.h"

namespace tenure::bench {
namespace {

// Only where nearly all shards move does a draw fail so often. It then takes the next free rank.
constexpr int kRedraws = 8;

}  // namespace

Popularity::Popularity(const Geometry& geometry, const scenario::Load& load, uint64_t seed)
    : shards_(geometry.shards), candidates_per_shard_(geometry.candidates_per_shard) {
  if (load.hot_shards == scenario::HotShards::kScattered) scattered_ = shuffled(shards_, seed);
  candidates_.reserve(geometry.candidates.size());
  for (uint32_t rank = 0; rank < shards_; ++rank) {
    std::ranges::copy(geometry.candidates_of(shard_of(rank)), std::back_inserter(candidates_));
  }
  if (load.zipf == 0) return;
  // Summed from the tail, so that small weights are not lost beside large ones.
  tail_weight_.resize(shards_);
  double sum = 0;
  for (uint32_t rank = shards_; rank-- > 0;) {
    tail_weight_[rank] = sum += std::pow(rank + 1.0, -load.zipf);
  }
}

uint32_t Popularity::draw_rank(Random& random, uint32_t least) const {
  if (tail_weight_.empty()) return least + random.below(shards_ - least);
  const double point = random.fraction() * tail_weight_[least];
  const auto after = std::partition_point(tail_weight_.begin() + least + 1, tail_weight_.end(),
                                          [&](double weight) { return weight > point; });
  return after - tail_weight_.begin() - 1;
}

void DistinctShards::reset() {
  taken_.assign(taken_.size(), false);
  count_ = least_free_rank_ = 0;
}

std::optional<uint32_t> DistinctShards::draw(const Popularity& popularity, Random& random) {
  if (count_ == taken_.size()) return std::nullopt;
  const auto is_taken = [&](uint32_t rank) { return taken_[popularity.shard_of(rank)]; };
  while (least_free_rank_ + 1 < taken_.size() && is_taken(least_free_rank_)) ++least_free_rank_;
  uint32_t rank = popularity.draw_rank(random, least_free_rank_);
  for (int redraw = 0; redraw < kRedraws && is_taken(rank); ++redraw) {
    rank = popularity.draw_rank(random, least_free_rank_);
  }
  return take_from(rank, popularity);
}

std::optional<uint32_t> DistinctShards::next_in_turn(const Popularity& popularity, Random& random) {
  if (count_ == taken_.size()) return std::nullopt;
  if (count_ == 0) turn_ = random.below(taken_.size());
  return take_from(turn_, popularity);
}

uint32_t DistinctShards::take_from(uint32_t rank, const Popularity& popularity) {
  while (taken_[popularity.shard_of(rank)]) rank = rank + 1 == taken_.size() ? 0 : rank + 1;
  taken_[popularity.shard_of(rank)] = true;
  ++count_;
  turn_ = rank;
  return rank;
}

}  // namespace tenure::bench
