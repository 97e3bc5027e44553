// What a pod's status means for its operator. No I/O.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "tenure.pb.h"

namespace tenure::cli {

struct Finding {
  enum class Severity { kWarning, kCritical };  // Critical: some shards are not being served.
  Severity severity;
  std::string what;
  std::string remedy;
};

// How many more of its memories the group can lose and still decide. Negative: it cannot now.
int memories_to_spare(const v1::StatusResponse::Group& group);
// How many whole racks it can lose, if they are the worst ones.
int racks_to_spare(const v1::StatusResponse& status, const v1::StatusResponse::Group& group);

// The newest epoch that has ticked, by the clocks of the memory hosts.
uint64_t current_epoch(const v1::StatusResponse& status);
// From then on, a status shows what has just happened to a memory.
uint64_t first_epoch_past_lag(const v1::StatusResponse& status);
// Whether the group has fallen further behind the ticks than a status can lag.
bool is_stalled(const v1::StatusResponse& status, const v1::StatusResponse::Group& group);
// Whether a recovery or a restore has written off epochs that have yet to tick.
bool awaits_lost_epochs(const v1::StatusResponse& status, const v1::StatusResponse::Group& group);

// Whether it has a leader and a majority, and keeps up.
bool is_deciding(const v1::StatusResponse& status, const v1::StatusResponse::Group& group);
// In the groups that have a leader.
uint32_t shards_without_primary(const v1::StatusResponse& status);
// Each is empty if there is nothing to tell.
std::string short_sets_text(const v1::StatusResponse& status);
std::string restart_text(const v1::StatusResponse& status);

// The worst first. Empty if all is well.
std::vector<Finding> diagnose(const v1::StatusResponse& status);

// That of servers which are down, and may have history that a group lacks.
std::optional<Finding> find_removal_held_by_history(const v1::StatusResponse& status);

}  // namespace tenure::cli
