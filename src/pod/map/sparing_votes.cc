#include "pod/map/sparing_votes.h"

#include <algorithm>
#include <set>

#include "consensus/quorum.h"

namespace tenure::pod {
namespace {

constexpr size_t kMostGroupsInRefusal = 8;

// The pod as it would be if the named servers, and all that are out of service, were stopped.
class Stoppage {
 public:
  Stoppage(const PodMap& map, const Withdrawal& taken, const PodStatus& status)
      : map_(map),
        named_(taken.servers),
        command_(taken.kind == Withdrawal::Kind::kStop ? "drain" : "replace"),
        status_(status),
        out_(out_of_service(map)) {}

  bool names_any(std::span<const ServerId> servers) const {
    return std::ranges::find_first_of(servers, named_) != servers.end();
  }
  size_t count_stopped(std::span<const ServerId> servers) const {
    return std::ranges::count_if(servers, [&](ServerId id) { return stops(id); });
  }
  bool leaves_a_process() const {
    return std::ranges::any_of(status_.servers, [&](const ServerStatus& server) {
      return server.process_up && !stops(server.id);
    });
  }

  // While a group's members are being moved, any stopped server of its cells may become one.
  bool takes_majority_of(const GroupStatus& group, const Layout& layout) const {
    const auto [home, goal] = map_.groups[group.id.value];
    const auto stays = [&](ServerId id) { return id.value < layout.servers() && map_.stays(id); };
    std::vector<ServerId> coming;
    if (home != goal || !std::ranges::all_of(group.memories, stays)) {
      std::ranges::copy_if(layout.servers_in(goal), std::back_inserter(coming), [&](ServerId id) {
        return stays(id) && !std::ranges::count(group.memories, id);
      });
    }
    if (!names_any(group.memories) && !names_any(coming)) return false;
    return group.voting.size() < consensus::majority_of(layout.shape().replicas) +
                                     count_stopped(group.voting) + count_stopped(coming);
  }

  Result<> refuse(std::string_view harm) const {
    std::vector<std::string> absent;
    for (const ServerStatus& server : status_.servers) {
      const ServerId id = server.id;
      if (std::ranges::count(named_, id) || map_.standing_of(id) == Standing::kRemoved) continue;
      if (const std::string_view state = state_of(server); !state.empty())
        absent.push_back(fmt::format("{} is {}", id, state));
    }
    const std::string way_on =
        absent.empty()
            ? "Name fewer servers, or wait until `tenure doctor` finds every memory and copy back"
            : fmt::format("Server {}: first bring back and undrain what is away",
                          fmt::join(absent, ", "));
    return fail("{}. {}. `tenure server {} --force` overrules this", harm, way_on, command_);
  }

 private:
  bool stops(ServerId id) const {
    return std::ranges::count(named_, id) > 0 || std::ranges::binary_search(out_, id);
  }
  std::string_view state_of(const ServerStatus& server) const {
    if (map_.standing_of(server.id) == Standing::kDrained) return "drained";
    if (!map_.stays(server.id)) return "leaving";
    if (map_.awaits_swap(server.id)) return "being replaced";
    return server.process_up && server.memory_works() ? "" : "down";
  }

  const PodMap& map_;
  const std::vector<ServerId>& named_;
  const std::string_view command_;
  const PodStatus& status_;
  const std::vector<ServerId> out_;
};

std::string describe_lost_majorities(std::span<const GroupId> groups) {
  if (groups.size() == 1) return fmt::format("group {} would lose its majority", groups.front());
  const size_t named = std::min(groups.size(), kMostGroupsInRefusal);
  return fmt::format(
      "groups {}{} would lose their majority", fmt::join(groups.first(named), ", "),
      named < groups.size() ? fmt::format(" and {} more", groups.size() - named) : "");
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

}  // namespace

bool is_memory_up(ServerId id, const PodStatus& status) {
  const auto votes_in = [&](const GroupStatus& group) {
    return group.led && std::ranges::count(group.voting, id) > 0;
  };
  return (id.value < status.servers.size() && status.servers[id.value].memory_up) ||
         std::ranges::any_of(status.groups, votes_in);
}

std::string name_shards(ownership::Tally shards) {
  return fmt::format("shard {}{}", shards.first,
                     shards.count > 1 ? fmt::format(" and {} more", shards.count - 1) : "");
}

bool repeats_checked_drain(const PodMap& map, const Change& change) {
  const auto* drain = std::get_if<Drain>(&change);
  return drain && drain->check == Drain::Check::kFirst &&
         std::ranges::all_of(drain->servers,
                             [&](ServerId id) { return map.has_checked_drain(id); });
}

bool stops_servers(const PodMap& map, const Change& change, const PodStatus& status) {
  if (const auto* replace = std::get_if<Replace>(&change))
    return !replace->force && is_memory_up(replace->server, status);
  const auto* drain = std::get_if<Drain>(&change);
  return drain && !withdrawal_in(change).servers.empty() && !repeats_checked_drain(map, change);
}

Result<> check_stop(const Layout& layout, const Withdrawal& taken, const PodStatus& status) {
  const Stoppage stoppage(layout.map(), taken, status);
  std::vector<GroupId> stopped;
  ownership::Tally shards;
  for (const GroupStatus& group : status.groups) {
    if (!group.led) {
      return fail(
          "group {} cannot say what it would lose: {}. `tenure doctor` says how to resume it",
          group.id, group.trouble);
    }
    if (stoppage.takes_majority_of(group, layout)) stopped.push_back(group.id);
    if (taken.kind == Withdrawal::Kind::kStop) shards.add(group.last_copies.unserved());
  }
  std::vector<std::string> harms;
  if (!stopped.empty()) harms.push_back(describe_lost_majorities(stopped));
  if (shards.count > 0)
    harms.push_back(name_shards(shards) + " would have no copy in sync on a server that serves");
  if (!stoppage.leaves_a_process()) harms.emplace_back("no process would be left");
  if (harms.empty()) return {};
  return stoppage.refuse(fmt::format("{}", fmt::join(harms, ", and ")));
}

Result<> check_majorities(const Layout& layout, const Withdrawal& taken, const PodStatus& status) {
  if (taken.kind != Withdrawal::Kind::kReplacement) return {};
  for (const GroupStatus& group : status.groups) {
    const auto [home, goal] = layout.map().groups[group.id.value];
    Holders holders{fmt::format("group {}", group.id), layout.shape().replicas, group.voting,
                    group.filled};
    holders.trouble = group.trouble;
    for (const CellId cell : std::set{home, goal}) {
      std::ranges::copy(layout.servers_in(cell), std::back_inserter(holders.within_reach));
    }
    auto spared = check_majority(taken.servers.front(), layout.map(), status, holders);
    if (!spared) return spared;
  }
  return {};
}

Result<> check_map_log(const PodMap& map, const Change& change, const PodStatus& status,
                       const consensus::Health& map_log) {
  const Withdrawal taken = withdrawal_in(change);
  const Stoppage stoppage(map, taken, status);
  const bool is_member = stoppage.names_any(map_log.memories);
  if (taken.kind == Withdrawal::Kind::kReplacement && (is_member || !map.swaps.empty())) {
    std::set<ServerId> within_reach(map_log.memories.begin(), map_log.memories.end());
    within_reach.insert(map.map_replicas.begin(), map.map_replicas.end());
    auto spared = check_majority(taken.servers.front(), map, status,
                                 {"the pod map's log",
                                  map_log.memories.size(),
                                  map_log.voting,
                                  map_log.filled,
                                  {within_reach.begin(), within_reach.end()},
                                  map_log.trouble + ". Bring back or replace those first"});
    if (!spared) return spared;
  }
  const size_t needed = consensus::majority_of(map_log.memories.size());
  if (!is_member || !stops_servers(map, change, status) ||
      map_log.voting.size() >= needed + stoppage.count_stopped(map_log.voting)) {
    return {};
  }
  return stoppage.refuse("the pod map's log would lose its majority");
}

}  // namespace tenure::pod
