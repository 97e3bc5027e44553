#include "lab/sim/zone_oracle.h"

#include <algorithm>
#include <map>

namespace tenure::sim {

ZoneOracle::ZoneOracle(const pod::PodMap& first, uint32_t replicas) : replicas_(replicas) {
  decided(first);
}

void ZoneOracle::decided(const pod::PodMap& map) {
  // An operator may change a server's zone, and a restart of the map may give its id to another.
  bool is_relabelled = false;
  for (ServerId id; id.value < map.servers.size(); ++id) {
    const ZoneId zone = map.labels.of(id).zone;
    if (id.value == zones_.size()) zones_.push_back(zone);
    is_relabelled |= std::exchange(zones_[id.value], zone) != zone;
  }
  const auto judge = [&](GroupId log, auto may_use) {
    std::map<ZoneId, uint32_t> in_zone;
    uint32_t usable = 0;
    for (ServerId id; id.value < map.servers.size(); ++id) {
      if (map.stays(id) && may_use(id)) usable += 2 * ++in_zone[zones_[id.value]] < replicas_;
    }
    if (usable < replicas_ || is_relabelled) excused_.insert(log);
  };
  judge(pod::kMapGroup, [&](ServerId id) { return std::ranges::count(map.map_replicas, id) > 0; });
  for (GroupId group; group.value < map.groups.size(); ++group) {
    const CellId goal = map.groups[group.value].goal;
    judge(group, [&](ServerId id) { return map.servers[id.value].cell == goal; });
  }
}

std::optional<ZoneId> ZoneOracle::needless_majority(GroupId log,
                                                    const consensus::Members& members) const {
  if (excused_.contains(log)) return std::nullopt;
  std::map<ZoneId, size_t> in_zone;
  for (const consensus::Member& member : members) {
    const ZoneId zone = zones_.at(member.memory.value);
    if (2 * ++in_zone[zone] > members.size()) return zone;
  }
  return std::nullopt;
}

}  // namespace tenure::sim
