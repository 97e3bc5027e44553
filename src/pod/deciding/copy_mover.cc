#include "pod/deciding/copy_mover.h"

#include <algorithm>

#include "base/planted.h"
#include "pod/deciding/answers.h"
#include "pod/map_records.h"

namespace tenure::pod {
namespace {

constexpr size_t kMostHomesInPass = 1 << 10;
constexpr size_t kMostEvictionsInPass = 1 << 14;
constexpr uint32_t kRowsPassedInEpoch = 8 * CopyMover::kRowsInSlice;
constexpr uint32_t kLongestRestInEpochs = 8;

bool lists_server(std::span<const ServerId> servers, ServerId id) {
  return std::ranges::count(servers, id) > 0;
}

}  // namespace

CopyMover::Conditions CopyMover::conditions() const {
  return {layout_.map().last_change_but_homes(), table_.announced()};
}

std::optional<CopyMoves> CopyMover::moves() const {
  if (!layout_.shape().keeps_sets) return CopyMoves();
  return conditions_ == conditions() ? moves_ : std::nullopt;
}

// Without sets nobody fills a new home, and only an operator knows which servers can reach the
// data.
std::optional<ownership::Change> CopyMover::next_record(std::span<const ownership::Life> lives) {
  if (!layout_.shape().keeps_sets) return std::nullopt;
  const bool has_news = std::exchange(conditions_, conditions()) != conditions();
  if (has_news || layout_.map().version < table_.roster().map_version) {
    pass_.reset();
    moves_.reset();
    with_removed_.clear();
    next_pass_in_ = table_.settled();
    if (layout_.map().version < table_.roster().map_version) return std::nullopt;
  }
  if (auto evictions = next_evictions()) return evictions;
  if (!pass_ && next_pass_in_ && table_.settled() >= *next_pass_in_) begin_pass();
  if (!pass_) return std::nullopt;
  const uint32_t end = std::min(table_.size(), pass_->next + kRowsInSlice);
  effort_ += end - pass_->next;
  for (; pass_->next < end; ++pass_->next) look_at(pass_->next, *pass_);
  return end == table_.size() ? end_pass(lives) : std::nullopt;
}

void CopyMover::begin_pass() {
  const PodMap& map = layout_.map();
  if (!map.has(Standing::kLeaving) && !map.has(Standing::kRemoved)) {
    moves_.emplace();
    return next_pass_in_.reset();
  }
  Pass& pass = pass_.emplace(Pass{.servers = places_for_homes(map)});
  pass.fills.resize(map.servers.size());
}

// An id beyond the map was forgotten by a restart of the map. Its server may only be switched off.
void CopyMover::look_at(uint32_t index, Pass& pass) const {
  const ownership::Candidates::List set = table_.candidates_of(index);
  if (set.empty()) return;
  const ownership::ServerList homes = table_.homes_of(index);
  const auto is_known = [&](ServerId id) { return id.value < pass.servers.size(); };
  const auto goes = [&](ServerId id) { return is_known(id) && !pass.servers[id.value].stays; };
  for (const ServerId home : homes) {
    if (!is_known(home) || goes(home)) continue;
    ++pass.servers[home.value].homes;
    if (!lists_server(set, home)) ++pass.fills[home.value];
  }
  const size_t going = std::ranges::count_if(set, goes);
  const bool has_no_member =
      going == set.size() &&
      std::ranges::all_of(set, std::bind_front(&ownership::Roster::is_removed, &table_.roster()));
  if (has_no_member) pass.moves.without_members.add({1, table_.draw().shard_of(index)});
  if (std::ranges::any_of(homes, goes)) {
    ++pass.moves.homes_to_replace;
    // Lost records may have moved its copies anywhere, and new homes would pass for their place.
    const bool is_astray = has_no_member || (going == set.size() && table_.is_in_doubt(index));
    if (!is_astray && pass.homeless.size() < kMostHomesInPass) pass.homeless.push_back(index);
  }
  if (going > 0 && removed_member_of(index)) {
    ++pass.moves.sets_with_removed;
    if (pass.with_removed.size() < kMostEvictionsInPass) pass.with_removed.push_back(index);
  }
}

std::optional<ownership::Change> CopyMover::end_pass(std::span<const ownership::Life> lives) {
  Pass pass = *std::exchange(pass_, std::nullopt);
  for (ServerId id; id.value < pass.servers.size(); ++id)
    pass.servers[id.value].is_ready &= ownership::life_of(lives, id) != ownership::Life::kDead;
  const bool has_filled = std::exchange(fills_, pass.fills) != pass.fills;
  ownership::NewHomes homes = new_homes(pass);
  const bool is_stalled = homes.lists.empty() && moves_ == pass.moves && !has_filled;
  rest_ = is_stalled ? std::min(2 * rest_, kLongestRestInEpochs) : 1;
  next_pass_in_ = table_.settled() + std::max(rest_, table_.size() / kRowsPassedInEpoch);
  if (pass.moves == CopyMoves()) next_pass_in_.reset();
  moves_ = pass.moves;
  with_removed_ = std::move(pass.with_removed);
  if (homes.lists.empty()) return next_evictions();
  return homes;
}

// A shard whose best new home has no room waits for it. If it took the next best, the servers that
// fill fastest would end up with the most copies.
ownership::NewHomes CopyMover::new_homes(Pass& pass) const {
  const uint32_t most_fills = std::max(tuning_.max_fills / layout_.groups(), 1U);
  ownership::HomePicker picker(std::move(pass.servers), table_.draw().group.value);
  ownership::NewHomes record;
  for (const uint32_t index : pass.homeless) {
    const ownership::Candidates::List set = table_.candidates_of(index);
    const ownership::ServerList before = table_.homes_of(index);
    ownership::ServerList homes = before;
    for (ServerId& home : homes) {
      if (set.empty() || !picker.goes(home)) continue;
      // A store that places its own copies may have added one already.
      const auto* spare = std::ranges::find_if(
          set, [&](ServerId id) { return table_.roster().stays(id) && !lists_server(homes, id); });
      if (spare != set.end()) {
        home = *spare;
        picker.count(home, 1);
      } else if (const std::optional<ServerId> best = picker.pick(homes, home);
                 best && pass.fills[best->value] < most_fills) {
        home = *best;
        ++pass.fills[home.value];
      }
    }
    if (homes != before) record.lists.add(index, homes);
  }
  effort_ += pass.homeless.size() * kWeightOfList;
  return record;
}

// Empty if the set has no other member, since an empty set would stand for every server.
std::optional<ServerId> CopyMover::removed_member_of(uint32_t index) const {
  const ownership::Roster& roster = table_.roster();
  const ownership::Candidates::List set = table_.candidates_of(index);
  const auto is_removed = [&](ServerId id) {
    return id.value < roster.servers && roster.is_removed(id);
  };
  const auto* found = std::ranges::find_if(set, is_removed);
  if (found == set.end() || planted(Bug::kRemovedStaysInSets) ||
      std::ranges::all_of(set, std::bind_front(&ownership::Roster::is_removed, &roster)))
    return std::nullopt;
  return *found;
}

// A record names one server. A row that has several is left in the list for the others.
std::optional<ownership::Change> CopyMover::next_evictions() {
  ownership::Evictions record{.kind = ownership::Evictions::Kind::kLeave};
  effort_ += with_removed_.size();
  std::erase_if(with_removed_, [&](uint32_t index) {
    const std::optional<ServerId> removed = removed_member_of(index);
    // A value that was decided at once is final, so its server will be named whatever the set says.
    const auto names_it = [&](ownership::Value value) {
      return ServerId(value.primary) == removed;
    };
    if (!removed || std::ranges::any_of(table_.values_ahead(index), names_it)) return true;
    if (record.indexes.empty()) record.server = *removed;
    if (record.server == *removed) record.indexes.push_back(index);
    return false;
  });
  if (record.indexes.empty()) return std::nullopt;
  return record;
}

}  // namespace tenure::pod
