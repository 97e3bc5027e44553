// The one rule for where a log's memories lie: as few as can be share a zone, then a cell, and then
// a rack. Formatting, replacements, recoveries and moves all go by it.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/label.h"

namespace tenure::consensus {

struct Site {
  ServerId memory;
  RackId rack;
  ZoneId zone;
  CellId cell;             // The same for all, unless the log is to be spread over cells.
  bool leaving = false;    // It is to be replaced as soon as can be.
  bool drained = false;    // It may be stopped at any moment.
  bool planned = false;    // The cell's history is even if every group has its planned memories.
  bool is_spared = false;  // Its drain was checked, so its operator counts on the others.
};
using Sites = std::span<const Site>;

// How many others share a site's zone, cell and rack. Less is better.
struct Crowding {
  int zone = 0;
  int cell = 0;
  int rack = 0;
  friend auto operator<=>(Crowding, Crowding) = default;
};

Crowding crowding(const Site& site, Sites members, std::optional<ServerId> ignored = {});
// How the members' crowding changes with `to` in the place of `from`. A change below Crowding()
// lowers the sum over all members, so a series of them never comes back to where it began.
Crowding change_by_swap(Sites members, const Site& from, const Site& to);
// Adds the least crowded of the pool, and of equals the first, until there are `count` or no more.
void fill_up(std::vector<Site>& members, Sites pool, size_t count);

// How many servers of other zones, or racks, the pool lacks to hold a log with no majority in one.
size_t zones_shortfall(Sites pool, size_t replicas);
size_t racks_shortfall(Sites pool, size_t replicas);

// Whether `to` in the place of `from` would add to a majority in one zone, though those of the pool
// that stay could do without one. A dead member is better than that: a decision could be stored in
// that zone alone.
bool breaks_zones(Sites pool, Sites members, size_t replicas, ServerId from, const Site& to);

}  // namespace tenure::consensus
