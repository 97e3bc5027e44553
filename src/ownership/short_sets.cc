#include "ownership/short_sets.h"

#include <algorithm>

#include "ownership/table.h"

namespace tenure::ownership {

ShortSets find_short_sets(const Table& table, std::span<const Life> lives,
                          std::span<const ServerId> in_maintenance) {
  const CandidateStore& chosen = table.chosen();
  const auto may_live = [&](ServerId id) { return life_of(lives, id) != Life::kDead; };
  const auto is_expected_back = [&](ServerId id) {
    return std::ranges::binary_search(in_maintenance, id);
  };
  const auto stays = std::bind_front(&Roster::stays, &table.roster());
  const bool may_draws_be_short =
      table.draw().candidates.count() > 0 && std::ranges::count(lives, Life::kDead) > 0;
  const uint32_t end = may_draws_be_short ? table.size() : std::min(table.size(), chosen.size());
  ShortSets found;
  std::vector<uint32_t> absences(lives.size());
  for (uint32_t index = 0; index < end; ++index) {
    const Candidates::List servers = table.candidates_of(index);
    const size_t copies = std::ranges::count_if(servers, may_live);
    // A copy that was added has taken the place of one whose server has since been given up.
    const size_t expected =
        servers.size() + std::ranges::count_if(chosen.dropped_from(index), stays);
    const size_t full_size = std::max(expected, chosen.first_full_size_of(index));
    if (servers.empty() || copies >= full_size) continue;
    const size_t copies_after_maintenance =
        std::ranges::count_if(servers,
                              [&](ServerId id) { return may_live(id) || is_expected_back(id); }) +
        std::ranges::count_if(chosen.dropped_from(index), is_expected_back);
    found.unplanned += copies_after_maintenance < full_size;
    found.all.add({1, table.draw().shard_of(index)});
    found.with_one_copy += copies <= 1;
    for (const ServerId id : chosen.dropped_from(index)) {
      if (id.value < absences.size()) ++absences[id.value];
    }
  }
  for (ServerId id; id.value < absences.size(); ++id) {
    if (absences[id.value] > 0) found.absentees.push_back({id, absences[id.value]});
  }
  return found;
}

}  // namespace tenure::ownership
