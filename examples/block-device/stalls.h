#pragma once

#include <sys/types.h>

#include <atomic>
#include <chrono>
#include <map>
#include <mutex>
#include <thread>

namespace block {

// Finds the times in which the gateway did not run. To a connection they look like a pause of its
// client, though a request may have lain in its socket all along. Any thread may call it.
class Stalls {
 public:
  using Clock = std::chrono::steady_clock;

  // These three are called by the thread that reads a client's requests.
  void attach();
  void detach();
  // The earliest time since which a request that it has read `now` may have lain unread.
  Clock::time_point unread_since(Clock::time_point now) const;
  // Whether nbdkit is stopping. A connection cannot tell that from the leaving of its client.
  bool is_stopping() const { return is_stopping_; }

 private:
  void watch(const std::stop_token& stop);
  Clock::time_point stalled_since(Clock::time_point now) const;

  mutable std::mutex mutex_;
  Clock::time_point ran_at_ = Clock::now();
  Clock::time_point began_;  // The last stall.
  Clock::time_point ended_;
  std::map<pid_t, Clock::time_point> empty_at_;  // By thread: when its socket was last seen so.
  std::atomic<bool> is_stopping_ = false;
  std::jthread thread_{[this](const std::stop_token& stop) { watch(stop); }};
};

}  // namespace block
