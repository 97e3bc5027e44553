// The ranks of rank.h go on round the ring: after a cell's own processes, which count as one, come
// the leaders of the following cells, then one more process of each, and so on. Those who are dead
// or ignore probes have no rank.
#pragma once

#include <absl/functional/function_ref.h>

#include "pod/liveness/ring.h"

namespace tenure::pod {

// In trouble a leader probes so many cells at once, and each silent one makes it look so many
// further. So a lone survivor finds all the dead in a few round trips.
inline constexpr uint32_t kCellsProbedAhead = 5;

struct RingWalk {
  ServerId self;
  bool leads_cell = false;  // Its own.
  bool in_trouble = false;  // Others have just died.
  // Otherwise it ends at the first cell that answers, and so finds only where `self` ranks first.
  bool is_whole = false;
};

struct CellRank {
  CellId cell;
  int rank = 0;
};

// The process's rank for the cells before its own, nearest first. A leader also probes those on
// whom it depends whether it ranks first, but not where it `leads` and so reads the board.
std::vector<CellRank> ranks_round_ring(const Layout& layout, const Membership& membership,
                                       Ring& ring, const RingWalk& walk,
                                       absl::FunctionRef<bool(CellId)> leads);

}  // namespace tenure::pod
