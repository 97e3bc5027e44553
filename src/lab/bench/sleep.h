#pragma once

#include <condition_variable>
#include <mutex>
#include <stop_token>

#include "base/clock.h"

namespace tenure::bench {

// Returns false, at once, when a stop is requested.
inline bool sleep_until(Instant time, const std::stop_token& stop) {
  if (time > clock_now()) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any().wait_until(lock, stop, time, [] { return false; });
  }
  return !stop.stop_requested();
}

}  // namespace tenure::bench
