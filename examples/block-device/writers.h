#pragma once

#include <chrono>
#include <map>
#include <mutex>

#include "wire.h"

namespace block {

// The clients that have written to a volume, and whose gateways say that they are still attached.
// Any thread may call it.
class Writers {
 public:
  // For kAttached.
  void note(const Header& report);
  // For kAskForTurn. A successor has written since the asker last did. If the asker never has, it
  // has also attached later.
  bool has_successor_of(const Header& asker) const;

 private:
  using Clock = std::chrono::steady_clock;
  struct Writer {
    uint64_t last_write = 0;
    Clock::time_point attached_by = Clock::time_point::max();
    Clock::time_point heard_at;
  };

  mutable std::mutex mutex_;
  std::map<uint32_t, Writer> writers_;  // By id.
};

}  // namespace block
