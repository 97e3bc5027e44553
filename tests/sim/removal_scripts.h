// A server is removed while shards have their homes there.
#pragma once

#include "sim/pod_map_scripts.h"

namespace tenure::sim {

class RemovedHome : public PodMap {
 protected:
  static constexpr ServerId kLeaver{7};

  void SetUp() override {
    plan_.shape.candidates = 3;
    start(plan_);
  }
  bool is_removed() { return harness().layout.is_removed(kLeaver); }
  size_t count_sets(const std::function<bool(std::span<const ServerId>)>& counts) {
    size_t count = 0;
    for (uint32_t shard = 0; shard < map().shards; ++shard)
      count += counts(simulation_->auditor.sets.candidates_of(shard));
    return count;
  }
  size_t sets_with_leaver() {
    return count_sets([](auto set) { return std::ranges::count(set, kLeaver) > 0; });
  }
  // As their primaries would. They keep the old copies, so only the pod takes those out.
  void fill_new_homes() {
    SetOracle& sets = simulation_->auditor.sets;
    for (uint32_t shard = 0; shard < map().shards; ++shard) {
      const auto before = sets.candidates_of(shard);
      ownership::ServerList set(before.begin(), before.end());
      std::ranges::copy_if(sets.homes_of(shard), std::back_inserter(set),
                           [&](ServerId id) { return !std::ranges::count(before, id); });
      for (const ServerId id : before) {
        const std::optional<Epoch> token = simulation_->auditor.tenure_began(shard, id);
        if (!token || set.size() == before.size()) continue;
        simulation_->primaries.set(pod().processes[0], id,
                                   {shard, *token, sets.set_of(shard).version, set});
      }
    }
  }

  Plan plan_ = calm_plan(1, 16, 5, 64);
};

}  // namespace tenure::sim
