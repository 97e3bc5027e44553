#pragma once

#include <atomic>
#include <chrono>
#include <thread>

#include "route.h"
#include "stalls.h"

namespace block {

// Once a client has had a write acknowledged, this tells the volume's primary that it is still
// attached, and in the end that it has detached or that its gateway is stopping.
class Presence {
 public:
  using Clock = std::chrono::steady_clock;

  Presence(Route route, const Stalls& stalls, uint32_t id)
      : route_(std::move(route)), stalls_(stalls), id_(id) {}

  // The primary compares the times at which two clients attached. Each reports the start of that,
  // and asks with its end, so that the trip to the primary cannot make the earlier one seem the
  // later.
  Message request(Kind kind, Clock::time_point attached_at) const;
  uint64_t last_write() const { return last_write_; }
  bool has_written() const { return last_write_ != 0; }
  void note_write(uint64_t count);

 private:
  void keep_reporting(const std::stop_token& stop);
  bool report(Kind kind);

  Route route_;  // It has a connection of its own, since the client's may be waiting for a reply.
  const Stalls& stalls_;
  const uint32_t id_;
  const Clock::time_point began_ = Clock::now();
  std::atomic<uint64_t> last_write_ = 0;
  std::jthread thread_;
};

}  // namespace block
