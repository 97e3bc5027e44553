#pragma once

#include <chrono>
#include <map>
#include <mutex>

#include "wire.h"

namespace block {

// The clients that have written to a volume, as far as this run of the daemon has heard of them.
// Any thread may call it.
class Writers {
 public:
  // For kAttached and kDetached.
  void note(const Header& report);
  // The gateway may die before its first report.
  void note_write(uint32_t id, uint64_t count);
  // For kAskForTurn. A successor has written since the asker last did. If the asker never has, it
  // has also attached later. One whose gateway has fallen silent counts only for a remote asker.
  bool has_successor_of(const Header& asker);

 private:
  using Clock = std::chrono::steady_clock;
  struct Writer {
    uint64_t last_write = 0;
    Clock::time_point attached_by = Clock::time_point::max();
    Clock::time_point heard_at;

    void include(const Writer& other);
  };

  Writer& hear_of(uint32_t id, uint64_t count);
  void sort_out_the_silent();

  std::mutex mutex_;
  std::map<uint32_t, Writer> attached_;  // By id.
  // Each stands for many, and has the latest of their writes and of their times.
  Writer detached_{.attached_by = Clock::time_point::min()};
  Writer silent_{.attached_by = Clock::time_point::min()};
};

}  // namespace block
