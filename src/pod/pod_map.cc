#include "pod/pod_map.h"

#include <algorithm>

namespace tenure::pod {

bool PodMap::awaits_swap(ServerId server) const {
  return std::ranges::count(swaps, server, &Swap::server) > 0;
}

bool PodMap::awaits_new_machine(ServerId server) const {
  return std::ranges::count(swaps, Swap{server, true}) > 0;
}

const PodMap::Drain* PodMap::last_drain_of(ServerId server) const {
  const auto drain = std::ranges::find(drains, server, &Drain::server);
  return drain == drains.end() ? nullptr : &*drain;
}

bool PodMap::keeps_memory_of(ServerId server, WallTime now) const {
  const Drain* drain = last_drain_of(server);
  return drain && now < drain->kept_until && stays(server) && !awaits_swap(server);
}

uint64_t PodMap::machine_of(ServerId server) const {
  const auto machine = std::ranges::find(machines, server, &Machine::server);
  return machine == machines.end() ? 0 : machine->number;
}

void PodMap::set_machine(ServerId server, uint64_t number) {
  std::erase_if(machines, [&](const Machine& any) { return any.server == server; });
  machines.push_back({server, number});
}

bool PodMap::has(Standing standing) const {
  return std::ranges::count(servers, standing, &Server::standing) > 0;
}

std::vector<ServerId> PodMap::leaving() const {
  std::vector<ServerId> ids;
  for (ServerId id; id.value < servers.size(); ++id) {
    if (standing_of(id) == Standing::kLeaving) ids.push_back(id);
  }
  return ids;
}

bool PodMap::is_moving() const {
  return std::ranges::any_of(groups, [](const Group& group) { return group.home != group.goal; });
}

void PodMap::note_moves_since(const PodMap& before) {
  moved_in.clear();
  for (GroupId id; id.value < groups.size(); ++id) {
    const bool stays = groups[id.value] == before.groups.at(id.value);
    moved_in.push_back(stays ? before.last_move_of(id) : version);
  }
}

uint32_t PodMap::cells() const {
  return std::ranges::max(servers, {}, &Server::cell).cell.value + 1;
}

bool PodMap::spreads_better(std::span<const ServerId> ids, ServerId from, ServerId to) const {
  const auto cell_of = [&](ServerId id) { return servers[id.value].cell; };
  return std::ranges::count(ids, cell_of(to), cell_of) + 1 <
         std::ranges::count(ids, cell_of(from), cell_of);
}

void PodMap::choose_map_replicas(std::span<const ServerId> passed_over) {
  const auto crowding = [&](ServerId id) {
    std::tuple<bool, int, int> crowd{standing_of(id) == Standing::kJoining, 0, 0};
    for (const ServerId map_replica : map_replicas) {
      if (!stays(map_replica)) continue;
      std::get<1>(crowd) += servers[map_replica.value].cell == servers[id.value].cell;
      std::get<2>(crowd) += servers[map_replica.value].rack == servers[id.value].rack;
    }
    return crowd;
  };
  while (std::ranges::count_if(map_replicas, [&](ServerId id) { return stays(id); }) < kCellSize) {
    std::optional<ServerId> best;
    for (ServerId id; id.value < servers.size(); ++id) {
      if (!stays(id) || awaits_swap(id) || std::ranges::count(map_replicas, id) ||
          std::ranges::count(passed_over, id)) {
        continue;
      }
      if (!best || crowding(id) < crowding(*best)) best = id;
    }
    if (!best) return;
    map_replicas.push_back(*best);
  }
}

}  // namespace tenure::pod
