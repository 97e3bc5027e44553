// The checks that `diagnose` runs on a status, each in a file check_*.cc, and what they share.
#pragma once

#include <functional>
#include <string_view>

#include "server/diagnosis/diagnosis.h"

namespace tenure {

// Groups that are stopped or weakened, and shards without a primary.
void look_at_groups(std::vector<Finding>& findings, const v1::StatusResponse& status);
void look_at_map_log(std::vector<Finding>& findings, const v1::StatusResponse& status);
// Moves and removals that cannot finish.
void look_at_changes(std::vector<Finding>& findings, const v1::StatusResponse& status);
// Sets that are short, and a restart that is under way.
void look_at_maintenance(std::vector<Finding>& findings, const v1::StatusResponse& status);
// Each server's daemons, disk, clock and standing.
void look_at_servers(std::vector<Finding>& findings, const v1::StatusResponse& status,
                     std::span<const uint32_t> waiting);
// Logs that have a majority in one of three or more zones.
void look_at_zones(std::vector<Finding>& findings, const v1::StatusResponse& status);

// Far more than time synchronisation leaves, or than a slow link can make it seem.
constexpr int64_t kSkewWorthAWordMs = 250;

using ServerCondition = std::function<bool(const v1::StatusResponse::Server&)>;

// Removed servers are left out.
std::vector<uint32_t> servers_where(const v1::StatusResponse& status,
                                    const ServerCondition& condition);
// Adds one warning that names all such servers, if there are any.
void warn_of_servers(std::vector<Finding>& findings, const v1::StatusResponse& status,
                     const ServerCondition& condition, std::string_view what, std::string remedy);

bool has_slow_disk(const v1::StatusResponse::Server& server);
std::string slow_disk_remedy(const std::vector<uint32_t>& servers);
// The servers to name in one `tenure vouch` that resumes every log that waits.
std::string heirs_in(const v1::StatusResponse& status);

}  // namespace tenure
