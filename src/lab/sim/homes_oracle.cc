#include "lab/sim/homes_oracle.h"

#include <algorithm>

namespace tenure::sim {
namespace {

HomesOracle::List after_all(std::span<const ownership::Succession> successions,
                            HomesOracle::List homes) {
  for (const auto [from, to] : successions) std::ranges::replace(homes, from, to);
  HomesOracle::List distinct;
  for (const ServerId id : homes) {
    if (std::ranges::count(distinct, id) == 0) distinct.push_back(id);
  }
  return distinct;
}

}  // namespace

void HomesOracle::asked(const ownership::Lists& by_shard,
                        std::span<const ownership::Premise> premises) {
  for (size_t place = 0; place < by_shard.size(); ++place) {
    const List homes(by_shard.at(place).begin(), by_shard.at(place).end());
    asked_.emplace(std::pair(by_shard.keys[place], homes),
                   place < premises.size() ? premises[place] : ownership::Premise());
  }
}

bool HomesOracle::is_any_premise_true(uint32_t shard, const List& homes,
                                      std::optional<Epoch> born) const {
  const List present = of(shard);
  const auto [first, last] = asked_.equal_range({shard, homes});
  return std::any_of(first, last, [&](const auto& asked) {
    const ownership::Premise& premise = asked.second;
    return (!premise.born || premise.born == born) &&
           (!premise.homes || premise.homes == present || homes == present);
  });
}

std::vector<uint32_t> HomesOracle::decided(GroupId group, const ownership::NewHomes& record,
                                           const ShardOracle& births) {
  std::vector<uint32_t> taken;
  for (size_t place = 0; place < record.lists.size(); ++place) {
    const uint32_t shard = harness_.layout.shard_at(group, record.lists.keys[place]);
    const List homes(record.lists.at(place).begin(), record.lists.at(place).end());
    Shard& known = shards_[shard];
    harness_.count("homes decided");
    if (record.ticket > 0) {
      if (!asked_.contains({shard, homes})) {
        harness_.fail("homes", "shard {} was given the homes {}, which nobody asked for", shard,
                      fmt::join(homes, ","));
      } else if (record.ticket < known.ticket) {
        harness_.fail("homes", "shard {} was given the homes of change {} after those of {}", shard,
                      record.ticket, known.ticket);
      }
      // Of two lists for a shard in one change, the first holds.
      if (std::exchange(known.ticket, record.ticket) == record.ticket) continue;
      if (!is_any_premise_true(shard, homes, births.born_of(shard))) {
        harness_.fail("homes",
                      "shard {} was given the homes {}, which were meant for another shard or to "
                      "replace others",
                      shard, fmt::join(homes, ","));
      }
      known.newest_ticket = std::max(known.newest_ticket, record.ticket);
    }
    put(shard, homes);
    taken.push_back(shard);
  }
  return taken;
}

void HomesOracle::decided(GroupId group, ownership::Succession succession) {
  harness_.count("successions");
  earlier_successions_.emplace(group, successions_[group]);
  successions_[group].push_back(succession);
}

void HomesOracle::put(uint32_t shard, std::span<const ServerId> homes) {
  Shard& known = shards_[shard];
  known.history.push_back(known.given.emplace(homes.begin(), homes.end()));
  harness_.note("  shard {} has the homes {}", shard, fmt::join(homes, ","));
}

void HomesOracle::check(GroupId group, const ownership::Table& checkpoint, bool restarts_log) {
  if (restarts_log) {
    earlier_successions_.emplace(group, std::exchange(successions_[group], {}));
    for (ServerId id; id.value < kMaxServers; ++id) {
      const ServerId heir = checkpoint.homes().successor_of(id);
      if (heir != id) successions_[group].push_back({id, heir});
    }
  }
  const uint32_t end = shards_.empty() ? 0 : shards_.rbegin()->first + 1;
  for (uint32_t index = 0; index < checkpoint.size() || checkpoint.draw().shard_of(index) < end;
       ++index) {
    const uint32_t shard = harness_.layout.shard_at(group, index);
    const List kept = checkpoint.homes().of(index, checkpoint.draw());
    if (restarts_log) shards_[shard].ticket = 0;
    if (kept == of(shard)) continue;
    if (!restarts_log)
      return harness_.fail("homes", "a checkpoint has other homes for shard {} than the log",
                           shard);
    if (!has_had(shard, kept))
      return harness_.fail("recovery", "shard {} resumes with homes that it never had", shard);
    harness_.count("homes that a recovery took back");
    put(shard, kept);
  }
}

void HomesOracle::check_told(uint32_t shard, const List& homes) const {
  if (has_had(shard, homes)) return;
  harness_.fail("homes", "shard {} was said to have the homes {}, which it never had", shard,
                fmt::join(homes, ","));
}

bool HomesOracle::has_had(uint32_t shard, const List& homes) const {
  const auto known = shards_.find(shard);
  const auto had_them_under = [&](const Successions& successions) {
    const auto gives_them = [&](const List& had) { return after_all(successions, had) == homes; };
    return gives_them(drawn_for(shard)) ||
           (known != shards_.end() && std::ranges::any_of(known->second.history, gives_them));
  };
  const GroupId group = harness_.layout.group_of_shard(shard);
  const auto [first, last] = earlier_successions_.equal_range(group);
  return had_them_under(successions_.contains(group) ? successions_.at(group) : Successions()) ||
         std::any_of(first, last, [&](const auto& past) { return had_them_under(past.second); });
}

HomesOracle::List HomesOracle::of(uint32_t shard) const {
  const auto known = shards_.find(shard);
  const List homes =
      known != shards_.end() && known->second.given ? *known->second.given : drawn_for(shard);
  const auto successions = successions_.find(harness_.layout.group_of_shard(shard));
  return after_all(successions == successions_.end() ? Successions() : successions->second, homes);
}

HomesOracle::List HomesOracle::drawn_for(uint32_t shard) const {
  const ownership::Candidates::List drawn = harness_.layout.candidates().of(shard);
  return {drawn.begin(), drawn.end()};
}

bool HomesOracle::has_change_after(uint32_t shard, uint64_t map_version) const {
  const auto known = shards_.find(shard);
  return known != shards_.end() &&
         (known->second.newest_ticket > map_version || known->second.was_created_or_deleted);
}

}  // namespace tenure::sim
