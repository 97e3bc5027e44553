// Going home: undoing what failovers and drains have done to the spread of primaries.
#pragma once

#include "ownership/life.h"
#include "ownership/table.h"

namespace tenure::ownership {

// The shard's candidates in the order in which a planned move tries them: that of its homes, then
// the other members, and last those that have resigned it.
Candidates::List members_by_preference(const Table& table, uint32_t index);

struct HomingInput {
  std::span<const Life> lives;  // By server. Only one that is kAlive gains shards.
  uint32_t turn = 0;            // As in a View.
  size_t most = SIZE_MAX;
  // Only these shards are looked at. But if any server may hold one of them, then all such shards
  // of the group are evened out.
  uint32_t first = 0;
  uint32_t end = UINT32_MAX;
  Labels labels;
};

// Moves for shards whose values the pod chose, and for which nothing is decided ahead. One that has
// candidates goes to its preferred primary. Those that any server may hold go from the servers that
// are furthest above their shares of the group to those furthest below, until no move would help.
// No shard goes to a server that has resigned it, and one that has been resigned is not evened out.
std::vector<Assignment> moves_home(const Table& table, const HomingInput& input);

}  // namespace tenure::ownership
