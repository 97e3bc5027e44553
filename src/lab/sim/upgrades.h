#pragma once

#include "lab/sim/operator.h"

namespace tenure::sim {

// An operator who installs releases and switches the pod between them during a storm, forwards and
// back. Some servers get their package late, and the command may die at any step. Unlike the real
// command, it does not check that the pod is ready.
class Upgrades {
 public:
  Upgrades(Pod& pod, Operator& human) : pod_(pod), harness_(pod.harness), human_(human) {}

  void begin_storm();
  // The two maps of `tenure upgrade`, each through any process.
  void switch_to(uint16_t protocol, Duration restart);
  // Empty once every process that is not dead runs in the generation of its map.
  std::string complaint() const;

 private:
  void upgrade();
  void heed_logs();

  Pod& pod_;
  Harness& harness_;
  Operator& human_;
  Instant note_after_ = kLongAgo;
  Rng rng_{mix(harness_.plan.seed) + 57};
};

}  // namespace tenure::sim
