#include "ownership/homing.h"

#include <queue>

#include "base/check.h"
#include "base/planted.h"
#include "ownership/shares.h"

namespace tenure::ownership {
namespace {

bool may_move(const Table& table, uint32_t index) {
  return (!table.is_clients(index) || planted(Bug::kClientsValuesGoHome)) &&
         table.in_force(index).epoch == table.settled() && table.values_ahead(index).empty();
}

ServerList passed_over(const Table& table, uint32_t index) {
  return planted(Bug::kResignerIsHome) ? ServerList() : table.resigners_of(index);
}

bool is_for_any_server(const Table& table, uint32_t index) {
  const bool is_drawn = table.chosen().source_of(index) == CandidateStore::Source::kDrawn;
  return is_drawn ? table.draw().candidates.count() == 0 : table.chosen().servers_of(index).empty();
}

// Hands out each server's shards that may go to any other, from the last index down. It passes over
// the table at most once, and only as far as it has to.
class MovableShards {
 public:
  MovableShards(const Table& table, size_t servers) : table_(table), found_(servers) {}

  std::optional<uint32_t> take_from(uint32_t server) {
    Found& own = found_[server];
    while (own.taken == own.indexes.size()) {
      if (unseen_ == 0) return std::nullopt;
      const uint32_t index = --unseen_;
      const uint16_t primary = table_.values().primaries()[index];
      if (primary < found_.size() && is_for_any_server(table_, index) && may_move(table_, index) &&
          passed_over(table_, index).empty()) {
        found_[primary].indexes.push_back(index);
      }
    }
    return own.indexes[own.taken++];
  }

 private:
  struct Found {
    std::vector<uint32_t> indexes;
    size_t taken = 0;
  };

  const Table& table_;
  std::vector<Found> found_;  // By primary.
  uint32_t unseen_ = table_.size();
};

// Ties are broken as a Dealer breaks them, so the two never undo each other's work, and groups that
// have fewer shards than there are servers do not all fill the same ones.
void even_out(const Table& table, const HomingInput& input, std::vector<Assignment>& moves) {
  const uint32_t servers = input.lives.size();
  std::vector<uint32_t> loads(servers);
  for (uint32_t server = 0; server < servers; ++server) loads[server] = table.held_in_force(server);
  for (const auto& [index, value] : moves) {
    --loads[table.values()[index].primary];
    ++loads[value.primary];
  }

  Shares shares(input.labels, input.turn);
  for (uint32_t server = 0; server < servers; ++server) {
    if (input.lives[server] != Life::kAlive) continue;
    shares.add_server(server);
    shares.add_shards(loads[server]);
  }

  const auto server_at = [&](uint32_t distance) { return (input.turn + distance) % servers; };
  using Rank = std::pair<int64_t, uint32_t>;  // Load above its share, and distance from the turn.
  std::priority_queue<Rank> givers;           // By the load that each would be left with.
  std::priority_queue<Rank, std::vector<Rank>, std::greater<>> takers;
  for (uint32_t distance = 0; distance < servers; ++distance) {
    const uint32_t server = server_at(distance);
    const Life life = input.lives[server];
    const int64_t excess = loads[server] - shares.of(server);
    if (life != Life::kDead && loads[server] > 0) givers.emplace(excess - 1, distance);
    if (life == Life::kAlive) takers.emplace(excess, distance);
  }
  MovableShards movable(table, servers);
  while (moves.size() < input.most && !givers.empty() && !takers.empty() &&
         takers.top() < givers.top()) {
    const auto [left, from] = givers.top();
    givers.pop();
    const std::optional<uint32_t> index = movable.take_from(server_at(from));
    if (!index) continue;
    const auto [load, to] = takers.top();
    takers.pop();
    TENURE_CHECK(from != to);
    moves.push_back({*index, {static_cast<int32_t>(server_at(to)), 0}});
    givers.emplace(left - 1, from);
    takers.emplace(load + 1, to);
  }
}

}  // namespace

Candidates::List members_by_preference(const Table& table, uint32_t index) {
  Candidates::List members = table.candidates_of(index);
  const ServerList homes = table.homes_of(index);
  const ServerList resigners = table.resigners_of(index);
  const auto rank = [&](ServerId id) {
    return std::pair(std::ranges::count(resigners, id), std::ranges::find(homes, id));
  };
  if (!std::ranges::is_sorted(members, {}, rank)) std::ranges::stable_sort(members, {}, rank);
  return members;
}

std::vector<Assignment> moves_home(const Table& table, const HomingInput& input) {
  std::vector<Assignment> moves;
  if (!table.is_decision()) return moves;
  bool needs_evening = false;
  const uint32_t end = std::min(input.end, table.size());
  for (uint32_t index = input.first; index < end && moves.size() < input.most; ++index) {
    const int32_t primary = table.in_force(index).value.primary;
    // A dead primary is a failover's business.
    if (life_of(input.lives, primary) == Life::kDead || !may_move(table, index)) continue;
    if (is_for_any_server(table, index)) {
      needs_evening = true;
    } else if (const std::optional<ServerId> first = table.preferred_primary(index)) {
      const auto home = static_cast<int32_t>(first->value);
      if (home != primary && life_of(input.lives, home) == Life::kAlive &&
          std::ranges::count(passed_over(table, index), *first) == 0)
        moves.push_back({index, {home, 0}});
    }
  }
  if (needs_evening) even_out(table, input, moves);
  return moves;
}

}  // namespace tenure::ownership
