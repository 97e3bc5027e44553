#include "server/diagnosis/settling.h"

#include <algorithm>

#include "base/status_words.h"

namespace tenure {
namespace {

using Group = v1::StatusResponse::Group;

uint32_t announced_in(const v1::StatusResponse& status, uint32_t group) {
  const uint32_t groups = status.groups_size();
  return (status.shards() + groups - 1 - group) / groups;
}

}  // namespace

int memories_to_spare(const Group& group) {
  return group.voting_size() - (group.memories_size() / 2 + 1);
}

int full_disks_among(const v1::StatusResponse& status,
                     const google::protobuf::RepeatedField<uint32_t>& memories) {
  return std::ranges::count_if(memories, [&](int id) {
    return id < status.servers_size() && status.servers(id).disk_failing();
  });
}

uint64_t current_epoch(const v1::StatusResponse& status) {
  const int64_t age_ms = (status.memories_time_unix_ns() - status.genesis_unix_ns()) / 1'000'000;
  return std::max<int64_t>(age_ms, 0) / std::max(status.epoch_ms(), 1U);
}

int64_t ms_behind(const v1::StatusResponse& status, const Group& group) {
  if (group.time_unix_ns() == 0) return group.behind_ms();
  return std::max<int64_t>(group.behind_ms(),
                           (status.memories_time_unix_ns() - group.time_unix_ns()) / 1'000'000);
}

bool is_stalled(const v1::StatusResponse& status, const Group& group) {
  const uint64_t lag =
      1 + (kStatusLagMs + ms_behind(status, group)) / std::max(status.epoch_ms(), 1U);
  return group.settled_epoch() + lag < current_epoch(status);
}

bool awaits_lost_epochs(const v1::StatusResponse& status, const Group& group) {
  return !group.sealed() && group.settled_epoch() > current_epoch(status);
}

bool is_deciding(const v1::StatusResponse& status, const Group& group) {
  const bool awaits_operator = group.needs_recovery() || !group.awaiting_vouch().empty();
  const bool can_write = memories_to_spare(group) >= 0 &&
                         full_disks_among(status, group.memories()) <= group.memories_size() / 2;
  return group.leader() >= 0 && group.trouble() != kAboutToBeTakenOver && !awaits_operator &&
         can_write && !awaits_lost_epochs(status, group) && !is_stalled(status, group);
}

uint32_t shards_in(const v1::StatusResponse& status, const v1::StatusResponse::Group& group) {
  return group.numbers() > 0 ? group.shards() : announced_in(status, group.id());
}

uint64_t shards_in(const v1::StatusResponse& status) {
  uint64_t shards = status.shards();
  for (const auto& group : status.groups())
    shards = shards + shards_in(status, group) - announced_in(status, group.id());
  return shards;
}

}  // namespace tenure
