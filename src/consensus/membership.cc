#include "consensus/membership.h"

#include <fmt/format.h>

#include "base/check.h"

namespace tenure::consensus {
namespace {

// How many of the members, `ignored` apart, stand in this memory's cell and in its rack.
using Crowd = std::pair<int, int>;
Crowd crowding(const Settings& settings, const Members& members, ServerId memory,
               std::optional<ServerId> ignored) {
  const auto site = std::ranges::find(settings.cell, memory, &Site::memory);
  Crowd crowd;
  if (site == settings.cell.end()) return crowd;
  for (const Site& other : settings.cell) {
    if (other.memory == ignored || !std::ranges::count(members, other.memory, &Member::memory))
      continue;
    crowd.first += site->cell && other.cell == site->cell;
    crowd.second += other.rack == site->rack;
  }
  return crowd;
}

// Whether what it lacks of the log would have to stay on a disk that is too small for that.
bool is_too_small(const Environment& environment, const ProgressTracker& tracker, ServerId spare) {
  const memory::HostInfo& info = environment.last_info(spare);
  const memory::DiskState& disk = info.disk;
  if (disk.archive == memory::ArchiveState::kWorking) return false;
  // Then a copy waits, even one that would just fit, and nothing will make room for it.
  if (info.short_of_room) return true;
  if (disk.free_bytes == 0) return false;
  if (const Replica* replica = tracker.replica_of(spare)) {
    return disk.free_bytes < replica->gap().size();
  }
  return std::ranges::any_of(tracker, [&](const ReplicaProgress& other) {
    return other.replica && other.replica->accepted() > Position(disk.free_bytes);
  });
}

std::optional<ServerId> best_spare(const Environment& environment, const ProgressTracker& tracker,
                                   const Members& members, ServerId leaving,
                                   bool may_be_leaving = false) {
  const Settings& settings = environment.settings();
  const auto drawbacks = [&](ServerId spare) {
    return std::pair(is_too_small(environment, tracker, spare),
                     crowding(settings, members, spare, leaving));
  };
  std::optional<ServerId> best;
  // Each group starts looking elsewhere, so that they do not all pick the same memory.
  for (size_t i = 0; i < settings.cell.size(); ++i) {
    const auto [spare, rack, leaving_too, cell] =
        settings.cell[(settings.group.value + i) % settings.cell.size()];
    if ((leaving_too && !may_be_leaving) || std::ranges::count(members, spare, &Member::memory) ||
        is_absent(environment, spare)) {
      continue;
    }
    if (!best || drawbacks(spare) < drawbacks(*best)) best = spare;
  }
  return best;
}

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

std::optional<Move> plan_move(const Environment& environment, const ProgressTracker& tracker,
                              const Members& members) {
  const Settings& settings = environment.settings();
  const std::vector<ServerId> overdue = tracker.gone();
  const auto is_leaving = [&](const Member& member) {
    const auto site = std::ranges::find(settings.cell, member.memory, &Site::memory);
    return site == settings.cell.end() || site->leaving;
  };
  // A vote comes first, and is better on a memory that is leaving than nowhere. But a group that
  // has left all of those may have been taken at its word, and never goes back.
  for (const Member& member : members) {
    if (!std::ranges::count(overdue, member.memory)) continue;
    auto to = best_spare(environment, tracker, members, member.memory);
    if (!to)
      to = best_spare(environment, tracker, members, member.memory,
                      std::ranges::any_of(members, is_leaving));
    if (to) return Move{member.memory, *to};
  }
  std::optional<Move> for_spread;
  for (const Member& member : members) {
    const ServerId from = member.memory;
    const bool gone = !tracker.find(from) || is_leaving(member);
    const Crowd crowd = crowding(settings, members, from, from);
    if (!gone && crowd == Crowd()) continue;
    const auto to = best_spare(environment, tracker, members, from);
    if (to && gone) return Move{from, *to};
    if (to && crowding(settings, members, *to, from) < crowd &&
        !is_too_small(environment, tracker, *to)) {
      for_spread = Move{from, *to};
    }
  }
  return for_spread;
}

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
  Members members;
  while (members.size() < settings.replicas) {
    const auto best = std::ranges::min_element(rest, {}, [&](const Finding* finding) {
      return std::tuple(!std::ranges::count(old, finding->memory, &Member::memory),
                        !finding->newest, crowding(settings, members, finding->memory, {}));
    });
    members.push_back({(*best)->memory, (*best)->info.incarnation});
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
        fmt::format("some history is lost: no member has the log at byte {}", *lost));
    // A recovered group starts from what was left, or its memories could never be whole again.
    if (log.forks.empty() || *lost >= log.forks.back().position) health.whole.clear();
  }
  health.trouble = fmt::format("{}", fmt::join(troubles, ", "));
  return health;
}

}  // namespace tenure::consensus
