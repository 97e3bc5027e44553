#pragma once

#include <absl/container/inlined_vector.h>

#include <span>
#include <vector>

#include "base/label.h"
#include "ownership/lists.h"

namespace tenure::ownership {

// The servers that may be each shard's primary unless somebody has chosen others. They are drawn
// from a seed, so they take no memory.
class Candidates {
 public:
  struct List : absl::InlinedVector<ServerId, kMaxCandidates> {
    using InlinedVector::InlinedVector;
    static List chosen(std::span<const ServerId> servers) {
      List list(servers.begin(), servers.end());
      list.is_chosen = true;
      return list;
    }

    bool is_chosen = false;  // By somebody, who then meant its order too.
  };

  // A pod keeps the rule that it was formatted with. The first may put two candidates in one rack
  // without need, where racks span zones.
  static constexpr uint32_t kNewestRule = 2;

  // With `count` 0, any server may hold any shard.
  Candidates(std::span<const RackId> racks, uint32_t count, uint64_t seed, Labels labels = {},
             uint32_t rule = 1);

  // In order of preference. Empty: any server. Where the pod allows it, no zone has a majority of
  // them, and each is in another rack. Heavier servers are drawn more often. Stored pods depend on
  // every bit of the result, so it must never change.
  List of(uint32_t shard) const;
  bool allows(uint32_t shard, ServerId server) const;
  std::span<const RackId> racks() const { return racks_; }
  const Labels& labels() const { return labels_; }
  uint32_t count() const { return count_; }
  uint64_t seed() const { return seed_; }
  uint32_t rule() const { return rule_; }

 private:
  // Draws them in order, until one is wanted.
  template <typename Wanted>
  bool any_of(uint32_t shard, Wanted wanted) const;
  List draw_by_labels(uint32_t shard) const;
  bool lengthen(List& list, ServerId first, std::vector<ZoneId>& full_zones) const;

  std::vector<RackId> racks_;
  uint32_t count_;
  uint64_t seed_;
  Labels labels_;
  uint32_t rule_;
  // These three are only for a pod with labels.
  std::vector<uint32_t> weight_through_;  // By server: its own, and those of all before it.
  uint32_t most_in_zone_ = 0;
  uint32_t most_flawless_ = 0;  // The longest list that shares no rack and overfills no zone.
};

}  // namespace tenure::ownership
