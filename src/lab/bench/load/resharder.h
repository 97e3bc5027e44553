#pragma once

#include "lab/bench/load/callers.h"

namespace tenure::bench {

// The geometry with the scenario's change of shards drawn, if it has one.
Geometry with_reshard(Geometry geometry, const scenario::Scenario& scenario);

// Makes that change when it is due. From then on it moves some of the shards that it concerns in
// each epoch, and reads some in an epoch that may be from before.
class Resharder {
 public:
  Resharder(const Geometry& geometry, System& system, Callers& callers, Recorder& recorder,
            const Window& window, Instant due, uint64_t seed);

  // Returns how long it took until every group had sealed by the change.
  Result<Duration> stop();

 private:
  void run(Instant due, const std::stop_token& stop);
  void call_for(Epoch epoch, std::span<const uint32_t> shards);

  const Geometry& geometry_;
  System& system_;
  Callers& callers_;
  Recorder& recorder_;
  Window window_;
  Random random_;
  Result<Duration> took_ = fail("the run ended before the shards were changed");
  std::jthread thread_;
};

}  // namespace tenure::bench
