#include "pod/map_records.h"

#include <algorithm>

#include "base/planted.h"
#include "ownership/last_copies.h"

namespace tenure::pod {
namespace {

constexpr size_t kMostListsFromMap = 1 << 14;

// Once every group has copied them, only a log that has never had a roster is without them.
bool needs_old_lists(const PodMap& map, const ownership::Table& table) {
  const uint64_t followed = table.roster().map_version;
  return !map.old_lists.empty() && followed < map.version &&
         (map.is_copying_old_lists() || followed == 0);
}

ownership::NewLists missing_old_lists(const Layout& layout, GroupId group,
                                      const ownership::Table& table) {
  using Source = ownership::CandidateStore::Source;
  const ownership::CandidateStore& chosen = table.chosen();
  const ownership::Lists& old = layout.map().old_lists;
  ownership::NewLists missing{layout.map().version};
  for (size_t place = 0; place < old.size() && missing.lists.size() < kMostListsFromMap; ++place) {
    if (layout.group_of_shard(old.keys[place]) != group) continue;
    const uint32_t index = layout.index_of_shard(old.keys[place]);
    // What a replacement has left is newer than the old list, whatever the ticket.
    if (chosen.source_of(index) == Source::kLeft) continue;
    const bool has_it = chosen.source_of(index) == Source::kList &&
                        std::ranges::equal(chosen.servers_of(index), old.at(place));
    // A checkpoint of format 2 does not say how many copies a set should have.
    if ((!has_it && chosen.takes_list(index, missing.ticket)) ||
        table.lacks_homes_of(index, old.at(place)))
      missing.lists.add(index, old.at(place));
  }
  return missing;
}

// The draw knows only the pod's first servers, and a change that failed may have left homes too.
// Homes for a shard that has yet to be added become its set, so it is born with all its copies.
ownership::NewHomes homes_for_new_rows(const PodMap& map, const ownership::Table& table,
                                       uint32_t end) {
  ownership::HomePicker picker(places_for_homes(map), table.draw().group.value + end);
  const auto goes = std::bind_front(&ownership::HomePicker::goes, &picker);
  ownership::NewHomes record;
  for (uint32_t index = table.announced(); index < end; ++index) {
    const ownership::CandidateStore& chosen = table.chosen();
    const bool is_drawn = chosen.source_of(index) == ownership::CandidateStore::Source::kDrawn;
    if (chosen.has_set(index) || !(is_drawn ? std::ranges::any_of(table.draw().of(index), goes)
                                            : std::ranges::any_of(chosen.servers_of(index), goes)))
      continue;
    ownership::ServerList homes = table.homes().of(index, table.draw());
    for (ServerId& home : homes) {
      if (goes(home)) home = picker.pick(homes, home).value_or(home);
    }
    homes.erase(std::remove_if(homes.begin(), homes.end(), goes), homes.end());
    record.lists.add(index, homes);
  }
  return record;
}

ownership::Change next_growth(const PodMap& map, const ownership::Table& table, uint32_t rows) {
  // Until an operator has answered for the whole group, the shards that are added may have existed.
  // A set that has a server which never had their data would then pass for theirs.
  const bool are_new = !table.withholds_all() && !table.has_shard_in_doubt();
  if (are_new && (map.has(Standing::kLeaving) || map.has(Standing::kRemoved))) {
    rows = std::min<size_t>(rows, table.announced() + kMostListsFromMap);
    ownership::NewHomes homes = homes_for_new_rows(map, table, rows);
    if (!homes.lists.empty()) return homes;
  }
  return ownership::Growth{rows, are_new};
}

// Retirements last until the map changes in more than its tickets.
ownership::Roster next_roster(const PodMap& map, const ownership::Roster& last) {
  ownership::Roster roster = roster_of(map);
  if (map.last_change_but_homes() > last.map_version) return roster;
  for (ownership::Roster::Entry& entry : roster.exceptions)
    entry.is_retired = entry.standing == Standing::kLeaving && last.of(entry.server).is_retired;
  return roster;
}

// A group that had no leader during a forced replacement, or that has since lost the records of
// one, must still take the blank machine out of its sets. The roster follows, and shows that it
// has.
std::optional<ownership::Evictions> missing_evictions(const Layout& layout,
                                                      const ownership::Table& table,
                                                      uint64_t followed) {
  if (!layout.shape().keeps_sets) return std::nullopt;
  for (const ServerId server : layout.map().blank_since(followed)) {
    ownership::Evictions evictions = find_evictions(table, server);
    if (!evictions.indexes.empty()) return evictions;
  }
  return std::nullopt;
}

}  // namespace

ownership::Roster roster_of(const PodMap& map) {
  ownership::Roster roster{map.version, static_cast<uint32_t>(map.servers.size())};
  roster.restart = map.restart;
  for (ServerId id; id.value < roster.servers; ++id) {
    const ownership::Roster::Entry entry{id, map.standing_of(id), map.awaits_swap(id)};
    if (entry != ownership::Roster::Entry{id}) roster.exceptions.push_back(entry);
  }
  return roster;
}

std::vector<ownership::HomePicker::Server> places_for_homes(const PodMap& map) {
  std::vector<ownership::HomePicker::Server> places;
  for (ServerId id; id.value < map.servers.size(); ++id) {
    places.push_back({map.servers[id.value].rack, map.labels.of(id), map.stays(id),
                      map.standing_of(id) == Standing::kServing && !map.awaits_swap(id)});
  }
  return places;
}

std::optional<ownership::Change> next_record_from(const Layout& layout, GroupId group,
                                                  const ownership::Table& table) {
  const PodMap& map = layout.map();
  if (map.version < table.map_version()) return std::nullopt;
  if (map.version > table.roster().map_version) {
    if (needs_old_lists(map, table)) {
      ownership::NewLists missing = missing_old_lists(layout, group, table);
      if (!missing.lists.empty()) return missing;
    }
    if (auto evictions = missing_evictions(layout, table, table.map_version()))
      return *std::move(evictions);
    return next_roster(map, table.roster());
  }
  if (table.announced() < layout.shards_in(group))
    return next_growth(map, table, layout.shards_in(group));
  return std::nullopt;
}

bool lacks_old_lists(const Layout& layout, const ownership::Table& table) {
  return table.roster().map_version < table.map_version() || needs_old_lists(layout.map(), table);
}

bool has_lost_old_lists(const Layout& layout, const ownership::Table& table) {
  const PodMap& map = layout.map();
  return table.roster().map_version == 0 && table.map_version() > 0 && map.has_lists &&
         map.old_lists.empty();
}

void write_off(const Layout& layout, GroupId group, ownership::Table& table, Epoch through) {
  const PodMap& map = layout.map();
  const uint64_t followed = table.map_before_hole().value_or(table.map_version());
  std::optional<ownership::Change> change;
  while (map.version > table.roster().map_version &&
         (change = next_record_from(layout, group, table)))
    table.apply(*change);
  if (map.version >= table.map_version()) {
    // A Retirement may have been lost too, and the next map may rest on it.
    ownership::Roster roster = roster_of(map);
    roster.retire(roster.leaving());
    table.apply(ownership::Change(std::move(roster)));
  }
  // A restart of the map may have forgotten that there are any.
  const bool has_lists = (map.has_lists || !map.old_lists.empty() || !table.chosen().empty()) &&
                         !planted(Bug::kResumeWithOldLists);
  table.write_off(through, layout.shape().keeps_sets || has_lists);
  // The lost records may have created shards with these numbers. So they are added after the loss,
  // which lets such a shard be created again in their place.
  if (map.version >= table.map_version() && table.announced() < layout.shards_in(group))
    table.apply(ownership::Change(ownership::Growth{layout.shards_in(group)}));
  // They may also have been drawn before a replacement.
  while (auto evictions = missing_evictions(layout, table, followed))
    table.apply(ownership::Change(*std::move(evictions)));
}

}  // namespace tenure::pod
