#include <fmt/format.h>

#include <algorithm>

#include "server/diagnosis/checks.h"
#include "server/diagnosis/wording.h"

namespace tenure {

std::string short_sets_text(const v1::StatusResponse& status) {
  uint64_t all = 0;
  uint64_t with_one_copy = 0;
  for (const auto& group : status.groups()) {
    all += group.short_sets();
    with_one_copy += group.sets_with_one_copy();
  }
  const auto group =
      std::ranges::find_if(status.groups(), &v1::StatusResponse::Group::has_short_shard);
  if (group == status.groups().end()) return {};
  return fmt::format("{} short of copies in sync, as that of shard {}; {} with at most one", all,
                     group->short_shard(), with_one_copy);
}

std::string restart_text(const v1::StatusResponse& status) {
  if (status.restart_left_ms() == 0) return {};
  return fmt::format("under way, so no shard fails over for another {:.0f} s",
                     status.restart_left_ms() / 1e3);
}

void look_at_maintenance(std::vector<Finding>& findings, const v1::StatusResponse& status) {
  if (const std::string restart = restart_text(status); !restart.empty()) {
    findings.push_back({Finding::Severity::kWarning, "a restart is " + restart,
                        "Run `tenure restart end` when the daemons have been restarted."});
  }
  const std::string short_sets = short_sets_text(status);
  if (short_sets.empty()) return;
  const auto missing =
      servers_where(status, [](const auto& server) { return server.missing_from_sets() > 0; });
  findings.push_back(
      {Finding::Severity::kWarning,
       fmt::format("sets: {}{}", short_sets,
                   missing.empty() ? "" : ". They lack " + name_all("server", missing)),
       "Bring back the servers and daemons that are away. Each shard's primary must then "
       "update their copies, "
       "or make others, and add them."});
}

}  // namespace tenure
