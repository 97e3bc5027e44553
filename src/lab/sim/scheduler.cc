#include "lab/sim/scheduler.h"

#include <algorithm>

namespace tenure::sim {

void Scheduler::at(Instant when, Action action) {
  if (free_slots_.empty()) {
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  slots_[slot] = std::move(action);
  queue_.push({std::max(when, now_), given_++, slot});
}

void Scheduler::run_for(Duration span) {
  const Instant end = now_ + span;
  while (!halted_ && !queue_.empty() && queue_.top().when <= end) {
    const Entry entry = queue_.top();
    queue_.pop();
    now_ = entry.when;
    Action action = std::move(slots_[entry.slot]);
    free_slots_.push_back(entry.slot);
    action();
  }
  if (!halted_) now_ = end;
}

}  // namespace tenure::sim
