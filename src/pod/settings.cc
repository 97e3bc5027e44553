#include "pod/settings.h"

#include <algorithm>

namespace tenure::pod {

Tuning choose_tuning(uint32_t servers, uint32_t cores, Duration epoch, Duration heartbeat,
                     Duration timeout) {
  constexpr int kBeatsPerTimeout = 5;
  constexpr uint32_t kCrowd = 12;  // Servers to a core at which beats are most of the work.
  if (timeout == Duration::zero()) {
    // A process that is merely waiting for a core must not be taken for dead.
    const Duration crowded = Duration(4ms) * servers / std::max(cores, 1U);
    timeout = std::max(std::min<Duration>(50ms + crowded, 125ms), heartbeat * 3);
  }
  if (heartbeat == Duration::zero()) heartbeat = timeout / kBeatsPerTimeout;

  Tuning tuning;
  tuning.heartbeat = heartbeat;
  tuning.timeout = timeout;
  if (servers > cores * kCrowd && timeout >= heartbeat * kBeatsPerTimeout) tuning.boards_in_use = 1;
  tuning.patience = std::max<Duration>({1s, timeout * 5, std::min<Duration>(epoch * 2, 5s)});
  return tuning;
}

}  // namespace tenure::pod
