#include "pod/map/sparing_logs.h"

#include <algorithm>

#include "consensus/quorum.h"
#include "pod/map/changes.h"
#include "pod/map/sparing_stops.h"

namespace tenure::pod {
namespace {

constexpr size_t kMostGroupsInRefusal = 8;

bool is_among(ServerId id, std::span<const ServerId> servers) {
  return std::ranges::count(servers, id) > 0;
}

// Any server of a group's cells may have been a member. The map does not say which cells a group
// has left, so every disk may hold a part of a group that has moved.
bool may_hold(ServerId id, const GroupStatus& group, const Layout& layout) {
  const auto [home, goal] = layout.map().groups[group.id.value];
  return layout.cell_of(id) == home || layout.cell_of(id) == goal ||
         layout.map().last_move_of(group.id) > 0 || group.has_unread_history ||
         is_among(id, group.memories) || is_among(id, group.copies_from);
}

// A member in `filled` has all that its leader could find. So it has all that is on this disk only
// if the leader has found everything, or has read this disk.
bool has_copied_all_of(ServerId id, const GroupStatus& group, const PodStatus& status) {
  if (is_among(id, group.copies_from)) return false;
  if (!group.has_lost_history) return true;
  if (is_among(id, group.memories)) return is_among(id, group.filled);
  return works(id, status) &&
         status.servers[id.value].disk.archive != memory::ArchiveState::kUnreachable;
}

// The servers on which a proof may count, by id.
class Keepers {
 public:
  Keepers(const PodMap& map, std::span<const ServerId> going) : keeps_(map.servers.size(), true) {
    for (const ServerId id : out_of_service(map)) keeps_[id.value] = false;
    for (const ServerId id : going) {
      if (id.value < keeps_.size()) keeps_[id.value] = false;
    }
  }

  // The pod keeps these until the proof holds without them. So they keep history, although a stop
  // must not count on their votes. Otherwise a dead server would hold a removal up for good.
  void add_leavers(const PodMap& map, std::span<const ServerId> leavers) {
    for (const ServerId id : leavers) {
      const PodMap::Drain* drain = map.last_drain_of(id);
      keeps_[id.value] = !map.awaits_swap(id) && !(drain && drain->is_checked);
    }
  }
  size_t among(std::span<const ServerId> servers) const {
    return std::ranges::count_if(
        servers, [&](ServerId id) { return id.value < keeps_.size() && keeps_[id.value]; });
  }

 private:
  std::vector<bool> keeps_;
};

// What a change asks of the logs.
struct Demand {
  Demand(const PodMap& map, const Change& change, const PodStatus& status)
      : taken(withdrawal_in(change)),
        stops_votes(stops_servers(map, change, status)),
        keepers(map, taken.servers) {
    if (repeats_checked_drain(map, change) && !taken.gives_up_memories) return;
    const bool is_removal = taken.kind == Withdrawal::Kind::kRemoval;
    for (const ServerId id : taken.servers) {
      if (map.is_removed(id) || (is_removal && !map.stays(id))) continue;
      if (is_memory_up(id, status)) {
        (is_removal ? later : now).push_back(id);
      } else if (!taken.force && !map.awaits_new_machine(id)) {
        // Otherwise an operator has said that the disk is gone, now or in an earlier replacement.
        now.push_back(id);
      }
    }
    if (stops_votes) return;
    keepers.add_leavers(map, map.leaving_alive);
    keepers.add_leavers(map, later);
  }

  const Withdrawal taken;
  const bool stops_votes;
  Keepers keepers;
  std::vector<ServerId> now;    // The disks that go as soon as the change is decided.
  std::vector<ServerId> later;  // Those that go at the last step of a removal.
};

// While a group's members are being moved, any stopped server of its goal may become one.
size_t stopped_successors(const GroupStatus& group, const Layout& layout, const Keepers& keepers) {
  const PodMap& map = layout.map();
  const auto [home, goal] = map.groups[group.id.value];
  const auto stays = [&](ServerId id) { return id.value < layout.servers() && map.stays(id); };
  if (home == goal && std::ranges::all_of(group.memories, stays)) return 0;
  std::vector<ServerId> successors;
  std::ranges::copy_if(layout.servers_in(goal), std::back_inserter(successors),
                       [&](ServerId id) { return stays(id) && !is_among(id, group.memories); });
  return successors.size() - keepers.among(successors);
}

std::string name_groups_short(std::span<const GroupId> groups) {
  if (groups.size() == 1) return fmt::format("group {} would lose its majority", groups.front());
  const size_t named = std::min(groups.size(), kMostGroupsInRefusal);
  return fmt::format(
      "groups {}{} would lose their majority", fmt::join(groups.first(named), ", "),
      named < groups.size() ? fmt::format(" and {} more", groups.size() - named) : "");
}

std::string count_whole(std::string_view log, size_t whole, size_t majority,
                        std::string_view trouble) {
  return fmt::format("{} would have {} whole memories, and a majority is {}{}{}", log, whole,
                     majority, trouble.empty() ? "" : ": ", trouble);
}

Result<> refuse_unread(ServerId id, const GroupStatus& group, std::string_view why,
                       const Demand& demand, const PodStatus& status) {
  return fail(
      "group {} {}, and memory {} may have history that no other has. {}. {}. The group says: {}",
      group.id, why, id,
      is_memory_up(id, status)
          ? "Mend what `tenure doctor` names, and try again once the group's memories are whole"
          : "Start its memory host, and try again",
      how_to_overrule(demand.taken, status), group.trouble);
}

// The count of whole members proves nothing until a leader knows where the history lies.
Result<> check_history_known(const GroupStatus& group, const Layout& layout, const Demand& demand,
                             const PodStatus& status) {
  for (const auto* disks : {&demand.now, &demand.later}) {
    for (const ServerId id : *disks) {
      if (!may_hold(id, group, layout)) continue;
      if (!group.led) {
        return fail(
            "group {} cannot say what it would lose: {}. `tenure doctor` says how to resume it. {}",
            group.id, group.trouble, how_to_overrule(demand.taken, status));
      }
      if (group.has_unread_history) {
        return refuse_unread(id, group, "is still reading its old history, as after a recovery",
                             demand, status);
      }
      if (disks == &demand.now && !has_copied_all_of(id, group, status))
        return refuse_unread(id, group, "has yet to copy some of its history", demand, status);
    }
  }
  return {};
}

}  // namespace

Result<> check_groups(const Layout& layout, const Change& change, const PodStatus& status) {
  const Demand demand(layout.map(), change, status);
  const size_t majority = consensus::majority_of(layout.shape().replicas);
  std::vector<GroupId> short_groups;
  std::string first_count;
  for (const GroupStatus& group : status.groups) {
    if (auto known = check_history_known(group, layout, demand, status); !known) return known;
    if (std::ranges::none_of(demand.now, [&](ServerId id) { return may_hold(id, group, layout); }))
      continue;
    size_t whole = demand.keepers.among(group.filled);
    if (demand.stops_votes)
      whole -= std::min(whole, stopped_successors(group, layout, demand.keepers));
    if (whole >= majority) continue;
    if (short_groups.empty())
      first_count = count_whole(fmt::format("Group {}", group.id), whole, majority, group.trouble);
    short_groups.push_back(group.id);
  }
  if (short_groups.empty()) return {};
  return refuse_with_way_on(name_groups_short(short_groups), layout.map(), demand.taken, status)
      .map_error([&](const std::string& text) { return fmt::format("{}. {}", text, first_count); });
}

Result<> check_map_log(const PodMap& map, const Change& change, const PodStatus& status,
                       const consensus::Health& map_log) {
  const Demand demand(map, change, status);
  const size_t majority = consensus::majority_of(map_log.memories.size());
  const size_t whole = demand.keepers.among(map_log.filled);
  // That log needs no history, so only its members hold it.
  if (whole >= majority ||
      std::ranges::find_first_of(demand.now, map_log.memories) == demand.now.end()) {
    return check_swaps_in_map_log(map, demand.taken, status, map_log);
  }
  return refuse_with_way_on(count_whole("the pod map's log", whole, majority, map_log.trouble), map,
                            demand.taken, status);
}

std::vector<ServerId> removals_held_by(const GroupStatus& group, const Layout& layout,
                                       const PodStatus& status) {
  std::vector<ServerId> held = layout.map().leaving_alive;
  if (held.empty() || !group.led) return {};
  Keepers keepers(layout.map(), {});
  keepers.add_leavers(layout.map(), held);
  const bool has_majority =
      !group.has_unread_history &&
      keepers.among(group.filled) >= consensus::majority_of(layout.shape().replicas);
  std::erase_if(held, [&](ServerId id) {
    return !may_hold(id, group, layout) || (has_majority && has_copied_all_of(id, group, status));
  });
  return held;
}

}  // namespace tenure::pod
