#include "stalls.h"

#define NBDKIT_API_VERSION 2
#include <nbdkit-plugin.h>

namespace block {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::nanoseconds kLookPause = 20ms;
// It is well under the time for which a successor waits before its first write. After a stall,
// connections get as long to read what has come.
constexpr auto kShortestStall = 100ms;

}  // namespace

Stalls::Clock::time_point Stalls::unread_since(Clock::time_point now) const {
  const std::lock_guard lock(mutex_);
  const bool is_in_stall = now - ran_at_ >= kShortestStall;
  const Clock::time_point ran_until = is_in_stall ? ran_at_ : now;
  return ran_until - ended_ < kShortestStall ? began_ : ran_until;
}

void Stalls::watch(const std::stop_token& stop) {
  while (!stop.stop_requested() && nbdkit_nanosleep(0, kLookPause.count()) == 0) {
    const Clock::time_point now = Clock::now();
    const Clock::time_point since = unread_since(now);
    const std::lock_guard lock(mutex_);
    if (now - ran_at_ >= kShortestStall) {
      began_ = since;
      ended_ = now;
    }
    ran_at_ = now;
  }
  is_stopping_ = true;
}

}  // namespace block
