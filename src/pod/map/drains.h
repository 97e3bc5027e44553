// What the pod map keeps of a drain. See docs/maintenance.md.
#pragma once

#include "base/result.h"
#include "pod/change_calls.h"
#include "pod/pod_map.h"

namespace tenure::pod {

// One undrain ends a drain, so no two operators may count on the same.
Result<> check_owner(const PodMap& map, const Drain& drain);

// Notes when the drain of one of its servers begins or ends, and how long that one's memory is
// kept. It must come before the server's standing is changed.
void note_drain(PodMap& map, const Drain& drain, ServerId server);

// A checked drain takes two maps. These are its servers that still lack the second.
std::vector<ServerId> unconfirmed_in(const PodMap& map, const Drain& drain);
// The second map, once the groups have followed version `ruled_on` and have said yes, or no.
Result<PodMap> with_drain_confirmed(PodMap map, std::span<const ServerId> servers,
                                    uint64_t ruled_on);
PodMap with_drain_called_off(PodMap map, std::span<const ServerId> servers, uint64_t ruled_on,
                             WallTime now);

}  // namespace tenure::pod
