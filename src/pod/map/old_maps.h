// What is particular to the pod maps that earlier releases have stored.
#pragma once

#include "pod/pod_map.h"
#include "pod/record_format.h"

namespace tenure::pod {

// A process that could read only format 1 was sent the first fields of a map of format 2, and may
// have left that stub on its disk or in a notice. It has a map's version and lacks its swaps, so it
// counts as damage.
inline bool is_stub(const PodMap& map) { return map.format == 2 && map.stamps.empty(); }

// For Tuning::machine, by the map that a server's folder was written with. Before format 3 that did
// not name the folder's machine.
inline uint64_t machine_in_folder(const PodMap& map, ServerId self) {
  return map.format < 3 && map.version > 0 ? map.version + 1 : map.machine_of(self);
}

// For a map that is about to be given the next version.
inline void bring_to_newest_format(PodMap& map) {
  // Format 1 did not note who was up when told to leave, so no leaver's disk counts as given up.
  if (map.format < 2) map.leaving_alive = map.leaving();
  map.format = kNewestFormat;
}

}  // namespace tenure::pod
