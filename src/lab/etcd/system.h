#pragma once

#include "lab/bench/system.h"
#include "lab/etcd/plan.h"

namespace tenure::etcd {

struct Options {
  Packing packing = Packing::kPacked;
  uint32_t election_ms = 0;  // etcd's election timeout. 0: chosen to suit the packing and the pod.
};

// Fails if the scenario asks for something that the comparison does not do.
Result<> check(const scenario::Scenario& scenario);

// Starts etcd and the controllers on this machine, and returns once an epoch has settled.
Result<std::unique_ptr<bench::System>> start(const scenario::Scenario& scenario,
                                             const Options& options);

}  // namespace tenure::etcd
