#include "pod/map/drains.h"

#include <algorithm>

namespace tenure::pod {
namespace {

// Drains that are over are kept only to explain old moves, and every record of the map has them
// all.
constexpr ptrdiff_t kMostEndedDrains = 64;
constexpr size_t kLongestOwner = 100;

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
