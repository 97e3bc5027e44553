#pragma once

#include "lab/sim/replica_daemon.h"
#include "lab/sim/simulation.h"

namespace tenure::sim {

// On some seeds, deletes shards in the storm, and creates new ones with their numbers on any homes.
// The old copies, snapshots, primaries and calls all stay about.
class ReplicaRebirths {
 public:
  ReplicaRebirths(ReplicaWorld& world, Simulation& simulation)
      : world_(world), simulation_(simulation) {}

  void begin_storm();
  // Returns once every number has a shard again.
  void end_storm();

 private:
  void delete_at_random();
  void carry_on(uint32_t shard, Epoch old_born);

  ReplicaWorld& world_;
  Simulation& simulation_;
  Harness& harness_ = world_.pod.harness;
  const ShardOracle& births_ = world_.auditor.sets.shards;
  Rng rng_{mix(harness_.plan.seed) + 66};
  bool is_storming_ = false;
  std::set<uint32_t> under_way_;
  ownership::RequestId last_request_;
};

}  // namespace tenure::sim
