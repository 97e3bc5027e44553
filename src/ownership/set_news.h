#pragma once

#include <map>
#include <numeric>
#include <vector>

#include "base/ids.h"

namespace tenure::ownership {

// The shards whose candidates were changed, by the epoch that was next to settle. Their primaries
// are told with that epoch. It may name a shard twice, or one that has not changed.
class SetNews {
 public:
  void add(Epoch epoch, uint32_t index) { indexes_[epoch].push_back(index); }
  // A checkpoint says only whether there were any.
  void add_all(Epoch epoch, uint32_t shards) {
    std::vector<uint32_t>& all = indexes_[epoch];
    all.resize(shards);
    std::iota(all.begin(), all.end(), 0);
  }
  void forget_through(Epoch epoch) {
    indexes_.erase(indexes_.begin(), indexes_.upper_bound(epoch));
  }

  Epoch first_from(Epoch epoch) const {
    const auto found = indexes_.lower_bound(epoch);
    return found == indexes_.end() ? Epoch(UINT64_MAX) : found->first;
  }
  void for_each(Epoch first, Epoch end, auto visit) const {
    for (auto next = indexes_.lower_bound(first); next != indexes_.end() && next->first < end;
         ++next) {
      for (const uint32_t index : next->second) visit(index);
    }
  }

 private:
  std::map<Epoch, std::vector<uint32_t>> indexes_;
};

}  // namespace tenure::ownership
