#include <algorithm>
#include <utility>

#include "server/diagnosis/checks.h"
#include "server/diagnosis/wording.h"

namespace tenure {
namespace {

using Group = v1::StatusResponse::Group;
using Severity = Finding::Severity;

// Only a warning at worst, since epochs go on without it.
Finding describe_map_log(const v1::StatusResponse& status) {
  const auto& log = status.map_log();
  const auto say = [&](std::string_view ailing, std::string remedy) {
    return Finding{Severity::kWarning,
                   fmt::format("the pod map's log {}: {}", ailing, log.trouble()),
                   std::move(remedy)};
  };
  if (!log.awaiting_vouch().empty()) {
    const bool is_told = std::ranges::any_of(
        status.groups(), [](const Group& group) { return !group.awaiting_vouch().empty(); });
    return say(
        "waits after a power cut, so the pod cannot be changed",
        is_told
            ? "What resumes the groups resumes it too."
            : fmt::format("Start those that do not answer. Or, if you know that the others' disks "
                          "are no old copies, `tenure vouch {}` loses nothing.",
                          heirs_in(status)));
  }
  if (log.memories().empty() && !log.needs_restart()) {
    return say("is in an unknown state", "Epochs go on. Take no memory away until it is known.");
  }
  if (log.needs_restart()) {
    return say("has lost too many votes, so the pod cannot be changed",
               "Epochs go on. Start every server that is off, and then make the next change with "
               "--restart-map.");
  }
  const auto is_broken_member = [&](const v1::StatusResponse::Server& server) {
    return std::ranges::count(log.memories(), server.id()) > 0 &&
           (!server.memory_up() || server.memory_hangs() || server.disk_failing());
  };
  if (log.voting_size() < log.memories_size() &&
      std::ranges::none_of(status.servers(), is_broken_member)) {
    return say("has yet to take its memories back",
               "Wait: their hosts are up, and it takes some seconds. Epochs go on.");
  }
  if (!log.has_quorum()) {
    return say("has no quorum, so the pod cannot be changed",
               "Epochs go on. Start those memory hosts, with empty disks if theirs are gone.");
  }
  if (full_disks_among(status, log.memories()) > 0) {
    return say("is short of memories", "Free some space, or replace those disks.");
  }
  return say("is short of memories",
             log.spares().empty()
                 ? "Start their hosts, or add servers: no memory is spare."
                 : "Start their hosts. Otherwise spares take their places after replace_after_ms.");
}

}  // namespace

void look_at_map_log(std::vector<Finding>& findings, const v1::StatusResponse& status) {
  if (!status.map_log().trouble().empty()) findings.push_back(describe_map_log(status));
}

}  // namespace tenure
