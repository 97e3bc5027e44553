#include "ownership/last_copies.h"

#include <algorithm>

namespace tenure::ownership {

LastCopies find_last_copies(const Table& table, std::span<const Life> lives,
                            std::span<const ServerId> going) {
  LastCopies found;
  if (going.empty()) return found;
  std::vector<uint8_t> is_going(kMaxServers);
  for (const ServerId id : going) {
    if (id.value < kMaxServers) is_going[id.value] = true;
  }
  const auto goes = [&](ServerId id) { return id.value < kMaxServers && is_going[id.value]; };
  const auto stays = [&](ServerId id) { return !goes(id) && table.roster().stays(id); };
  // A server that is down may be gone for good, and one that is doubtful may be down.
  const auto life = [&](ServerId id) {
    return stays(id) ? life_of(lives, static_cast<int32_t>(id.value)) : Life::kDead;
  };
  const auto is_dead = [](Life any) { return any == Life::kDead; };
  for (uint32_t index = 0; index < table.values().size() && !found.stranded; ++index) {
    const bool has_set = table.chosen().has_set(index);
    // The records that were lost may have left any server with the only copy, in this set or not.
    if (table.is_in_doubt(index) && (has_set || table.withholds_all())) {
      found.stranded = index;
      continue;
    }
    const Candidates::List servers = table.candidates_of(index);
    if (std::ranges::none_of(servers, goes)) continue;
    if (!has_set) {
      if (!found.without_candidates && std::ranges::none_of(servers, stays))
        found.without_candidates = index;
    } else if (std::ranges::all_of(servers, is_dead, life)) {
      found.stranded = index;
    } else if (std::ranges::none_of(servers, is_sure, life)) {
      found.unsure = index;
    }
  }
  return found;
}

Evictions find_evictions(const Table& table, ServerId server) {
  Evictions found;
  const auto names_it = [&](Value value) { return ServerId(value.primary) == server; };
  for (uint32_t index = 0; index < table.chosen().size() && !found.promised; ++index) {
    if (!table.would_evict(index, server)) continue;
    found.any = true;
    if (std::ranges::any_of(table.values_ahead(index), names_it)) found.promised = index;
  }
  return found;
}

}  // namespace tenure::ownership
