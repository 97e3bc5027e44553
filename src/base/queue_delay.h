#pragma once

#include <algorithm>

#include "base/time.h"

namespace tenure {

// For how long a loop has been working without once catching up. A long turn counts for little,
// since a thread that was merely paused has no more work than it can do.
class QueueDelay {
 public:
  static constexpr Duration kLongestTurn = 4ms;

  // After each turn.
  void note(Instant now, bool caught_up) {
    const Duration turn = std::min(now - noted_at_, kLongestTurn);
    length_ = caught_up ? Duration::zero() : length_ + turn;
    noted_at_ = now;
  }
  Duration length() const { return length_; }

 private:
  Instant noted_at_;
  Duration length_{};
};

}  // namespace tenure
