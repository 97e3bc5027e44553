#pragma once

#include <array>
#include <optional>
#include <vector>

#include "memory/verbs.h"

namespace tenure::memory {

// Below kPlaces.
using Place = uint32_t;
inline constexpr Place kOwnerPlace = 0;

// Who has a place on a host, and who must yield theirs to a newcomer.
class Places {
 public:
  // Residents are the servers of the owner's cell. All others are outsiders.
  Places(ServerId owner, std::vector<ServerId> residents, Duration timeout);

  std::optional<Place> find(ServerId server) const;
  bool taken(Place place) const { return accessors_[place].has_value(); }
  std::vector<ServerId> remote_accessors() const;

  // A free place, or else the one whose accessor must yield it, or else none.
  std::optional<Place> choose(ServerId newcomer, Instant now) const;
  void take(Place place, ServerId server, Instant now);
  void vacate(Place place);
  // Its accessor's silence counts from this instant at the earliest.
  void hear(Place place, Instant at);
  // A leader is silent between its records, and would lose its grants with its place.
  void note_grant(Place place, Instant at) { accessors_[place]->granted = at; }
  void turn_away(ServerId newcomer, Instant now) { turned_away_ = Accessor{newcomer, now}; }
  // The last such, unless an accessor has been heard over a timeout later.
  std::optional<ServerId> turned_away() const;

 private:
  struct Accessor {
    ServerId server;
    Instant heard;
    Instant granted = kLongAgo;
  };

  bool is_outsider(ServerId server) const;

  std::vector<ServerId> residents_;
  Duration timeout_;
  std::array<std::optional<Accessor>, kPlaces> accessors_;
  std::optional<Accessor> turned_away_;
};

}  // namespace tenure::memory
