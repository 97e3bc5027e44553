#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace tenure::pod {

// A time in which no storage daemon of a running pod calls. As at a cold start, the first one back
// must not take every shard. But clients are waiting, and it may have been a mere stall. So a
// further daemon is awaited only for as long as the outage had lasted when the first came back.
class DaemonOutage {
 public:
  // Of the daemons whose processes run.
  struct Count {
    uint32_t calling = 0;
    uint32_t absent = 0;
  };

  explicit DaemonOutage(Duration longest_wait) : longest_wait_(longest_wait) {}

  // Whether shards that have no live primary wait for more daemons.
  bool is_on() const { return began_ != kNever; }

  void note(Count count, Instant now) {
    if (count.calling == 0) {
      began_ = most_back_ == 0 ? std::min(began_, now) : now;
      most_back_ = 0;
      return;
    }
    if (!is_on()) return;
    if (most_back_ == 0) wait_ = std::min(now - began_, longest_wait_);
    if (count.calling > most_back_) ends_ = now + wait_;
    most_back_ = std::max(most_back_, count.calling);
    if (count.absent == 0 || now >= ends_) began_ = kNever;
  }

 private:
  Duration longest_wait_;
  Instant began_ = kNever;
  Instant ends_ = kNever;
  Duration wait_{};
  uint32_t most_back_ = 0;
};

}  // namespace tenure::pod
