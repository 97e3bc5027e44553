#include "consensus/membership.h"

#include <fmt/format.h>

#include "base/check.h"
#include "base/status_words.h"

namespace tenure::consensus {
namespace {

std::string_view ailment(const Environment& environment, const ProgressTracker& tracker,
                         const Member& member) {
  if (const auto why = why_absent(environment, member.memory); !why.empty()) return why;
  const memory::HostInfo& info = environment.last_info(member.memory);
  if (!tracker.stands_for(member, info.incarnation)) return "lost its vote and is being refilled";
  const Replica* replica = tracker.voter(member);
  if (!replica || replica->failure() || !replica->accepted()) return "is catching up";
  return {};
}

std::string_view shortfall(const memory::HostInfo& info, const Replica& replica) {
  if (replica.fails_reads()) return "cannot read its log";
  return info.disk.archive == memory::ArchiveState::kUnreachable
             ? "cannot reach the old history in its archive"
             : "lacks old history, which is being copied";
}

}  // namespace

Members admit(const ProgressTracker& tracker, const Members& members, std::optional<Move> move) {
  // History must stay on a majority, so only a minority may ever vote before it has been filled.
  const bool history_is_safe = majority(members, [&](const Member& member) {
    const Replica* replica = tracker.voter(member);
    return replica && replica->whole();
  });
  Members next = members;
  for (Member& member : next) {
    const bool moving = move && move->from == member.memory;
    if (const Replica* target = moving ? tracker.replica_of(move->to) : nullptr;
        target && target->whole()) {
      member = {move->to, target->incarnation()};
    } else if (const Replica* replica = tracker.replica_of(member.memory);
               replica && replica->accepted() && (history_is_safe || replica->has_all_in_reach())) {
      member.incarnation = replica->incarnation();
    }
  }
  return next;
}

Members all_that_answered(Findings findings) {
  Members all;
  for (const Finding* one : findings) all.push_back({one->memory, one->info.incarnation});
  return all;
}

Members choose_afresh(const Settings& settings, Findings findings) {
  TENURE_CHECK(findings.size() >= settings.replicas);
  std::vector<const Finding*> rest(findings.begin(), findings.end());
  const Accepted* newest = newest_in(findings);
  const Members old = newest ? newest->record.after : Members();
  const auto site_of = [&](ServerId memory) {
    const auto site = std::ranges::find(settings.cell, memory, &Site::memory);
    return site == settings.cell.end() ? Site{memory} : *site;
  };
  Members members;
  std::vector<Site> sites;
  while (members.size() < settings.replicas) {
    const auto best = std::ranges::min_element(rest, {}, [&](const Finding* finding) {
      return std::tuple(!std::ranges::count(old, finding->memory, &Member::memory),
                        !finding->newest, crowding(site_of(finding->memory), sites));
    });
    members.push_back({(*best)->memory, (*best)->info.incarnation});
    sites.push_back(site_of((*best)->memory));
    rest.erase(best);
  }
  return members;
}

Health assess(const Environment& environment, const ProgressTracker& tracker,
              const Members& members, const LogId& log) {
  Health health;
  std::vector<std::string> troubles;
  for (const Member& member : members) {
    health.memories.push_back(member.memory);
    std::string_view trouble = ailment(environment, tracker, member);
    if (trouble.empty()) {
      health.voting.push_back(member.memory);
      if (tracker.voter(member)->whole()) {
        health.filled.push_back(member.memory);
        continue;
      }
      trouble = shortfall(environment.last_info(member.memory), *tracker.voter(member));
    }
    troubles.push_back(fmt::format("memory {} {}", member.memory, trouble));
  }
  for (const ReplicaProgress& progress : tracker) {
    if (!progress.scrub || !progress.scrub->waits_for_room()) continue;
    troubles.push_back(
        fmt::format("the copy to memory {} waits for room on its disk: make some, unless its "
                    "archive is catching up",
                    progress.memory));
  }

  health.whole = health.filled;
  std::optional<Position> lost;
  for (const ReplicaProgress& progress : tracker) {
    if (progress.scrub) lost = std::max(lost, progress.scrub->lost());
  }
  if (lost) {
    troubles.push_back(
        fmt::format("{}: no member has the log at byte {}", kSomeHistoryIsLost, *lost));
    // A recovered group starts from what was left, or its memories could never be whole again.
    if (log.forks.empty() || *lost >= log.forks.back().position) health.whole.clear();
  }
  health.trouble = fmt::format("{}", fmt::join(troubles, ", "));
  return health;
}

}  // namespace tenure::consensus
