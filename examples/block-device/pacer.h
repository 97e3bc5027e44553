#pragma once

#include <chrono>
#include <cstdint>
#include <thread>
#include <utility>
#include <vector>

namespace block {

// Spaces out the turns of a daemon that has many volumes in use. To be woken for each message costs
// it more than the message does, so it lets a few arrive, as a network card does with interrupts.
// A daemon with few volumes in use never waits here, since their clients would only go slower.
class Pacer {
 public:
  explicit Pacer(size_t volumes) : used_in_(volumes) {}

  void note_use(uint32_t volume) {
    if (volume < used_in_.size() && std::exchange(used_in_[volume], period_) != period_) ++in_use_;
  }

  void await_turn() {
    if (is_busy_) std::this_thread::sleep_until(last_turn_ + kBetweenBusyTurns);
    last_turn_ = Clock::now();
    if (last_turn_ < period_ends_) return;
    is_busy_ = std::exchange(in_use_, 0) >= kManyVolumes;
    period_ends_ = last_turn_ + kPeriod;
    ++period_;
  }

 private:
  using Clock = std::chrono::steady_clock;
  static constexpr uint32_t kManyVolumes = 64;  // In one period. So many keep it busy in any case.
  static constexpr std::chrono::milliseconds kPeriod{10};
  static constexpr std::chrono::milliseconds kBetweenBusyTurns{1};

  std::vector<uint64_t> used_in_;  // By volume: the last period.
  uint64_t period_ = 1;
  uint32_t in_use_ = 0;
  bool is_busy_ = false;
  Clock::time_point period_ends_;
  Clock::time_point last_turn_;
};

}  // namespace block
