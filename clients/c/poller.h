#pragma once

#include <chrono>
#include <optional>

#include "connection.h"

namespace tenure::serve {

using Clock = std::chrono::steady_clock;

// An epoll set with a timer in it, so that one descriptor stands for both sockets and time.
class Poller {
 public:
  Tried<> open();
  int descriptor() const { return set_.get(); }
  // The set is readable from then until the timer is set again.
  void set_timer(Clock::time_point due);

 private:
  Descriptor set_;
  Descriptor timer_;
  std::optional<Clock::time_point> due_;
};

}  // namespace tenure::serve
