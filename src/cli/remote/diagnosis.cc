#include "cli/remote/diagnosis.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "cli/remote/text.h"

namespace tenure::cli {
namespace {

using Group = v1::StatusResponse::Group;
using Server = v1::StatusResponse::Server;
using Severity = Finding::Severity;

constexpr uint64_t kStatusLagMs = 2000;
// Far more than time synchronisation leaves, or than a slow link can make it seem.
constexpr int64_t kSkewWorthAWordMs = 250;
// A record takes two syncs, so with such disks it takes a whole epoch of the usual length.
constexpr uint32_t kSlowSyncMs = 100;
constexpr double kFewDays = 14;
// The pace of a pod that has come less than this share of the way says little.
constexpr double kLeastShareFilled = 0.01;

enum class Ailment {
  kNeedsRecovery,
  kAwaitsVouch,
  kDisksFull,
  kNoMajority,
  kWrittenOff,
  kStalled,
  kAhead,
  kBehind,
  kCellBehind,
  kOnTheEdge,
  kLostHistory,
  kDegraded,
  kNone
};

// By its own memories' clocks, or by those of the cell that answered: most of a cell's may be
// wrong.
int64_t ms_ahead(const v1::StatusResponse& status, const Group& group) {
  const int64_t epochs = group.settled_epoch() - current_epoch(status) - 1;
  // Epochs that a recovery has written off were sealed by no leader.
  const bool was_sealed = group.sealed();
  return std::max<int64_t>(group.ahead_ms(), was_sealed ? epochs * status.epoch_ms() : 0);
}

// By how much the time that its epochs tick by is behind that of most cells.
int64_t ms_behind(const v1::StatusResponse& status, const Group& group) {
  if (group.time_unix_ns() == 0) return group.behind_ms();
  return std::max<int64_t>(group.behind_ms(),
                           (status.memories_time_unix_ns() - group.time_unix_ns()) / 1'000'000);
}

int full_disks_among(const v1::StatusResponse& status, const auto& memories) {
  return std::ranges::count_if(status.servers(), [&](const Server& server) {
    return server.disk_failing() && std::ranges::count(memories, server.id()) > 0;
  });
}

Ailment ailment_of(const v1::StatusResponse& status, const Group& group) {
  if (!group.awaiting_vouch().empty()) return Ailment::kAwaitsVouch;
  if (group.needs_recovery()) return Ailment::kNeedsRecovery;
  if (full_disks_among(status, group.memories()) > group.memories_size() / 2) {
    return Ailment::kDisksFull;
  }
  if (memories_to_spare(group) < 0) return Ailment::kNoMajority;
  if (awaits_lost_epochs(status, group)) return Ailment::kWrittenOff;
  if (is_stalled(status, group)) return Ailment::kStalled;
  if (ms_ahead(status, group) > kSkewWorthAWordMs) return Ailment::kAhead;
  if (group.behind_ms() > kSkewWorthAWordMs) return Ailment::kBehind;
  if (std::cmp_greater(ms_behind(status, group), kStatusLagMs)) return Ailment::kCellBehind;
  if (memories_to_spare(group) == 0) return Ailment::kOnTheEdge;
  if (group.whole().empty() && !group.filled().empty()) return Ailment::kLostHistory;
  const bool whole = static_cast<int>(group.whole_memories()) == group.memories_size();
  return whole && group.trouble().empty() ? Ailment::kNone : Ailment::kDegraded;
}

std::vector<uint32_t> servers_where(const v1::StatusResponse& status, auto condition) {
  std::vector<uint32_t> ids;
  for (const Server& server : status.servers()) {
    if (server.standing() != v1::STANDING_REMOVED && condition(server)) ids.push_back(server.id());
  }
  return ids;
}

bool has_slow_disk(const Server& server) { return server.disk_sync_ms() >= kSlowSyncMs; }

double days_left(const Server& server) {
  const double free_bytes = server.disk_free_bytes();
  const bool is_known = server.history_bytes_per_day() > 0 && !server.disk_failing() &&
                        server.history_bytes() >= free_bytes * kLeastShareFilled;
  return is_known ? free_bytes / server.history_bytes_per_day() : HUGE_VAL;
}

std::string slow_disk_remedy(const std::vector<uint32_t>& servers) {
  return fmt::format("Look at the disk of {}: find what else is using it, or replace it.",
                     name_all("server", servers));
}

// One vouch for every log that waits.
std::string heirs_in(const v1::StatusResponse& status) {
  const auto& of_map = status.map_log().awaiting_vouch();
  std::set<uint32_t> heirs(of_map.begin(), of_map.end());
  for (const Group& group : status.groups()) {
    heirs.insert(group.awaiting_vouch().begin(), group.awaiting_vouch().end());
  }
  return ranges({heirs.begin(), heirs.end()});
}

std::string with_trouble(const std::vector<const Group*>& groups, const std::vector<uint32_t>& ids,
                         std::string_view ailing) {
  const Group& first = *groups.front();
  std::string what = fmt::format("{}: {}", name_all("group", ids), ailing);
  if (first.trouble().empty()) return what;
  if (groups.size() == 1) return fmt::format("group {}: {}", first.id(), first.trouble());
  return fmt::format("{} (group {}: {})", what, first.id(), first.trouble());
}

Finding describe_clocks(const v1::StatusResponse& status, Ailment ailment, const Group& group) {
  if (ailment == Ailment::kAhead) {
    return {Severity::kCritical,
            fmt::format("epochs were settled {:.1f} s ahead of time, because most of the "
                        "memory hosts' clocks were ahead",
                        ms_ahead(status, group) / 1e3),
            "Set the clocks right, and wait. Shards still fail over and move, in the epochs "
            "after the newest, which come at half pace until time has caught up."};
  }
  if (ailment == Ailment::kBehind) {
    return {Severity::kCritical,
            fmt::format("epochs come {:.1f} s late, because too few of the memory hosts' "
                        "clocks confirm the time",
                        group.behind_ms() / 1e3),
            "Set the clocks right, or bring back the memories that are down."};
  }
  return {Severity::kCritical,
          fmt::format("epochs go on, but the memory hosts' clocks are {:.1f} s behind those of "
                      "another cell",
                      ms_behind(status, group) / 1e3),
          "Find which cell's clocks are wrong, and set them right."};
}

Finding describe(const v1::StatusResponse& status, Ailment ailment,
                 const std::vector<const Group*>& groups) {
  std::vector<uint32_t> ids;
  std::vector<uint32_t> memories;
  for (const Group* group : groups) {
    ids.push_back(group->id());
    memories.insert(memories.end(), group->memories().begin(), group->memories().end());
  }
  const auto members_where = [&](auto condition) {
    return servers_where(status, [&](const Server& server) {
      return std::invoke(condition, server) && std::ranges::count(memories, server.id()) > 0;
    });
  };
  const std::vector<uint32_t> down = members_where(std::not_fn(&Server::memory_up));
  const std::vector<uint32_t> slow = members_where(has_slow_disk);
  const std::vector<uint32_t> hung = members_where(&Server::memory_hangs);
  const std::string start = fmt::format("Start the memory host of {}", name_all("server", down));
  std::string mend = "Wait: leaders refill memories by themselves.";
  if (!hung.empty()) mend = fmt::format("Restart the memory host of {}.", name_all("server", hung));
  if (!down.empty()) mend = start + ".";
  const auto say = [&](std::string_view ailing) { return with_trouble(groups, ids, ailing); };

  // Their memories answer, so it is neither the network nor a clock.
  const bool is_behind = ailment == Ailment::kNoMajority || ailment == Ailment::kStalled;
  if (is_behind && down.empty() && !slow.empty()) {
    return {Severity::kCritical, fmt::format("{}: waiting for slow disks", name_all("group", ids)),
            slow_disk_remedy(slow)};
  }

  switch (ailment) {
    case Ailment::kNeedsRecovery:
      return {Severity::kCritical, say("refusing, because decisions may have been lost"),
              (down.empty() ? "Run" : start + ", if it can be done. Then run") +
                  " `tenure recover` to see what is known and what could be lost."};
    case Ailment::kAwaitsVouch:
      return {
          Severity::kCritical, say("waiting after a power cut, since a disk might be an old copy"),
          fmt::format(
              "{} you know that their disks are no old copies, `tenure vouch {}` loses nothing.",
              down.empty() ? "If" : start + ". Or, if", heirs_in(status))};
    case Ailment::kDisksFull:
      return {
          Severity::kCritical,
          fmt::format("{}: deciding nothing, because most of the disks are full or failing",
                      name_all("group", ids)),
          "Old epochs can be read, and `tenure backup` works. Free some space, or move to larger "
          "disks one server at a time, as docs/runbook.md says under TenureDiskFilling."};
    case Ailment::kNoMajority:
      return {Severity::kCritical, say("no majority of memories"),
              down.empty() && hung.empty() ? "Check the network between processes and memory hosts."
                                           : mend};
    case Ailment::kWrittenOff: {
      const uint64_t last = std::ranges::max(groups, {}, &Group::settled_epoch)->settled_epoch();
      return {Severity::kWarning,
              fmt::format("{}: deciding nothing until the epochs that were written off have "
                          "passed, in at most {:.1f} s",
                          name_all("group", ids),
                          (last + 1 - current_epoch(status)) * status.epoch_ms() / 1e3),
              "Wait. A recovery counts them from the latest clock that it hears."};
    }
    case Ailment::kStalled:
      return {Severity::kCritical, say("not settling epochs"),
              "Check the leader's log, and that the servers' clocks agree."};
    case Ailment::kAhead:
    case Ailment::kBehind:
    case Ailment::kCellBehind: {
      const Finding clocks = describe_clocks(status, ailment, *groups.front());
      return {clocks.severity, say(clocks.what), clocks.remedy};
    }
    case Ailment::kOnTheEdge:
      return {Severity::kWarning, say("one more lost memory would stop it"), mend};
    case Ailment::kLostHistory:
      return {Severity::kWarning, say("some old epochs are lost"),
              "New epochs are safe. Check the disks. A backup from before the damage has the old "
              "ones."};
    default:
      return {Severity::kWarning, say("not every memory is whole"), mend};
  }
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
                 "Finish the upgrade: restart both daemons of each server that is behind, one "
                 "server at a time."};
}

Finding describe_vacancies(const v1::StatusResponse& status) {
  const std::string what = fmt::format("{} of {} shards have no primary",
                                       shards_without_primary(status), status.shards());
  const auto group = std::ranges::find_if(status.groups(), &Group::has_withheld_shard);
  if (group == status.groups().end()) {
    return {Severity::kCritical, what + ": none of their candidates can take them",
            "Bring back what is named below, or give those shards other candidates with "
            "`tenure shards`."};
  }
  return {
      Severity::kCritical,
      fmt::format("{}: a recovery or a restore has left candidates in doubt, such as shard {}'s",
                  what, group->withheld_shard()),
      "If storage never calls SetCandidates, run `tenure resume`. If it does, start the storage "
      "daemons, if those compare their copies and propose a primary. "
      "Otherwise find each shard's good copies, and name them with "
      "`tenure shards SHARD=SERVERS --force`. `tenure read` shows which shards have none."};
}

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

void warn_of_servers(std::vector<Finding>& findings, const v1::StatusResponse& status,
                     const std::function<bool(const Server&)>& condition, std::string_view what,
                     std::string remedy) {
  const std::vector<uint32_t> ids = servers_where(status, condition);
  if (ids.empty()) return;
  findings.push_back({Severity::kWarning, fmt::format("{}: {}", name_all("server", ids), what),
                      std::move(remedy)});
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

// A move waits for as long as the cell that it is bound for has too few memories that work. That is
// its old one, if too few servers stay in its goal.
void look_at_moves(std::vector<Finding>& findings, const v1::StatusResponse& status) {
  std::map<std::pair<std::vector<uint32_t>, bool>, std::vector<uint32_t>> held_up_by;
  for (const Group& group : status.groups()) {
    if (group.cell() == group.goal_cell()) continue;
    const auto stays_in_goal = [&](const Server& server) {
      return server.cell() == group.goal_cell() && server.standing() != v1::STANDING_LEAVING;
    };
    const bool turns_back =
        std::ssize(servers_where(status, stays_in_goal)) < group.memories_size();
    int working = 0;
    const std::vector<uint32_t> broken = servers_where(status, [&](const Server& server) {
      if (turns_back ? server.cell() != group.cell() : !stays_in_goal(server)) return false;
      const bool works = server.memory_up() && !server.disk_failing() && !server.memory_hangs();
      working += works;
      return !works;
    });
    if (working >= group.memories_size() || broken.empty()) continue;
    held_up_by[{broken, turns_back}].push_back(group.id());
  }
  for (const auto& [cause, groups] : held_up_by) {
    const auto& [servers, turns_back] = cause;
    findings.push_back(
        {Severity::kWarning,
         fmt::format("{}: the move waits for {}", name_all("group", groups),
                     name_all("server", servers)),
         turns_back
             ? "Bring that back. Or `tenure server undrain` it, and `tenure server replace` it."
             : fmt::format(
                   "Bring that back, or `tenure server replace` it. Or `tenure server remove {}` "
                   "sends the groups elsewhere.",
                   ranges(servers))});
  }
}

void look_at_removals(std::vector<Finding>& findings, const v1::StatusResponse& status) {
  const auto group = std::ranges::find_if(status.groups(), &Group::has_stranded_shard);
  if (group == status.groups().end()) return;
  warn_of_servers(
      findings, status,
      [](const Server& server) { return server.standing() == v1::STANDING_LEAVING; },
      fmt::format("the removal waits, since it would take the last live copy in sync of shard {}",
                  group->stranded_shard()),
      fmt::format("Let its primary add another copy, or call the removal off with `tenure server "
                  "undrain`. `tenure shards {}=SERVERS --force` gives that copy up.",
                  group->stranded_shard()));
}

void look_for_absentees(std::vector<Finding>& findings, const v1::StatusResponse& status) {
  const auto warn = std::bind_front(warn_of_servers, std::ref(findings), std::cref(status));
  warn([](const Server& server) { return !server.memory_up(); }, "the memory host is down",
       "Start it. If its files are gone, start it with none: it is refilled.");
  warn([](const Server& server) { return server.memory_hangs(); },
       "the memory host or its disk hangs", "Restart it, and look at its disk with `dmesg`.");
  warn([](const Server& server) { return !server.process_up(); }, "the process is down",
       "Start it. It needs no state, and its shards go to whichever candidates are alive.");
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

int memories_to_spare(const Group& group) {
  return group.voting_size() - (group.memories_size() / 2 + 1);
}

int racks_to_spare(const v1::StatusResponse& status, const Group& group) {
  std::map<uint32_t, int> votes_by_rack;
  for (const uint32_t id : group.voting()) {
    if (id < static_cast<uint32_t>(status.servers_size()))
      ++votes_by_rack[status.servers(id).rack()];
  }
  std::vector<int> votes;
  for (const auto& [rack, count] : votes_by_rack) votes.push_back(count);
  std::ranges::sort(votes, std::greater());
  int spare = memories_to_spare(group);
  return std::ranges::count_if(votes, [&](int lost) { return (spare -= lost) >= 0; });
}

uint64_t current_epoch(const v1::StatusResponse& status) {
  const int64_t age_ms = (status.memories_time_unix_ns() - status.genesis_unix_ns()) / 1'000'000;
  return std::max<int64_t>(age_ms, 0) / std::max(status.epoch_ms(), 1U);
}

uint64_t first_epoch_past_lag(const v1::StatusResponse& status) {
  return current_epoch(status) + 2 + 3 * status.timeout_us() / 1000 / status.epoch_ms();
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
  return group.leader() >= 0 && ailment_of(status, group) > Ailment::kStalled;
}

uint32_t shards_without_primary(const v1::StatusResponse& status) {
  uint32_t shards = 0;
  for (const Group& group : status.groups()) shards += group.shards_without_primary();
  return shards;
}

std::optional<Finding> find_removal_held_by_history(const v1::StatusResponse& status) {
  for (const Group& group : status.groups()) {
    const std::vector<uint32_t> down = servers_where(status, [&](const Server& server) {
      return !server.memory_up() && std::ranges::count(group.holds_removal_of(), server.id()) > 0;
    });
    if (down.empty()) continue;
    return Finding{
        Severity::kWarning,
        fmt::format("{}: the removal waits, since group {} lacks history that may lie only there",
                    name_all("server", down), group.id()),
        fmt::format("Start those memory hosts. Or give that history up: `tenure server undrain "
                    "{0}`, and then `tenure server remove {0} --force` while they are down.",
                    ranges(down))};
  }
  for (const Group& group : status.groups()) {
    const bool is_copying = 2 * group.filled_size() <= group.memories_size();
    if (is_copying || group.holds_removal_of().empty()) continue;
    const std::vector<uint32_t> unread(group.holds_removal_of().begin(),
                                       group.holds_removal_of().end());
    return Finding{
        Severity::kWarning,
        fmt::format("{}: the removal waits, since group {} lacks history that could not be read "
                    "there",
                    name_all("server", unread), group.id()),
        fmt::format("Mend those disks, and restart their memory hosts. Or give that history up: "
                    "`tenure server undrain {0}`, stop them, and `tenure server remove {0} "
                    "--force`.",
                    ranges(unread))};
  }
  return std::nullopt;
}

std::vector<Finding> diagnose(const v1::StatusResponse& status) {
  std::map<Ailment, std::vector<const Group*>> ailing;
  for (const Group& group : status.groups()) ailing[ailment_of(status, group)].push_back(&group);
  ailing.erase(Ailment::kNone);
  std::vector<Finding> findings;
  for (const auto& [ailment, groups] : ailing)
    findings.push_back(describe(status, ailment, groups));

  if (shards_without_primary(status) > 0) findings.push_back(describe_vacancies(status));

  std::vector<uint32_t> on_trust;
  for (const Group& group : status.groups()) {
    if (group.resumed_on_trust()) on_trust.push_back(group.id());
  }
  if (!on_trust.empty()) {
    findings.push_back(
        {Severity::kWarning,
         name_all("group", on_trust) + ": resumed after a power cut without one of its memories",
         "That is safe unless more of a group's disks were old copies than the pod's `rollbacks`. "
         "If none was restored from a snapshot or a copy, do nothing: this clears in an hour."});
  }

  if (!status.map_log().trouble().empty()) findings.push_back(describe_map_log(status));
  if (const auto mixed = describe_versions(status)) findings.push_back(*mixed);

  if (const auto held = find_removal_held_by_history(status)) findings.push_back(*held);
  look_at_moves(findings, status);
  look_at_removals(findings, status);
  look_at_disks_and_clocks(findings, status);
  look_for_absentees(findings, status);
  std::ranges::stable_sort(findings, std::greater(), &Finding::severity);
  return findings;
}

}  // namespace tenure::cli
