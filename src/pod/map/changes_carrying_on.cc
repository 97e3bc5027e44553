// The steps by which the reconciler finishes a change that has begun.

#include <algorithm>

#include "pod/map/changes.h"
#include "pod/map/goals.h"
#include "pod/map/sparing_logs.h"

namespace tenure::pod {
namespace {

void welcome(PodMap& map, const Layout& layout, const PodStatus& status) {
  // All at once, or groups would be shared out again for each.
  for (ServerId id; id.value < map.servers.size(); ++id) {
    if (map.standing_of(id) != Standing::kJoining) continue;
    if (!status.servers[id.value].process_up || !status.servers[id.value].memory_up) return;
  }
  for (PodMap::Server& server : map.servers) {
    if (server.standing == Standing::kJoining) server.standing = Standing::kServing;
  }
  share_groups(map, layout, status);
  map.choose_map_replicas();
}

}  // namespace

void remove_servers(PodMap& map, std::span<const ServerId> servers) {
  for (const ServerId id : servers) {
    map.servers[id.value].standing = Standing::kRemoved;
    std::erase(map.map_replicas, id);
    std::erase(map.leaving_alive, id);
    map.forget_terms_of(id);
    forget_swap(map, id);
  }
}

Progress carry_on(const Layout& layout, const PodStatus& status,
                  std::span<const ServerId> map_memories) {
  PodMap map = layout.map();
  if (status.servers.size() != map.servers.size()) return {map};

  std::vector<bool> needed(map.servers.size());
  for (const ServerId id : map_memories) needed[id.value] = true;
  bool are_all_current = true;
  bool holds_removals = false;
  bool has_retired = false;
  std::vector<Load> loads = loads_of(map, layout);
  for (const GroupStatus& report : status.groups) {
    PodMap::Group& group = map.groups[report.id.value];
    // A leader with an older map could yet choose a memory that is leaving.
    const bool is_current = report.led && report.map_version >= map.last_change_but_homes();
    are_all_current &= is_current;
    holds_removals |= !is_current || report.last_copies.without_member ||
                      report.last_copies.promised || report.has_unread_history;
    has_retired |= is_current && report.has_retired;
    for (const ServerId id : removals_held_by(report, layout, status)) needed[id.value] = true;
    for (const ServerId id : report.last_copies.held) {
      if (id.value < needed.size()) needed[id.value] = true;
    }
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
  // A group seals by a map only once it has taken that map's lists into its log.
  if (are_all_current && map.is_copying_old_lists()) map.has_lists = true;
  if (map.has(Standing::kJoining) && !map.is_moving()) welcome(map, layout, status);
  if (map != layout.map()) return {map};

  std::vector<ServerId> removable = map.leaving();
  std::erase_if(removable, [&](ServerId id) { return holds_removals || needed[id.value]; });
  // Some sets cannot be changed while servers are retired, and any new map ends that.
  if (removable.empty() && has_retired) ++map.version;
  return {map, removable};
}

}  // namespace tenure::pod
