#include "pod/cells.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "pod/settings.h"

namespace tenure::pod {
namespace {

using consensus::Crowding;
using consensus::Site;
using consensus::Sites;

// Over all cells. Less is better.
auto flaws_of(Sites servers, size_t replicas) {
  std::map<CellId, std::vector<Site>> cells;
  std::tuple<int, int, int, int> flaws;
  auto& [exposed_to_zone, exposed_to_rack, pairs_in_zone, pairs_in_rack] = flaws;
  for (const Site& server : servers) {
    const Crowding crowd = crowding(server, cells[server.cell]);
    pairs_in_zone += crowd.zone;
    pairs_in_rack += crowd.rack;
    cells[server.cell].push_back(server);
  }
  for (const auto& [id, cell] : cells) {
    exposed_to_zone += zones_shortfall(cell, replicas) > 0;
    exposed_to_rack += racks_shortfall(cell, replicas) > 0;
  }
  return flaws;
}

struct OpenCell {
  std::vector<Site> servers;
  size_t vacancies = 0;
  size_t shortfall = 0;
};

// The servers of each zone and rack, with the last in front. Small zones and racks come first, so
// that they are dealt out while every cell still has room.
std::vector<std::vector<Site>> piles_of(Sites servers) {
  std::map<ZoneId, int> in_zone;
  std::map<RackId, int> in_rack;
  for (const Site& server : servers) {
    ++in_zone[server.zone];
    ++in_rack[server.rack];
  }
  std::map<std::tuple<int, ZoneId, int, RackId>, std::vector<Site>> sorted;
  for (const Site& server : servers) {
    sorted[{in_zone[server.zone], server.zone, in_rack[server.rack], server.rack}].push_back(
        server);
  }
  std::vector<std::vector<Site>> piles;
  for (const auto& [key, pile] : sorted) piles.emplace_back(pile.rbegin(), pile.rend());
  return piles;
}

// The cells that hold groups, in a pod that is formatted with so many servers.
size_t cells_with_groups(size_t servers, size_t replicas) {
  const std::vector<CellId> cells = cells_in_order(servers, replicas);
  const size_t in_last = std::ranges::count(cells, cells.back());
  return cells.back().value + (in_last >= replicas);
}

}  // namespace

bool adds_to_zones(const Site& server, Sites cell, size_t replicas) {
  return static_cast<size_t>(crowding(server, cell).zone) < replicas / 2 &&
         zones_shortfall(cell, replicas) > 0;
}

void spread_over_cells(std::span<Site> servers, size_t first_free, size_t replicas) {
  std::map<CellId, OpenCell> open;
  for (const Site& server : servers.subspan(first_free)) ++open[server.cell].vacancies;
  for (const Site& server : servers.first(first_free)) {
    if (open.contains(server.cell)) open[server.cell].servers.push_back(server);
  }
  for (auto& [id, cell] : open) cell.shortfall = zones_shortfall(cell.servers, replicas);

  // The neediest cell picks next. One that cannot get enough zones takes what the others leave.
  std::vector<std::vector<Site>> piles = piles_of(servers.subspan(first_free));
  std::map<ServerId, CellId> dealt;
  while (!open.empty()) {
    const auto next = std::ranges::min_element(open, {}, [&](const auto& entry) {
      const OpenCell& cell = entry.second;
      return std::tuple(cell.shortfall > cell.vacancies, replicas - cell.shortfall,
                        cell.servers.size());
    });
    OpenCell& cell = next->second;
    const auto scarcest_that_helps = std::ranges::find_if(piles, [&](const std::vector<Site>& any) {
      return adds_to_zones(any.back(), cell.servers, replicas);
    });
    const auto pile = std::ranges::min_element(piles, {}, [&](const std::vector<Site>& any) {
      const Crowding crowd = crowding(any.back(), cell.servers);
      const bool is_wanted =
          scarcest_that_helps != piles.end() && scarcest_that_helps->back().zone == any.back().zone;
      return std::tuple(!is_wanted, crowd.zone, crowd.rack);
    });
    dealt[pile->back().memory] = next->first;
    cell.servers.push_back(pile->back());
    cell.shortfall = zones_shortfall(cell.servers, replicas);
    pile->pop_back();
    if (pile->empty()) piles.erase(pile);
    if (--cell.vacancies == 0) open.erase(next);
  }

  std::vector<Site> spread(servers.begin(), servers.end());
  for (Site& server : std::span(spread).subspan(first_free)) server.cell = dealt[server.memory];
  if (flaws_of(spread, replicas) < flaws_of(servers, replicas)) {
    std::ranges::copy(spread, servers.begin());
  }
}

std::string servers_to_add(std::span<const ZoneId> zones, size_t replicas) {
  std::map<ZoneId, size_t> sizes;
  for (const ZoneId zone : zones) ++sizes[zone];
  for (ZoneId unused; sizes.size() < 3; ++unused) sizes.try_emplace(unused);

  // More servers may make more cells, each of which needs its share.
  std::map<ZoneId, size_t> added;
  for (size_t servers = zones.size();; ++servers) {
    const size_t cells = cells_with_groups(servers, replicas);
    size_t usable = 0;
    for (const auto& [zone, size] : sizes) usable += std::min(size, replicas / 2 * cells);
    if (usable >= replicas * cells) break;
    const auto smallest = std::ranges::min_element(sizes, {}, [](auto any) { return any.second; });
    ++smallest->second;
    ++added[smallest->first];
  }
  std::vector<std::string> parts;
  for (const auto& [zone, count] : added) {
    parts.push_back(fmt::format("{} server{} to zone {}", count, count == 1 ? "" : "s", zone));
  }
  return fmt::format("{}", fmt::join(parts, " and "));
}

void even_out_history(std::span<std::vector<Site>> groups, Sites pool, size_t replicas) {
  const auto place_of = [&](const Site& site) {
    return std::ranges::find(pool, site.memory, &Site::memory) - pool.begin();
  };
  std::vector<int> held(pool.size());
  for (const std::vector<Site>& members : groups) {
    for (const Site& member : members) ++held[place_of(member)];
  }
  for (std::vector<Site>& members : groups) {
    const size_t kept = members.size();
    if (kept == replicas) continue;
    std::vector<Site> emptiest_first(pool.begin(), pool.end());
    std::ranges::stable_sort(emptiest_first, {},
                             [&](const Site& any) { return held[place_of(any)]; });
    fill_up(members, emptiest_first, replicas);
    for (const Site& member : Sites(members).subspan(kept)) ++held[place_of(member)];
  }
  struct Swap {
    const std::vector<Site>* group;
    Site* member;
    size_t from, to;  // In the pool.
    std::pair<Crowding, int> change;
  };
  const auto make = [&](const Swap& swap) {
    --held[swap.from];
    ++held[swap.to];
    *swap.member = pool[swap.to];
  };
  // Two swaps that gain nothing alone may pass a group on from a full memory to an empty one.
  const auto make_pair_of = [&](std::span<const Swap> swaps) {
    for (const Swap& first : swaps) {
      for (const Swap& second : swaps) {
        if (first.to != second.from || first.group == second.group) continue;
        make(first);
        make(second);
        return true;
      }
    }
    return false;
  };
  // The best swap goes first, since each one that a running pod follows costs it a copy.
  constexpr std::pair<Crowding, int> kNoChange;
  for (std::vector<Swap> harmless;; harmless.clear()) {
    for (std::vector<Site>& members : groups | std::views::reverse) {
      for (size_t to = 0; to < pool.size(); ++to) {
        if (std::ranges::count(members, pool[to].memory, &Site::memory)) continue;
        for (Site& member : members) {
          const size_t from = place_of(member);
          const std::pair change(change_by_swap(members, member, pool[to]),
                                 held[to] + 1 - held[from]);
          if (change <= kNoChange) harmless.push_back({&members, &member, from, to, change});
        }
      }
    }
    const auto best = std::ranges::min_element(harmless, {}, &Swap::change);
    if (best != harmless.end() && best->change < kNoChange) {
      make(*best);
    } else if (!make_pair_of(harmless)) {
      return;
    }
  }
}

}  // namespace tenure::pod
