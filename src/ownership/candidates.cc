#include "ownership/candidates.h"

#include <algorithm>

#include "base/random.h"

namespace tenure::ownership {

Candidates::Candidates(std::span<const RackId> racks, uint32_t count, uint64_t seed)
    : racks_(racks.begin(), racks.end()), count_(count), seed_(seed) {}

Candidates::List Candidates::of(uint32_t shard) const {
  Random random(seed_ + shard);
  List list;
  while (list.size() < count_) {
    const ServerId server(random.below(racks_.size()));
    const auto same_rack = [&](ServerId other) {
      return racks_[other.value] == racks_[server.value];
    };
    if (std::none_of(list.begin(), list.end(), same_rack)) list.push_back(server);
  }
  return list;
}

bool Candidates::allows(uint32_t shard, ServerId server) const {
  const List list = of(shard);
  return list.empty() || std::find(list.begin(), list.end(), server) != list.end();
}

}  // namespace tenure::ownership
