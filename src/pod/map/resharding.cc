#include "pod/map/resharding.h"

#include <algorithm>

namespace tenure::pod {
namespace {

Result<> check_servers(const PodMap& map, std::span<const ServerId> servers) {
  for (const ServerId id : servers) {
    if (id.value >= map.servers.size()) {
      return fail("there is no server {}: the last is {}", id, map.servers.size() - 1);
    }
    if (!map.stays(id)) return fail("server {} is leaving or removed", id);
  }
  return {};
}

// Candidates are drawn among the first servers, whatever has become of those.
Result<> check_drawn(const Layout& layout, const Reshard& reshard) {
  const PodMap& map = layout.map();
  if (layout.shape().candidates == 0 ||
      !(map.has(Standing::kLeaving) || map.has(Standing::kRemoved))) {
    return {};
  }
  std::vector<bool> has_list(reshard.shards);
  for (const uint32_t shard : reshard.candidates.keys) has_list[shard] = true;
  const auto stays = [&](ServerId id) { return map.stays(id); };
  const uint32_t first = std::max(map.shards, reshard.only_check_from.value_or(0));
  for (uint32_t shard = first; shard < reshard.shards; ++shard) {
    if (has_list[shard] || std::ranges::any_of(layout.candidates().of(shard), stays)) continue;
    return fail(
        "the candidates that are drawn for some new shards, such as {}, are all leaving or "
        "removed. Give others in the same command: `tenure shards --total {} {}-{}=SERVERS`",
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
    if (shard >= total) return fail("there is no shard {}: the last is {}", shard, total - 1);
    const size_t longest = ownership::longest_list(layout.index_of_shard(shard));
    if (lists.at(place).size() > longest) {
      return fail("shard {} can have at most {} candidates", shard, longest);
    }
  }
  return check_servers(map, lists.servers);
}

Result<> add_shards(PodMap& map, const Layout& layout, const Reshard& reshard) {
  if (reshard.shards <= map.shards) return {};
  map.shards = reshard.shards;
  return layout.with(map)
      .and_then([&](const Layout&) { return check_servers(map, reshard.candidates.servers); })
      .and_then([&] { return check_drawn(layout, reshard); });
}

}  // namespace tenure::pod
