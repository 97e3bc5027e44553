#include <absl/strings/str_replace.h>

#include <algorithm>
#include <functional>
#include <map>
#include <utility>

#include "base/status_words.h"
#include "server/diagnosis/checks.h"
#include "server/diagnosis/wording.h"

namespace tenure {
namespace {

using Group = v1::StatusResponse::Group;
using Server = v1::StatusResponse::Server;
using Severity = Finding::Severity;

enum class Ailment {
  kNeedsRecovery,
  kAwaitsVouch,
  kDisksFull,
  kBetweenLeaders,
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

// Nobody has counted its votes yet, and the hosts that are up would do.
bool is_between_leaders(const v1::StatusResponse& status, const Group& group) {
  const auto works = [&](const Server& server) {
    return server.memory_up() && !server.memory_hangs() &&
           std::ranges::count(group.memories(), server.id()) > 0;
  };
  return group.trouble() == kAboutToBeTakenOver &&
         std::ranges::count_if(status.servers(), works) > group.memories_size() / 2;
}

Ailment ailment_of(const v1::StatusResponse& status, const Group& group) {
  if (!group.awaiting_vouch().empty()) return Ailment::kAwaitsVouch;
  if (group.needs_recovery()) return Ailment::kNeedsRecovery;
  if (full_disks_among(status, group.memories()) > group.memories_size() / 2) {
    return Ailment::kDisksFull;
  }
  if (is_between_leaders(status, group)) return Ailment::kBetweenLeaders;
  if (memories_to_spare(group) < 0) return Ailment::kNoMajority;
  if (awaits_lost_epochs(status, group)) return Ailment::kWrittenOff;
  if (is_stalled(status, group)) return Ailment::kStalled;
  if (ms_ahead(status, group) > kSkewWorthAWordMs) return Ailment::kAhead;
  if (group.behind_ms() > kSkewWorthAWordMs) return Ailment::kBehind;
  if (std::cmp_greater(ms_behind(status, group), kStatusLagMs)) return Ailment::kCellBehind;
  if (memories_to_spare(group) == 0) return Ailment::kOnTheEdge;
  if (group.whole().empty() && !group.filled().empty()) return Ailment::kLostHistory;
  const bool whole = static_cast<int>(group.whole_memories()) == group.memories_size();
  // After a recovery, memories that have all that was left count as whole.
  if (whole && group.trouble().find(kSomeHistoryIsLost) != std::string::npos)
    return Ailment::kLostHistory;
  return whole && group.trouble().empty() ? Ailment::kNone : Ailment::kDegraded;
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

Finding describe_written_off(const v1::StatusResponse& status,
                             const std::vector<const Group*>& groups,
                             const std::vector<uint32_t>& ids) {
  const uint64_t last = std::ranges::max(groups, {}, &Group::settled_epoch)->settled_epoch();
  return {Severity::kWarning,
          fmt::format("{}: deciding nothing until the epochs that were written off have "
                      "passed, in at most {:.1f} s",
                      name_all("group", ids),
                      (last + 1 - current_epoch(status)) * status.epoch_ms() / 1e3),
          "Wait. A recovery counts them from the latest clock that it hears."};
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
  const bool is_behind = ailment == Ailment::kBetweenLeaders || ailment == Ailment::kNoMajority ||
                         ailment == Ailment::kStalled;
  if (is_behind && down.empty() && !slow.empty()) {
    return {Severity::kCritical, fmt::format("{}: waiting for slow disks", name_all("group", ids)),
            slow_disk_remedy(slow)};
  }

  switch (ailment) {
    case Ailment::kNeedsRecovery:
      return {Severity::kCritical,
              absl::StrReplaceAll(say("refusing, because decisions may have been lost"),
                                  {{std::string(kAwaitsRecovery), ""}}),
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
    case Ailment::kBetweenLeaders:
      return {Severity::kWarning, say("between leaders"),
              "Wait a moment, and ask again. If it lasts, the processes' logs say why."};
    case Ailment::kNoMajority:
      return {Severity::kCritical, say("no majority of memories"),
              down.empty() && hung.empty() ? "Check the network between processes and memory hosts."
                                           : mend};
    case Ailment::kWrittenOff:
      return describe_written_off(status, groups, ids);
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

Finding describe_vacancies(const v1::StatusResponse& status) {
  const std::string what = fmt::format("{} of {} shards have no primary",
                                       shards_without_primary(status), shards_in(status));
  const auto group = std::ranges::find_if(status.groups(), &Group::has_withheld_shard);
  if (group == status.groups().end()) {
    return {
        Severity::kCritical, what + ": none of their candidates can take them",
        "Bring back what is named below, or `tenure server undrain` a candidate that is drained. "
        "Only if their disks are lost, give up those copies with `tenure shards SHARD=SERVER "
        "--force --reset`."};
  }
  return {
      Severity::kCritical,
      fmt::format("{}: a recovery or a restore has left candidates in doubt, such as shard {}'s",
                  what, group->withheld_shard()),
      "If storage never calls SetCandidates, run `tenure resume`. If it does, start the storage "
      "daemons, if those compare their copies and propose a primary. "
      "Otherwise find each shard's good copies, and name them with "
      "`tenure shards SHARD=SERVERS --force`. Then run `tenure resume SHARD --force`. "
      "`tenure read` shows which shards have none."};
}

// Returns how many such shards there are.
uint32_t look_at_sets_without_members(std::vector<Finding>& findings,
                                      const v1::StatusResponse& status) {
  uint32_t count = 0;
  uint32_t first = 0;
  for (const Group& group : status.groups()) {
    if (count == 0) first = group.copy_moves().shard_without_members();
    count += group.copy_moves().shards_without_members();
  }
  if (count == 0) return 0;
  findings.push_back(
      {Severity::kCritical,
       fmt::format(
           "{} of {} shards have only removed servers in their sets, such as shard {}. The pod "
           "does not know where their data is, and their homes do not tell",
           count, shards_in(status), first),
       "`tenure shard list --no-primary` shows them. Compare each one's copies on all servers, "
       "and name the newest with `tenure shards SHARD=SERVER --force --reset`. A reset to "
       "any other server gives up writes, and its copy then overwrites the good ones."});
  return count;
}

// While shards are withheld, the finding about those says what to do.
void look_at_lost_numbers(std::vector<Finding>& findings, const v1::StatusResponse& status) {
  std::vector<uint32_t> groups;
  for (const Group& group : status.groups()) {
    if (group.has_withheld_shard() && shards_without_primary(status) == 0) {
      findings.push_back(
          {Severity::kWarning,
           fmt::format(
               "a recovery or a restore of an earlier release has left candidates in doubt, "
               "such as shard {}'s, so their primaries cannot drop a dead copy",
               group.withheld_shard()),
           "Check that those candidates are the copies in sync, and run `tenure resume`."});
    }
    if (group.has_withheld_shard()) return;
    if (group.numbers_lost_through() > 0) groups.push_back(group.id());
  }
  if (groups.empty()) return;
  findings.push_back({Severity::kWarning,
                      name_all("group", groups) + ": no new shard can be created, since a recovery "
                                                  "or a restore may have lost created ones",
                      "Create those again with `tenure shard create --lost-through`, and then run "
                      "`tenure resume`."});
}

}  // namespace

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

uint32_t shards_without_primary(const v1::StatusResponse& status) {
  uint32_t shards = 0;
  for (const Group& group : status.groups()) shards += group.shards_without_primary();
  return shards;
}

void look_at_groups(std::vector<Finding>& findings, const v1::StatusResponse& status) {
  std::map<Ailment, std::vector<const Group*>> ailing;
  for (const Group& group : status.groups()) ailing[ailment_of(status, group)].push_back(&group);
  ailing.erase(Ailment::kNone);
  for (const auto& [ailment, groups] : ailing)
    findings.push_back(describe(status, ailment, groups));

  const uint32_t without_members = look_at_sets_without_members(findings, status);
  if (shards_without_primary(status) > without_members)
    findings.push_back(describe_vacancies(status));
  look_at_lost_numbers(findings, status);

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
}

}  // namespace tenure
