#include "pod/settings.h"

#include <algorithm>

#include "memory/verbs.h"

namespace tenure::pod {
namespace {

// The first is a guess, which a leader corrects within an epoch or two. It errs towards a late
// epoch under a sudden flood, and away from refusing a burst that an idle pod could have taken.
void choose_allowances(Tuning& tuning, uint32_t servers, uint32_t cores, Duration epoch) {
  constexpr size_t kLightLoad = 16'000;
  constexpr size_t kCallOf65536 = 80'000;
  // For an epoch of 200 ms.
  constexpr size_t kChurnOf250000 = 360'000;
  constexpr size_t kOfCore = 48'000;
  const size_t leaders = cells_for(servers);
  const size_t share =
      std::min(std::max(cores * kOfCore, kChurnOf250000) / leaders, kChurnOf250000);
  tuning.least_allowance = std::max(kCallOf65536 / leaders, kLightLoad);
  tuning.first_allowance = std::max<size_t>(share * (epoch / 200.0ms), kCallOf65536);
}

}  // namespace

size_t cells_for(size_t servers) {
  return 1 + (std::max<size_t>(servers, 1) - 1) / memory::kMaxRemoteAccessors;
}

uint32_t pulses_per_beat(const Tuning& tuning) {
  constexpr int64_t kMostPulses = 16;
  if (tuning.timeout >= tuning.heartbeat * 3) return 1;
  const Duration slack = std::max(tuning.timeout - tuning.heartbeat, 1ns);
  return std::min((tuning.heartbeat * 4 + slack / 2) / slack, kMostPulses);
}

Duration reaction_time(const Tuning& tuning) {
  return tuning.timeout - tuning.heartbeat + tuning.heartbeat / pulses_per_beat(tuning);
}

Tuning choose_tuning(uint32_t servers, uint32_t cores, Duration epoch, Duration heartbeat,
                     Duration timeout) {
  constexpr int kBeatsPerTimeout = 5;
  // With more servers to a core than this, five beats to a timeout would be most of the work.
  constexpr uint32_t kCrowd = 4;
  constexpr uint32_t kPacked = 16;
  constexpr Duration kCrowdedBeat = 100ms;
  constexpr Duration kCrowdedSlack = 65ms;
  // Nor could a hub pass on so many, however many cores there are.
  const bool crowded = servers > cores * kCrowd || needs_hub(cells_for(servers), Tuning());
  if (crowded && heartbeat == Duration::zero() && timeout == Duration::zero()) {
    heartbeat = std::min(epoch, kCrowdedBeat);
    timeout = heartbeat + kCrowdedSlack;
  }
  if (timeout == Duration::zero()) {
    // A process that is merely waiting for a core must not be taken for dead.
    const Duration waiting = Duration(4ms) * servers / std::max(cores, 1U);
    timeout = std::max(std::min<Duration>(50ms + waiting, 125ms), heartbeat * 3);
  }
  if (heartbeat == Duration::zero()) heartbeat = timeout / kBeatsPerTimeout;

  Tuning tuning;
  tuning.heartbeat = heartbeat;
  tuning.timeout = timeout;
  tuning.is_packed = servers > cores * kPacked;
  // One board is enough where there is time to find it dead and move to the next.
  if (crowded && pulses_per_beat(tuning) > 2) tuning.boards_in_use = 1;
  tuning.patience = std::max<Duration>({1s, timeout * 5, std::min<Duration>(epoch * 2, 5s)});
  choose_allowances(tuning, servers, cores, epoch);
  return tuning;
}

}  // namespace tenure::pod
