#pragma once

#include "lab/sim/pod.h"

namespace tenure::sim {

// Takes most of a group's disks in the middle of a change of members, which is also how a group
// moves, and has an operator recover it at once, while a minority of its memories is still off.
class Disasters {
 public:
  explicit Disasters(Pod& pod) : pod_(pod), harness_(pod.harness), rng_(pod.harness.rng) {}

  void begin_storm() { left_ = harness_.plan.storm.disasters; }
  void end_storm();
  // A host is about to acknowledge it.
  void see(const memory::Write& write);

 private:
  void strike(GroupId group, const std::vector<ServerId>& members);
  void recover(GroupId group, int tries);
  void switch_on();

  Pod& pod_;
  Harness& harness_;
  Rng& rng_;
  uint32_t left_ = 0;
  bool is_under_way_ = false;
  std::vector<ServerId> off_;
};

}  // namespace tenure::sim
