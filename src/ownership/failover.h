// Failing over without waiting for the tick. The rules are those of docs/protocol.md.
#pragma once

#include "ownership/placer.h"
#include "ownership/table.h"

namespace tenure::ownership {

// Each costs its shard an epoch in which no client can move it, and a watcher more to read.
inline constexpr uint8_t kMostUnsettledFailovers = 2;

struct FailoverInput {
  std::span<const Life> lives;             // By server.
  std::span<const uint32_t> incarnations;  // Likewise. 0: unknown.
  CandidatesOf candidates;
  // Clients' proposals that wait for an epoch's seal, in the order in which they came.
  std::function<std::vector<std::span<const Assignment>>(Epoch)> proposals;
  Epoch furthest;               // Nothing is decided beyond it.
  uint32_t turn = 0;            // As for a Placer.
  bool fills_vacancies = true;  // Otherwise a shard that has no live primary waits.
};

// A new epoch for each shard whose primary in force is dead, has restarted or is none, and that has
// an eligible candidate: one that is surely alive, and not drained unless no other may be alive.
//
// It is the lowest epoch above the shard's current one. If a value was decided there at once, that
// is put in force if its primary is eligible, and passed over if not. Otherwise the value is the
// first waiting proposal that is fit to win; otherwise the first eligible candidate of a list
// that somebody chose; otherwise the server that has restarted; otherwise the eligible candidate
// that holds the fewest of the group's shards.
//
// The result has no moves if there is nothing to do.
Failovers make_failovers(const Table& table, const FailoverInput& input);

}  // namespace tenure::ownership
