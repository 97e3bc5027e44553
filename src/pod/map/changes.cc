// The checks of a change, and the map that begins it.

#include "pod/map/changes.h"

#include <algorithm>
#include <set>

#include "consensus/quorum.h"
#include "pod/cells.h"
#include "pod/map/drains.h"
#include "pod/map/goals.h"
#include "pod/map/resharding.h"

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
Result<> make(PodMap& map, const Layout&, const Drain& drain, const PodStatus&) {
  if (drain.check == Drain::Check::kOnly)
    return check_members(map, drain.servers, Standing::kRemoved);
  if (auto owned = check_owner(map, drain); !owned) return owned;
  std::vector<ServerId> members = drain.servers;
  const std::vector<ServerId> leaving = drain.drained ? std::vector<ServerId>() : map.leaving();
  std::erase_if(members, [&](ServerId id) { return std::ranges::binary_search(leaving, id); });
  return check_members(map, members, Standing::kDrained).map([&] {
    for (const ServerId id : drain.servers) {
      note_drain(map, drain, id);
      map.servers[id.value].standing = drain.drained ? Standing::kDrained : Standing::kServing;
      if (!drain.drained && !map.awaits_new_machine(id)) forget_swap(map, id);
      std::erase(map.leaving_alive, id);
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
  return {};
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

// Only its leader knows a group's sets, so a group that has none is a no.
Result<> check_last_copies(const PodStatus& status, std::string_view otherwise) {
  for (const GroupStatus& group : status.groups) {
    if (group.stranded) {
      return fail(
          "shard {} would have no copy in sync left that is up and beyond doubt; bring one back, "
          "or let its primary set another first. After a recovery or a restore, see `tenure "
          "resume`. {}",
          *group.stranded, otherwise);
    }
    if (!group.led) {
      return fail(
          "group {} cannot say whether a shard would lose its last copy in sync: {}. `tenure "
          "doctor` "
          "says how to resume it. {}",
          group.id, group.trouble, otherwise);
    }
  }
  return {};
}

Result<> check_lists(const PodStatus& status) {
  for (const GroupStatus& group : status.groups) {
    if (!group.without_candidates) continue;
    return fail("shard {} would have no candidate left; give it others with `tenure shards`",
                *group.without_candidates);
  }
  return {};
}

// A removal does not wait for those that are down, so what only they have would be lost.
Result<> check_history(std::span<const ServerId> down, const Layout& layout,
                       const PodStatus& status) {
  const auto is_down = [&](ServerId id) { return std::ranges::count(down, id) > 0; };
  for (const GroupStatus& group : status.groups) {
    if (!group.has_lost_history && !std::ranges::all_of(group.filled, is_down)) continue;
    const auto [home, goal] = layout.map().groups[group.id.value];
    for (const ServerId id : down) {
      const CellId cell = layout.cell_of(id);
      if (cell != home && cell != goal && !std::ranges::count(group.copies_from, id)) continue;
      return fail(
          "memory {} is down, and may have history that group {} lacks. Start its memory host, and "
          "try again. Or, if its disk is gone for good, give that history up with --force",
          id, group.id);
    }
  }
  return {};
}

// Groups leave a cell that the removal would leave with too few zones.
Result<> keep_zones(PodMap& map, const Layout& layout, const PodStatus& status,
                    std::span<Load> loads) {
  const std::vector<Load> before = loads_of(layout.map(), layout);
  Result<> kept;
  for (GroupId id; id.value < map.groups.size(); ++id) {
    PodMap::Group& group = map.groups[id.value];
    if (before[layout.map().groups[id.value].goal.value].exposure.to_zone ||
        !loads[group.goal.value].exposure.to_zone) {
      continue;
    }
    if (layout.map().groups[id.value].goal == group.home)
      shelter(group, map, layout, status, loads);
    if (!kept || !loads[group.goal.value].exposure.to_zone) continue;
    kept = fail(
        "group {} would have most of its memories in one zone, since no cell with enough zones has "
        "room and working memories for it. Use `tenure server replace`, or add servers first. With "
        "--force, the loss of that zone will stop the group",
        id);
  }
  return kept;
}

Result<> make(PodMap& map, const Layout& layout, const Remove& remove, const PodStatus& status) {
  if (auto known = check_members(map, remove.servers, Standing::kRemoved); !known) return known;
  if (std::ranges::none_of(remove.servers, [&](ServerId id) { return map.stays(id); })) return {};
  // One that does not work may be just what holds a move up.
  const auto can_wait = [&](ServerId id) { return map.stays(id) && works(id, status); };
  if (map.is_moving() && std::ranges::any_of(remove.servers, can_wait)) {
    return fail(
        "groups are still moving; `tenure server list` shows which. Until they have arrived, only "
        "servers whose memories are down can be removed");
  }
  std::vector<ServerId> down;
  for (const ServerId id : remove.servers) {
    const bool is_up = id.value < status.servers.size() && status.servers[id.value].memory_up;
    if (!is_up && map.stays(id)) down.push_back(id);
    if (is_up && map.stays(id)) map.leaving_alive.push_back(id);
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
          map.swaps.empty() ? ""
                            : ". Swaps that are awaited may bar a cell too: start their blank "
                              "machines");
    }
  }
  const Result<> zones_kept = keep_zones(map, layout, status, loads);
  for (const GroupStatus& group : status.groups) {
    if (auto open = check_way_out(map, layout, group, status); !open) return open;
    if (!std::ranges::count(turning_back, group.id)) continue;
    if (auto open = check_way_back(layout, group, status); !open) return open;
  }
  // They get their new goals only once they are back.
  for (const GroupId id : turning_back) map.groups[id.value] = layout.map().groups[id.value];
  return check_last_copies(status, "Only `tenure shards --force` gives up a last copy")
      .and_then([&] { return check_lists(status); })
      .and_then([&] { return remove.force ? Result<>() : check_history(down, layout, status); })
      .and_then([&] { return remove.force ? Result<>() : zones_kept; })
      .map([&] { map.choose_map_replicas(); });
}

// Its cell may not have answered, or have yet to see it back. One that votes is up all the same.
bool is_memory_up(ServerId id, const PodStatus& status) {
  const auto votes_in = [&](const GroupStatus& group) {
    return group.led && std::ranges::count(group.voting, id) > 0;
  };
  return (id.value < status.servers.size() && status.servers[id.value].memory_up) ||
         std::ranges::any_of(status.groups, votes_in);
}

// The memories that a log has, and those that it may come to have.
struct Holders {
  std::string log;
  size_t members = 0;
  std::span<const ServerId> voting;
  std::span<const ServerId> filled;
  std::vector<ServerId> within_reach;
  std::string trouble;
};

// Every memory whose swap is awaited may be emptied at any moment, and may be a member by then. One
// that is down may return first, so it counts too. But the dead must stay replaceable: nothing is
// refused unless one of them runs, whose replacement can wait.
Result<> check_majority(ServerId emptied, const PodMap& map, const PodStatus& status,
                        const Holders& holders) {
  const auto is_up = [&](ServerId id) {
    return is_memory_up(id, status) || std::ranges::count(holders.voting, id) > 0;
  };
  if (!std::ranges::count(holders.within_reach, emptied)) return {};
  std::vector<ServerId> doomed = holders.within_reach;
  std::erase_if(doomed, [&](ServerId id) { return id != emptied && !map.awaits_swap(id); });
  if (std::ranges::none_of(doomed, is_up)) return {};
  const size_t needed = consensus::majority_of(holders.members);
  const size_t others = std::ranges::count_if(
      holders.filled, [&](ServerId id) { return !std::ranges::count(doomed, id); });
  if (doomed.size() > 1 && (others < needed || doomed.size() > holders.members - needed)) {
    return fail(
        "{} could lose its majority if servers {} were all swapped. First start the blank machines "
        "of those that are awaited, or call off a replacement that has not been decided with "
        "`tenure server undrain`",
        holders.log, fmt::join(doomed, ", "));
  }
  if (others >= needed) return {};
  return fail("without memory {}, {} would have {} whole memories, and a majority is {}: {}",
              emptied, holders.log, others, needed, holders.trouble);
}

// As above, the dead stay replaceable.
Result<> check_copying(ServerId emptied, const PodStatus& status, const GroupStatus& group) {
  if (!std::ranges::count(group.copies_from, emptied) || !is_memory_up(emptied, status)) return {};
  return fail(
      "memory {} may have history of group {} that its members have yet to copy. Try again once "
      "`tenure status` shows most of them whole. To give that history up, stop the memory host",
      emptied, group.id);
}

Result<> make(PodMap& map, const Layout& layout, const Replace& replace, const PodStatus& status) {
  if (auto known = check_members(map, {&replace.server, 1}, Standing::kJoining); !known) {
    return known;
  }
  if (replace.address.size() > kLongestAddress) return fail("that address is too long");
  for (const GroupStatus& group : status.groups) {
    const auto [home, goal] = map.groups[group.id.value];
    Holders holders{fmt::format("group {}", group.id), layout.shape().replicas, group.voting,
                    group.filled};
    holders.trouble = group.trouble;
    for (const CellId cell : std::set{home, goal}) {
      std::ranges::copy(layout.servers_in(cell), std::back_inserter(holders.within_reach));
    }
    auto spared = check_majority(replace.server, map, status, holders).and_then([&] {
      return check_copying(replace.server, status, group);
    });
    if (!spared) return spared;
  }
  if (!replace.force) {
    auto spared = check_last_copies(status, "With --force, what only this server has is given up");
    if (!spared) return spared;
  }
  // Whatever the old machine has been given goes with it, so until then no set may gain the server.
  if (!map.awaits_swap(replace.server)) map.swaps.push_back({replace.server});
  if (replace.only_prepares) return {};
  std::ranges::find(map.swaps, replace.server, &PodMap::Swap::server)->is_final = true;
  // This map gets the next version, and goes into the new machine's folder.
  map.set_machine(replace.server, map.version + 2);
  if (!replace.address.empty()) map.servers[replace.server.value].address = replace.address;
  return {};
}

Result<> make(PodMap& map, const Layout& layout, const Reshard& reshard, const PodStatus&) {
  return check_reshard(layout, reshard).and_then([&] { return add_shards(map, layout, reshard); });
}

Result<> make(PodMap& map, const Layout& layout, const Relabel& relabel, const PodStatus&) {
  std::set<ServerId> seen;
  for (const auto& [id, zone, weight] : relabel.entries) {
    if (auto known = check_members(map, {&id, 1}, Standing::kLeaving); !known) return known;
    if (!seen.insert(id).second) return fail("server {} is named twice", id);
    const Label old = map.labels.of(id);
    if (auto set = set_label(map, id, {zone.value_or(old.zone), weight.value_or(old.weight)});
        !set) {
      return set;
    }
  }
  const std::vector<Load> before = loads_of(layout.map(), layout);
  const std::vector<Load> after = loads_of(map, layout);
  for (GroupId id; !relabel.force && id.value < map.groups.size(); ++id) {
    const CellId cell = map.groups[id.value].goal;
    if (before[cell.value].exposure.to_zone || !after[cell.value].exposure.to_zone) continue;
    return fail(
        "cell {} would have too few zones, so that the loss of one would stop group {}. `tenure "
        "server list` shows each server's cell. If you mean that, add --force",
        cell, id);
  }
  return {};
}

Result<> make(PodMap& map, const Layout&, const Restart& restart, const PodStatus&) {
  map.restart.reset();
  if (restart.length > 0ns) map.restart = {restart.at, restart.length};
  return {};
}

// Only an operator's word that a disk is gone for good lets a server go meanwhile, since the
// reading may need its successor. A removal that has begun can be repeated, and waits.
Result<> check_all_is_read(const PodMap& map, const Change& change, const PodStatus& status) {
  // Only a leader can tell. Without one, every change but a forced replacement is refused anyway,
  // and so is that in the group's own cell. But the group may have left history in any other.
  const bool passes_leaderless = is_forced(change) && std::holds_alternative<Replace>(change);
  const auto unread = std::ranges::find_if(status.groups, [&](const GroupStatus& group) {
    return group.has_unread_history ||
           (passes_leaderless && !group.led && map.last_move_of(group.id) > 0);
  });
  if (unread == status.groups.end()) return {};
  for (const ServerId id : servers_given_up(change)) {
    if (id.value >= map.servers.size() || !map.stays(id)) continue;
    if (is_forced(change) && !is_memory_up(id, status)) continue;
    return fail(
        "group {} {}, and server {} may have "
        "the last copy of some. Try again once `tenure status` shows most of the group's memories "
        "whole. Or, if that server's disk is gone for good, stop its memory host and add --force. "
        "The group says: {}",
        unread->id,
        unread->has_unread_history ? "is still reading its old history, as after a recovery"
                                   : "has no leader to say where its history lies",
        id, unread->trouble);
  }
  return {};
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
        "server {0} awaits its blank machine. Start that, or give it another with `tenure server "
        "replace {0}`",
        id);
  }
  return fmt::format(
      "the replacement of server {0} has only begun. Repeat it, or call it off with `tenure server "
      "undrain {0}`",
      id);
}

}  // namespace

bool is_forced(const Change& change) {
  if (const auto* remove = std::get_if<Remove>(&change)) return remove->force;
  const auto* replace = std::get_if<Replace>(&change);
  return replace && replace->force;
}

bool works(ServerId id, const PodStatus& status) {
  return id.value < status.servers.size() && status.servers[id.value].memory_works();
}

bool needs_status(const Change& change) {
  return std::holds_alternative<Remove>(change) || std::holds_alternative<Replace>(change) ||
         std::holds_alternative<Add>(change) || checked_drain_in(change);
}

std::vector<ServerId> servers_given_up(const Change& change) {
  if (const auto* remove = std::get_if<Remove>(&change)) return remove->servers;
  if (const auto* replace = std::get_if<Replace>(&change)) return {replace->server};
  return {};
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
  for (const ServerId id : servers_given_up(change)) {
    if (auto spared = check_not_counted_on(map, id, status); !spared) return spared;
    const bool is_up = works(id, status) && status.servers[id.value].process_up;
    if (!is_up || map.standing_of(id) >= Standing::kJoining || map.awaits_swap(id)) continue;
    if (auto alone = check_others(id); !alone) return alone;
  }
  return {};
}

Result<> check_map_log(const PodMap& map, const Change& change, const PodStatus& status,
                       const consensus::Health& map_log) {
  const auto* replace = std::get_if<Replace>(&change);
  if (!replace) return {};
  std::set<ServerId> within_reach(map_log.memories.begin(), map_log.memories.end());
  if (!within_reach.contains(replace->server) && map.swaps.empty()) return {};
  within_reach.insert(map.map_replicas.begin(), map.map_replicas.end());
  return check_majority(replace->server, map, status,
                        {"the pod map's log",
                         map_log.memories.size(),
                         map_log.voting,
                         map_log.filled,
                         {within_reach.begin(), within_reach.end()},
                         map_log.trouble + ". Bring back or replace those first"});
}

Result<PodMap> begin_change(const Layout& layout, const Change& change, const PodStatus& status) {
  if (auto read = check_all_is_read(layout.map(), change, status); !read)
    return tl::unexpected(read.error());
  PodMap map = layout.map();
  return std::visit([&](const auto& any) { return make(map, layout, any, status); }, change)
      .map([&] { return std::move(map); });
}

}  // namespace tenure::pod
