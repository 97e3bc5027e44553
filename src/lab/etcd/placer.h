#pragma once

#include <map>
#include <span>

#include "lab/etcd/detector.h"

namespace tenure::etcd {

// Picks each shard's value by the rule of a Tenure pod: the first proposal that names a live
// primary; otherwise the value before, if its primary is live; otherwise the least loaded live
// candidate; otherwise no primary.
class Placer {
 public:
  explicit Placer(const Plan& plan);

  void hear(Proposal proposal, Epoch now);

  // Packed, only the shards that differ from the table, but for the very first seal.
  // While the table has failovers ahead, the epoch must be its next.
  std::vector<Choice> choose(Epoch epoch, const Table& table, std::span<const Health> health) const;
  // Whether fail_over would find any. It is quicker.
  bool needs_failover(const Table& table, std::span<const Health> health) const;
  // For the shards whose primaries are dead and that can have others, in the lowest epoch that has
  // any such. Empty if there are none.
  std::optional<Seal> fail_over(const Table& table, std::span<const Health> health) const;

 private:
  class Draft;

  std::span<const ServerId> candidates_of(uint32_t shard) const;

  const Plan& plan_;
  std::vector<ServerId> candidates_;  // Shard after shard, or every server once.
  std::map<Epoch, std::vector<Choice>> proposed_;
};

}  // namespace tenure::etcd
