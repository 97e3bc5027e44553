// How a table's homes change, and how a log from before format 5 comes by them.

#include <algorithm>
#include <set>

#include "base/planted.h"
#include "ownership/table.h"

namespace tenure::ownership {
namespace {

bool has_server(std::span<const ServerId> servers, ServerId server) {
  return std::ranges::count(servers, server) > 0;
}

// The set, and as many of the earlier homes as make it `size` long. A whole set keeps its order,
// since a shard went home to its first server. Any other gets the order of the earlier homes.
ServerList homes_around(std::span<const ServerId> set, std::span<const ServerId> earlier,
                        size_t size) {
  if (set.empty() || set.size() >= size) return {set.begin(), set.end()};
  ServerList homes;
  size_t room = size - set.size();
  for (const ServerId server : earlier) {
    if (!has_server(set, server) && room == 0) continue;
    room -= size_t{!has_server(set, server)};
    homes.push_back(server);
  }
  std::ranges::remove_copy_if(set, std::back_inserter(homes), std::bind_front(has_server, earlier));
  return homes;
}

}  // namespace

ServerList Table::homes_of(uint32_t index) const {
  return is_vacant(index) ? ServerList() : homes_.of(index, draw_);
}

std::optional<ServerId> Table::preferred_primary(uint32_t index) const {
  const Candidates::List members = candidates_of(index);
  if (members.empty()) return std::nullopt;
  const ServerList homes = homes_of(index);
  if (homes.empty()) return members.front();
  const auto first = std::ranges::find_if(homes, std::bind_front(&Roster::stays, &roster_));
  return first != homes.end() && has_server(members, *first) ? std::optional(*first) : std::nullopt;
}

// A store that has no daemons may have data all the same, and only an operator knows where.
bool Table::set_follows_homes(uint32_t index, uint64_t ticket) const {
  if (!has_shard(index) || candidates_of(index).empty()) return true;
  return ticket > 0 && (!has_had_daemon() || planted(Bug::kHomesChangeSet)) && !is_primarys(index);
}

void Table::change_homes(const NewHomes& change, bool is_after_hole) {
  for (size_t place = 0; place < change.lists.size(); ++place) {
    const uint32_t index = change.lists.keys[place];
    if (!takes_homes(index, change.ticket)) continue;
    homes_.put(index, change.lists.at(place), draw_);
    homes_.raise_ticket(index, change.ticket);
    if (!planted(Bug::kHomesUntold)) note_set(index);
    if (!change.sets_follow && (is_after_hole || !set_follows_homes(index, change.ticket)))
      continue;
    const ServerList homes = homes_.of(index, draw_);
    // Until a storage daemon has begun, nobody can have built a request on the candidates.
    const bool raises_version = has_shard(index) && !planted(Bug::kListKeepsVersion) &&
                                (has_had_daemon() || chosen_.version_of(index) > 0);
    if (chosen_.has_set(index)) {
      chosen_.put_new_set(index, homes);
    } else {
      chosen_.put_list(index, chosen_.ticket_of(index) + 1, homes, raises_version);
    }
    look_for_outsider(index);
    if (index < size()) copy_index_.note(index);
  }
}

bool Table::takes_homes(uint32_t index, uint64_t ticket) const {
  if (is_deleted(index)) return false;
  if (planted(Bug::kLateListWins)) return ticket != homes_.ticket_of(index);
  return ticket == 0 || ticket > homes_.ticket_of(index);
}

void Table::take_succession(Succession succession) {
  const auto [from, to] = succession;
  if (homes_.successor_of(from) != from || homes_.successor_of(to) == from) return;
  // To draw a row's homes takes about as long as to look at so many rows.
  constexpr uint64_t kRowsVisitedPerDraw = 32;
  rows_visited_ += size() * kRowsVisitedPerDraw;
  for (uint32_t index = 0; index < size(); ++index) {
    if (has_server(homes_of(index), from)) note_set(index);
  }
  homes_.take(succession);
}

bool Table::lacks_homes_of(uint32_t index, std::span<const ServerId> list) const {
  return chosen_.source_of(index) == CandidateStore::Source::kSet &&
         !chosen_.servers_of(index).empty() &&
         homes_of(index).size() < std::set(list.begin(), list.end()).size();
}

void Table::follow_old_sets(std::span<const NewSet> sets) {
  for (const auto& [index, servers] : sets) {
    const ServerList earlier = homes_.of(index, draw_);
    const auto grown = old_sizes_.extract(index);
    size_t size = grown ? grown.mapped() : earlier.size();
    if (!chosen_.has_set(index)) size = std::max(size, servers.size());
    follow_old_set(index, servers, earlier, size);
  }
}

// A set that is larger than it should be may be moving a copy. All of its servers are homes, so
// that no daemon drops one, until an old record shrinks it again.
void Table::follow_old_set(uint32_t index, std::span<const ServerId> set,
                           std::span<const ServerId> earlier, size_t size) {
  homes_.put(index, homes_around(set, earlier, size), draw_);
  if (set.size() > size) old_sizes_[index] = size;
}

void Table::restore_old_homes(std::span<const CandidateStore::OldSize> sizes) {
  for (uint32_t index = 0; index < chosen_.size(); ++index) {
    if (chosen_.source_of(index) != CandidateStore::Source::kDrawn && !is_deleted(index))
      homes_.put(index, chosen_.servers_of(index), draw_);
  }
  for (const auto& [index, size, first_size, dropped] : sizes) {
    const std::span<const ServerId> set = chosen_.servers_of(index);
    ServerList earlier(set.begin(), set.end());
    // A copy that was added has taken the place of one whose server has since been given up.
    for (const ServerId server : dropped) {
      if (roster_.stays(server) || earlier.size() < first_size) earlier.push_back(server);
    }
    const Candidates::List drawn = draw_.of(index);
    if (std::ranges::is_permutation(earlier, drawn)) earlier.assign(drawn.begin(), drawn.end());
    follow_old_set(index, set, earlier, size);
  }
}

}  // namespace tenure::ownership
