// The shards that lack some of their copies. See docs/maintenance.md.
#pragma once

#include "ownership/last_copies.h"

namespace tenure::ownership {

// Whether the shard's set has fewer servers that may be alive than the shard has homes.
// Without homes: whether any of its members is dead, or it has fewer than `min_copies`.
bool is_short(const Table& table, uint32_t index, std::span<const Life> lives, uint32_t min_copies);

struct ShortSets {
  struct Absentee {
    ServerId server;
    uint32_t sets = 0;  // The short ones that lack it, though it is a home.
    TENURE_FIELDS(server, sets)
  };

  Tally all;
  uint32_t unplanned = 0;      // They would be short even with the servers that are in maintenance.
  uint32_t with_one_copy = 0;  // Or with none.
  std::vector<Absentee> absentees;
  TENURE_FIELDS(all, unplanned, with_one_copy, absentees)
};

// `in_maintenance` is sorted.
ShortSets find_short_sets(const Table& table, std::span<const Life> lives, uint32_t min_copies,
                          std::span<const ServerId> in_maintenance = {});

}  // namespace tenure::ownership
