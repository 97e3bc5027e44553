#include "ownership/short_sets.h"

#include <algorithm>

#include "ownership/table.h"

namespace tenure::ownership {

Tally find_unserved(const Table& table, std::span<const Life> lives,
                    std::span<const ServerId> stopping, std::span<const ServerId> out_of_service) {
  Tally unserved;
  if (stopping.empty()) return unserved;
  // A shard fares as well as the best of its candidates.
  enum class Fate : uint8_t { kIsAway, kStops, kServes };
  std::vector<Fate> fates(kMaxServers);
  const auto mark = [&](std::span<const ServerId> servers, Fate fate) {
    for (const ServerId id : servers) {
      if (id.value < fates.size()) fates[id.value] = fate;
    }
  };
  for (size_t id = 0; id < lives.size(); ++id) {
    if (lives[id] == Life::kAlive) fates[id] = Fate::kServes;
  }
  mark(out_of_service, Fate::kIsAway);
  mark(stopping, Fate::kStops);

  const Fate best_of_all = std::ranges::max(fates);
  for (uint32_t index = 0; index < table.size(); ++index) {
    const Candidates::List candidates = table.candidates_of(index);
    const bool goes_anywhere =
        candidates.empty() && table.in_force(index).value.primary != kNoPrimary;
    Fate best = goes_anywhere ? best_of_all : Fate::kIsAway;
    for (const ServerId id : candidates) {
      if (id.value < fates.size()) best = std::max(best, fates[id.value]);
    }
    if (best == Fate::kStops) unserved.add({1, table.draw().shard_of(index)});
  }
  return unserved;
}

ShortSets find_short_sets(const Table& table, std::span<const Life> lives) {
  const CandidateStore& chosen = table.chosen();
  const auto may_live = [&](ServerId id) {
    return life_of(lives, static_cast<int32_t>(id.value)) != Life::kDead;
  };
  ShortSets found;
  std::vector<uint32_t> absences(lives.size());
  for (uint32_t index = 0; index < chosen.size(); ++index) {
    if (chosen.source_of(index) != CandidateStore::Source::kSet) continue;
    const std::span<const ServerId> servers = chosen.servers_of(index);
    const size_t copies = std::ranges::count_if(servers, may_live);
    if (servers.empty() || copies >= chosen.full_size_of(index)) continue;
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
