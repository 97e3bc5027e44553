#pragma once

#include <algorithm>

#include "replica/options.h"
#include "replica/shard.h"

namespace tenure::replica {

// Every wait of the library, in ticks.
struct Pace {
  explicit Pace(const Options& options)
      : patience(std::clamp<int64_t>(options.patience / options.tick, 2 * kBrief, 2'000)),
        between_lookups(options.between_lookups / options.tick),
        between_rounds(std::min<Tick>(patience, std::max<Tick>(kBrief, 500ms / options.tick))),
        second(1s / options.tick) {}

  // At least one whole tick. A silent copy is then checked, or dropped if the pod calls it dead.
  static constexpr Tick kBrief = 2;
  // So many rows are tended in each tick, whether or not anything has happened to them.
  static constexpr size_t kRowsPerTick = 1024;
  // A daemon without a process mends so many shards that no client calls for.
  static constexpr size_t kMostIdleClaims = 256;
  // The waits of a fill double with each failure, so many times.
  static constexpr uint8_t kMostDoublings = 4;

  const Tick patience;
  const Tick between_lookups;
  // While a copy is silent its primary pings the shard's other servers so often, and counts those
  // as within reach that have replied so lately.
  const Tick between_probes = patience / 4;
  const Tick life_of_reply = patience / 2;
  // A primary that reaches too few of them may itself be the one that is cut off. So it resigns
  // first, and drops them only if the shard is still its own after this long.
  const Tick patience_of_last_copy = 2 * patience;
  // After it has called a server dead, the pod gets this long to take that one out of the sets.
  const Tick pods_turn = patience / 4;
  // After this long, members that are still behind at a takeover are dropped and filled.
  const Tick longest_catch_up = std::max(patience / 4, kBrief);
  // A copy keeps its last writes for a successor this long, if their primary says no more.
  const Tick life_of_recent_write = 20 * patience;
  // A tenure that has been stuck for this long is left to the slow rounds.
  const Tick longest_watch = 3 * patience;
  const Tick between_rounds;
  const Tick between_pings = 2 * between_rounds;
  const Tick rivals_takeover = 2 * patience;
  const Tick second;
  const Tick excusal = second;  // The pod excuses only servers that have died within this time.
  const Tick between_samples = 10 * between_rounds;
  // A call that has been kept waiting so long is answered as busy, since its client may be gone.
  const Tick life_of_waiting_call = std::max(10 * second, 4 * patience);
  const Tick between_refusals = 10 * second;  // That are told to the user, for each peer.
};

}  // namespace tenure::replica
