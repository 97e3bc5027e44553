// What maintenance needs to know of a group's shards. See docs/maintenance.md.
#pragma once

#include "ownership/life.h"

namespace tenure::ownership {

class Table;

// Some shards: how many they are, and one to name in a message.
struct Tally {
  uint32_t count = 0;
  uint32_t first = 0;
  TENURE_FIELDS(count, first)

  void add(Tally more) {
    if (count == 0) first = more.first;
    count += more.count;
  }
};

// The shards that one of `stopping` is a candidate of, and that have no other candidate which is
// surely alive and not `out_of_service`. `lives` are by server.
Tally find_unserved(const Table& table, std::span<const Life> lives,
                    std::span<const ServerId> stopping, std::span<const ServerId> out_of_service);

// A set is short if it has fewer servers that may be alive than its full size.
struct ShortSets {
  struct Absentee {
    ServerId server;
    uint32_t sets = 0;  // That have dropped it, and have taken no other server in its place.
    TENURE_FIELDS(server, sets)
  };

  Tally all;
  uint32_t with_one_copy = 0;  // Or with none.
  std::vector<Absentee> absentees;
  TENURE_FIELDS(all, with_one_copy, absentees)
};

ShortSets find_short_sets(const Table& table, std::span<const Life> lives);

}  // namespace tenure::ownership
