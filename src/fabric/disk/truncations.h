#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "base/clock.h"
#include "fabric/disk/image.h"

namespace tenure::disk {

// What has been cut off the logs' files behind the host's back, and not written again since. Any
// thread may use it.
class Truncations {
 public:
  // 0 until the first. Then it rises with each, and lies beyond those of the host's earlier lives.
  uint64_t version() const { return version_; }

  Ranges of(memory::Space space) const {
    const std::lock_guard lock(mutex_);
    const auto found = lost_.find(space);
    return found == lost_.end() ? Ranges() : found->second;
  }

  void note_loss(memory::Space space, Range range) {
    const std::lock_guard lock(mutex_);
    lost_[space] += range;
    version_ = std::max<uint64_t>(version_ + 1, (clock_now() - Instant()) / 1ns);
  }

  void note_write(memory::Space space, Range range) {
    if (version_ == 0) return;
    const std::lock_guard lock(mutex_);
    lost_[space] -= range;
  }

 private:
  std::atomic<uint64_t> version_ = 0;
  mutable std::mutex mutex_;
  std::map<memory::Space, Ranges> lost_;
};

}  // namespace tenure::disk
