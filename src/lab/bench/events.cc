#include "lab/bench/events.h"

#include <algorithm>

#include "ownership/value.h"

namespace tenure::bench {

bool well_formed(const pod::Settled& settled, const Geometry& geometry) {
  const auto in_group = [&](uint32_t shard) {
    return shard < geometry.all_shards() && shard % geometry.groups == settled.group.value;
  };
  const auto in_pod = [&](int32_t primary) {
    return primary >= ownership::kNoPrimary && primary < static_cast<int32_t>(geometry.servers());
  };
  return settled.group.value < geometry.groups &&
         settled.primaries.size() == settled.shards.size() &&
         settled.tags.size() == settled.shards.size() &&
         std::ranges::all_of(settled.shards, in_group) &&
         std::ranges::all_of(settled.renewed, in_group) &&
         std::ranges::all_of(settled.primaries, in_pod);
}

bool well_formed(const TableChange& change, const Geometry& geometry) {
  if (change.group.value >= geometry.groups) return false;
  const uint32_t shards = geometry.all_shards_in(change.group.value);
  return std::ranges::all_of(change.entries, [&](const TableChange::Entry& entry) {
    return entry.index < shards && entry.value.primary >= ownership::kNoPrimary &&
           entry.value.primary < static_cast<int32_t>(geometry.servers());
  });
}

bool well_formed(const Failover& failover, const Geometry& geometry) {
  return well_formed(static_cast<const pod::Settled&>(failover), geometry) &&
         failover.epoch > Epoch(0) &&
         std::ranges::count(failover.primaries, ownership::kNoPrimary) == 0;
}

}  // namespace tenure::bench
