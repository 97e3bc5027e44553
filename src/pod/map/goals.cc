#include "pod/map/goals.h"

#include <algorithm>

#include "consensus/quorum.h"
#include "pod/map/changes.h"

namespace tenure::pod {
namespace {

// A cell shelters groups until it has so many times as many as a cell had at first. Its disks and
// its leader were sized for those.
constexpr uint32_t kMostLoadOfShelter = 2;

std::vector<consensus::Site> sites_that_stay(CellId cell, const PodMap& map, const Layout& layout) {
  std::vector<consensus::Site> sites;
  for (const ServerId id : layout.servers_in(cell)) {
    if (map.stays(id)) sites.push_back(map.site_of(id));
  }
  return sites;
}

Exposure exposure_of(consensus::Sites pool, size_t replicas) {
  return {zones_shortfall(pool, replicas) > 0, racks_shortfall(pool, replicas) > 0};
}

uint32_t crowding_in(consensus::Sites pool, size_t replicas) {
  std::vector<consensus::Site> members;
  fill_up(members, pool, replicas);
  uint32_t mates = 0;
  for (const consensus::Site& site : members) mates += crowding(site, members, site.memory).rack;
  return mates / 2;
}

bool could_shelter(const Load& load, Exposure exposure, const Layout& layout) {
  const size_t first_cells = cells_for(layout.candidates().racks().size());
  const size_t at_first = (layout.groups() + first_cells - 1) / first_cells;
  return load.exposure < exposure &&
         load.groups < std::min<size_t>(at_first * kMostLoadOfShelter, kMaxGroupsPerCell);
}

auto flaws_of(const Load& load) { return std::pair(load.exposure, load.crowding); }

// Zones and racks come before load.
template <typename IsOpen>
std::optional<CellId> best_cell(const Layout& layout, std::span<const Load> loads, IsOpen is_open) {
  const auto drawbacks = [&](CellId id) {
    return std::pair(flaws_of(loads[id.value]), loads[id.value].with(1));
  };
  std::optional<CellId> best;
  for (CellId id; id.value < loads.size(); ++id) {
    const Load& load = loads[id.value];
    if (load.servers < layout.shape().replicas || load.groups >= kMaxGroupsPerCell) continue;
    if (is_open(id) && (!best || drawbacks(id) < drawbacks(*best))) best = id;
  }
  return best;
}

// A server that was drained before it began to leave is still its operator's to stop.
bool may_be_stopped(ServerId id, const PodMap& map) {
  const PodMap::Drain* drain = map.last_drain_of(id);
  return map.standing_of(id) == Standing::kDrained || map.awaits_swap(id) ||
         (drain && drain->is_checked);
}

// On its way a group may have any memories of both cells, and those that are drained or await their
// swaps may all be stopped at once.
bool is_safe_way(CellId from, CellId to, const PodMap& map, const Layout& layout) {
  const auto stopped_in = [&](CellId cell) -> size_t {
    return std::ranges::count_if(layout.servers_in(cell),
                                 [&](ServerId id) { return may_be_stopped(id, map); });
  };
  const size_t replicas = layout.shape().replicas;
  return stopped_in(to) == 0 ||
         stopped_in(from) + stopped_in(to) < consensus::majority_of(replicas);
}

bool is_calm(const PodMap& map) {
  return !map.is_in_flux() && map.swaps.empty() && !map.has(Standing::kDrained);
}

void redirect(PodMap::Group& group, CellId goal, std::span<Load> loads) {
  --loads[group.goal.value].groups;
  ++loads[goal.value].groups;
  group.goal = goal;
}

}  // namespace

std::vector<Load> loads_of(const PodMap& map, const Layout& layout) {
  std::vector<Load> loads(map.cells());
  for (ServerId id; id.value < map.servers.size(); ++id) {
    loads[map.servers[id.value].cell.value].servers += map.stays(id);
  }
  for (CellId id; id.value < loads.size(); ++id) {
    const std::vector<consensus::Site> pool = sites_that_stay(id, map, layout);
    loads[id.value].exposure = exposure_of(pool, layout.shape().replicas);
    loads[id.value].crowding = crowding_in(pool, layout.shape().replicas);
  }
  for (const auto [home, goal] : map.groups) {
    ++loads[goal.value].groups;
    loads[home.value].groups += home != goal;
  }
  return loads;
}

ptrdiff_t working_memories_in(CellId cell, const PodMap& map, const Layout& layout,
                              const PodStatus& status) {
  return std::ranges::count_if(layout.servers_in(cell),
                               [&](ServerId id) { return map.stays(id) && works(id, status); });
}

bool choose_goal(PodMap::Group& group, const PodMap& map, const Layout& layout,
                 const PodStatus& status, std::span<Load> loads) {
  if (loads[group.home.value].servers >= layout.shape().replicas) {
    group.goal = group.home;
    return true;
  }
  const auto is_safe = [&](CellId cell) { return is_safe_way(group.home, cell, map, layout); };
  auto goal = best_cell(layout, loads, [&](CellId cell) {
    return is_safe(cell) &&
           working_memories_in(cell, map, layout, status) >= layout.shape().replicas;
  });
  if (!goal) goal = best_cell(layout, loads, is_safe);
  if (goal) redirect(group, *goal, loads);
  return goal.has_value();
}

void share_groups(PodMap& map, const Layout& layout, const PodStatus& status) {
  std::vector<bool> grown(map.cells());
  for (const PodMap::Server& server : layout.map().servers) {
    if (server.standing == Standing::kJoining) grown[server.cell.value] = true;
  }
  std::vector<Load> loads = loads_of(map, layout);
  for (PodMap::Group& group : map.groups) shelter(group, map, layout, status, loads);
  while (const auto goal = best_cell(layout, loads, [&](CellId id) { return grown[id.value]; })) {
    const auto burden = [&](const PodMap::Group& group) {
      const bool may_go = group.home == group.goal && is_safe_way(group.home, *goal, map, layout) &&
                          flaws_of(loads[goal->value]) <= flaws_of(loads[group.home.value]);
      return may_go ? loads[group.home.value].with(-1) : 0;
    };
    // Of equals the last, which is likeliest to have come from elsewhere.
    PodMap::Group& group =
        *std::ranges::max_element(map.groups.rbegin(), map.groups.rend(), {}, burden);
    if (burden(group) < loads[goal->value].with(1)) {
      grown[goal->value] = false;
    } else {
      redirect(group, *goal, loads);
    }
  }
}

std::optional<ServerId> drained_in_way_of_sharing(const Layout& layout, const PodStatus& status) {
  const PodMap& map = layout.map();
  PodMap undrained = map;
  undrained.drains.clear();
  for (PodMap::Server& server : undrained.servers) {
    if (server.standing == Standing::kDrained) server.standing = Standing::kServing;
  }
  share_groups(undrained, layout, status);
  for (GroupId id; id.value < map.groups.size(); ++id) {
    const auto [home, goal] = undrained.groups[id.value];
    if (goal == map.groups[id.value].goal || is_safe_way(home, goal, map, layout)) continue;
    for (const ServerId server : layout.servers_in(goal)) {
      if (map.standing_of(server) == Standing::kDrained) return server;
    }
  }
  return std::nullopt;
}

std::vector<GroupId> groups_newly_exposed(const Layout& layout, const PodMap& after) {
  const std::vector<Load> old_loads = loads_of(layout.map(), layout);
  const std::vector<Load> new_loads = loads_of(after, layout);
  std::vector<GroupId> exposed;
  for (GroupId id; id.value < after.groups.size(); ++id) {
    if (!old_loads[layout.map().groups[id.value].goal.value].exposure.to_zone &&
        new_loads[after.groups[id.value].goal.value].exposure.to_zone) {
      exposed.push_back(id);
    }
  }
  return exposed;
}

bool shelter(PodMap::Group& group, const PodMap& map, const Layout& layout, const PodStatus& status,
             std::span<Load> loads) {
  if (group.home != group.goal) return false;
  const Exposure exposure = loads[group.home.value].exposure;
  const auto drawbacks = [&](CellId id) {
    return std::pair(loads[id.value].exposure, loads[id.value].with(1));
  };
  std::optional<CellId> best;
  for (CellId id; id.value < loads.size(); ++id) {
    if (!could_shelter(loads[id.value], exposure, layout) ||
        (best && drawbacks(id) >= drawbacks(*best)) || !is_safe_way(group.home, id, map, layout)) {
      continue;
    }
    std::vector<consensus::Site> working = sites_that_stay(id, map, layout);
    std::erase_if(working,
                  [&](const consensus::Site& site) { return !works(site.memory, status); });
    if (exposure_of(working, layout.shape().replicas) == loads[id.value].exposure) best = id;
  }
  if (best) redirect(group, *best, loads);
  return best.has_value();
}

bool has_group_to_shelter(const Layout& layout) {
  if (!is_calm(layout.map())) return false;
  const std::vector<Load> loads = loads_of(layout.map(), layout);
  Exposure worst;
  for (const Load& load : loads) {
    if (load.groups > 0) worst = std::max(worst, load.exposure);
  }
  return std::ranges::any_of(loads,
                             [&](const Load& load) { return could_shelter(load, worst, layout); });
}

void shelter_one_group(PodMap& map, const Layout& layout, const PodStatus& status) {
  if (!is_calm(map)) return;
  std::vector<Load> loads = loads_of(map, layout);
  for (const GroupStatus& report : status.groups) {
    const bool is_whole =
        report.led && report.filled.size() == layout.shape().replicas && !report.has_unread_history;
    if (is_whole && shelter(map.groups[report.id.value], map, layout, status, loads)) return;
  }
}

}  // namespace tenure::pod
