#include "memory/places.h"

#include <algorithm>

#include "base/check.h"

namespace tenure::memory {

Places::Places(ServerId owner, std::vector<ServerId> residents, Duration timeout)
    : residents_(std::move(residents)), timeout_(timeout) {
  accessors_[kOwnerPlace] = Accessor{owner, kLongAgo};
}

std::optional<Place> Places::find(ServerId server) const {
  for (Place place = 0; place < kPlaces; ++place) {
    if (taken(place) && accessors_[place]->server == server) return place;
  }
  return std::nullopt;
}

std::vector<ServerId> Places::remote_accessors() const {
  std::vector<ServerId> servers;
  for (Place place = kOwnerPlace + 1; place < kPlaces; ++place) {
    if (taken(place)) servers.push_back(accessors_[place]->server);
  }
  return servers;
}

std::optional<Place> Places::choose(ServerId newcomer, Instant now) const {
  uint32_t outsiders = 0;
  for (Place place = kOwnerPlace + 1; place < kPlaces; ++place) {
    if (!taken(place)) return place;
    outsiders += is_outsider(accessors_[place]->server);
  }
  // Without this right, a resident could never show that it is back. One rescuer always stays.
  const bool outsiders_yield = !is_outsider(newcomer) && outsiders > 1;

  std::optional<Place> victim;
  std::tuple<bool, bool, Duration, Duration> victim_rank;
  for (Place place = kOwnerPlace + 1; place < kPlaces; ++place) {
    const Duration silence = now - accessors_[place]->heard;
    const bool silent = silence >= timeout_;
    const bool outsider = is_outsider(accessors_[place]->server);
    if (!silent && !(outsider && outsiders_yield)) continue;
    // The silent go first, since an outsider that still speaks may be leading the cell's groups.
    const std::tuple rank(silent, outsider, now - accessors_[place]->granted, silence);
    if (!victim || rank > victim_rank) {
      victim = place;
      victim_rank = rank;
    }
  }
  return victim;
}

void Places::take(Place place, ServerId server, Instant now) {
  TENURE_CHECK(!taken(place) && !find(server));
  accessors_[place] = Accessor{server, now};
}

void Places::vacate(Place place) {
  TENURE_CHECK(place != kOwnerPlace);
  accessors_[place].reset();
}

void Places::hear(Place place, Instant at) {
  accessors_[place]->heard = std::max(accessors_[place]->heard, at);
  if (turned_away_ && at > turned_away_->heard + timeout_) turned_away_.reset();
}

std::optional<ServerId> Places::turned_away() const {
  return turned_away_ ? std::optional(turned_away_->server) : std::nullopt;
}

bool Places::is_outsider(ServerId server) const {
  return std::find(residents_.begin(), residents_.end(), server) == residents_.end();
}

}  // namespace tenure::memory
