#include "pod/map/sparing.h"

#include <algorithm>

#include "pod/map/changes.h"
#include "pod/map/goals.h"
#include "pod/map/sparing_logs.h"
#include "pod/map/sparing_stops.h"
#include "pod/map_records.h"

namespace tenure::pod {
namespace {

// Such a group could not take the server out of its sets, while all the others would.
Result<> check_evictions(const Layout& layout, const Withdrawal& taken, const PodStatus& status) {
  if (taken.kind != Withdrawal::Kind::kReplacement || !layout.shape().keeps_sets) return {};
  for (const GroupStatus& group : status.groups) {
    if (!group.last_copies.promised_copy) continue;
    return fail(
        "a value that was decided at once gives it shard {} in a coming epoch. Drain it, and try "
        "again",
        *group.last_copies.promised_copy);
  }
  return {};
}

// A checked drain has counted on every server that was up, unless that had such a drain itself.
Result<> check_not_counted_on(const PodMap& map, const Withdrawal& taken, const PodStatus& status) {
  const auto drain = std::ranges::find_if(
      map.drains, [&](const PodMap::Drain& any) { return map.has_checked_drain(any.server); });
  if (drain == map.drains.end()) return {};
  for (const ServerId id : taken.servers) {
    const bool is_up = id.value < status.servers.size() &&
                       (status.servers[id.value].process_up || works(id, status));
    if (!is_up || map.standing_of(id) > Standing::kDrained || map.has_checked_drain(id) ||
        map.awaits_swap(id)) {
      continue;
    }
    return fail(
        "server {0} is drained, and whoever stops it may count on server {1}. First run `tenure "
        "server drain {1}`, which checks that the pod can spare both, or undrain server {0}",
        drain->server, id);
  }
  return {};
}

Result<> check_zones(const Layout& layout, const PodMap& after, const Withdrawal& taken,
                     const PodStatus& status) {
  if (const std::vector<GroupId> exposed = groups_newly_exposed(layout, after); !exposed.empty()) {
    return fail(
        "cell {} would have too few zones, so group {} would have most of its memories in one "
        "zone. "
        "{}. With --force, the loss of that zone will stop the group",
        after.groups[exposed.front().value].goal, exposed.front(),
        taken.servers.empty()
            ? "`tenure server list` shows each server's cell"
            : "No cell with enough zones has room and working memories for it. Use `tenure server "
              "replace`, or add servers first");
  }
  ownership::Tally merged;
  for (const GroupStatus& group : status.groups) {
    if (!group.led) {
      return fail(
          "group {} cannot say where its shards' copies would lie: {}. `tenure doctor` says how to "
          "resume it, and --force does without its answer",
          group.id, group.trouble);
    }
    merged.add(group.merged_zones);
  }
  if (merged.count == 0) return {};
  return fail(
      "{} would have every copy in one zone, whose loss would stop it. If you mean that, add "
      "--force",
      name_shards(merged));
}

// Groups are shared out only once, when the newcomers have joined.
Result<> check_moves(const Layout& layout, const PodMap& after, const PodStatus& status) {
  if (!after.has(Standing::kDrained)) return {};
  return layout.with(after).and_then([&](const Layout& grown) -> Result<> {
    const std::optional<ServerId> drained = drained_in_way_of_sharing(grown, status);
    if (!drained) return {};
    return fail(
        "groups would move to cell {0}, and could lose their majority there when the drained "
        "servers "
        "are stopped. First undrain server {1}",
        grown.cell_of(*drained), *drained);
  });
}

}  // namespace

Withdrawal withdrawal_in(const Change& change) {
  using enum Withdrawal::Kind;
  using ownership::Keep;
  if (const auto* remove = std::get_if<Remove>(&change)) {
    const bool is_lost = remove->are_disks_lost;
    return {remove->servers,          kRemoval, true,
            remove->force || is_lost, true,     is_lost ? Keep::kNone : Keep::kOne};
  }
  if (const auto* replace = std::get_if<Replace>(&change)) {
    const bool is_lost = replace->is_disk_lost;
    return {{replace->server},
            kReplacement,
            true,
            replace->force || is_lost,
            !replace->keeps_data,
            is_lost          ? Keep::kNone
            : replace->force ? Keep::kOne
                             : Keep::kSpare};
  }
  if (const auto* relabel = std::get_if<Relabel>(&change)) return {.force = relabel->force};
  const auto* drain = std::get_if<Drain>(&change);
  if (!drain || drain->check == Drain::Check::kNone) return {};
  return {drain->servers, kStop, drain->keep == 0ns};
}

std::vector<ServerId> out_of_service(const PodMap& map) {
  const ownership::Roster roster = roster_of(map);
  std::vector<ServerId> servers;
  for (ServerId id; id.value < map.servers.size(); ++id) {
    if (!roster.is_in_service(id)) servers.push_back(id);
  }
  return servers;
}

Result<> check_spared(const Layout& layout, const PodMap& after, const Change& change,
                      const PodStatus& status) {
  const Withdrawal taken = withdrawal_in(change);
  const PodMap& map = layout.map();
  const bool is_for_good = taken.kind != Withdrawal::Kind::kStop;
  const bool adds = after.servers.size() > map.servers.size();
  const bool changes_zones = !adds && (after.labels != map.labels || after.servers != map.servers);
  Result<> spared = check_swaps(layout, taken, status);
  if (spared) spared = check_groups(layout, change, status);
  if (spared && is_for_good) spared = check_not_counted_on(map, taken, status);
  if (spared && taken.gives_up_copies) spared = check_copies_spared(layout, taken, status);
  if (spared && taken.gives_up_copies) spared = check_evictions(layout, taken, status);
  if (spared && !taken.force && stops_servers(map, change, status))
    spared = check_stop(layout, taken, status);
  if (spared && changes_zones && !taken.force) spared = check_zones(layout, after, taken, status);
  if (spared && adds) spared = check_moves(layout, after, status);
  return spared;
}

}  // namespace tenure::pod
