#include "ownership/candidates.h"

#include <algorithm>

#include "base/check.h"
#include "base/random.h"

namespace tenure::ownership {

Candidates::Candidates(std::span<const RackId> racks, uint32_t count, uint64_t seed)
    : racks_(racks.begin(), racks.end()), count_(count), seed_(seed) {
  TENURE_CHECK(count <= kMaxCandidates && count <= racks.size());
}

template <typename Wanted>
bool Candidates::any_of(uint32_t shard, Wanted wanted) const {
  Random random(seed_ + shard);
  RackId taken[kMaxCandidates];
  for (uint32_t drawn = 0; drawn < count_;) {
    const ServerId server(random.below(racks_.size()));
    const RackId rack = racks_[server.value];
    if (std::count(taken, taken + drawn, rack) > 0) continue;
    if (wanted(server)) return true;
    taken[drawn++] = rack;
  }
  return false;
}

Candidates::List Candidates::of(uint32_t shard) const {
  List list;
  any_of(shard, [&](ServerId server) {
    list.push_back(server);
    return false;
  });
  return list;
}

bool Candidates::allows(uint32_t shard, ServerId server) const {
  return count_ == 0 || any_of(shard, [&](ServerId candidate) { return candidate == server; });
}

}  // namespace tenure::ownership
