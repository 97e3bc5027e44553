#pragma once

#include "lab/sim/replica_daemon.h"
#include "lab/sim/simulation.h"

namespace tenure::sim {

// Deals the DataFaults of a ReplicaPlan, at random and at critical moments, and undoes each after a
// while. It spoils a copy only if the oracle says that the shard would still owe its writes.
class ReplicaFaults {
 public:
  ReplicaFaults(ReplicaWorld& world, Simulation& simulation)
      : world_(world), simulation_(simulation) {}

  void begin_storm();
  void end_storm();
  // A drain may be decided long after its undrain. Returns whether any server was still drained.
  bool undrain_all();

 private:
  void strike_at_random();
  void strike(ServerId server, uint32_t shard);
  void undo_later(std::function<void()> undo);
  // Calls `change` with 1 now, and with -1 later.
  void for_a_while(const std::function<void(int)>& change);

  void restart(ServerId server);
  void spoil_disk(ServerId server);
  void take_snapshots(ServerId server);
  void unmount_all();
  void cut(ServerId server);
  void change_homes();
  void shrink();
  void drain(ServerId server);
  void add_and_remove(uint32_t times);
  void remove_one(uint32_t times);
  void give_up(ServerId server);
  void swap_machines();
  void look_for_swaps();
  void lose_log();
  void recover_log();

  ReplicaDaemon& daemon(ServerId server) { return world_.daemon(server); }

  ReplicaWorld& world_;
  Simulation& simulation_;
  Pod& pod_ = world_.pod;
  Harness& harness_ = pod_.harness;
  Rng rng_{mix(harness_.plan.seed) + 64};
  Rng operators_rng_{mix(harness_.plan.seed) + 67};
  std::map<ServerId, uint64_t> machines_;  // Those that have come with blank disks.
  bool is_storming_ = false;
  bool are_disks_away_ = false;
  Instant next_aim_ = kLongAgo;
  std::map<ServerId, std::deque<ReplicaOracle::Disk>> snapshots_;
  std::optional<ServerId> leaver_;  // Of the last removal that was asked for.
  Instant next_change_ = kLongAgo;
  uint64_t undos_given_ = 0;
  std::map<uint64_t, std::function<void()>> undos_;
};

}  // namespace tenure::sim
