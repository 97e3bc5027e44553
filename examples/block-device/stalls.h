#pragma once

#include <atomic>
#include <chrono>
#include <mutex>
#include <thread>

namespace block {

// Finds the times in which the gateway did not run. To a connection they look like a pause of its
// client, though a request may have lain in its socket all along. Any thread may call it.
class Stalls {
 public:
  using Clock = std::chrono::steady_clock;

  // The earliest time since which a request that is read `now` may have lain unread.
  Clock::time_point unread_since(Clock::time_point now) const;
  // Whether nbdkit is stopping. A connection cannot tell that from the leaving of its client.
  bool is_stopping() const { return is_stopping_; }

 private:
  void watch(const std::stop_token& stop);

  mutable std::mutex mutex_;
  Clock::time_point ran_at_ = Clock::now();
  Clock::time_point began_;  // The last stall.
  Clock::time_point ended_;
  std::atomic<bool> is_stopping_ = false;
  std::jthread thread_{[this](const std::stop_token& stop) { watch(stop); }};
};

}  // namespace block
