#pragma once

#include <algorithm>

#include "base/time.h"

namespace tenure::fabric {

// How long a loop that has run out of work should look for more before it sleeps.
class SpinPolicy {
 public:
  // Covers a round trip to a peer that was asleep.
  static constexpr Duration kShortest = 100us;
  static constexpr Duration kLongest = 3ms;
  static constexpr Duration kShortestAbstinence = 20ms;
  static constexpr Duration kLongestAbstinence = 2s;

  explicit SpinPolicy(bool allowed) : allowed_(allowed) {}

  Duration window(Instant now) const {
    return allowed_ && now >= abstain_until_ ? window_ : Duration::zero();
  }

  // Work came after this long without. The window grows only while that would have caught it, so a
  // pod with nothing but heartbeats hardly spins.
  void on_work(Duration idle) {
    if (idle <= window_) return;
    window_ = idle <= kLongest ? std::min(window_ * 2, kLongest) : std::max(window_ / 4, kShortest);
  }

  // The core was taken away in mid-spin, so there is none to spare. A sleeper gets its core back
  // as soon as it is woken, but a spinner has to wait for its turn. While that goes on
  // happening, each try costs such a wait, so the tries become rarer.
  void on_preempted(Instant now) {
    if (now < abstain_until_) return;
    const bool again = now - abstain_until_ < 10 * kShortestAbstinence;
    abstinence_ = again ? std::min(abstinence_ * 4, kLongestAbstinence) : kShortestAbstinence;
    abstain_until_ = now + abstinence_;
  }

 private:
  bool allowed_;
  Duration window_ = kShortest;
  Duration abstinence_ = kShortestAbstinence;
  Instant abstain_until_ = kLongAgo;
};

}  // namespace tenure::fabric
