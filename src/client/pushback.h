#pragma once

#include <algorithm>
#include <atomic>

#include "base/time.h"

namespace tenure::client {

// How long an overloaded pod has asked to be spared one kind of call. Until then the client refuses
// them itself, which costs nobody a message.
class Pushback {
 public:
  void note(Duration asked, Instant now) {
    if (asked > 0ns) until_ = std::max(until_.load(), now + std::min<Duration>(asked, 1s));
  }
  // From any thread.
  bool holds(Instant now) const { return now < until_.load(); }
  // Then UNAVAILABLE is likely to mean overload, and another server would ask the same leader.
  bool is_recent(Instant now) const { return now - 1s < until_.load(); }

 private:
  std::atomic<Instant> until_ = kLongAgo;
};

}  // namespace tenure::client
