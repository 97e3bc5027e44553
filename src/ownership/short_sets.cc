#include "ownership/short_sets.h"

#include <algorithm>

#include "ownership/table.h"

namespace tenure::ownership {
namespace {

size_t live_copies_among(std::span<const ServerId> servers, std::span<const Life> lives) {
  return std::ranges::count_if(servers,
                               [&](ServerId id) { return life_of(lives, id) != Life::kDead; });
}

// Nobody has said how many copies a shard without homes should have, but its members should live,
// and be as many as the pod needs. An empty set stands for every server.
size_t copies_wanted(size_t homes, size_t members, size_t min_copies) {
  return homes > 0 || members == 0 ? homes : std::max(members, min_copies);
}

}  // namespace

bool is_short(const Table& table, uint32_t index, std::span<const Life> lives,
              uint32_t min_copies) {
  // A status asks this of every shard, and most sets are full. That shows without copying a list.
  const std::span chosen = table.chosen().servers_of(index);
  if (table.homes().is_drawn(index) &&
      live_copies_among(chosen, lives) >=
          copies_wanted(table.draw().candidates.count(), chosen.size(), min_copies)) {
    return false;
  }
  const Candidates::List members = table.candidates_of(index);
  return !members.empty() &&
         live_copies_among(members, lives) <
             copies_wanted(table.homes_of(index).size(), members.size(), min_copies);
}

ShortSets find_short_sets(const Table& table, std::span<const Life> lives, uint32_t min_copies,
                          std::span<const ServerId> in_maintenance) {
  const auto is_expected_back = [&](ServerId id) {
    return std::ranges::binary_search(in_maintenance, id);
  };
  const bool may_draws_be_short =
      table.draw().candidates.count() > 0 && std::ranges::count(lives, Life::kDead) > 0;
  const uint32_t last_chosen = std::max(table.chosen().size(), table.homes().size());
  const uint32_t end = may_draws_be_short ? table.size() : std::min(table.size(), last_chosen);
  ShortSets found;
  std::vector<uint32_t> absences(lives.size());
  for (uint32_t index = 0; index < end; ++index) {
    if (!is_short(table, index, lives, min_copies)) continue;
    const Candidates::List members = table.candidates_of(index);
    const ServerList homes = table.homes_of(index);
    size_t copies_after_maintenance = std::ranges::count_if(members, [&](ServerId id) {
      return life_of(lives, id) != Life::kDead || is_expected_back(id);
    });
    for (const ServerId id : homes) {
      if (std::ranges::count(members, id) > 0) continue;
      copies_after_maintenance += size_t{is_expected_back(id)};
      if (id.value < absences.size()) ++absences[id.value];
    }
    found.unplanned +=
        copies_after_maintenance < copies_wanted(homes.size(), members.size(), min_copies);
    found.all.add({1, table.draw().shard_of(index)});
    found.with_one_copy += live_copies_among(members, lives) <= 1;
  }
  for (ServerId id; id.value < absences.size(); ++id) {
    if (absences[id.value] > 0) found.absentees.push_back({id, absences[id.value]});
  }
  return found;
}

}  // namespace tenure::ownership
