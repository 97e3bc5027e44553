// What a pod's status means for its operator. The commands and the live page both go by this
// folder, so that they cannot disagree. No I/O.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "server/diagnosis/settling.h"

namespace tenure {

struct Finding {
  enum class Severity { kWarning, kCritical };  // Critical: some shards are not being served.
  Severity severity;
  std::string what;
  std::string remedy;
};

// How many whole racks it can lose, if they are the worst ones.
int racks_to_spare(const v1::StatusResponse& status, const v1::StatusResponse::Group& group);

// In the groups that have a leader.
uint32_t shards_without_primary(const v1::StatusResponse& status);
// Each is empty if there is nothing to tell.
std::string short_sets_text(const v1::StatusResponse& status);
std::string restart_text(const v1::StatusResponse& status);

// The worst first. Empty if all is well. `waiting` are the servers whose processes are known to run
// another release than the pod, which the status shows as down.
std::vector<Finding> diagnose(const v1::StatusResponse& status,
                              std::span<const uint32_t> waiting = {});

// That of servers which are down, and may have history that a group lacks.
std::optional<Finding> find_removal_held_by_history(const v1::StatusResponse& status);
// Empty unless some shards' sets are not yet full without the servers that are leaving.
std::optional<Finding> find_removal_held_by_copies(const v1::StatusResponse& status);
uint64_t count_unfilled_shards(const v1::StatusResponse& status);

}  // namespace tenure
