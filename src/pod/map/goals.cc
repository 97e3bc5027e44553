#include "pod/map/goals.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "consensus/quorum.h"
#include "pod/map/changes.h"

namespace tenure::pod {
namespace {

uint32_t crowding_in(CellId cell, const PodMap& map, const Layout& layout) {
  std::map<RackId, uint32_t> in_rack;
  std::vector<uint32_t> mates;
  for (const ServerId id : layout.servers_in(cell)) {
    if (map.stays(id)) mates.push_back(in_rack[layout.rack_of(id)]++);
  }
  std::ranges::sort(mates);
  mates.resize(layout.shape().replicas);
  return std::reduce(mates.begin(), mates.end());
}

// Racks come before load.
template <typename IsOpen>
std::optional<CellId> best_cell(const Layout& layout, std::span<const Load> loads, IsOpen is_open) {
  const auto drawbacks = [&](CellId id) {
    return std::pair(loads[id.value].crowding, loads[id.value].with(1));
  };
  std::optional<CellId> best;
  for (CellId id; id.value < loads.size(); ++id) {
    const Load& load = loads[id.value];
    if (load.servers < layout.shape().replicas || load.groups >= kMaxGroupsPerCell) continue;
    if (is_open(id) && (!best || drawbacks(id) < drawbacks(*best))) best = id;
  }
  return best;
}

// On its way a group may have any memories of both cells, and those whose swaps are awaited may all
// be emptied at once.
bool is_safe_way(CellId from, CellId to, const PodMap& map, const Layout& layout) {
  const auto awaited_in = [&](CellId cell) -> size_t {
    return std::ranges::count(
        map.swaps, cell, [&](const PodMap::Swap& swap) { return layout.cell_of(swap.server); });
  };
  const size_t replicas = layout.shape().replicas;
  return awaited_in(to) == 0 ||
         awaited_in(from) + awaited_in(to) < consensus::majority_of(replicas);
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
    loads[id.value].crowding = crowding_in(id, map, layout);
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

void share_groups(PodMap& map, const Layout& layout, std::vector<bool> grown) {
  std::vector<Load> loads = loads_of(map, layout);
  while (const auto goal = best_cell(layout, loads, [&](CellId id) { return grown[id.value]; })) {
    const auto burden = [&](const PodMap::Group& group) {
      const bool may_go = group.home == group.goal && is_safe_way(group.home, *goal, map, layout) &&
                          loads[goal->value].crowding <= loads[group.home.value].crowding;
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

}  // namespace tenure::pod
