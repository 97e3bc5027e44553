#pragma once

#include <atomic>
#include <chrono>
#include <thread>

#include "route.h"

namespace block {

// Tells a volume's primary that a client is still attached, once it has had a write acknowledged.
class Presence {
 public:
  using Clock = std::chrono::steady_clock;

  Presence(Route route, uint32_t id) : route_(std::move(route)), id_(id) {}

  // The primary compares the times at which two clients attached. Each reports the start of that,
  // and asks with its end, so that the trip to the primary cannot make the earlier one seem the
  // later.
  Message request(Kind kind, Clock::time_point attached_at) const;
  bool has_written() const { return last_write_ != 0; }
  void note_write(uint64_t count);
  void end() { thread_.request_stop(); }

 private:
  Route route_;  // It has a connection of its own, since the client's may be waiting for a reply.
  const uint32_t id_;
  const Clock::time_point began_ = Clock::now();
  std::atomic<uint64_t> last_write_ = 0;
  std::jthread thread_;
};

}  // namespace block
