#include "presence.h"

#include <condition_variable>
#include <mutex>

namespace block {

Message Presence::request(Kind kind, Clock::time_point attached_at) const {
  const uint64_t age_us = (Clock::now() - attached_at) / std::chrono::microseconds(1);
  return {{.kind = kind, .writer = id_, .version = {.epoch = age_us, .writes = last_write_}}};
}

void Presence::note_write(uint64_t count) {
  last_write_ = count;
  if (thread_.joinable()) return;
  thread_ = std::jthread([this](const std::stop_token& stop) {
    std::mutex mutex;
    std::condition_variable_any stopped;
    for (std::unique_lock lock(mutex); !stop.stop_requested();) {
      route_.try_once(request(Kind::kAttached, began_), Clock::now() + 3 * kReportPause);
      stopped.wait_for(lock, stop, kReportPause, [] { return false; });
    }
  });
}

}  // namespace block
