#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>

namespace tenure::pod {

// The latest runs of this server's storage daemon, each known by a random number, its life. A run
// that hung may wake after its successor has started, and must not be taken for a new one.
class DaemonRuns {
 public:
  enum class Age { kNew, kCurrent, kOld };

  // One that is new is the current one from now on.
  Age meet(uint64_t life) {
    if (std::ranges::count(lives_, life)) return life == lives_.back() ? Age::kCurrent : Age::kOld;
    if (lives_.size() == kRemembered) lives_.pop_front();
    lives_.push_back(life);
    return Age::kNew;
  }

 private:
  static constexpr size_t kRemembered = 16;

  std::deque<uint64_t> lives_;  // The newest last.
};

inline constexpr char kOldRunMessage[] =
    "a newer run of this server's daemon has called; this one must stop";

}  // namespace tenure::pod
