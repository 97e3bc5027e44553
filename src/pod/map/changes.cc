// The checks of a change, and the map that begins it.

#include "pod/map/changes.h"

#include <algorithm>
#include <set>

#include "pod/cells.h"
#include "pod/map/drains.h"
#include "pod/map/goals.h"
#include "pod/map/resharding.h"
#include "pod/map/sparing_stops.h"
#include "pod/map/switching.h"

namespace tenure::pod {
namespace {

constexpr size_t kLongestAddress = 300;

Result<> check_members(const PodMap& map, std::span<const ServerId> servers, Standing at_most) {
  for (const ServerId id : servers) {
    if (id.value >= map.servers.size()) {
      return fail("there is no server {}: the last is {}", id, map.servers.size() - 1);
    }
    if (map.standing_of(id) > at_most) {
      return fail("server {} is {}", id, map.stays(id) ? "still joining" : "leaving or removed");
    }
  }
  return {};
}

// Undraining also calls a removal off, or a replacement that has only been prepared.
Result<> make(PodMap& map, const Layout& layout, const Drain& drain, const PodStatus& status) {
  const auto check = [&] { return check_spared(layout, map, drain, status); };
  if (drain.check == Drain::Check::kOnly)
    return check_members(map, drain.servers, Standing::kRemoved).and_then(check);
  if (auto owned = check_owner(map, drain); !owned) return owned;
  std::vector<ServerId> members = drain.servers;
  const std::vector<ServerId> leaving = drain.drained ? std::vector<ServerId>() : map.leaving();
  std::erase_if(members, [&](ServerId id) { return std::ranges::binary_search(leaving, id); });
  return check_members(map, members, Standing::kDrained).and_then(check).map([&] {
    for (const ServerId id : drain.servers) {
      note_drain(map, drain, id);
      map.servers[id.value].standing = drain.drained ? Standing::kDrained : Standing::kServing;
      if (!drain.drained && !map.awaits_new_machine(id)) forget_swap(map, id);
      std::erase(map.leaving_alive, id);
      map.forget_terms_of(id);
    }
  });
}

Result<> set_label(PodMap& map, ServerId id, Label label) {
  if (!label.is_sound()) return fail("a weight is 1 to {}, not {}", kMaxWeight, label.weight);
  map.labels.set(id, label);
  return {};
}

// Cells that have room are filled before another is begun, and first those that lack its zone.
CellId cell_for(const consensus::Site& newcomer, std::vector<std::vector<consensus::Site>>& cells,
                size_t replicas) {
  if (!cells.back().empty()) cells.emplace_back();
  const auto best = std::ranges::min_element(cells, {}, [&](consensus::Sites cell) {
    if (cell.size() >= kCellSize) return std::tuple(true, true, true, 0, cell.size());
    return std::tuple(false, cell.empty(), !adds_to_zones(newcomer, cell, replicas),
                      crowding(newcomer, cell).rack, cell.size());
  });
  best->push_back(newcomer);
  return CellId(best - cells.begin());
}

// A restart of the map may have forgotten servers, whose ids the groups' logs still have.
Result<> check_unlisted(ServerId id, const PodStatus& status) {
  for (const GroupStatus& group : status.groups) {
    if (!group.highest_listed || group.highest_listed->server < id) continue;
    return fail(
        "shard {0} has the candidate {1}, which a restart of the pod map has forgotten, and a "
        "blank machine would pass for it. Let its primary drop it, or name the good copies with "
        "`tenure shards {0}=SERVERS --force`",
        group.highest_listed->shard, group.highest_listed->server);
  }
  return {};
}

Result<> make(PodMap& map, const Layout& layout, const Add& add, const PodStatus& status) {
  std::vector<consensus::Site> sites;
  std::vector<std::vector<consensus::Site>> cells(map.cells());
  for (ServerId id; id.value < map.servers.size(); ++id) {
    if (layout.is_removed(id)) continue;
    cells[layout.cell_of(id).value].push_back(sites.emplace_back(map.site_for_map(id)));
  }
  const size_t present = sites.size();
  for (const auto& [rack, address, label] : add.newcomers) {
    if (address.empty() || address.size() > kLongestAddress) return fail("give each an address");
    const auto is_there = [&address = address](const PodMap::Server& server) {
      return server.address == address && server.standing != Standing::kRemoved;
    };
    if (std::ranges::any_of(map.servers, is_there)) continue;
    if (map.servers.size() >= kMaxServers) {
      return fail("a pod has at most {} servers, and removed ones count", kMaxServers);
    }
    if (auto unused = check_unlisted(ServerId(map.servers.size()), status); !unused) return unused;
    const ServerId id(map.servers.size());
    map.servers.push_back({rack, {}, Standing::kJoining, address});
    if (auto set = set_label(map, id, label); !set) return set;
    consensus::Site& site = sites.emplace_back(map.site_of(id));
    site.cell = cell_for(site, cells, layout.shape().replicas);
  }
  spread_over_cells(sites, present, layout.shape().replicas);
  for (const consensus::Site& site : sites) map.servers[site.memory.value].cell = site.cell;
  return check_spared(layout, map, add, status);
}

Result<> check_way_out(const PodMap& map, const Layout& layout, const GroupStatus& group,
                       const PodStatus& status) {
  const auto [home, goal] = map.groups[group.id.value];
  const auto leaves = [&](ServerId id) { return !map.stays(id); };
  if (home == goal && std::ranges::none_of(layout.servers_in(home), leaves)) return {};
  if (!group.led) {
    return fail("group {} has no working majority to move its history with: {}", group.id,
                group.trouble);
  }
  if (home == goal && std::ranges::none_of(group.memories, leaves)) return {};
  const auto sound = working_memories_in(goal, map, layout, status);
  if (sound >= layout.shape().replicas) return {};
  return fail(
      "group {} would be left with {} working memories in cell {}, and needs {} to keep a "
      "majority through faults; bring back or replace the others first",
      group.id, sound, goal, layout.shape().replicas);
}

Result<> check_way_back(const Layout& layout, const GroupStatus& group, const PodStatus& status) {
  const auto home = layout.servers_in(layout.cell_of(group.id));
  const auto is_at_home = [&](ServerId id) { return std::ranges::count(home, id) > 0; };
  const auto working = std::ranges::count_if(home, [&](ServerId id) { return works(id, status); });
  if (working >= layout.shape().replicas ||
      (group.led && std::ranges::all_of(group.memories, is_at_home))) {
    return {};
  }
  return fail(
      "group {} would have to turn back, and cell {} has only {} working memories; bring back "
      "others there, or let it go on with `tenure server replace`",
      group.id, layout.cell_of(group.id), working);
}

// Groups leave a cell that the removal would leave with too few zones.
void keep_zones(PodMap& map, const Layout& layout, const PodStatus& status, std::span<Load> loads) {
  for (const GroupId id : groups_newly_exposed(layout, map)) {
    PodMap::Group& group = map.groups[id.value];
    if (layout.map().groups[id.value].goal == group.home)
      shelter(group, map, layout, status, loads);
  }
}

Result<> make(PodMap& map, const Layout& layout, const Remove& remove, const PodStatus& status) {
  if (auto known = check_members(map, remove.servers, Standing::kRemoved); !known) return known;
  const bool is_forced = remove.force || remove.are_disks_lost;
  for (const ServerId id : remove.servers) {
    const ownership::Keep keep = withdrawal_in(remove).keep;
    if (!is_forced || map.is_removed(id) || map.keep_without(id) >= keep) continue;
    map.forget_terms_of(id);
    map.leaving_early.push_back({id, keep});
  }
  if (std::ranges::none_of(remove.servers, [&](ServerId id) { return map.stays(id); })) {
    const auto is_to_go = [&](ServerId id) {
      return map.keep_without(id) == ownership::Keep::kOne;
    };
    const bool asks_for_more = remove.are_disks_lost
                                   ? map != layout.map()
                                   : is_forced && std::ranges::any_of(remove.servers, is_to_go);
    return asks_for_more ? check_copies_spared(layout, withdrawal_in(remove), status) : Result<>();
  }
  // One that does not work may be just what holds a move up.
  const auto can_wait = [&](ServerId id) { return map.stays(id) && works(id, status); };
  if (map.is_moving() && std::ranges::any_of(remove.servers, can_wait)) {
    return fail(
        "groups are still moving; `tenure server list` shows which. Until they have arrived, only "
        "servers whose memories are down can be removed");
  }
  for (const ServerId id : remove.servers) {
    // The check of this change has put the proof off for exactly these.
    if (is_memory_up(id, status) && map.stays(id)) map.leaving_alive.push_back(id);
    // A server that is down is no copy now, and a primary may be waiting for it to go.
    const bool is_up = is_memory_up(id, status) ||
                       (id.value < status.servers.size() && status.servers[id.value].process_up);
    if (is_up && map.stays(id) && !is_forced && layout.shape().keeps_sets)
      map.leaving_with_copies.push_back(id);
    map.servers[id.value].standing = std::max(map.standing_of(id), Standing::kLeaving);
  }

  std::vector<Load> loads = loads_of(map, layout);
  std::vector<GroupId> turning_back;
  for (GroupId id; id.value < map.groups.size(); ++id) {
    PodMap::Group& group = map.groups[id.value];
    if (loads[group.goal.value].servers >= layout.shape().replicas) continue;
    if (group.home != group.goal) turning_back.push_back(id);
    if (!choose_goal(group, map, layout, status, loads)) {
      return fail(
          "group {} would lose its majority: it needs {} memories in one cell, and no cell that "
          "has as many has room for it; add servers first{}",
          id, layout.shape().replicas,
          map.swaps.empty() && !map.has(Standing::kDrained)
              ? ""
              : ". Servers that are drained or being replaced may bar a cell too: undrain them, or "
                "start their blank machines");
    }
  }
  keep_zones(map, layout, status, loads);
  for (const GroupStatus& group : status.groups) {
    if (auto open = check_way_out(map, layout, group, status); !open) return open;
    if (!std::ranges::count(turning_back, group.id)) continue;
    if (auto open = check_way_back(layout, group, status); !open) return open;
  }
  if (auto spared = check_spared(layout, map, remove, status); !spared) return spared;
  // They get their new goals only once they are back.
  for (const GroupId id : turning_back) map.groups[id.value] = layout.map().groups[id.value];
  map.choose_map_replicas();
  return {};
}

Result<> make(PodMap& map, const Layout& layout, const Replace& replace, const PodStatus& status) {
  if (auto known = check_members(map, {&replace.server, 1}, Standing::kJoining); !known) {
    return known;
  }
  if (replace.address.size() > kLongestAddress) return fail("that address is too long");
  if (auto spared = check_spared(layout, map, replace, status); !spared) return spared;
  // Whatever the old machine has been given goes with it, so until then no set may gain the server.
  if (!map.awaits_swap(replace.server)) map.swaps.push_back({replace.server});
  if (replace.only_prepares) return {};
  std::ranges::find(map.swaps, replace.server, &PodMap::Swap::server)->is_final = true;
  // This map gets the next version, and goes into the new machine's folder.
  map.set_machine(replace.server, map.version + 2);
  if (!replace.keeps_data) {
    std::erase_if(map.blank_machines,
                  [&](PodMap::Machine old) { return old.server == replace.server; });
    map.blank_machines.push_back({replace.server, map.machine_of(replace.server)});
  }
  if (!replace.address.empty()) map.servers[replace.server.value].address = replace.address;
  return {};
}

Result<> make(PodMap& map, const Layout& layout, const Reshard& reshard, const PodStatus&) {
  return check_reshard(layout, reshard).and_then([&] { return add_shards(map, layout, reshard); });
}

Result<> make(PodMap& map, const Layout& layout, const Relabel& relabel, const PodStatus& status) {
  const Labels labels = labels_after(map, relabel);
  std::set<ServerId> seen;
  for (const auto& [id, zone, weight] : relabel.entries) {
    if (auto known = check_members(map, {&id, 1}, Standing::kLeaving); !known) return known;
    if (!seen.insert(id).second) return fail("server {} is named twice", id);
    if (auto set = set_label(map, id, labels.of(id)); !set) return set;
  }
  return check_spared(layout, map, relabel, status);
}

Result<> make(PodMap& map, const Layout&, const Restart& restart, const PodStatus&) {
  if (restart.switches) return begin_switch(map, restart);
  map.restart.reset();
  if (restart.length > 0ns) map.restart = {restart.at, restart.length};
  return {};
}

Result<> make(PodMap& map, const Layout&, const LoseDisks& lost, const PodStatus&) {
  return check_members(map, lost.servers, Standing::kRemoved).map([&] {
    for (const ServerId id : lost.servers) {
      auto word = std::ranges::find(map.lost_disks, id, &PodMap::LostDisk::server);
      if (word == map.lost_disks.end()) word = map.lost_disks.insert(word, {id});
      word->through = std::max(word->through, lost.through);
    }
  });
}

// Empty unless a change of that server is under way.
std::string way_on_for(ServerId id, const PodMap& map) {
  if (map.standing_of(id) == Standing::kJoining) {
    return fmt::format("server {0} is still joining. Start it, or `tenure server remove {0}`", id);
  }
  if (map.standing_of(id) == Standing::kLeaving) {
    return fmt::format(
        "server {0} is still leaving. Wait for that, or call it off with `tenure server undrain "
        "{0}`",
        id);
  }
  if (!map.awaits_swap(id)) return {};
  if (map.awaits_new_machine(id)) {
    return fmt::format(
        "server {0} awaits its blank machine. Start that, or write its folder again with `tenure "
        "server replace {0}`",
        id);
  }
  return fmt::format(
      "the replacement of server {0} has only begun. Repeat it, or call it off with `tenure server "
      "undrain {0}`",
      id);
}

}  // namespace

bool works(ServerId id, const PodStatus& status) {
  return id.value < status.servers.size() && status.servers[id.value].memory_works();
}

Labels labels_after(const PodMap& map, const Relabel& relabel) {
  Labels labels = map.labels;
  for (const auto& [id, zone, weight] : relabel.entries) {
    if (id.value >= map.servers.size()) continue;
    labels.set(id, {zone.value_or(labels.of(id).zone), weight.value_or(labels.of(id).weight)});
  }
  return labels;
}

Result<> check_alone(const PodMap& map, const Change& change, const PodStatus& status) {
  const auto check_others = [&](std::optional<ServerId> subject) -> Result<> {
    for (ServerId id; id.value < map.servers.size(); ++id) {
      if (id == subject) continue;
      const std::string way_on = way_on_for(id, map);
      if (way_on.empty()) continue;
      return fail("servers are added, removed or replaced by one change at a time, and {}", way_on);
    }
    return {};
  };
  if (std::holds_alternative<Add>(change)) return check_others(std::nullopt);
  const Withdrawal taken = withdrawal_in(change);
  if (taken.kind == Withdrawal::Kind::kStop) return {};
  for (const ServerId id : taken.servers) {
    const bool is_up = works(id, status) && status.servers[id.value].process_up;
    if (!is_up || map.standing_of(id) >= Standing::kJoining || map.awaits_swap(id)) continue;
    if (auto alone = check_others(id); !alone) return alone;
  }
  return {};
}

Result<PodMap> begin_change(const Layout& layout, const Change& change, const PodStatus& status) {
  PodMap map = layout.map();
  return std::visit([&](const auto& any) { return make(map, layout, any, status); }, change)
      .map([&] { return std::move(map); });
}

}  // namespace tenure::pod
