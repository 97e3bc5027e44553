#include "pod/leading/ring_ranks.h"

#include <algorithm>

namespace tenure::pod {
namespace {

int ranks_in_rows_above(const Layout& layout, const Membership& membership, const Ring& ring,
                        const RingWalk& walk) {
  int live_cells = 0;
  for (CellId cell; cell.value < layout.cells(); ++cell) live_cells += !ring.needs_rescue(cell);
  if (walk.leads_cell) return live_cells;
  const auto mates = layout.servers_in(layout.cell_of(walk.self));
  const auto rows = 1 + std::count_if(mates.begin(), std::ranges::find(mates, walk.self),
                                      [&](ServerId id) { return !membership.is_dead(id); });
  return static_cast<int>(rows) * std::max(live_cells, 1);
}

}  // namespace

std::vector<CellRank> ranks_round_ring(const Layout& layout, const Membership& membership,
                                       Ring& ring, const RingWalk& walk,
                                       absl::FunctionRef<bool(CellId)> leads) {
  if (!walk.leads_cell && !walk.is_whole) return {};
  const CellId home = layout.cell_of(walk.self);
  // One that cannot read its own board ranks below all who can, and nobody may tell it of their
  // deaths. It may still be the only one that reaches another cell's memories.
  const bool is_blind = ring.needs_rescue(home);
  if (is_blind && walk.leads_cell) ring.watch(ring.successor_of(home));

  std::vector<CellRank> ranks;
  int ahead =
      walk.leads_cell && !is_blind ? 0 : ranks_in_rows_above(layout, membership, ring, walk);
  uint32_t horizon = 0;
  if (walk.leads_cell) horizon = walk.in_trouble ? kCellsProbedAhead : 1;
  for (uint32_t back = 1; back < layout.cells() && (walk.is_whole || back <= horizon); ++back) {
    const CellId cell((home.value + layout.cells() - back) % layout.cells());
    if (layout.servers_in(cell).empty()) {
      horizon += back <= horizon;
      continue;
    }
    const bool has_own = !ring.needs_rescue(cell);
    if (back <= horizon) {
      if (has_own || !leads(cell)) ring.watch(cell);
      if (has_own && ring.contact_in(cell)) horizon = back;
    }
    ranks.push_back({cell, ahead + has_own});
    if (ranks.back().rank == 0) horizon = std::max(horizon, (back + 1) * kCellsProbedAhead);
    ahead += is_blind ? !has_own && !ring.is_silent(cell) : has_own;
  }
  return ranks;
}

}  // namespace tenure::pod
