#include <algorithm>
#include <map>
#include <utility>

#include "server/diagnosis/checks.h"
#include "server/diagnosis/wording.h"

namespace tenure {
namespace {

using Group = v1::StatusResponse::Group;
using Server = v1::StatusResponse::Server;
using Severity = Finding::Severity;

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
      "Let its primary take it over and add another copy, or call the removal off with `tenure "
      "server undrain`. If the disk is lost, `tenure server remove --disk-is-lost` lists what is "
      "at stake.");
}

}  // namespace

uint64_t count_unfilled_shards(const v1::StatusResponse& status) {
  uint64_t count = 0;
  for (const Group& group : status.groups()) count += group.copy_moves().unfilled_shards();
  return count;
}

std::optional<Finding> find_removal_held_by_copies(const v1::StatusResponse& status) {
  const auto is_down = [&](uint32_t id) {
    return std::cmp_less(id, status.servers_size()) && !status.servers(id).process_up();
  };
  // A shard that waits for a server which is down is the one to name.
  const auto urgency = [&](const Group& group) {
    const auto& moves = group.copy_moves();
    return std::tuple(moves.unfilled_shards() > 0, moves.has_unfilled_home(),
                      is_down(moves.unfilled_home()));
  };
  const uint64_t count = count_unfilled_shards(status);
  if (count == 0) return std::nullopt;
  const auto& moves = std::ranges::max_element(status.groups(), {}, urgency)->copy_moves();
  const uint32_t shard = moves.unfilled_shard();
  const uint32_t home = moves.unfilled_home();
  const std::string leaving = ranges(servers_where(
      status, [](const Server& server) { return server.standing() == v1::STANDING_LEAVING; }));
  std::string way_on = fmt::format(
      "Shard {0} has no new home yet. Undrain its other servers. If too few servers stay, give it "
      "fewer with `tenure shards {0}=SERVERS`.",
      shard);
  const auto doubting = std::ranges::find_if(status.groups(), &Group::has_withheld_shard);
  if (doubting != status.groups().end()) {
    way_on = fmt::format(
        "Shard {} is in doubt since a recovery, so nobody fills its homes. Start its storage "
        "daemons, and read it, since a daemon that has no copy of it does not know of it. Their "
        "logs then say what it waits for. If all its members are leaving, call the removal off "
        "until it serves again.",
        doubting->withheld_shard());
  } else if (moves.has_unfilled_home() && is_down(home)) {
    way_on = fmt::format("Shard {} needs server {}, which is down: start it, or remove it too.",
                         shard, home);
  } else if (moves.has_unfilled_home() && std::cmp_less(home, status.servers_size()) &&
             status.servers(home).standing() == v1::STANDING_DRAINED) {
    way_on = fmt::format("Shard {} needs server {}, which is drained: undrain it.", shard, home);
  } else if (moves.has_unfilled_home()) {
    way_on = fmt::format(
        "The storage daemon of shard {}'s primary has yet to fill server {} and add it to the set. "
        "If no daemon does that, start one that follows the homes.",
        shard, home);
  }
  return Finding{Severity::kWarning,
                 fmt::format("the removal waits for new copies of {} shards", count),
                 fmt::format("{0} `tenure server remove {1} --force` goes on with fewer copies, "
                             "but never with none, and "
                             "`tenure server undrain {1}` calls the removal off.",
                             way_on, leaving)};
}

std::optional<Finding> find_removal_held_by_history(const v1::StatusResponse& status) {
  for (const Group& group : status.groups()) {
    if (group.holds_removal_of().empty()) continue;
    const std::vector<uint32_t> out = servers_where(status, [&](const Server& server) {
      return (server.standing() == v1::STANDING_DRAINED || server.awaits_swap()) &&
             std::ranges::count(group.filled(), server.id()) > 0;
    });
    if (out.empty() || 2 * (group.filled_size() - std::ssize(out)) > group.memories_size())
      continue;
    return Finding{
        Severity::kWarning,
        fmt::format("the removal waits, since group {} has too few whole memories in service",
                    group.id()),
        fmt::format("Finish the maintenance of {}, and then `tenure server undrain {}`.",
                    name_all("server", out), ranges(out))};
  }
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
    if (group.holds_removal_of().empty()) continue;
    const std::vector<uint32_t> unread(group.holds_removal_of().begin(),
                                       group.holds_removal_of().end());
    if (group.led() && group.filled().empty()) {
      return Finding{Severity::kWarning,
                     fmt::format("{}: the removal waits, since group {} has no whole memory",
                                 name_all("server", unread), group.id()),
                     "It goes on once one is whole. Bring back any archive that is away."};
    }
    if (is_copying) continue;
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

void look_at_changes(std::vector<Finding>& findings, const v1::StatusResponse& status) {
  if (const auto held = find_removal_held_by_history(status)) findings.push_back(*held);
  if (const auto held = find_removal_held_by_copies(status)) findings.push_back(*held);
  look_at_moves(findings, status);
  look_at_removals(findings, status);
}

}  // namespace tenure
