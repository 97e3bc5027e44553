#pragma once

#include "lab/sim/fault_injector.h"

namespace tenure::sim {

// Chooses when the plan's faults strike, and whom: at random, and on cue.
class Nemesis {
 public:
  explicit Nemesis(Pod& pod) : pod_(pod), harness_(pod.harness), rng_(pod.harness.rng) {}

  void begin_storm();
  // Undoes every fault, and then kills what the plan leaves dead.
  void end_storm();

  // A cut that never heals.
  void cut_for_good();

  // The process has come to that moment, in dealing with that memory if with any.
  void cue(Cue cue, ServerId process, std::optional<ServerId> memory);

 private:
  void strike_at_random();
  Aim random_aim();

  Pod& pod_;
  Harness& harness_;
  Rng& rng_;
  FaultInjector fault_injector_{pod_};
  uint32_t aimed_ = 0;
};

}  // namespace tenure::sim
