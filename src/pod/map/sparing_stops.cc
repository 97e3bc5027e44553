#include "pod/map/sparing_stops.h"

#include <algorithm>
#include <set>

#include "consensus/quorum.h"

namespace tenure::pod {
namespace {

// Empty if the server is up and in service.
std::string_view why_away(const ServerStatus& server, const PodMap& map) {
  if (map.standing_of(server.id) == Standing::kDrained) return "drained";
  if (!map.stays(server.id)) return "leaving";
  if (map.awaits_swap(server.id)) return "being replaced";
  return server.process_up && server.memory_works() ? "" : "down";
}

// The memories that a log has, and those that it may come to have.
struct Holders {
  std::string log;
  size_t members = 0;
  std::span<const ServerId> voting;
  std::span<const ServerId> filled;
  std::vector<ServerId> within_reach;
};

// Every memory whose swap is awaited may be emptied at any moment, and may be a member by then. One
// that is down may return first, so it counts too. But the dead must stay replaceable: nothing is
// refused unless one of them runs, whose replacement can wait.
Result<> check_swaps_among(ServerId emptied, const PodMap& map, const PodStatus& status,
                           const Holders& holders) {
  const auto is_up = [&](ServerId id) {
    return is_memory_up(id, status) || std::ranges::count(holders.voting, id) > 0;
  };
  if (!std::ranges::count(holders.within_reach, emptied)) return {};
  std::vector<ServerId> doomed = holders.within_reach;
  std::erase_if(doomed, [&](ServerId id) { return id != emptied && !map.awaits_swap(id); });
  if (doomed.size() == 1 || std::ranges::none_of(doomed, is_up)) return {};
  const size_t needed = consensus::majority_of(holders.members);
  const size_t others = std::ranges::count_if(
      holders.filled, [&](ServerId id) { return !std::ranges::count(doomed, id); });
  if (others >= needed && doomed.size() <= holders.members - needed) return {};
  return fail(
      "{} could lose its majority if servers {} were all swapped. First start the blank machines "
      "of those that are awaited, or call off a replacement that has not been decided with "
      "`tenure server undrain`",
      holders.log, fmt::join(doomed, ", "));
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
    return is_memory_up(replace->server, status);
  const auto* drain = std::get_if<Drain>(&change);
  return drain && !withdrawal_in(change).servers.empty() && !repeats_checked_drain(map, change);
}

std::string how_to_overrule(const Withdrawal& taken, const PodStatus& status) {
  if (taken.kind == Withdrawal::Kind::kStop) return "`tenure server drain --force` overrules this";
  const bool runs =
      std::ranges::any_of(taken.servers, [&](ServerId id) { return is_memory_up(id, status); });
  return fmt::format(
      "Or, if the memory's disk is gone for good, {}add --force, which gives up the history that "
      "only that disk has",
      runs ? "stop its memory host and " : "");
}

Result<> refuse_with_way_on(std::string_view harm, const PodMap& map, const Withdrawal& taken,
                            const PodStatus& status) {
  std::vector<std::string> away;
  for (const ServerStatus& server : status.servers) {
    if (std::ranges::count(taken.servers, server.id) || map.is_removed(server.id)) continue;
    if (const std::string_view why = why_away(server, map); !why.empty())
      away.push_back(fmt::format("{} is {}", server.id, why));
  }
  const std::string way_on =
      away.empty() ? "Name fewer servers, or mend what `tenure doctor` names and wait until it "
                     "finds every memory whole and every copy back"
                   : fmt::format("Server {}: first bring back and undrain what is away",
                                 fmt::join(away, ", "));
  return fail("{}. {}. {}", harm, way_on, how_to_overrule(taken, status));
}

Result<> check_stop(const Layout& layout, const Withdrawal& taken, const PodStatus& status) {
  ownership::Tally shards;
  for (const GroupStatus& group : status.groups) {
    if (!group.led) {
      return fail(
          "group {} cannot say what it would lose: {}. `tenure doctor` says how to resume it",
          group.id, group.trouble);
    }
    if (taken.kind == Withdrawal::Kind::kStop) shards.add(group.last_copies.unserved());
  }
  const std::vector<ServerId> out = out_of_service(layout.map());
  const bool leaves_a_process =
      std::ranges::any_of(status.servers, [&](const ServerStatus& server) {
        return server.process_up && !std::ranges::count(taken.servers, server.id) &&
               !std::ranges::binary_search(out, server.id);
      });
  std::vector<std::string> harms;
  if (shards.count > 0)
    harms.push_back(name_shards(shards) +
                    " would have too few copies in sync on servers that serve (the pod's "
                    "`min_copies` says how many are needed, and only those count that a primary "
                    "has confirmed since their storage daemons started)");
  if (!leaves_a_process) harms.emplace_back("no process would be left");
  if (harms.empty()) return {};
  return refuse_with_way_on(fmt::format("{}", fmt::join(harms, ", and ")), layout.map(), taken,
                            status);
}

Result<> check_swaps(const Layout& layout, const Withdrawal& taken, const PodStatus& status) {
  if (taken.kind != Withdrawal::Kind::kReplacement) return {};
  for (const GroupStatus& group : status.groups) {
    const auto [home, goal] = layout.map().groups[group.id.value];
    Holders holders{fmt::format("group {}", group.id), layout.shape().replicas, group.voting,
                    group.filled};
    for (const CellId cell : std::set{home, goal}) {
      std::ranges::copy(layout.servers_in(cell), std::back_inserter(holders.within_reach));
    }
    auto spared = check_swaps_among(taken.servers.front(), layout.map(), status, holders);
    if (!spared) return spared;
  }
  return {};
}

Result<> check_swaps_in_map_log(const PodMap& map, const Withdrawal& taken, const PodStatus& status,
                                const consensus::Health& map_log) {
  if (taken.kind != Withdrawal::Kind::kReplacement) return {};
  std::set<ServerId> within_reach(map_log.memories.begin(), map_log.memories.end());
  within_reach.insert(map.map_replicas.begin(), map.map_replicas.end());
  return check_swaps_among(taken.servers.front(), map, status,
                           {"the pod map's log",
                            map_log.memories.size(),
                            map_log.voting,
                            map_log.filled,
                            {within_reach.begin(), within_reach.end()}});
}

}  // namespace tenure::pod
