#pragma once

#include <map>
#include <span>

#include "lab/etcd/letters.h"

namespace tenure::etcd {

// Picks each shard's value by the rule of a Tenure pod: the first proposal that names a live
// primary; otherwise the value before, if its primary is live; otherwise the least loaded live
// candidate; otherwise no primary.
class Chooser {
 public:
  explicit Chooser(const Plan& plan);

  void hear(Proposal proposal, Epoch now);

  // Packed, only the shards that differ from the table, but for the very first seal.
  std::vector<Choice> choose(Epoch epoch, const Table& table, const std::vector<bool>& live) const;

 private:
  std::span<const ServerId> candidates_of(uint32_t shard) const;

  const Plan& plan_;
  std::vector<ServerId> candidates_;  // Shard after shard, or every server once.
  std::map<Epoch, std::vector<Choice>> proposed_;
};

}  // namespace tenure::etcd
