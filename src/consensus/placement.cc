#include "consensus/placement.h"

#include <algorithm>

namespace tenure::consensus {
namespace {

size_t shortfall_by(auto domain, Sites pool, size_t replicas) {
  size_t usable = 0;
  for (size_t place = 0; place < pool.size(); ++place) {
    const size_t mates = std::ranges::count(pool.first(place), pool[place].*domain, domain);
    usable += mates < replicas / 2;
  }
  return replicas - std::min(usable, replicas);
}

}  // namespace

Crowding crowding(const Site& site, Sites members, std::optional<ServerId> ignored) {
  Crowding crowd;
  for (const Site& member : members) {
    if (member.memory == ignored) continue;
    crowd.zone += member.zone == site.zone;
    crowd.cell += member.cell == site.cell;
    crowd.rack += member.rack == site.rack;
  }
  return crowd;
}

Crowding change_by_swap(Sites members, const Site& from, const Site& to) {
  const Crowding before = crowding(from, members, from.memory);
  const Crowding after = crowding(to, members, from.memory);
  return {after.zone - before.zone, after.cell - before.cell, after.rack - before.rack};
}

void fill_up(std::vector<Site>& members, Sites pool, size_t count) {
  while (members.size() < count) {
    const Site* best = nullptr;
    Crowding least;
    for (const Site& site : pool) {
      if (std::ranges::count(members, site.memory, &Site::memory)) continue;
      if (const Crowding crowd = crowding(site, members); !best || crowd < least) {
        best = &site;
        least = crowd;
      }
    }
    if (!best) return;
    members.push_back(*best);
  }
}

size_t zones_shortfall(Sites pool, size_t replicas) {
  return shortfall_by(&Site::zone, pool, replicas);
}

size_t racks_shortfall(Sites pool, size_t replicas) {
  return shortfall_by(&Site::rack, pool, replicas);
}

bool breaks_zones(Sites pool, Sites members, size_t replicas, ServerId from, const Site& to) {
  const int mates = crowding(to, members, from).zone;
  const bool stays_in_zone = mates < crowding(to, members).zone;
  if (stays_in_zone || static_cast<size_t>(mates) < replicas / 2) return false;
  std::vector<Site> staying(pool.begin(), pool.end());
  std::erase_if(staying, [](const Site& site) { return site.leaving; });
  return zones_shortfall(staying, replicas) == 0;
}

}  // namespace tenure::consensus
