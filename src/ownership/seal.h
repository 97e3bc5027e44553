#pragma once

#include "ownership/placer.h"
#include "ownership/table.h"

namespace tenure::ownership {

struct SealInput {
  Epoch epoch;
  // Clients' proposals for that epoch, in the order in which they came.
  std::vector<std::span<const Assignment>> proposals;
  std::span<const Life> lives;  // By server.
  CandidatesOf candidates;
  uint32_t turn = 0;  // As for a Placer.
  // Whether candidates may have changed since a primary was decided.
  bool check_candidates = false;
  std::span<const uint32_t> incarnations;  // By server. 0, or left out: unknown.
  std::span<const Assignment> moves_home;
  // Otherwise only a proposal gives a primary to a shard that has no live one.
  bool fills_vacancies = true;
  // If given, these say in place of `lives` who may gain a shard. The others keep what they hold.
  std::span<const Life> lives_to_gain;
};

// For each shard that is still open: the first proposal that names a live primary; otherwise its
// move home; otherwise the value of the epoch before, if its primary is live; otherwise the live
// candidate that holds the fewest of the group's shards; otherwise no primary. The first epoch goes
// by preference instead. It records the incarnation of each server that it gives its first shard.
Seal make_seal(const Table& table, const SealInput& input);

// For an epoch that gets no seal of its own: each shard's first proposal that names a live primary.
Early choose_proposals(const Table& table, const SealInput& input);

}  // namespace tenure::ownership
