#pragma once

#include "lab/sim/plan.h"
#include "replica/options.h"

namespace tenure::sim {

// What befalls the storage daemons and their shards, beside the pod's own faults.
enum class DataFault : uint8_t {
  kRestart,     // With a sound disk, or one of `bad_disks`.
  kRestartSet,  // Of all the members of a shard's set.
  kPause,
  kPauseServer,  // With its process, so that its shards fail over.
  kKillProcess,
  kHangDisk,
  kCut,     // Only between daemons.
  kDeafen,  // The stream's news waits, so the daemon's changes are decided unheard.
  kBreakStream,
  kMove,
  kChangeHomes,
  kShrink,
  kUnmountAll,
  kDrain,
};
inline constexpr size_t kKindsOfDataFault = static_cast<size_t>(DataFault::kDrain) + 1;
inline constexpr size_t kMostRemovals = 2;

// The part of a run of kind `replicas` that the Plan has no fields for.
struct ReplicaPlan {
  replica::Options options;
  std::vector<DataFault> faults;
  Duration between_faults{};
  Duration between_calls{};
  Duration longest_job{};
  double share_of_writes = 0;
  double bad_disks = 0;  // The share of restarts with a blank or an old disk.
  double aimed = 0;      // The chance of a fault when a daemon changes a set or fills a copy.
  bool fills_in_pieces = false;
  bool loses_log = false;  // The group's log goes back in the storm, and is recovered.
  uint32_t removals = 0;   // Of servers, one after another. Mostly a new one is added first.
};

Plan draw_replica_plan(uint64_t seed, std::optional<uint32_t> servers = {});
ReplicaPlan replica_plan_of(const Plan& plan);

}  // namespace tenure::sim
