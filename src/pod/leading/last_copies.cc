#include "pod/leading/last_copies.h"

#include <algorithm>

namespace tenure::pod {
namespace {

// One that this map lacks has been added since.
bool stays_in(const Layout& layout, ServerId server) {
  return server.value >= layout.servers() || layout.map().stays(server);
}

bool has_one_that_stays(const Layout& layout, const ownership::ServerList& servers) {
  return servers.empty() ||
         std::ranges::any_of(servers, [&](ServerId id) { return stays_in(layout, id); });
}

}  // namespace

void look_for_last_copies(const Layout& layout, const ownership::Table& table,
                          std::span<const Life> lives, std::optional<uint32_t> held,
                          std::vector<ServerId> going, GroupStatus& status) {
  if (going.empty()) going = layout.map().leaving();
  if (going.empty()) return;
  std::ranges::sort(going);
  const auto goes = [&](ServerId id) { return std::ranges::binary_search(going, id); };
  const auto stays = [&](ServerId id) { return !goes(id) && stays_in(layout, id); };
  // One that is down may be gone for good, and one that is doubtful may be down.
  const auto life = [&](ServerId id) {
    return stays(id) && id.value < lives.size() ? lives[id.value] : Life::kDead;
  };
  const auto is_dead = [](Life any) { return any == Life::kDead; };
  std::optional<uint32_t> unsure;
  if (held && std::ranges::any_of(layout.map().leaving(), goes))
    status.stranded = layout.shard_at(status.id, *held);
  for (uint32_t index = 0; index < table.values().size(); ++index) {
    const ownership::CandidateSet& set = table.set_of(index);
    const uint32_t shard = layout.shard_at(status.id, index);
    if (!status.stranded && std::ranges::any_of(set.servers, goes)) {
      // In a set that is in doubt, the others may have been dropped.
      if (table.is_in_doubt(index) || std::ranges::all_of(set.servers, is_dead, life)) {
        status.stranded = shard;
      } else if (std::ranges::none_of(set.servers, ownership::is_sure, life)) {
        unsure = shard;
      }
    }
    if (set.version == 0) continue;
    const auto listed = layout.candidates().of(shard);
    if (!listed.empty() && std::ranges::none_of(listed, stays)) status.outranked.push_back(shard);
  }
  status.awaits_news_of_copy = !status.stranded && unsure;
  if (status.awaits_news_of_copy) status.stranded = unsure;
}

std::vector<ShrunkSet> sets_without(const Layout& layout, GroupId group,
                                    const ownership::Table& table,
                                    std::span<const ServerId> going) {
  std::vector<ShrunkSet> sets;
  for (uint32_t index = 0; index < table.values().size(); ++index) {
    const ownership::CandidateSet& set = table.set_of(index);
    ownership::ServerList others;
    for (const ServerId id : set.servers) {
      if (!std::ranges::count(going, id)) others.push_back(id);
    }
    if (others.size() < set.servers.size() && !table.is_in_doubt(index) &&
        std::ranges::any_of(others, [&](ServerId id) { return stays_in(layout, id); })) {
      sets.push_back({layout.shard_at(group, index), set.version, std::move(others)});
    }
  }
  return sets;
}

std::optional<Listing> highest_listed(const Layout& layout, GroupId group,
                                      const ownership::Table& table) {
  std::optional<Listing> highest;
  for (uint32_t index = 0; index < table.values().size(); ++index) {
    for (const ServerId id : table.set_of(index).servers) {
      if (!highest || id > highest->server) highest = {id, layout.shard_at(group, index)};
    }
  }
  return highest;
}

std::optional<ownership::SetVerdict> verdict_by_map(const Layout& layout,
                                                    const ownership::Table& table,
                                                    std::optional<ServerId> primary,
                                                    const ownership::SetRequest& request) {
  using enum ownership::SetVerdict;
  const PodMap& map = layout.map();
  // An earlier leader may have made its report by the map that this one lacks.
  if (map.version < table.map_version()) return kUnavailable;
  const ownership::ServerList& before = table.set_of(request.index).servers;
  const auto is_new = [&](ServerId id) { return !std::ranges::count(before, id); };
  const auto is_removed = [&](ServerId id) { return layout.is_removed(id); };
  const auto is_gone_and_new = [&](ServerId id) {
    return id.value < layout.servers() && (is_removed(id) || map.awaits_swap(id)) && is_new(id);
  };
  if (std::ranges::any_of(request.servers, is_gone_and_new)) return kRefused;
  if (has_one_that_stays(layout, request.servers)) return std::nullopt;
  const auto are_all_removed = [&](const auto& set) {
    return std::ranges::all_of(set, is_removed);
  };
  if (are_all_removed(request.servers) && !are_all_removed(before)) return kRefused;
  // Such a set holds the removal up already, so it may shrink.
  if (!has_one_that_stays(layout, before) && std::ranges::none_of(request.servers, is_new)) {
    return std::nullopt;
  }
  if (!primary || are_all_removed(request.servers)) return kRefused;
  return map.removal_ends ? std::optional(kUnavailable) : std::nullopt;
}

std::optional<uint32_t> awaits_removal(const Layout& layout, const ownership::Table& table,
                                       const ChangeSetsRequest& change) {
  if (!layout.map().removal_ends || layout.map().version < table.map_version()) return std::nullopt;
  for (size_t place = 0; place < change.requests.size(); ++place) {
    const ownership::SetRequest& request = change.requests[place];
    if (!verdict_on(table, change.primary, request, change.known_loss(place)) &&
        verdict_by_map(layout, table, change.primary, request) ==
            ownership::SetVerdict::kUnavailable) {
      return request.index;
    }
  }
  return std::nullopt;
}

}  // namespace tenure::pod
