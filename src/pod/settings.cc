#include "pod/settings.h"

#include <algorithm>

#include "memory/verbs.h"

namespace tenure::pod {
namespace {

// The least with which ordinary VMs lost no shard needlessly. See journal/default-timeout.md.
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

// Cells are of even size, unless that would leave all of them too small to hold a group.
std::vector<CellId> cells_in_order(size_t servers, size_t replicas) {
  const size_t count = cells_for(servers);
  const bool even = servers / count >= replicas;
  std::vector<CellId> cells;
  for (size_t i = 0; i < servers; ++i) {
    cells.emplace_back(even ? i * count / servers : i / memory::kMaxRemoteAccessors);
  }
  return cells;
}

// A takeover, a seal and a watch each cost by the group, so a large pod has as few as it can bear.
// See journal/fewer-groups.md.
uint32_t groups_for(uint32_t servers, uint32_t shards) {
  // One process takes so many over between suspicion and the timeout.
  constexpr uint32_t kHarmlessGroups = 48;
  // A step that handles every shard of a larger group would hold its thread for too long.
  constexpr uint32_t kShardsInGroup = 1 << 17;
  const uint32_t groups = std::max(kHarmlessGroups, shards / kShardsInGroup + 1);
  return groups < servers ? groups : 0;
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

}  // namespace tenure::pod
