#include "presence.h"

#include <condition_variable>
#include <mutex>

namespace block {
namespace {

constexpr std::chrono::seconds kLongestFarewell{3};

}  // namespace

Message Presence::request(Kind kind, Clock::time_point attached_at) const {
  const uint64_t age_us = (Clock::now() - attached_at) / std::chrono::microseconds(1);
  return {{.kind = kind, .writer = id_, .version = {.epoch = age_us, .writes = last_write_}}};
}

void Presence::note_write(uint64_t count) {
  last_write_ = count;
  if (thread_.joinable()) return;
  thread_ = std::jthread([this](const std::stop_token& stop) { keep_reporting(stop); });
}

void Presence::keep_reporting(const std::stop_token& stop) {
  std::mutex mutex;
  std::condition_variable_any stopped;
  for (std::unique_lock lock(mutex); !stop.stop_requested() && !stalls_.is_stopping();) {
    report(Kind::kAttached);
    stopped.wait_for(lock, stop, kReportPause, [] { return false; });
  }
  const auto deadline = Clock::now() + kLongestFarewell;
  while (!report(Kind::kDetached) && Clock::now() < deadline)
    std::this_thread::sleep_for(kReportPause);
}

bool Presence::report(Kind kind) {
  return route_.try_once(request(kind, began_), Clock::now() + 3 * kReportPause).has_value();
}

}  // namespace block
