#include "pod/map/drains.h"

#include <algorithm>

namespace tenure::pod {
namespace {

// Drains that are over are kept only to explain old moves, and every record of the map has them
// all.
constexpr ptrdiff_t kMostEndedDrains = 64;
constexpr size_t kLongestOwner = 100;

void forget_check(PodMap& map, ServerId server) {
  const auto is_its = [&](const auto& entry) { return entry.server == server; };
  std::erase_if(map.drain_owners, is_its);
  std::erase_if(map.new_drains, is_its);
  for (PodMap::Drain& drain : map.drains) drain.is_checked &= !is_its(drain);
}

auto find_new_drain(auto& map, ServerId server) {
  return std::ranges::find(map.new_drains, server, &PodMap::NewDrain::server);
}

}  // namespace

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
  if (!drain.drained) forget_check(map, server);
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
    const auto unconfirmed = find_new_drain(map, server);
    if (drain.check != Drain::Check::kFirst) {
      if (unconfirmed != map.new_drains.end()) unconfirmed->is_forced = true;
      return;
    }
    if (!std::exchange(entry->is_checked, true))
      map.new_drains.push_back({server, map.version + 1, !begins});
    if (!std::ranges::count(map.drain_owners, server, &PodMap::DrainOwner::server))
      map.drain_owners.push_back({server, drain.owner});
    return;
  }
  if (map.standing_of(server) == Standing::kDrained) entry->ended = drain.at;
  entry->kept_until = std::min(entry->kept_until, until);
}

std::vector<ServerId> unconfirmed_in(const PodMap& map, const Drain& drain) {
  if (drain.check != Drain::Check::kFirst) return {};
  std::vector<ServerId> servers = drain.servers;
  std::erase_if(servers,
                [&](ServerId id) { return find_new_drain(map, id) == map.new_drains.end(); });
  return servers;
}

Result<PodMap> with_drain_confirmed(PodMap map, std::span<const ServerId> servers,
                                    uint64_t ruled_on) {
  for (const ServerId id : servers) {
    const auto drain = find_new_drain(map, id);
    const bool is_new = drain != map.new_drains.end();
    if (!map.has_checked_drain(id) || (is_new && drain->since > ruled_on))
      return fail("another call has ended the drain of server {} meanwhile", id);
    if (is_new) map.new_drains.erase(drain);
  }
  return map;
}

PodMap with_drain_called_off(PodMap map, std::span<const ServerId> servers, uint64_t ruled_on,
                             WallTime now) {
  for (const ServerId id : servers) {
    const auto drain = find_new_drain(map, id);
    if (drain == map.new_drains.end() || drain->since > ruled_on) continue;
    if (drain->is_forced || map.standing_of(id) != Standing::kDrained) {
      forget_check(map, id);
    } else {
      note_drain(map, {.drained = false, .at = now}, id);
      map.servers[id.value].standing = Standing::kServing;
    }
  }
  return map;
}

}  // namespace tenure::pod
