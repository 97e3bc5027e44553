#include "pod/settings.h"

#include <algorithm>

#include "memory/verbs.h"

namespace tenure::pod {
namespace {

constexpr int kBeatsPerTimeout = 5;
// With fewer than this, a timeout leaves no room to suspect before it condemns.
constexpr int kLeastBeatsPerTimeout = 3;
// The least with which ordinary VMs lost no shard needlessly. See docs/real-machines.md.
constexpr Duration kTimeoutOnMachines = 150ms;

// The first is a guess, which a leader corrects within an epoch or two. It errs towards a late
// epoch under a sudden flood, and away from refusing a burst that an idle pod could have taken.
void choose_quotas(Tuning& tuning, uint32_t servers, Duration epoch) {
  constexpr size_t kLightLoad = 16'000;
  constexpr size_t kCallOf65536 = 80'000;
  tuning.least_quota = std::max(kCallOf65536 / cells_for(servers), kLightLoad);
  tuning.first_quota = std::max<size_t>(Tuning().first_quota * (epoch / 200.0ms), kCallOf65536);
}

}  // namespace

size_t cells_for(size_t servers) {
  return 1 + (std::max<size_t>(servers, 1) - 1) / memory::kMaxRemoteAccessors;
}

Tuning tuning_for(uint32_t servers, Duration epoch, Duration heartbeat, Duration timeout) {
  Tuning tuning;
  if (timeout == 0ns) timeout = std::max(kTimeoutOnMachines, heartbeat * kLeastBeatsPerTimeout);
  if (heartbeat == 0ns) heartbeat = std::min(tuning.heartbeat, timeout / kBeatsPerTimeout);
  tuning.heartbeat = heartbeat;
  tuning.timeout = timeout;
  tuning.patience = std::max<Duration>({1s, timeout * 5, std::min<Duration>(epoch * 2, 5s)});
  choose_quotas(tuning, servers, epoch);
  return tuning;
}

Tuning choose_tuning(uint32_t servers, uint32_t cores, Duration epoch, Duration heartbeat,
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
  const Duration beat = times(Tuning().heartbeat, std::max(crowd / kServersOnCore, 1.0));
  if (heartbeat == 0ns)
    heartbeat = timeout == 0ns ? beat : std::min(beat, timeout / kBeatsPerTimeout);
  if (timeout == 0ns) {
    timeout = std::max<Duration>(kLeastTimeout + times(kWaitForEachOnCore, crowd),
                                 heartbeat * kLeastBeatsPerTimeout);
  }
  return tuning_for(servers, epoch, heartbeat, timeout);
}

}  // namespace tenure::pod
