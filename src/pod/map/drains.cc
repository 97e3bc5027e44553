#include "pod/map/drains.h"

#include <algorithm>

#include "consensus/quorum.h"
#include "pod/map/changes.h"

namespace tenure::pod {
namespace {

// Drains that are over are kept only to explain old moves, and every record of the map has them
// all.
constexpr ptrdiff_t kMostEndedDrains = 64;
constexpr size_t kMostGroupsInRefusal = 8;
constexpr size_t kLongestOwner = 100;

bool needs_no_check(const PodMap& map, const Drain& drain) {
  return drain.check != Drain::Check::kOnly && std::ranges::all_of(drain.servers, [&](ServerId id) {
           return id.value < map.servers.size() && map.standing_of(id) == Standing::kDrained;
         });
}

// The pod as it would be if the drain's servers, and all that are out of service, were stopped.
class Stoppage {
 public:
  Stoppage(const PodMap& map, const Drain& drain, const PodStatus& status)
      : map_(map), named_(drain.servers), status_(status), out_(out_of_service(map)) {}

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
    return fail("{}. {}. `tenure server drain --force` overrules this", harm, way_on);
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

}  // namespace

const Drain* checked_drain_in(const Change& change) {
  const auto* drain = std::get_if<Drain>(&change);
  return drain && drain->check != Drain::Check::kNone && !drain->servers.empty() ? drain : nullptr;
}

std::vector<ServerId> out_of_service(const PodMap& map) {
  std::vector<ServerId> servers;
  for (ServerId id; id.value < map.servers.size(); ++id) {
    if (map.standing_of(id) == Standing::kDrained || !map.stays(id) || map.awaits_swap(id))
      servers.push_back(id);
  }
  return servers;
}

Result<> check_stop(const Layout& layout, const Drain& drain, const PodStatus& status) {
  if (needs_no_check(layout.map(), drain)) return {};
  const Stoppage stoppage(layout.map(), drain, status);
  std::vector<GroupId> stopped;
  ownership::Tally shards;
  for (const GroupStatus& group : status.groups) {
    if (!group.led) {
      return fail(
          "group {} cannot say what it would lose: {}. `tenure doctor` says how to resume it",
          group.id, group.trouble);
    }
    if (stoppage.takes_majority_of(group, layout)) stopped.push_back(group.id);
    shards.add(group.unserved);
  }
  std::vector<std::string> harms;
  if (!stopped.empty()) harms.push_back(describe_lost_majorities(stopped));
  if (shards.count > 0) {
    harms.push_back(
        fmt::format("shard {}{} would have no copy in sync on a server that serves", shards.first,
                    shards.count > 1 ? fmt::format(" and {} more", shards.count - 1) : ""));
  }
  if (!stoppage.leaves_a_process()) harms.emplace_back("no process would be left");
  if (harms.empty()) return {};
  return stoppage.refuse(fmt::format("{}", fmt::join(harms, ", and ")));
}

// A leader that has just taken the log over may have heard only the quickest majority, so a member
// also counts if the reconciler last saw it vote and it is still the same memory.
Result<> check_stop_in_map_log(const PodMap& map, const Drain& drain, const PodStatus& status,
                               const consensus::Health& map_log) {
  const Stoppage stoppage(map, drain, status);
  if (needs_no_check(map, drain) || !stoppage.names_any(map_log.memories)) return {};
  const auto was_seen_voting = [&](ServerId id) {
    return status.map && works(id, status) &&
           std::ranges::count(status.map->voters,
                              consensus::Member{id, status.servers[id.value].incarnation}) > 0;
  };
  std::vector<ServerId> voting = map_log.memories;
  std::erase_if(voting, [&](ServerId id) {
    return !std::ranges::count(map_log.voting, id) && !was_seen_voting(id);
  });
  const size_t needed = consensus::majority_of(map_log.memories.size());
  if (voting.size() >= needed + stoppage.count_stopped(voting)) return {};
  return stoppage.refuse("the pod map's log would lose its majority");
}

Result<> check_not_counted_on(const PodMap& map, ServerId id, const PodStatus& status) {
  const bool is_up = id.value < status.servers.size() &&
                     (status.servers[id.value].process_up || works(id, status));
  if (!is_up || map.standing_of(id) != Standing::kServing || map.awaits_swap(id)) return {};
  for (const PodMap::Drain& drain : map.drains) {
    if (!drain.is_checked || map.standing_of(drain.server) != Standing::kDrained) continue;
    return fail(
        "server {0} is drained, and whoever stops it may count on server {1}. First run `tenure "
        "server drain {1}`, which checks that the pod can spare both, or undrain server {0}",
        drain.server, id);
  }
  return {};
}

Result<> check_owner(const PodMap& map, const Drain& drain) {
  if (drain.check != Drain::Check::kFirst) return {};
  if (drain.owner.size() > kLongestOwner)
    return fail("the owner's name must have at most {} bytes", kLongestOwner);
  for (const PodMap::DrainOwner& other : map.drain_owners) {
    if (other.name == drain.owner || map.standing_of(other.server) != Standing::kDrained ||
        !std::ranges::count(drain.servers, other.server)) {
      continue;
    }
    return fail(
        "server {0} is drained already, by {1:?}, who may undrain it at any moment. Wait for that. "
        "Or, if the drain is yours or has been left to you, add --owner {1:?}",
        other.server, other.name);
  }
  return {};
}

void note_drain(PodMap& map, const Drain& drain, ServerId server) {
  using Entry = PodMap::Drain;
  const bool begins = drain.drained && map.standing_of(server) != Standing::kDrained;
  if (!drain.drained)
    std::erase_if(map.drain_owners, [&](const auto& owner) { return owner.server == server; });
  if (begins || (drain.drained && drain.keep && !map.last_drain_of(server))) {
    std::erase_if(map.drains, [&](const Entry& entry) { return entry.server == server; });
    const auto is_over = [&](const Entry& entry) {
      return map.standing_of(entry.server) != Standing::kDrained && entry.kept_until <= drain.at;
    };
    if (std::ranges::count_if(map.drains, is_over) > kMostEndedDrains)
      map.drains.erase(std::ranges::find_if(map.drains, is_over));
    map.drains.push_back(
        {.server = server, .began = drain.at, .kept_until = drain.at + Drain::kUsualKeep});
  }
  const auto entry = std::ranges::find(map.drains, server, &Entry::server);
  if (entry == map.drains.end()) return;
  const WallTime until = drain.keep > 0ns ? drain.at + *drain.keep : WallTime();
  if (drain.drained) {
    if (drain.keep) entry->kept_until = until;
    if (drain.check != Drain::Check::kFirst) return;
    entry->is_checked = true;
    if (!std::ranges::count(map.drain_owners, server, &PodMap::DrainOwner::server))
      map.drain_owners.push_back({server, drain.owner});
    return;
  }
  if (map.standing_of(server) == Standing::kDrained) entry->ended = drain.at;
  entry->is_checked = false;
  entry->kept_until = std::min(entry->kept_until, until);
}

}  // namespace tenure::pod
