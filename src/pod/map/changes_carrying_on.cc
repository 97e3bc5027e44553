// The steps by which the reconciler finishes a change that has begun.

#include <algorithm>

#include "pod/map/changes.h"
#include "pod/map/goals.h"

namespace tenure::pod {
namespace {

void welcome(PodMap& map, const Layout& layout, const PodStatus& status) {
  // All at once, or groups would be shared out again for each.
  std::vector<bool> grown(map.cells());
  for (ServerId id; id.value < map.servers.size(); ++id) {
    if (map.standing_of(id) != Standing::kJoining) continue;
    if (!status.servers[id.value].process_up || !status.servers[id.value].memory_up) return;
    grown[layout.cell_of(id).value] = true;
  }
  for (PodMap::Server& server : map.servers) {
    if (server.standing == Standing::kJoining) server.standing = Standing::kServing;
  }
  share_groups(map, layout, std::move(grown));
  map.choose_map_replicas();
}

// No group has reported a last copy. That stays true only under a map that bars sets from coming to
// rely on those who leave. So such a map comes first, and the groups report again.
void end_removals(PodMap& map, const std::vector<bool>& needed) {
  std::vector<ServerId> ready = map.leaving();
  std::erase_if(ready, [&](ServerId id) { return needed[id.value]; });
  if (!map.removal_ends) {
    map.removal_ends = !ready.empty();
    return;
  }
  map.removal_ends = false;
  for (const ServerId id : ready) {
    map.servers[id.value].standing = Standing::kRemoved;
    std::erase(map.map_replicas, id);
    std::erase(map.leaving_alive, id);
    forget_swap(map, id);
  }
}

}  // namespace

std::vector<ServerId> removals_held_by(const GroupStatus& group, const PodMap& map) {
  std::vector<ServerId> servers = group.copies_from;
  std::erase_if(servers, [&](ServerId id) {
    return id.value >= map.servers.size() || !std::ranges::count(map.leaving_alive, id);
  });
  return servers;
}

PodMap carry_on(const Layout& layout, const PodStatus& status,
                std::span<const ServerId> map_memories) {
  PodMap map = layout.map();
  if (status.servers.size() != map.servers.size()) return map;

  std::vector<bool> needed(map.servers.size());
  for (const ServerId id : map_memories) needed[id.value] = true;
  bool may_have_last_copy = false;
  bool is_any_stranded = false;
  std::vector<Load> loads = loads_of(map, layout);
  for (const GroupStatus& report : status.groups) {
    PodMap::Group& group = map.groups[report.id.value];
    // A leader with an older map could yet choose a memory that is leaving, or take a set that
    // relies on one.
    const bool is_current = report.led && report.map_version >= map.version;
    may_have_last_copy |= !is_current || report.stranded || report.has_unread_history;
    is_any_stranded |= report.stranded.has_value();
    for (const ServerId id : removals_held_by(report, layout.map())) needed[id.value] = true;
    const auto has_arrived = [&](ServerId id) {
      return id.value < needed.size() && map.stays(id) && layout.cell_of(id) == group.goal;
    };
    const auto is_back = [&](ServerId id) {
      return id.value < needed.size() && layout.cell_of(id) == group.home;
    };
    const bool is_at_rest = is_current && !report.needs_old_members;
    if (layout.is_turning_back(report.id)) {
      for (const ServerId id : layout.servers_in(group.goal)) needed[id.value] = true;
      if (is_at_rest && std::ranges::all_of(report.memories, is_back)) {
        choose_goal(group, map, layout, status, loads);
      }
    } else if (is_at_rest && std::ranges::all_of(report.memories, has_arrived)) {
      // Its old cell is needed until the new one has had this map, and has taken it over.
      if (std::exchange(group.home, group.goal) == group.goal) continue;
    }
    for (const ServerId id : layout.servers_in(layout.cell_of(report.id))) needed[id.value] = true;
    for (const ServerId id : layout.servers_in(group.goal)) needed[id.value] = true;
  }
  if (is_any_stranded) map.removal_ends = false;
  if (!may_have_last_copy) end_removals(map, needed);
  if (map.has(Standing::kJoining) && !map.is_moving()) welcome(map, layout, status);
  return map;
}

}  // namespace tenure::pod
