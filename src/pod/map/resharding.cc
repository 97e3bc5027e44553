#include "pod/map/resharding.h"

#include <algorithm>

#include "ownership/last_copies.h"
#include "pod/map_records.h"

namespace tenure::pod {
namespace {

Result<> check_servers(const PodMap& map, const ownership::Lists& lists,
                       std::span<const ownership::Life> lives = {}) {
  for (const ServerId id : lists.servers) {
    if (id.value >= map.servers.size()) {
      return fail("there is no server {}: the last is {}", id, map.servers.size() - 1);
    }
  }
  const ownership::Roster roster = roster_of(map);
  for (size_t place = 0; place < lists.size() && !roster.exceptions.empty(); ++place) {
    if (auto fit = check_new_copies(roster, lists.at(place), lives); !fit)
      return fail("for shard {}, {}", lists.keys[place], fit.error());
  }
  return {};
}

// Candidates are drawn among the first servers, whatever has become of those. The groups put others
// in the places of any that are leaving or removed.
Result<> check_drawn(const Layout& layout, const Reshard& reshard) {
  const PodMap& map = layout.map();
  const ownership::Roster roster = roster_of(map);
  if (layout.shape().candidates == 0 || roster.exceptions.empty()) return {};
  std::vector<bool> has_list(reshard.shards);
  for (const uint32_t shard : reshard.candidates.keys) {
    if (shard < reshard.shards) has_list[shard] = true;
  }
  const auto is_in_service = [&](ServerId id) {
    return roster.is_in_service(id) || !map.stays(id);
  };
  // Its old machine may still run, and would take the new shard's writes with it.
  const auto is_being_replaced = [&](ServerId id) {
    return map.awaits_swap(id) && !map.awaits_new_machine(id);
  };
  const uint32_t first = std::max(map.shards, reshard.only_check_from.value_or(0));
  for (uint32_t shard = first; shard < reshard.shards; ++shard) {
    if (has_list[shard]) continue;
    const ownership::Candidates::List drawn = layout.candidates().of(shard);
    if (std::ranges::any_of(drawn, is_in_service) && std::ranges::none_of(drawn, is_being_replaced))
      continue;
    return fail(
        "the candidates that are drawn for some new shards, such as {}, are all drained, or "
        "one is being replaced. Wait for that to end, or give others in the same "
        "command: `tenure shards --total {} {}-{}=SERVERS`",
        shard, reshard.shards, first, reshard.shards - 1);
  }
  return {};
}

}  // namespace

Result<> check_reshard(const Layout& layout, const Reshard& reshard) {
  const PodMap& map = layout.map();
  const ownership::Lists& lists = reshard.candidates;
  if (reshard.shards != 0 && reshard.shards < map.shards) {
    return fail("the pod has {} shards, and none can be taken away", map.shards);
  }
  if (lists.size() > kMaxCallEntries) {
    return fail("a change has at most {} lists; give the rest in another", kMaxCallEntries);
  }
  const uint32_t total = std::max(map.shards, reshard.shards);
  for (size_t place = 0; place < lists.size(); ++place) {
    const uint32_t shard = lists.keys[place];
    if (shard >= total && !reshard.are_others_created)
      return fail("there is no shard {}: the last is {}", shard, total - 1);
    const size_t longest = ownership::most_homes(layout.index_of_shard(shard));
    if (lists.at(place).size() > longest) {
      return fail("shard {} can have at most {} homes", shard, longest);
    }
  }
  return check_servers(map, lists);
}

Result<> check_copies(const PodMap& map, const Reshard& reshard,
                      std::span<const ownership::Life> lives, uint64_t formed_on) {
  for (const ServerId id : map.blank_since(formed_on)) {
    if (map.awaits_swap(id) || std::ranges::count(reshard.candidates.servers, id) == 0) continue;
    return fail(
        "server {} has been given a blank machine since this was asked. Leave it out, or ask anew "
        "once it has good copies",
        id);
  }
  return check_servers(map, reshard.candidates, lives);
}

Result<> add_shards(PodMap& map, const Layout& layout, const Reshard& reshard) {
  if (reshard.shards <= map.shards) return {};
  map.shards = reshard.shards;
  return layout.with(map)
      .and_then([&](const Layout&) { return check_servers(map, reshard.candidates); })
      .and_then([&] { return check_drawn(layout, reshard); });
}

}  // namespace tenure::pod
