// The changes that the reconciler makes to the map replicas and machines, with no operator.

#include <algorithm>

#include "pod/map/changes.h"

namespace tenure::pod {

void forget_swap(PodMap& map, ServerId id) {
  if (!map.awaits_swap(id)) return;
  std::erase_if(map.swaps, [&](const PodMap::Swap& swap) { return swap.server == id; });
  map.choose_map_replicas();
}

PodMap with_machine_started(PodMap map, ServerId id, uint64_t machine, std::string_view address) {
  if (machine < map.machine_of(id) || map.servers[id.value].address != address) return map;
  if (map.awaits_new_machine(id)) {
    forget_swap(map, id);
    // Until now, whoever compared a copy on this server may have reached the old machine.
    for (PodMap::Machine& blank : map.blank_machines) {
      if (blank == PodMap::Machine{id, map.machine_of(id)}) blank.number = map.version + 2;
    }
  }
  if (machine > map.machine_of(id)) map.set_machine(id, machine);
  return map;
}

void replace_map_replicas(PodMap& map, std::span<const ServerId> lost, const PodStatus& status,
                          std::span<const ServerId> map_memories) {
  if (status.servers.size() != map.servers.size()) return;
  std::vector<ServerId> unfit(lost.begin(), lost.end());
  for (const ServerStatus& server : status.servers) {
    if (!server.memory_works()) unfit.push_back(server.id);
  }
  for (const ServerId id : lost) {
    if (std::ranges::count(map_memories, id)) continue;
    const std::vector<ServerId> before = map.map_replicas;
    std::erase(map.map_replicas, id);
    map.choose_map_replicas(unfit);
    if (map.map_replicas.size() < before.size()) map.map_replicas = before;
  }
}

void spread_map_replicas(PodMap& map, std::span<const ServerId> map_memories,
                         const std::function<bool(ServerId)>& is_up) {
  for (ServerId& spare : map.map_replicas) {
    if (std::ranges::count(map_memories, spare) || !map.stays(spare)) continue;
    const std::vector<consensus::Site> sites = map.sites_for_map(map.map_replicas);
    const auto crowd_of = [&](ServerId id) { return crowding(map.site_for_map(id), sites, spare); };
    std::optional<ServerId> best;
    for (ServerId id; id.value < map.servers.size(); ++id) {
      if (map.standing_of(id) > Standing::kDrained || std::ranges::count(map.map_replicas, id) ||
          map.awaits_swap(id) || !is_up(id)) {
        continue;
      }
      if (!best || crowd_of(id) < crowd_of(*best)) best = id;
    }
    if (best && map.spreads_better(map.map_replicas, spare, *best)) spare = *best;
  }
}

}  // namespace tenure::pod
