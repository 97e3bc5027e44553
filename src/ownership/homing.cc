#include "ownership/homing.h"

#include <set>

#include "base/check.h"
#include "base/planted.h"

namespace tenure::ownership {
namespace {

bool may_move(const Table& table, uint32_t index) {
  return (!table.is_clients(index) || planted(Bug::kClientsValuesGoHome)) &&
         table.in_force(index).epoch == table.settled() && table.values_ahead(index).empty();
}

// Ties are broken as a Dealer breaks them, so the two never undo each other's work, and groups that
// have fewer shards than there are servers do not all fill the same ones.
void even_out(std::vector<std::vector<uint32_t>> movable, std::span<const uint32_t> loads,
              const HomingInput& input, std::vector<Assignment>& moves) {
  const uint32_t servers = loads.size();
  const auto server_at = [&](uint32_t distance) { return (input.turn + distance) % servers; };
  using Rank = std::pair<uint32_t, uint32_t>;  // Load, and distance from the turn.
  std::set<Rank> givers;                       // By the load that each would be left with.
  std::set<Rank> takers;
  for (uint32_t distance = 0; distance < servers; ++distance) {
    const uint32_t server = server_at(distance);
    if (!movable[server].empty()) givers.emplace(loads[server] - 1, distance);
    if (input.lives[server] == Life::kAlive) takers.emplace(loads[server], distance);
  }
  while (moves.size() < input.most && !givers.empty() && !takers.empty() &&
         *takers.begin() < *givers.rbegin()) {
    const auto [left, from] = givers.extract(std::prev(givers.end())).value();
    const auto [load, to] = takers.extract(takers.begin()).value();
    std::vector<uint32_t>& shards = movable[server_at(from)];
    TENURE_CHECK(from != to && !shards.empty());
    moves.push_back({shards.back(), {static_cast<int32_t>(server_at(to)), 0}});
    shards.pop_back();
    if (!shards.empty()) givers.emplace(left - 1, from);
    takers.emplace(load + 1, to);
  }
}

}  // namespace

std::vector<Assignment> moves_home(const Table& table, const HomingInput& input) {
  std::vector<Assignment> moves;
  if (!table.is_decision()) return moves;
  std::vector<uint32_t> loads(input.lives.size());
  std::vector<std::vector<uint32_t>> movable(loads.size());  // By primary.
  for (uint32_t index = 0; index < table.values().size() && moves.size() < input.most; ++index) {
    int32_t primary = table.in_force(index).value.primary;
    // That is a failover's business.
    if (life_of(input.lives, primary) == Life::kDead) continue;
    if (may_move(table, index)) {
      const Candidates::List candidates = table.candidates_of(index);
      if (candidates.empty()) {
        movable[primary].push_back(index);
      } else if (const auto home = static_cast<int32_t>(candidates.front().value);
                 home != primary && life_of(input.lives, home) == Life::kAlive) {
        moves.push_back({index, {primary = home, 0}});
      }
    }
    ++loads[primary];
  }
  even_out(std::move(movable), loads, input, moves);
  return moves;
}

}  // namespace tenure::ownership
