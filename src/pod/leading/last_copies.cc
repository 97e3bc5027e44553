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

void RefusedLists::note(const Context& context, const ChangeSetsRequest& change,
                        const SetAnswers& answers) {
  if (!change.primary) return;
  for (size_t place = 0; place < answers.size(); ++place) {
    const ownership::SetRequest& request = change.requests[place];
    if (answers[place].verdict == ownership::SetVerdict::kRefused &&
        !has_one_that_stays(context.layout, request.servers)) {
      refusals_[request.index] = {request.version, request.servers,
                                  context.now() + context.pace.set_repeat};
    }
  }
}

const ownership::ServerList& RefusedLists::copies_of(const ownership::Table& table, uint32_t index,
                                                     Instant now) const {
  const ownership::CandidateSet& set = table.set_of(index);
  const auto found = refusals_.find(index);
  const bool holds =
      found != refusals_.end() && found->second.version == set.version && now < found->second.until;
  return holds ? found->second.servers : set.servers;
}

void look_for_last_copies(const Layout& layout, const ownership::Table& table,
                          std::span<const Life> lives, const RefusedLists& refused, Instant now,
                          std::vector<ServerId> going, GroupStatus& status) {
  if (going.empty()) going = layout.map().leaving();
  if (going.empty()) return;
  std::ranges::sort(going);
  const auto goes = [&](ServerId id) { return std::ranges::binary_search(going, id); };
  const auto stays = [&](ServerId id) { return !goes(id) && stays_in(layout, id); };
  // One that is down may be gone for good.
  const auto is_other_copy = [&](ServerId id) {
    return stays(id) && id.value < lives.size() && lives[id.value] != Life::kDead;
  };
  for (uint32_t index = 0; index < table.values().size(); ++index) {
    const ownership::CandidateSet& set = table.set_of(index);
    const uint32_t shard = layout.shard_at(status.id, index);
    // In a set that is in doubt, the others may have been dropped.
    const auto is_stranded = [&](const ownership::ServerList& copies) {
      return std::ranges::any_of(copies, goes) &&
             (table.is_in_doubt(index) || std::ranges::none_of(copies, is_other_copy));
    };
    if (!status.stranded &&
        (is_stranded(set.servers) || is_stranded(refused.copies_of(table, index, now)))) {
      status.stranded = shard;
    }
    if (set.version == 0) continue;
    const auto listed = layout.candidates().of(shard);
    if (!listed.empty() && std::ranges::none_of(listed, stays)) status.outranked.push_back(shard);
  }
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
                                                    const ownership::SetRequest& request) {
  // An earlier leader may have made its report by the map that this one lacks.
  if (layout.map().version < table.map_version()) return ownership::SetVerdict::kUnavailable;
  const ownership::ServerList& before = table.set_of(request.index).servers;
  const auto is_gone_and_new = [&](ServerId id) {
    return id.value < layout.servers() && (layout.is_removed(id) || layout.map().awaits_swap(id)) &&
           !std::ranges::count(before, id);
  };
  const auto waiting =
      layout.map().removals_wait ? layout.map().leaving() : std::vector<ServerId>();
  // While the map or this very set holds the removal up, it may shrink to those who are leaving.
  const bool is_held_up =
      !has_one_that_stays(layout, before) ||
      std::ranges::find_first_of(request.servers, waiting) != request.servers.end();
  const bool adds_none = before.empty() || std::ranges::all_of(request.servers, [&](ServerId id) {
                           return std::ranges::count(before, id) > 0;
                         });
  const bool strands_it =
      !has_one_that_stays(layout, request.servers) && !(is_held_up && adds_none);
  if (strands_it || std::ranges::any_of(request.servers, is_gone_and_new)) {
    return ownership::SetVerdict::kRefused;
  }
  return std::nullopt;
}

}  // namespace tenure::pod
