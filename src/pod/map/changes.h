// What each change makes of the pod map. All can be made twice, and the second time changes
// nothing.
#pragma once

#include <functional>

#include "pod/change_calls.h"
#include "pod/layout.h"
#include "pod/status.h"

namespace tenure::pod {

// Whether that server's memory does.
bool works(ServerId id, const PodStatus& status);

// It passes over servers that the map lacks.
Labels labels_after(const PodMap& map, const Relabel& relabel);

// For a change that is no repeat: whether it need not wait for another addition, removal or
// replacement. A server that is down or joining never waits, so that no death holds a change up for
// good, and an addition can be taken back.
Result<> check_alone(const PodMap& map, const Change& change, const PodStatus& status);

// The map with the change begun, under the same version; or why it is refused.
Result<PodMap> begin_change(const Layout& layout, const Change& change, const PodStatus& status);

struct Progress {
  // With every step taken that the status allows. Servers that have come up are given their share
  // of groups, and groups whose memories have all moved go home.
  PodMap map;
  // If there is no such step: the leaving servers that no log and no shard seems to need any more.
  std::vector<ServerId> removable;
};

// `map_memories` are those of the map's own log.
Progress carry_on(const Layout& layout, const PodStatus& status,
                  std::span<const ServerId> map_memories);
// Every group must have retired them since this map's last_change_but_homes().
void remove_servers(PodMap& map, std::span<const ServerId> servers);

// The map as a machine leaves it that has started: it names that machine, and awaits it no longer.
// It is unchanged if a later one has the server, or if that has another address by now.
PodMap with_machine_started(PodMap map, ServerId id, uint64_t machine, std::string_view address);

// The map replicas may have been short for want of that server.
void forget_swap(PodMap& map, ServerId id);
// Puts working memories in the places of these map replicas, as far as there are any. Those that
// the map's log has as `map_memories` stay.
void replace_map_replicas(PodMap& map, std::span<const ServerId> lost, const PodStatus& status,
                          std::span<const ServerId> map_memories);
// Puts servers that are up in the places of spares, where that spreads the map replicas over more
// zones or cells. The log then moves its members by itself.
void spread_map_replicas(PodMap& map, std::span<const ServerId> map_memories,
                         const std::function<bool(ServerId)>& is_up);

}  // namespace tenure::pod
