#include "server/diagnosis/diagnosis.h"

#include <algorithm>
#include <functional>
#include <set>
#include <utility>

#include "server/diagnosis/checks.h"
#include "server/diagnosis/wording.h"

namespace tenure {
namespace {

using Group = v1::StatusResponse::Group;
using Server = v1::StatusResponse::Server;
using Severity = Finding::Severity;

}  // namespace

std::vector<uint32_t> servers_where(const v1::StatusResponse& status,
                                    const ServerCondition& condition) {
  std::vector<uint32_t> ids;
  for (const Server& server : status.servers()) {
    if (server.standing() != v1::STANDING_REMOVED && condition(server)) ids.push_back(server.id());
  }
  return ids;
}

void warn_of_servers(std::vector<Finding>& findings, const v1::StatusResponse& status,
                     const ServerCondition& condition, std::string_view what, std::string remedy) {
  const std::vector<uint32_t> ids = servers_where(status, condition);
  if (ids.empty()) return;
  findings.push_back({Severity::kWarning, fmt::format("{}: {}", name_all("server", ids), what),
                      std::move(remedy)});
}

std::string heirs_in(const v1::StatusResponse& status) {
  const auto& of_map = status.map_log().awaiting_vouch();
  std::set<uint32_t> heirs(of_map.begin(), of_map.end());
  for (const Group& group : status.groups()) {
    heirs.insert(group.awaiting_vouch().begin(), group.awaiting_vouch().end());
  }
  return ranges({heirs.begin(), heirs.end()});
}

std::vector<Finding> diagnose(const v1::StatusResponse& status, std::span<const uint32_t> waiting) {
  std::vector<Finding> findings;
  look_at_groups(findings, status);
  look_at_map_log(findings, status);
  look_at_changes(findings, status);
  look_at_servers(findings, status, waiting);
  look_at_maintenance(findings, status);
  look_at_zones(findings, status);
  std::ranges::stable_sort(findings, std::greater(), &Finding::severity);
  return findings;
}

}  // namespace tenure
