#include "ownership/failover.h"

#include <algorithm>

#include "base/check.h"
#include "base/planted.h"

namespace tenure::ownership {
namespace {

bool has_restarted(const Table& table, const FailoverInput& input, ServerId server) {
  return table.is_new_incarnation(server, input.incarnations) && !planted(Bug::kIgnoreRestart);
}

// The shards whose primaries in force are dead, have restarted or are none.
std::vector<uint32_t> orphans_in(const Table& table, const FailoverInput& input) {
  std::vector<uint8_t> is_gone(input.lives.size());
  for (ServerId id; id.value < is_gone.size(); ++id) {
    is_gone[id.value] = input.lives[id.value] == Life::kDead ? input.fills_vacancies
                                                             : has_restarted(table, input, id);
  }
  std::vector<uint32_t> orphans(table.values().size());
  size_t found = 0;
  // In a mass fault a branch here would be mispredicted for every other shard.
  for (uint32_t index = 0; index < orphans.size(); ++index) {
    const auto primary = static_cast<uint32_t>(table.in_force(index).value.primary);
    orphans[found] = index;
    found += primary < is_gone.size() ? is_gone[primary]
                                      : input.fills_vacancies && !table.is_withheld(index);
  }
  orphans.resize(found);
  if (planted(Bug::kLateFailover) && table.settled().value % 5 != 0) {
    std::erase_if(orphans, [](uint32_t index) { return index % 25 == 0; });
  }
  return orphans;
}

// One attempt to give each orphan its next value.
class Attempt {
 public:
  Attempt(const Table& table, const FailoverInput& input, std::span<const Life> lives)
      : table_(table),
        input_(input),
        lives_(lives),
        placer_(lives, table.values_in_force(), input.turn),
        unsettled_(table.values().size()) {
    for (uint32_t index = 0; index < table.size(); ++index)
      unsettled_[index] = table.row_at(index).hops;
  }

  // Returns false if the shard has to wait.
  bool move(uint32_t index) {
    if (unsettled_[index] >= kMostUnsettledFailovers) return false;
    const Candidates::List candidates = input_.candidates(index);
    const Life best = life_of(lives_, placer_.best_of(candidates));
    if (!is_sure(best)) return false;
    const auto is_eligible = [&](int32_t primary) {
      return life_of(lives_, primary) == best && is_among(candidates, primary);
    };

    const Table::InForce current = table_.in_force(index);
    if (current.epoch >= input_.furthest) return false;
    for (Epoch epoch = current.epoch + 1; epoch <= input_.furthest; ++epoch) {
      std::optional<Value> value = table_.early_value(epoch, index);
      if (value && !is_eligible(value->primary)) continue;
      if (!value) value = winner_of(epoch, index);
      if (!value) {
        const int32_t last = current.value.primary;
        const bool is_ranked = candidates.is_chosen && !candidates.empty();
        value = {is_eligible(last) && !is_ranked ? last : placer_.place(candidates), 0};
      }
      TENURE_CHECK(is_sure(life_of(lives_, value->primary)));
      moves_[epoch].push_back({index, *value});
      return true;
    }
    return false;
  }

  Failovers finish() && {
    Failovers failovers;
    std::vector<uint8_t> is_named(lives_.size());
    for (auto& [epoch, values] : moves_) {
      for (const Assignment& move : values) is_named[move.value.primary] = true;
      failovers.moves.push_back({epoch, std::move(values)});
    }
    for (ServerId id; id.value < is_named.size(); ++id) {
      if (is_named[id.value] && table_.is_new_incarnation(id, input_.incarnations)) {
        failovers.incarnations.push_back({id, input_.incarnations[id.value]});
      }
    }
    return failovers;
  }

 private:
  std::optional<Value> winner_of(Epoch epoch, uint32_t index) {
    const auto [entry, is_new] = winners_.try_emplace(epoch);
    std::vector<Value>& winners = entry->second;
    if (is_new) winners = choose_winners(epoch);
    if (winners.empty() || winners[index].primary == kNoPrimary) return std::nullopt;
    return winners[index];
  }

  // By index, or empty if nothing is proposed. As in a seal, none wins for a drained server.
  std::vector<Value> choose_winners(Epoch epoch) const {
    std::vector<Value> winners;
    for (const auto proposals : input_.proposals(epoch)) {
      winners.resize(table_.values().size());
      for (const auto& [index, value] : proposals) {
        if (winners[index].primary == kNoPrimary &&
            life_of(lives_, value.primary) == Life::kAlive &&
            is_among(input_.candidates(index), value.primary) &&
            !table_.is_refused(epoch, {index, value})) {
          winners[index] = value;
        }
      }
    }
    return winners;
  }

  const Table& table_;
  const FailoverInput& input_;
  std::span<const Life> lives_;
  Placer placer_;
  std::vector<uint8_t> unsettled_;  // How many failovers each shard has.
  std::map<Epoch, std::vector<Value>> winners_;
  std::map<Epoch, std::vector<Assignment>> moves_;
};

}  // namespace

Failovers make_failovers(const Table& table, const FailoverInput& input) {
  // The first seal places the shards, and the epoch after a loss may lie beyond all that is
  // allowed.
  if (!table.is_decision()) return {};
  const std::vector<uint32_t> orphans = orphans_in(table, input);
  if (orphans.empty()) return {};

  // To name a server that has restarted records its incarnation, and so says that nothing it holds
  // was given to an earlier one. While some shard of its has to wait, it is therefore not named.
  std::vector<Life> lives(input.lives.begin(), input.lives.end());
  for (;;) {
    Attempt attempt(table, input, lives);
    std::vector<int32_t> held_back;
    for (const uint32_t index : orphans) {
      if (attempt.move(index)) continue;
      const int32_t primary = table.in_force(index).value.primary;
      if (is_sure(life_of(lives, primary))) held_back.push_back(primary);
    }
    if (held_back.empty()) return std::move(attempt).finish();
    for (const int32_t server : held_back) {
      lives[server] =
          input.lives[server] == Life::kAlive ? Life::kDoubtful : Life::kDoubtfulDrained;
    }
  }
}

}  // namespace tenure::ownership
