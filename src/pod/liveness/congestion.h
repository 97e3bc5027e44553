#pragma once

#include <map>

#include "pod/core/context.h"
#include "pod/core/memories.h"
#include "pod/liveness/prober.h"

namespace tenure::pod {

// Whether the network seems to be congested.
//
// Loss looks like deaths, and deaths bring probes, rounds and rescues. In a large pod those come to
// many times the calm traffic, and would keep a network congested for good. But deaths and cuts
// leave the other paths steady, and congestion leaves none. So a process that has had no steady
// path for a while does less of all three, until it has one again.
class Congestion {
 public:
  Congestion(const Context& context, const Memories& memories, const Prober& prober)
      : context_(context), memories_(memories), prober_(prober) {}

  // At each beat, for each cell whose board this process tends.
  void look_at(CellId cell);
  // After those.
  void conclude();
  bool is_likely() const { return context_.now() < until_; }

 private:
  struct Streak {
    Instant began = kLongAgo;
    Instant seen = kLongAgo;
  };

  const Context& context_;
  const Memories& memories_;
  const Prober& prober_;
  std::map<ServerId, Streak> prompt_;  // By memory.
  Instant board_steady_at_ = context_.now();
  Instant until_ = kLongAgo;
};

}  // namespace tenure::pod
