#include "lab/sim/replica_plan.h"

#include "lab/sim/rng.h"

namespace tenure::sim {
namespace {

bool loses_log(uint64_t seed) { return mix(seed + 61) % 4 == 0; }

}  // namespace

// Other kinds of runs strike the memories' disks. Here the pod always heals by itself, but for one
// loss that is staged.
Plan draw_replica_plan(uint64_t seed, std::optional<uint32_t> servers) {
  Rng rng(mix(seed) + 60);
  const uint32_t count = servers.value_or(rng.among({3U, 3U, 4U, 4U, 5U, 6U}));
  const Plan drawn = draw_plan(seed, count);
  Plan plan = calm_plan(seed, count, 3, rng.between(4, 24));
  plan.kind = Kind::kReplicas;
  plan.shape.candidates = rng.among({2U, 3U, 3U});
  plan.shape.groups = loses_log(seed) ? 1 : rng.between(1, 2);
  plan.shape.epoch = loses_log(seed) ? 5ms : rng.among({10ms, 20ms, 40ms});
  plan.conditions = drawn.conditions;
  plan.sync_writes = true;

  pod::Tuning& tuning = plan.tuning;
  tuning.timeout = 3 * tuning.heartbeat;
  tuning.patience = 4 * tuning.timeout;
  tuning.replace_after = tuning.scrub_pause = 1h;
  tuning.min_copies = rng.among({1U, 2U});
  tuning.keepalive = rng.chance(0.5);
  tuning.cold_start = 3 * tuning.timeout;
  if (rng.chance(0.4)) tuning.failback_after = rng.across(1ms, 4 * tuning.timeout);
  plan.load.keepers = 1;
  plan.works_at_once = seed % 3 == 0 ? 2 : 1;

  Storm& storm = plan.storm;
  storm.length = tuning.timeout * (loses_log(seed) ? rng.between(50, 80) : rng.between(20, 60));
  storm.mean_gap = storm.length / rng.between(1, 6);
  storm.faults = rng.sample<Fault>(
      {Fault::kKillProcess, Fault::kPauseProcess, Fault::kHoldWrites, Fault::kPauseMemory,
       Fault::kKillCell, Fault::kMassacre, Fault::kCut, Fault::kCut, Fault::kSlow},
      rng.between(1, 4));
  storm.backs = {Back::kIntact};
  return plan;
}

ReplicaPlan replica_plan_of(const Plan& plan) {
  Rng rng(mix(plan.seed) + 62);
  ReplicaPlan drawn;
  drawn.options.min_copies = plan.tuning.min_copies;
  drawn.options.sets_copies_aside = true;
  drawn.options.tick = 2ms;
  drawn.options.patience = rng.among({16ms, 24ms, 60ms});
  drawn.options.between_lookups = 300ms;
  drawn.options.most_fills = rng.among({1U, 4U, 16U});
  drawn.options.most_open_calls = rng.among({4U, 64U});
  const double share = rng.among({0.25, 0.5, 0.9});
  drawn.faults = {DataFault::kRestart};
  for (size_t fault = 0; fault < kKindsOfDataFault; ++fault) {
    const bool is_dear = DataFault(fault) == DataFault::kUnmountAll;
    if (rng.chance(is_dear ? share / 4 : share)) drawn.faults.emplace_back(DataFault(fault));
  }
  drawn.between_faults = rng.across(8ms, 128ms);
  drawn.between_calls = rng.across(200us, 12ms);
  drawn.longest_job = rng.across(50us, 1600us);
  drawn.share_of_writes = rng.among({0.1, 0.5, 0.8});
  drawn.bad_disks = rng.among({0.0, 0.4, 0.8});
  drawn.aimed = rng.among({0.0, 0.02, 0.1});
  drawn.fills_in_pieces = rng.chance(0.5);
  drawn.loses_log = loses_log(plan.seed);
  if (rng.chance(0.4)) drawn.removals = rng.between(1, kMostRemovals);
  return drawn;
}

}  // namespace tenure::sim
