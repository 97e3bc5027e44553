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

bool PodMap::has_checked_drain(ServerId server) const {
  const Drain* drain = last_drain_of(server);
  return drain && drain->is_checked && standing_of(server) == Standing::kDrained;
}

bool PodMap::keeps_memory_of(ServerId server, WallTime now) const {
  const Drain* drain = last_drain_of(server);
  return drain && now < drain->kept_until && stays(server) && !awaits_swap(server);
}

uint64_t PodMap::machine_of(ServerId server) const {
  const auto machine = std::ranges::find(machines, server, &Machine::server);
  return machine == machines.end() ? 0 : machine->number;
}

std::vector<ServerId> PodMap::blank_since(uint64_t earlier) const {
  std::vector<ServerId> blank;
  for (const auto [server, number] : blank_machines) {
    // The map that first named a machine has the version before its number.
    if (number > earlier + 1) blank.push_back(server);
  }
  return blank;
}

ownership::Keep PodMap::keep_without(ServerId server) const {
  const auto early = std::ranges::find(leaving_early, server, &ownership::Going::server);
  if (early != leaving_early.end()) return early->keep;
  return std::ranges::count(leaving_with_copies, server) > 0 ? ownership::Keep::kAll
                                                             : ownership::Keep::kSpare;
}

void PodMap::forget_terms_of(ServerId server) {
  std::erase(leaving_with_copies, server);
  std::erase_if(leaving_early, [&](ownership::Going early) { return early.server == server; });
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

consensus::Site PodMap::site_of(ServerId server) const {
  return {.memory = server,
          .rack = servers[server.value].rack,
          .zone = labels.of(server).zone,
          .leaving = !stays(server),
          .drained = standing_of(server) == Standing::kDrained,
          .is_spared = has_checked_drain(server)};
}

consensus::Site PodMap::site_for_map(ServerId server) const {
  consensus::Site site = site_of(server);
  site.cell = servers[server.value].cell;
  return site;
}

std::vector<consensus::Site> PodMap::sites_for_map(std::span<const ServerId> ids) const {
  std::vector<consensus::Site> sites;
  for (const ServerId id : ids) {
    if (id.value < servers.size()) sites.push_back(site_for_map(id));
  }
  return sites;
}

// A rack alone is not worth a new map.
bool PodMap::spreads_better(std::span<const ServerId> ids, ServerId from, ServerId to) const {
  const auto change = change_by_swap(sites_for_map(ids), site_for_map(from), site_for_map(to));
  return std::pair(change.zone, change.cell) < std::pair(0, 0);
}

void PodMap::choose_map_replicas(std::span<const ServerId> passed_over) {
  std::vector<consensus::Site> chosen = sites_for_map(map_replicas);
  std::erase_if(chosen, [](const consensus::Site& site) { return site.leaving; });
  const size_t kept = chosen.size();
  for (const Standing at_most : {Standing::kDrained, Standing::kJoining}) {
    std::vector<consensus::Site> pool;
    for (ServerId id; id.value < servers.size(); ++id) {
      if (standing_of(id) <= at_most && !awaits_swap(id) && !std::ranges::count(passed_over, id)) {
        pool.push_back(site_for_map(id));
      }
    }
    fill_up(chosen, pool, kCellSize);
  }
  for (const consensus::Site& site : std::span(chosen).subspan(kept)) {
    map_replicas.push_back(site.memory);
  }
}

}  // namespace tenure::pod
