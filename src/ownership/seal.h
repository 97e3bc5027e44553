#pragma once

#include <functional>

#include "ownership/candidates.h"
#include "ownership/table.h"

namespace tenure::ownership {

// A doubtful server keeps its shards, but is given more only for want of a better candidate. A
// drained one keeps only those that no other candidate is surely alive to take.
enum class Life : uint8_t { kAlive, kDoubtful, kDrained, kDead };

struct SealInput {
  Epoch epoch;
  // Clients' proposals for that epoch, in the order in which they came.
  std::vector<std::span<const Assignment>> proposals;
  std::span<const Life> lives;  // By server.
  std::function<Candidates::List(uint32_t index)> candidates;
  // Where the search for an idle server starts, so that groups do not all pick the same.
  uint32_t turn = 0;
  // Whether candidates may have changed since a primary was proposed or decided.
  bool check_candidates = false;
};

// For each shard that is still open: the first proposal that names a live primary; otherwise the
// value of the epoch before, if its primary is live; otherwise the live candidate that holds the
// fewest of the group's shards; otherwise no primary. The first epoch goes by preference instead.
Seal make_seal(const Table& table, const SealInput& input);

// For an epoch that gets no seal of its own: each shard's first proposal that names a live primary.
Early choose_proposals(const Table& table, const SealInput& input);

}  // namespace tenure::ownership
