#pragma once

#include <set>

#include "consensus/record.h"
#include "pod/pod_map.h"

namespace tenure::sim {

// Knows which logs could always have done without a majority in one zone. It counts by itself, and
// shares no code with the rule of placement.
class ZoneOracle {
 public:
  ZoneOracle(const pod::PodMap& first, uint32_t replicas);

  void decided(const pod::PodMap& map);
  // The zone that has most of these members, if it need not have.
  std::optional<ZoneId> needless_majority(GroupId log, const consensus::Members& members) const;

 private:
  uint32_t replicas_;
  std::vector<ZoneId> zones_;  // By server.
  std::set<GroupId> excused_;
};

}  // namespace tenure::sim
