#pragma once

#include <absl/functional/any_invocable.h>

#include <queue>
#include <vector>

#include "base/time.h"

namespace tenure::sim {

// Simulated time, counted from the pod's genesis. Actions run by time, then in the order given.
class Scheduler {
 public:
  using Action = absl::AnyInvocable<void()>;

  Instant now() const { return now_; }
  uint64_t actions_run() const { return given_ - queue_.size(); }

  // A time in the past means now.
  void at(Instant when, Action action);
  void after(Duration delay, Action action) { at(now_ + delay, std::move(action)); }

  void run_for(Duration span);
  // No further action runs, and time stands still.
  void halt() { halted_ = true; }

 private:
  struct Entry {
    Instant when;
    uint64_t order;
    uint32_t slot;
    friend auto operator<=>(const Entry&, const Entry&) = default;
  };

  Instant now_{};
  uint64_t given_ = 0;
  bool halted_ = false;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue_;
  std::vector<Action> slots_;
  std::vector<uint32_t> free_slots_;
};

}  // namespace tenure::sim
