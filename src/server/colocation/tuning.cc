#include "server/colocation/tuning.h"

#include <algorithm>

namespace tenure::server {

pod::Tuning choose_tuning(uint32_t servers, uint32_t cores, Duration epoch, Duration heartbeat,
                          Duration timeout) {
  // So many can beat at the usual pace on one core, and leave most of it for work.
  constexpr int kServersOnCore = 6;
  // A process that is merely waiting for a core must not be taken for dead.
  constexpr Duration kLeastTimeout = 50ms;
  constexpr Duration kWaitForEachOnCore = 4ms;

  const double crowd = static_cast<double>(servers) / std::max(cores, 1U);
  const auto times = [](Duration span, double factor) {
    return std::chrono::round<std::chrono::milliseconds>(span * factor);
  };
  const Duration beat = times(pod::Tuning().heartbeat, std::max(crowd / kServersOnCore, 1.0));
  // A timeout of fewer beats would bring the verdicts while the takeovers still need the cores.
  const Duration least_timeout =
      heartbeat == 0ns ? beat * pod::kBeatsPerTimeout : heartbeat * pod::kLeastBeatsPerTimeout;
  if (heartbeat == 0ns)
    heartbeat = timeout == 0ns ? beat : std::min(beat, timeout / pod::kBeatsPerTimeout);
  if (timeout == 0ns)
    timeout = std::max<Duration>(kLeastTimeout + times(kWaitForEachOnCore, crowd), least_timeout);
  return pod::tuning_for(servers, epoch, heartbeat, timeout);
}

}  // namespace tenure::server
