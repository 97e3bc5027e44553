#include "client/coming_epoch.h"

#include <algorithm>

#include "base/time.h"

namespace tenure::client {
namespace {

// So that a proposal reaches its leader before the tick.
constexpr Duration kTimeToPropose = 100ms;
// One that is over 64 ticks away is refused.
constexpr int kMostEpochsToPropose = 50;

struct Age {
  Duration since_genesis;
  // The time of a log that is ahead moves in steps, and the next may come at any moment.
  bool is_ahead = false;
};

// Of the time by which the shard's epochs tick.
Age age_of(const v1::StatusResponse& pod, std::optional<uint32_t> shard) {
  const auto* group =
      shard && !pod.groups().empty() ? &pod.groups()[*shard % pod.groups_size()] : nullptr;
  // A leader of 0.2.0 does not say that it leads, but only a leader knows which are filled.
  if (!group || (!group->led() && group->filled().empty())) {
    return {Duration(pod.pod_time_unix_ns() - pod.genesis_unix_ns()),
            pod.pod_time_unix_ns() > pod.memories_time_unix_ns()};
  }
  if (group->ahead_ms() > 0) return {group->settled_epoch() * pod.epoch_ms() * 1ms, true};
  if (group->time_unix_ns() != 0) return {Duration(group->time_unix_ns() - pod.genesis_unix_ns())};
  return {Duration(pod.memories_time_unix_ns() - pod.genesis_unix_ns()) -
          static_cast<int64_t>(group->behind_ms()) * 1ms};
}

}  // namespace

uint64_t coming_epoch_in(const v1::StatusResponse& pod, std::optional<uint32_t> shard) {
  const Duration epoch_length = pod.epoch_ms() * 1ms;
  const auto [age, is_ahead] = age_of(pod, shard);
  const Duration margin = std::min(kTimeToPropose, epoch_length * kMostEpochsToPropose);
  return std::max(age + margin, Duration::zero()) / epoch_length + (is_ahead ? 2 : 1);
}

}  // namespace tenure::client
