#include "client/coming_epoch.h"

#include <algorithm>
#include <thread>

#include "base/clock.h"
#include "base/time.h"

namespace tenure::client {
namespace {

// So that a proposal reaches its leader before the tick.
constexpr Duration kTimeToPropose = 100ms;
constexpr uint64_t kMaxTicksAhead = 64;  // One that is further away is unavailable.
constexpr int kMostEpochsToPropose = 50;
constexpr Duration kLookPause = 100ms;
// A group that has had no leader for longer than both is down, and no proposal is in time for it.
constexpr Duration kLeastWaitForLeader = 1s;
constexpr int kTimeoutsToWaitForLeader = 2;

struct Age {
  Duration since_genesis;
  // The time of a log that is ahead moves in steps, and the next may come at any moment.
  bool is_ahead = false;
};

// Of the time by which the shard's epochs tick.
Age age_of(const v1::StatusResponse& pod, std::optional<uint32_t> shard) {
  const auto* group =
      shard && !pod.groups().empty() ? &pod.groups()[*shard % pod.groups_size()] : nullptr;
  if (!group || !group->led()) {
    return {Duration(pod.pod_time_unix_ns() - pod.genesis_unix_ns()),
            pod.pod_time_unix_ns() > pod.memories_time_unix_ns()};
  }
  if (group->ahead_ms() > 0) return {group->settled_epoch() * pod.epoch_ms() * 1ms, true};
  if (group->time_unix_ns() != 0) return {Duration(group->time_unix_ns() - pod.genesis_unix_ns())};
  return {Duration(pod.memories_time_unix_ns() - pod.genesis_unix_ns()) -
          static_cast<int64_t>(group->behind_ms()) * 1ms};
}

// The last epoch that a recovery or a restore gave up, until the group has sealed another. Or 0.
uint64_t given_up_through(const v1::StatusResponse::Group& group) {
  return group.led() && !group.sealed() && group.ahead_ms() == 0 ? group.settled_epoch() : 0;
}

// Whether the group has one of the shards.
bool concerns(const v1::StatusResponse& pod, uint32_t group, std::span<const uint32_t> shards) {
  const auto is_in_it = [&](uint32_t shard) { return shard % pod.groups_size() == group; };
  return shards.empty() || std::ranges::any_of(shards, is_in_it);
}

}  // namespace

uint64_t coming_epoch_in(const v1::StatusResponse& pod, std::optional<uint32_t> shard) {
  const Duration epoch_length = pod.epoch_ms() * 1ms;
  const auto [age, is_ahead] = age_of(pod, shard);
  const Duration margin = std::min(kTimeToPropose, epoch_length * kMostEpochsToPropose);
  uint64_t epoch = std::max(age + margin, Duration::zero()) / epoch_length + (is_ahead ? 2 : 1);
  for (int group = 0; group < pod.groups_size(); ++group) {
    if (shard && !concerns(pod, group, {&*shard, 1})) continue;
    epoch = std::max(
        {epoch, given_up_through(pod.groups(group)) + 1, pod.groups(group).last_birth() + 1});
  }
  return epoch;
}

bool is_too_soon_to_propose(const v1::StatusResponse& pod, std::span<const uint32_t> shards) {
  for (int group = 0; group < pod.groups_size(); ++group) {
    const uint64_t now = std::max(age_of(pod, group).since_genesis, 0ns) / (pod.epoch_ms() * 1ms);
    const bool is_far = given_up_through(pod.groups(group)) >= now + kMaxTicksAhead;
    if (is_far && concerns(pod, group, shards)) return true;
  }
  return false;
}

bool lacks_leader(const v1::StatusResponse& pod, std::span<const uint32_t> shards) {
  if (pod.groups().empty()) return false;
  if (shards.empty()) return std::ranges::none_of(pod.groups(), &v1::StatusResponse::Group::led);
  return std::ranges::any_of(
      shards, [&](uint32_t shard) { return !pod.groups()[shard % pod.groups_size()].led(); });
}

Reply<v1::StatusResponse> await_coming_epochs(Client& client, std::span<const uint32_t> shards,
                                              Timeout timeout) {
  const Duration limit = timeout.value_or(client.options().call_timeout);
  const Instant began = clock_now();
  Duration left = limit;
  do {
    auto pod = client.status(left);
    if (!pod) return pod;
    const Duration patience =
        std::max<Duration>(kLeastWaitForLeader, kTimeoutsToWaitForLeader * 1us * pod->timeout_us());
    const bool awaits_leader = lacks_leader(*pod, shards) &&
                               clock_now() - began + 2 * kLookPause < std::min(patience, limit);
    if (!awaits_leader && !is_too_soon_to_propose(*pod, shards)) return pod;
    std::this_thread::sleep_for(kLookPause);
    left = limit - (clock_now() - began);
  } while (left > 0ns);
  return tl::unexpected(grpc::Status(
      grpc::DEADLINE_EXCEEDED,
      "a recovery or a restore gave up every epoch that is near enough to propose for; try again"));
}

}  // namespace tenure::client
