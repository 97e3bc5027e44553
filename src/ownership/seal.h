#pragma once

#include "ownership/failover.h"

namespace tenure::ownership {

struct SealInput {
  Epoch epoch;
  Proposals proposals;
  Servers servers;
  std::span<const Assignment> moves_home;
  // If given, it is asked about each move home and each move from a drained server. Those for which
  // it holds are left out, since their primaries have yet to release them.
  std::function<bool(Assignment)> defers;
};

// For each shard that is still open, it names the first proposal for a live primary; otherwise its
// move home; otherwise a taker, if its primary is drained or no longer a candidate. If an orphan
// can then be moved, it has a view. It records the runs of the servers that hold nothing yet.
//
// It costs by what it names, unless a shard is an orphan, or is held by a drained server or one
// that is no candidate.
Seal make_seal(const Table& table, const SealInput& input);

// For an epoch that gets no seal of its own: each shard's first proposal that names a live primary.
Early choose_proposals(const Table& table, const SealInput& input);

}  // namespace tenure::ownership
