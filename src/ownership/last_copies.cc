#include "ownership/last_copies.h"

#include <algorithm>
#include <map>

#include "ownership/table.h"

namespace tenure::ownership {
namespace {

constexpr size_t kMostEvictionsInRecord = 1 << 16;

// Any server will do for such a shard, and one has it.
bool goes_anywhere(const Table& table, uint32_t index, std::span<const ServerId> copies) {
  return copies.empty() && table.in_force(index).value.primary != kNoPrimary;
}

// The worst life among the `needed` best of these copies.
Life worst_of_best(std::span<const ServerId> copies, size_t needed, std::span<const Life> lives) {
  absl::InlinedVector<Life, kMaxCandidates> sorted;
  for (const ServerId id : copies) sorted.push_back(life_of(lives, id));
  std::ranges::sort(sorted);
  return needed - 1 < sorted.size() ? sorted[needed - 1] : Life::kDead;
}

// Empty if those that count lie in several zones, or if none counts.
std::optional<ZoneId> only_zone_of(std::span<const ServerId> servers, const Labels& labels,
                                   auto counts) {
  std::optional<ZoneId> zone;
  for (const ServerId id : servers) {
    if (!counts(id)) continue;
    if (zone && zone != labels.of(id).zone) return std::nullopt;
    zone = labels.of(id).zone;
  }
  return zone;
}

}  // namespace

Tally LastCopies::unserved() const {
  Tally both = stranded;
  both.add(unsure);
  return both;
}

std::optional<uint32_t> LastCopies::at_risk() const {
  return unserved().count > 0 ? unserved().first : in_doubt;
}

LastCopies find_last_copies(const Table& table, std::span<const Life> lives,
                            std::span<const ServerId> going, uint32_t min_copies) {
  LastCopies found;
  if (going.empty()) return found;
  std::vector<uint8_t> is_going(kMaxServers);
  std::vector<Life> left(lives.begin(), lives.end());
  left.resize(kMaxServers, Life::kDead);
  for (const ServerId id : going) {
    if (id.value >= kMaxServers) continue;
    is_going[id.value] = true;
    left[id.value] = Life::kDead;
  }
  const auto goes = [&](ServerId id) { return id.value < kMaxServers && is_going[id.value]; };
  const Life best_of_all = std::ranges::min(left);
  for (uint32_t index = 0; index < table.size(); ++index) {
    const uint32_t shard = table.draw().shard_of(index);
    if (!found.in_doubt && table.is_in_doubt(index) &&
        (table.withholds_all() || table.chosen().has_set(index))) {
      found.in_doubt = shard;
    }
    const Candidates::List copies = table.candidates_of(index);
    if (!goes_anywhere(table, index, copies) && std::ranges::none_of(copies, goes)) continue;
    const size_t full_size = std::max(copies.size(), table.homes_of(index).size());
    const Life worst = copies.empty()
                           ? best_of_all
                           : worst_of_best(copies, std::min<size_t>(min_copies, full_size), left);
    if (!is_sure(worst)) (worst == Life::kDead ? found.stranded : found.unsure).add({1, shard});
  }
  table.for_each_at_once(Epoch(UINT64_MAX), [&](Epoch, uint32_t index, Value value) {
    if (!goes(ServerId(value.primary))) return;
    found.promised = table.draw().shard_of(index);
    if (table.candidates_of(index).size() > 1) found.promised_copy = found.promised;
  });
  return found;
}

Tally find_thin_sets(const Table& table, std::span<const ServerId> going, uint32_t needed) {
  Tally found;
  const auto goes = [&](ServerId id) { return std::ranges::count(going, id) > 0; };
  for (uint32_t index = 0; needed > 0 && index < table.size(); ++index) {
    const Candidates::List set = table.candidates_of(index);
    if (set.empty() || set.size() - std::ranges::count_if(set, goes) >= needed) continue;
    // Only a daemon or a primary drops a server whose disk has acknowledged writes.
    if (set.size() < table.homes_of(index).size() &&
        (table.has_had_daemon() || table.is_primarys(index)))
      found.add({1, table.draw().shard_of(index)});
  }
  return found;
}

std::vector<ZoneTally> find_last_zones(const Table& table, std::span<const Life> lives,
                                       const Labels& labels) {
  const auto counts = [&](ServerId id) { return life_of(lives, id) != Life::kDead; };
  std::vector<ServerId> all;
  for (ServerId id; id.value < lives.size(); ++id) all.push_back(id);
  const std::optional<ZoneId> zone_of_all = only_zone_of(all, labels, counts);
  std::map<ZoneId, Tally> by_zone;
  for (uint32_t index = 0; index < table.size(); ++index) {
    const Candidates::List copies = table.candidates_of(index);
    const std::optional<ZoneId> zone =
        goes_anywhere(table, index, copies) ? zone_of_all : only_zone_of(copies, labels, counts);
    if (zone) by_zone[*zone].add({1, table.draw().shard_of(index)});
  }
  std::vector<ZoneTally> found;
  found.reserve(by_zone.size());
  for (const auto& [zone, shards] : by_zone) found.push_back({zone, shards});
  return found;
}

Tally find_merged_zones(const Table& table, const Labels& before, const Labels& after) {
  const auto stays = [&](ServerId id) { return table.roster().stays(id); };
  Tally merged;
  for (uint32_t index = 0; index < table.size(); ++index) {
    const Candidates::List copies = table.candidates_of(index);
    if (only_zone_of(copies, after, stays) && !only_zone_of(copies, before, stays))
      merged.add({1, table.draw().shard_of(index)});
  }
  return merged;
}

bool is_only_copy(ServerId server, std::span<const ServerId> candidates, IsRemoved is_removed) {
  return std::ranges::count(candidates, server) > 0 &&
         std::ranges::all_of(candidates,
                             [&](ServerId id) { return id == server || is_removed(id); });
}

// A copy that is leaving is enough to keep, and then holds its removal up.
Evictions find_evictions(const Table& table, ServerId server) {
  Evictions found{server, {}, Evictions::Kind::kLeave};
  const auto is_removed = [&](ServerId id) { return table.roster().is_removed(id); };
  for (uint32_t index = 0; index < table.size() && found.indexes.size() < kMostEvictionsInRecord;
       ++index) {
    const Candidates::List copies = table.candidates_of(index);
    if (std::ranges::count(copies, server) > 0 && !is_only_copy(server, copies, is_removed))
      found.indexes.push_back(index);
  }
  return found;
}

std::set<ServerId> find_named_outsiders(const Table& table) {
  std::set<ServerId> outsiders;
  const auto look_at = [&](Epoch, uint32_t index, Value value) {
    if (value.primary != kNoPrimary && !table.allows({index, value}))
      outsiders.emplace(value.primary);
  };
  table.for_each_early(Epoch(UINT64_MAX), look_at);
  for (uint32_t index = 0; table.may_name_outsiders() && index < table.size(); ++index)
    look_at(table.settled(), index, table.values()[index]);
  return outsiders;
}

bool vouches_for(ServerId server, std::span<const ServerId> before, std::span<const ServerId> after,
                 IsRemoved is_removed) {
  if (std::ranges::count(after, server) == 0) return false;
  return std::ranges::count(before, server) == 0 ||
         (is_only_copy(server, before, is_removed) && !is_only_copy(server, after, is_removed));
}

std::optional<ServerId> drained_last_copy(const Roster& roster, std::span<const ServerId> servers,
                                          std::span<const Life> lives) {
  std::optional<ServerId> drained;
  for (const ServerId id : servers) {
    if (!roster.is_in_service(id)) {
      drained = drained.value_or(id);
    } else if (lives.empty() || life_of(lives, id) != Life::kDead) {
      return std::nullopt;
    }
  }
  return drained;
}

Result<> check_new_copies(const Roster& roster, std::span<const ServerId> servers,
                          std::span<const Life> lives) {
  for (const ServerId id : servers) {
    if (!roster.stays(id))
      return fail("server {} is leaving or removed. Name other candidates", id);
    if (!roster.of(id).awaits_swap) continue;
    return fail(
        "server {} is being replaced, and its blank machine would pass for a copy. Name other "
        "candidates, or wait until that machine has started",
        id);
  }
  const std::optional<ServerId> drained = drained_last_copy(roster, servers, lives);
  if (!drained) return {};
  return fail(
      "every candidate is drained or down, and may be stopped at any moment. Name one that "
      "serves, or undrain server {}",
      *drained);
}

}  // namespace tenure::ownership
