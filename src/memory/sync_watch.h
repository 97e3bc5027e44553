#pragma once

#include <algorithm>

#include "base/time.h"

namespace tenure::memory {

// Tells a disk that hangs from one that is slow. A disk that has just become very slow looks the
// same as one that hangs, but only until its first sync ends.
class SyncWatch {
 public:
  static constexpr Duration kShortestHang = 3s;
  // A hang is this many times as long as the waits before it.
  static constexpr int kWaitsInHang = 4;

  // Whether replies wait for the disk, and whether it has let any go since the last call.
  void note(Instant now, bool waiting, bool released) {
    now_ = now;
    if (released && since_ != kNever) longest_ = std::max(now - since_, longest_ - longest_ / 8);
    if (released || !waiting) since_ = kNever;
    if (waiting) since_ = std::min(since_, now);
  }

  bool hangs() const { return since_ < now_ - std::max(kShortestHang, longest_ * kWaitsInHang); }

 private:
  Instant now_;
  Instant since_ = kNever;
  Duration longest_{};
};

}  // namespace tenure::memory
