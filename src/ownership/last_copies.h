// A server leaves the pod only if every shard can do without it. See docs/shards.md.
#pragma once

#include "ownership/table.h"

namespace tenure::ownership {

// The index of one shard of each kind that would suffer if some servers went.
struct LastCopies {
  // A loss has left it in doubt, or its set has no other server that stays and may be alive.
  std::optional<uint32_t> stranded;
  // The other servers of its set are doubtful at best. They will soon be heard, or found dead.
  std::optional<uint32_t> unsure;
  // It has no set, and none of its other candidates stays. A replacement does it no harm.
  std::optional<uint32_t> without_candidates;
};

LastCopies find_last_copies(const Table& table, std::span<const Life> lives,
                            std::span<const ServerId> going);

// Of the shards whose sets an Eviction of the server would change.
struct Evictions {
  bool any = false;
  // A value that was decided at once names the server for this one, so its set must wait.
  std::optional<uint32_t> promised;
};

Evictions find_evictions(const Table& table, ServerId server);

}  // namespace tenure::ownership
