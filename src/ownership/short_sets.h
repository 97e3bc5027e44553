// The shards that lack some of their copies. See docs/maintenance.md.
#pragma once

#include "ownership/last_copies.h"

namespace tenure::ownership {

// Whether the shard has fewer copies than homes. One that is about to be confirmed still counts.
// Without homes: whether any of its members is no copy, or it has fewer than `min_copies`, or
// has not made up for one that a drained server had.
bool is_short(const CopyCount& copies, uint32_t index, uint32_t min_copies);

struct ShortSets {
  struct Absentee {
    ServerId server;
    // The short ones that lack it, though it belongs there, and all in which it is not confirmed.
    uint32_t sets = 0;
    TENURE_FIELDS(server, sets)
  };

  Tally all;
  uint32_t unplanned = 0;      // They would be short even with the servers that are in maintenance.
  uint32_t with_one_copy = 0;  // Or with none.
  std::vector<Absentee> absentees;
  TENURE_FIELDS(all, unplanned, with_one_copy, absentees)
};

// `in_maintenance` is sorted.
ShortSets find_short_sets(const CopyCount& copies, uint32_t min_copies,
                          std::span<const ServerId> in_maintenance = {});

}  // namespace tenure::ownership
