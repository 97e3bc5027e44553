#pragma once

#include <map>
#include <span>
#include <vector>

#include "base/label.h"
#include "base/time.h"

namespace tenure::bench {

// A change of shards that the bench is going to make.
struct Reshard {
  uint32_t added = 0;
  std::map<uint32_t, std::vector<uint16_t>> candidates;  // Of every added shard, and some others.
  bool by_primaries = false;  // With SetCandidates, and not in the pod map.
};

// The system under test as a run finds it, as far as clients can tell.
struct Geometry {
  std::vector<RackId> racks;  // Of each server, by id.
  Labels labels;
  std::vector<ServerId> removed;  // No fault picks these.
  uint32_t shards = 0;
  uint32_t groups = 0;  // Shard s is in group s % groups, where its index is s / groups.
  Instant genesis;      // On the bench's own clock: see instant_of() in base/clock.h.
  Duration epoch{};
  Duration heartbeat{};
  Duration timeout{};         // Silence after which a process counts as dead.
  Duration failback_after{};  // 0: shards do not go home.
  // Watches begin here, and no earlier epoch is read.
  Epoch first_epoch{1};
  // How far the servers' clocks may be ahead of the bench's.
  Duration clock_error{};

  uint32_t candidates_per_shard = 0;  // 0: any server.
  std::vector<uint16_t> candidates;   // Those of shard 0, then those of shard 1, and so on.
  Reshard reshard;
  // Whether a client keeps the library's table, and whether every server watches its own shards.
  bool has_table = false;
  bool has_server_watchers = false;
  bool has_hand_overs = false;  // Daemons release their shards, so those go home ahead of seals.

  uint32_t servers() const { return static_cast<uint32_t>(racks.size()); }
  uint32_t shards_in(uint32_t group) const { return (shards - group + groups - 1) / groups; }
  // These two count the shards that are to be added.
  uint32_t all_shards() const { return shards + reshard.added; }
  uint32_t all_shards_in(uint32_t group) const {
    return (all_shards() - group + groups - 1) / groups;
  }
  std::span<const uint16_t> candidates_of(uint32_t shard) const {
    return {candidates.data() + size_t{shard} * candidates_per_shard, candidates_per_shard};
  }

  Instant tick_of(Epoch number) const {
    return genesis + epoch * static_cast<int64_t>(number.value);
  }
  // The newest epoch that has ticked by this time.
  Epoch epoch_at(Instant time) const {
    return Epoch(time < genesis ? 0 : (time - genesis) / epoch);
  }
};

}  // namespace tenure::bench
