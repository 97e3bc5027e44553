#include "stalls.h"

#define NBDKIT_API_VERSION 2
#include <nbdkit-plugin.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>

namespace block {
namespace {

using namespace std::chrono_literals;

constexpr auto kLookPause = 20ms;
// It is well under the time for which a successor waits before its first write. After a stall,
// connections get as long to read what has come.
constexpr auto kShortestStall = 100ms;
// Between two looks in that time. By the first, a machine that was paused has taken in its packets.
constexpr auto kShortLookPause = 2ms;
constexpr uint64_t kNbdRequestBytes = 28;

// nbdkit does not show a plugin the socket, but Linux shows whether a thread sleeps in reading one.
bool awaits_request(pid_t thread) {
  std::ifstream call("/proc/self/task/" + std::to_string(thread) + "/syscall");
  int64_t number = 0;
  uint64_t socket = 0;
  uint64_t buffer = 0;
  uint64_t bytes = 0;
  call >> number >> std::hex >> socket >> buffer >> bytes;
  return call && (number == SYS_read || number == SYS_recvfrom) && bytes == kNbdRequestBytes;
}

}  // namespace

void Stalls::attach() {
  const std::lock_guard lock(mutex_);
  empty_at_.try_emplace(gettid());
}

void Stalls::detach() {
  const std::lock_guard lock(mutex_);
  empty_at_.erase(gettid());
}

Stalls::Clock::time_point Stalls::unread_since(Clock::time_point now) const {
  const std::lock_guard lock(mutex_);
  const auto seen = empty_at_.find(gettid());
  return std::max(stalled_since(now), seen == empty_at_.end() ? Clock::time_point() : seen->second);
}

Stalls::Clock::time_point Stalls::stalled_since(Clock::time_point now) const {
  const bool is_in_stall = now - ran_at_ >= kShortestStall;
  const Clock::time_point ran_until = is_in_stall ? ran_at_ : now;
  return ran_until - ended_ < kShortestStall ? began_ : ran_until;
}

void Stalls::watch(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "stalls");
  while (!stop.stop_requested() && nbdkit_nanosleep(0, 0) == 0) {
    std::unique_lock lock(mutex_);
    const Clock::time_point now = Clock::now();
    if (now - ran_at_ >= kShortestStall) {
      began_ = stalled_since(now);
      ended_ = now;
    }
    ran_at_ = now;
    const bool follows_stall = now - ended_ < kShortestStall;
    for (auto& [thread, empty_at] : empty_at_) {
      if (follows_stall && now > ended_ && empty_at < ended_ && awaits_request(thread))
        empty_at = now;
    }
    lock.unlock();
    // Unlike nbdkit's sleep, this ends with a stall that has outlasted it.
    std::this_thread::sleep_for(follows_stall ? kShortLookPause : kLookPause);
  }
  is_stopping_ = true;
}

}  // namespace block
