#pragma once

#include <algorithm>

#include "base/time.h"

namespace tenure::server {

// How much one connection has asked for of late. When the pod has too much to do it refuses those
// who ask for much, and goes on serving the modest.
class Appetite {
 public:
  // Notes a call that weighs so many entries. Returns whether its caller is still modest.
  bool take(size_t weight, Instant now) {
    sated_at_ = std::min(std::max(sated_at_, now) + static_cast<int64_t>(weight) * kTimePerEntry,
                         now + kLongestMemory);
    return sated_at_ <= now + kCredit;
  }

 private:
  // 40,000 entries a second, and 8,000 at once.
  static constexpr Duration kTimePerEntry = 25us;
  static constexpr Duration kCredit = 200ms;
  static constexpr Duration kLongestMemory = 1s;

  Instant sated_at_ = kLongAgo;
};

}  // namespace tenure::server
