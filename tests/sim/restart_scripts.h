// Every daemon of a pod of the real pace is restarted, as for a new release.
#pragma once

#include "sim/pod_map_scripts.h"
#include "sim/scripts.h"

namespace tenure::sim {

class Restarts : public PodMap {
 protected:
  static constexpr uint32_t kServers = 16;
  static constexpr uint32_t kShardsWithLists = 64;

  // Some shards have lists, and are left with a server that is not the first in them.
  void start_pod(uint64_t seed, bool keepalive) {
    Plan plan = calm_plan(seed, kServers, 5, 256);
    plan.tuning = pod::tuning_for(kServers, plan.shape.epoch);
    plan.tuning.keepalive = keepalive;
    plan.shape.candidates = seed % 3 == 0 ? 3 : 0;
    start(plan);
    pod::Reshard lists;
    for (uint32_t shard = 0; shard < kShardsWithLists; ++shard) {
      lists.candidates.add(shard, std::vector{ServerId(shard % 4), ServerId(4 + shard % 12)});
    }
    ASSERT_EQ(decide(0, lists).verdict, kDecided);
    run_for(1s);
    pod().processes[1].exit();
    run_for(500ms);
    pod().processes[1].start();
    run_for(1s);
    first_ = harness().epoch() - 1;
  }

  // Each server stops at a moment of its own within `spread`, and takes up to 300 ms to start.
  void restart_all(Duration spread) {
    Rng& rng = harness().rng;
    for (const ServerId id : pod().servers()) {
      const Duration stop = rng.between(0ns, spread);
      harness().scheduler.after(stop, [this, id] {
        pod().process(id).exit();
        pod().memory(id).die(Death::kKilled);
      });
      harness().scheduler.after(stop + rng.between(20ms, 300ms),
                                [this, id] { pod().memory(id).start(Back::kIntact); });
      harness().scheduler.after(stop + rng.between(20ms, 300ms),
                                [this, id] { pod().process(id).start(); });
    }
  }

  // Returns the longest time for which some group settled nothing.
  Duration watch_epochs_for(Duration length) {
    std::vector<std::pair<Epoch, Instant>> last(harness().layout.groups());
    Duration longest{};
    for (const Instant end = harness().now() + length;
         harness().now() < end && !harness().failure(); run_for(5ms)) {
      for (GroupId group; group.value < last.size(); ++group) {
        auto& [epoch, since] = last[group.value];
        const Epoch settled = simulation_->auditor.settled(group);
        if (std::exchange(epoch, settled) != settled) since = harness().now();
        longest = std::max(longest, harness().now() - since);
      }
    }
    return longest;
  }

  // How often a settled epoch has given a shard to another server, or to none.
  int64_t moves() {
    int64_t moves = 0;
    for (GroupId group; group.value < harness().layout.groups(); ++group) {
      for (Epoch epoch = first_; epoch < simulation_->auditor.settled(group); ++epoch) {
        const auto before = simulation_->auditor.values_in(group, epoch);
        const auto after = simulation_->auditor.values_in(group, epoch + 1);
        for (size_t i = 0; i < after.size(); ++i) moves += before[i].primary != after[i].primary;
      }
    }
    return moves;
  }

  Epoch first_;
};

}  // namespace tenure::sim
