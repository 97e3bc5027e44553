#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <set>

#include "server/diagnosis/checks.h"
#include "server/diagnosis/wording.h"

namespace tenure {
namespace {

using Group = v1::StatusResponse::Group;
using Server = v1::StatusResponse::Server;
using Severity = Finding::Severity;

// A record takes two syncs, so with such disks it takes a whole epoch of the usual length.
constexpr uint32_t kSlowSyncMs = 100;
constexpr double kFewDays = 14;
// The pace of a pod that has come less than this share of the way says little.
constexpr double kLeastShareFilled = 0.01;

double days_left(const Server& server) {
  const double free_bytes = server.disk_free_bytes();
  const bool is_known = server.history_bytes_per_day() > 0 && !server.disk_failing() &&
                        server.history_bytes() >= free_bytes * kLeastShareFilled;
  return is_known ? free_bytes / server.history_bytes_per_day() : HUGE_VAL;
}

std::optional<Finding> describe_versions(const v1::StatusResponse& status) {
  std::map<std::string, std::set<uint32_t>> servers;
  for (const Server& server : status.servers()) {
    servers[server.process_version()].insert(server.id());
    servers[server.memory_version()].insert(server.id());
  }
  servers.erase("");
  if (servers.size() < 2) return std::nullopt;
  std::string what = "the daemons differ in version";
  for (const auto& [version, ids] : servers) {
    what += fmt::format("; {} on {}", version, name_all("server", {ids.begin(), ids.end()}));
  }
  return Finding{Severity::kWarning, what,
                 "Finish the upgrade: run the new release's `tenure upgrade`, and then restart the "
                 "daemons that are still behind, one server at a time. After a switch those are "
                 "only the memory hosts."};
}

void look_at_disks_and_clocks(std::vector<Finding>& findings, const v1::StatusResponse& status) {
  const auto warn = std::bind_front(warn_of_servers, std::ref(findings), std::cref(status));
  warn([](const Server& server) { return server.disk_failing(); }, "the disk is full or failing",
       "Free some space, or replace the disk. The memory rejoins by itself.");
  warn([](const Server& server) { return server.archive_failing(); },
       "the archive is missing, full or very slow",
       "Its memory host's log says which. Only old epochs are affected: see TenureArchiveFailing "
       "in docs/runbook.md.");
  double fewest_days = kFewDays;
  for (const Server& server : status.servers())
    fewest_days = std::min(fewest_days, days_left(server));
  warn([](const Server& server) { return days_left(server) < kFewDays; },
       fmt::format("history will fill the disk, the first in {:.1f} days", fewest_days),
       "Set an archive_dir, or move to larger disks, as docs/runbook.md says under "
       "TenureDiskFilling.");
  const auto skew_of = [](const Server& server) {
    return std::max(std::abs(server.process_skew_ms()), std::abs(server.memory_skew_ms()));
  };
  int64_t worst_skew_ms = 0;
  for (const Server& server : status.servers())
    worst_skew_ms = std::max(worst_skew_ms, skew_of(server));
  warn([&](const Server& server) { return skew_of(server) > kSkewWorthAWordMs; },
       fmt::format("the clock is wrong, by up to {:.1f} s", worst_skew_ms / 1e3),
       "Mend its time synchronisation. It does no harm while most of each group's memory hosts are "
       "up and right.");
  if (const std::vector<uint32_t> slow = servers_where(status, has_slow_disk); !slow.empty()) {
    warn(has_slow_disk,
         fmt::format("the disk is slow, and takes up to {} ms for a sync",
                     std::ranges::max(status.servers(), {}, &Server::disk_sync_ms).disk_sync_ms()),
         slow_disk_remedy(slow));
  }
}

void look_for_absentees(std::vector<Finding>& findings, const v1::StatusResponse& status,
                        std::span<const uint32_t> waiting) {
  const auto warn = std::bind_front(warn_of_servers, std::ref(findings), std::cref(status));
  warn([](const Server& server) { return !server.memory_up(); }, "the memory host is down",
       "Start it. If its files are gone, start it with none: it is refilled.");
  warn([](const Server& server) { return server.memory_hangs(); },
       "the memory host or its disk hangs", "Restart it, and look at its disk with `dmesg`.");
  const auto waits = [&](const Server& server) {
    return std::ranges::count(waiting, server.id()) > 0;
  };
  warn([&](const Server& server) { return !server.process_up() && !waits(server); },
       "the process is down",
       "Start it. It needs no state, and its shards go to whichever candidates are alive.");
  warn(waits, "the process runs another release than the pod, and waits",
       "Switch the pod to that release with its `tenure upgrade`, or install the pod's release "
       "there. The process then joins by itself.");
  const auto daemon_is = [](v1::DaemonState state) {
    return [state](const Server& server) { return server.daemon() == state; };
  };
  warn(daemon_is(v1::DAEMON_LATE), "the storage daemon has hung or exited",
       "Restart it. The server holds no shard until it calls again.");
  warn(daemon_is(v1::DAEMON_LEFT), "the storage daemon has left",
       "Start it when the maintenance is over.");
  warn(daemon_is(v1::DAEMON_AWAITED), "no storage daemon has called",
       "Start it, or check its token and that it calls KeepAlive on its own server. In a pod that "
       "is "
       "starting, no shard is placed until all have called, or no more have for a few seconds.");
  warn([](const Server& server) { return server.standing() == v1::STANDING_DRAINED; }, "drained",
       "Run `tenure server undrain` when the maintenance is over.");
  warn([](const Server& server) { return server.standing() == v1::STANDING_JOINING; },
       "added, but not yet joined", "Start both daemons on each: they all join together.");
  warn(&Server::awaits_swap,
       "replaced, and barred from sets of copies in sync until its blank machine is seen",
       "Start that machine. If the replacement failed, repeat it, or call it off with `tenure "
       "server undrain`.");
}

}  // namespace

bool has_slow_disk(const Server& server) { return server.disk_sync_ms() >= kSlowSyncMs; }

std::string slow_disk_remedy(const std::vector<uint32_t>& servers) {
  return fmt::format("Look at the disk of {}: find what else is using it, or replace it.",
                     name_all("server", servers));
}

void look_at_servers(std::vector<Finding>& findings, const v1::StatusResponse& status,
                     std::span<const uint32_t> waiting) {
  if (const auto mixed = describe_versions(status)) findings.push_back(*mixed);
  look_at_disks_and_clocks(findings, status);
  look_for_absentees(findings, status, waiting);
}

}  // namespace tenure
