#pragma once

#include "pod/pod_map.h"
#include "pod/record_format.h"

namespace tenure::pod {

// An older release may leave its stub wherever it would put a map: on its disk, in a notice, or in
// a message. That has a map's version and lacks its swaps, so it counts as damage. Only the stub of
// a newer format is taken, to stop on.
inline bool is_stray_stub(const PodMap& map) {
  return map.is_stub() && map.format <= kNewestFormat;
}

}  // namespace tenure::pod
