// What the loss of a whole zone would stop, by a pod's status. No I/O.
#pragma once

#include "server/diagnosis/diagnosis.h"

namespace tenure {

// Of its processes and its memories together, on top of what is down already. It names only what
// works now.
struct ZoneLoss {
  uint32_t zone = 0;
  std::vector<uint32_t> servers;
  std::vector<uint32_t> stopped_groups;
  uint32_t stopped_shards = 0;
  bool stops_map = false;
  std::optional<uint32_t> shard_without_copy;  // One that stops though its group goes on.
};

// Empty for a pod of one zone.
std::vector<ZoneLoss> zone_losses(const v1::StatusResponse& status);
// As "groups 0-3 and the pod map's log".
std::string name_stopped(const ZoneLoss& loss);

}  // namespace tenure
