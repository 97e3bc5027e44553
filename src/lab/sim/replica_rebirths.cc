#include "lab/sim/replica_rebirths.h"

namespace tenure::sim {

// The oracle follows a number's shards only forwards, so no log may go back. And the disks that
// return after kUnmountAll would replace a shard that has begun meanwhile.
void ReplicaRebirths::begin_storm() {
  const ReplicaPlan& plan = world_.plan;
  is_storming_ = rng_.chance(0.4) && !plan.loses_log &&
                 std::ranges::count(plan.faults, DataFault::kUnmountAll) == 0;
  if (is_storming_) delete_at_random();
}

void ReplicaRebirths::end_storm() {
  is_storming_ = false;
  const Instant deadline = harness_.now() + 100 * harness_.plan.tuning.patience;
  while (!under_way_.empty() && !harness_.failure()) {
    if (harness_.now() >= deadline)
      return harness_.fail("stall", "shard {} is not created anew", *under_way_.begin());
    harness_.scheduler.run_for(harness_.plan.tuning.timeout);
  }
}

// The low shards have the most calls.
void ReplicaRebirths::delete_at_random() {
  harness_.scheduler.after(rng_.between(0ns, harness_.plan.storm.length / 4), [this] {
    if (!is_storming_) return;
    const uint32_t shard = rng_.below(rng_.between(1, harness_.plan.shape.shards));
    if (under_way_.insert(shard).second) carry_on(shard, births_.born_of(shard).value());
    delete_at_random();
  });
}

void ReplicaRebirths::carry_on(uint32_t shard, Epoch old_born) {
  using enum ownership::ShardRequest::Kind;
  const std::optional<Epoch> born = births_.born_of(shard);
  if (born && born != old_born) {
    harness_.count("replicas: numbers used again");
    under_way_.erase(shard);
    return;
  }
  const auto homes = rng_.sample(world_.pod.servers(), rng_.among({1, 2, 3, 3}));
  pod::ShardCall call{.kind = kDelete, .shard = shard, .born = born};
  if (!born) {
    call = {.kind = kCreate,
            .shard = shard,
            .request = ++last_request_,
            .servers = {homes.begin(), homes.end()},
            .allows_one_zone = true};
  }
  simulation_.provisioner.ask(world_.informed_process(), call);
  harness_.scheduler.after(rng_.across(1ms, harness_.plan.tuning.timeout),
                           [=, this] { carry_on(shard, old_born); });
}

}  // namespace tenure::sim
