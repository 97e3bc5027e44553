#pragma once

#include "lab/sim/replica_faults.h"
#include "lab/sim/replica_rebirths.h"
#include "lab/sim/simulation.h"

namespace tenure::sim {

// A run in which every server's storage daemon has the real replica library, under clients' reads
// and writes. After the storm every shard must serve, and come to have a whole copy at each home
// and nowhere else. Then servers and processes die for good, and every shard that has its copies
// must serve again.
class ReplicaRun {
 public:
  explicit ReplicaRun(Simulation& simulation);

  void go_through();

 private:
  using Complaint = std::function<std::string(uint32_t shard)>;

  void call_at_random();
  // Each of these fails the run if it does not come about.
  void await(const Complaint& complain);
  void await_changes();
  void await_service();
  void await_homes();
  std::string complain_of_copies(uint32_t shard) const;
  void follow_advice(uint32_t shard);
  void help_shard_in_doubt(uint32_t shard);
  bool is_time_to_act(uint32_t shard);
  void kill_for_good();

  Simulation& simulation_;
  Pod& pod_ = simulation_.pod;
  Harness& harness_ = simulation_.harness;
  ReplicaWorld world_{pod_, simulation_.auditor, simulation_.clients};
  ReplicaFaults faults_{world_, simulation_};
  ReplicaRebirths rebirths_{world_, simulation_};
  Rng rng_{mix(harness_.plan.seed) + 65};
  bool is_loading_ = false;
  std::map<uint32_t, Instant> advice_followed_at_;  // By shard.
};

}  // namespace tenure::sim
