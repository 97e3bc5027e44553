#include "ownership/home_picker.h"

#include <algorithm>
#include <cstdint>

#include "base/random.h"

namespace tenure::ownership {

HomePicker::HomePicker(std::vector<Server> servers, uint32_t turn)
    : servers_(std::move(servers)), turn_(turn) {
  std::set<ZoneId> zones;
  for (ServerId id; id.value < servers_.size(); ++id) {
    if (goes(id)) continue;
    ranks_.insert(rank_of(id));
    if (zones.insert(servers_[id.value].label.zone).second) one_per_zone_.push_back(id);
  }
}

HomePicker::Rank HomePicker::rank_of(ServerId id) const {
  const Server& server = servers_[id.value];
  return {!server.is_ready, (server.homes + 1.0) / server.label.weight,
          mix(uint64_t{turn_} << 32 | id.value), id};
}

HomePicker::Crowding HomePicker::crowding(ServerId server, std::span<const ServerId> homes,
                                          ServerId old) const {
  const Server& own = servers_[server.value];
  Crowding crowd;
  for (const ServerId id : homes) {
    if (id == old || id.value >= servers_.size() || goes(id)) continue;
    crowd.first += servers_[id.value].label.zone == own.label.zone;
    crowd.second += servers_[id.value].rack == own.rack;
  }
  return crowd;
}

std::optional<ServerId> HomePicker::pick(std::span<const ServerId> homes, ServerId old) {
  // No server can do better than this, and one of the first few usually does as well.
  Crowding ideal{INT32_MAX, 0};
  for (const ServerId id : one_per_zone_)
    ideal.first = std::min(ideal.first, crowding(id, homes, old).first);
  std::optional<ServerId> best;
  Crowding least{INT32_MAX, 0};
  for (auto rank = ranks_.begin(); rank != ranks_.end() && least > ideal; ++rank) {
    const auto id = std::get<ServerId>(*rank);
    if (std::ranges::count(homes, id) > 0) continue;
    if (const Crowding crowd = crowding(id, homes, old); crowd < least) {
      least = crowd;
      best = id;
    }
  }
  if (best) count(*best, 1);
  return best;
}

void HomePicker::count(ServerId id, int more_homes) {
  const bool is_ranked = ranks_.erase(rank_of(id)) > 0;
  servers_[id.value].homes += more_homes;
  if (is_ranked) ranks_.insert(rank_of(id));
}

}  // namespace tenure::ownership
