#include "server/diagnosis/states.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <algorithm>

#include "server/diagnosis/checks.h"

namespace tenure {
namespace {

using Server = v1::StatusResponse::Server;
using Verdict = v1::StatusResponse::Verdict;

}  // namespace

std::string standing_text(v1::Standing standing) {
  return absl::AsciiStrToLower(absl::StripPrefix(v1::Standing_Name(standing), "STANDING_"));
}

std::string process_state(const Server& server) {
  if (server.process_up()) return "up";
  if (!is_process_down(server)) return "not started";
  return server.awaited_in_restart() ? "restarting" : "down";
}

std::string memory_state(const Server& server) {
  if (!server.memory_up()) return is_memory_down(server) ? "down" : "not started";
  if (server.disk_failing()) return "disk failing";
  return server.memory_hangs() ? "hangs" : "up";
}

std::string daemon_text(v1::DaemonState state) {
  if (state == v1::DAEMON_UNKNOWN) return "-";
  if (state == v1::DAEMON_ON_TIME) return "on time";
  return absl::AsciiStrToLower(absl::StripPrefix(v1::DaemonState_Name(state), "DAEMON_"));
}

bool has_daemons(const v1::StatusResponse& status) {
  return std::ranges::any_of(
      status.servers(), [](const Server& server) { return server.daemon() != v1::DAEMON_UNKNOWN; });
}

bool daemon_calls(const Server& server) {
  return server.daemon() == v1::DAEMON_ON_TIME || server.daemon() == v1::DAEMON_STARTING;
}

bool is_process_down(const Server& server) {
  return !server.process_up() && server.standing() != v1::STANDING_JOINING;
}

bool is_memory_down(const Server& server) {
  return !server.memory_up() && server.standing() != v1::STANDING_JOINING;
}

bool is_daemon_down(const Server& server) { return server.process_up() && !daemon_calls(server); }

std::string group_state(const v1::StatusResponse& status, const v1::StatusResponse::Group& group) {
  if (!group.trouble().empty()) return group.trouble();
  if (group.leader() < 0) return "no leader";
  if (awaits_lost_epochs(status, group)) return "waits out the epochs that were written off";
  if (is_stalled(status, group)) return "not settling";
  if (group.shards_without_primary() > 0) {
    return fmt::format("{} shards have no primary", group.shards_without_primary());
  }
  if (group.resumed_on_trust()) return "resumed after a power cut without one of its memories";
  return static_cast<int>(group.whole_memories()) < group.memories_size() ? "degraded" : "ok";
}

std::string map_state(const v1::StatusResponse& status) {
  const v1::StatusResponse::MapLog& log = status.map_log();
  if (!status.has_map_log()) return "its log has not been looked at yet";
  return fmt::format("{} of {} memories voting{}", log.voting_size(), status.replicas(),
                     log.has_quorum() ? "" : ", and no quorum");
}

uint64_t shards_unanswered(const v1::StatusResponse& status) {
  uint64_t answered = shards_without_primary(status);
  for (const Server& server : status.servers()) answered += server.primaries();
  return shards_in(status) - std::min(shards_in(status), answered);
}

bool may_be_cut_off(const v1::StatusResponse& status) {
  const auto own = std::ranges::find(status.servers(), status.answered_by(), &Server::id);
  if (own == status.servers().end()) return false;
  const auto count = [&](const ServerCondition& condition) {
    return servers_where(status, condition).size();
  };
  const auto is_near = [&](const Server& server) { return server.cell() == own->cell(); };
  return count(is_process_down) >= count(&Server::process_up) &&
         count([&](const Server& server) { return is_near(server) && is_memory_down(server); }) >
             count([&](const Server& server) { return is_near(server) && server.memory_up(); });
}

bool is_daemons(const Verdict& verdict) { return verdict.reason() >= Verdict::DAEMON_LATE; }

std::string reason_text(const Verdict& verdict) {
  std::string reason = absl::AsciiStrToLower(Verdict::Reason_Name(verdict.reason()));
  std::ranges::replace(reason, '_', ' ');
  if (verdict.reason() == Verdict::EXITED || is_daemons(verdict)) return reason;
  if (verdict.last_sign_unix_ns() == 0) return "never seen";
  return fmt::format("{} for {} ms", reason,
                     (verdict.unix_ns() - verdict.last_sign_unix_ns()) / 1'000'000);
}

std::string sequel_text(const Verdict& verdict) {
  if (verdict.ended_unix_ns() == 0) return "still dead";
  if (!verdict.undone() && verdict.ended_unix_ns() <= verdict.unix_ns()) return "started at once";
  const auto since = [&](int64_t unix_ns) { return (verdict.ended_unix_ns() - unix_ns) / 1e9; };
  return verdict.undone() ? fmt::format("alive after all: it was away for {:.3f} s",
                                        since(verdict.last_sign_unix_ns()))
                          : fmt::format("started {:.3f} s later", since(verdict.unix_ns()));
}

}  // namespace tenure
