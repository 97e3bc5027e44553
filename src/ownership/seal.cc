#include "ownership/seal.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/check.h"
#include "ownership/homing.h"

namespace tenure::ownership {
namespace {

// At most one value for each shard, which come out with their indexes rising without being sorted.
class Choices {
 public:
  explicit Choices(uint32_t shards) : is_chosen_((shards + kBits - 1) / kBits) {}

  bool has(uint32_t index) const { return (is_chosen_[index / kBits] & bit_of(index)) != 0; }
  void add(Assignment choice) {
    is_chosen_[choice.index / kBits] |= bit_of(choice.index);
    choices_.push_back(choice);
  }
  std::vector<Assignment> rising() const {
    if (choices_.empty()) return {};
    std::vector<uint32_t> before_word(is_chosen_.size());
    for (size_t word = 1; word < is_chosen_.size(); ++word) {
      before_word[word] = before_word[word - 1] + std::popcount(is_chosen_[word - 1]);
    }
    std::vector<Assignment> in_order(choices_.size());
    for (const Assignment choice : choices_) {
      const size_t word = choice.index / kBits;
      const int before = std::popcount(is_chosen_[word] & (bit_of(choice.index) - 1));
      in_order[before_word[word] + before] = choice;
    }
    return in_order;
  }

 private:
  static constexpr uint32_t kBits = 64;
  static uint64_t bit_of(uint32_t index) { return uint64_t{1} << (index % kBits); }

  std::vector<uint64_t> is_chosen_;
  std::vector<Assignment> choices_;
};

std::span<const Life> lives_to_gain(const Servers& servers) {
  return servers.lives_to_gain.empty() ? servers.lives : servers.lives_to_gain;
}

bool follows_loss(const Table& table) { return table.last_loss() && !table.is_decision(); }

Choices winners_of(const Table& table, const SealInput& input) {
  const std::span<const Life> lives = lives_to_gain(input.servers);
  Choices winners(table.size());
  for (const auto proposals : input.proposals) {
    for (const Assignment proposal : proposals) {
      TENURE_CHECK(proposal.index < table.size());
      if (!winners.has(proposal.index) && life_of(lives, proposal.value.primary) < Life::kDrained &&
          table.allows(proposal) && !table.refused().bars(input.epoch, proposal)) {
        winners.add(proposal);
      }
    }
  }
  return winners;
}

// A failover may have pinned a proposal already, and then only this says that a client chose it.
void note_pinned(const Table& table, const SealInput& input, std::vector<uint32_t>& untagged) {
  if (table.failovers().empty()) return;
  for (const auto proposals : input.proposals) {
    for (const auto& [index, value] : proposals) {
      if (value.tag == 0 && table.early_value(input.epoch, index) == value)
        untagged.push_back(index);
    }
  }
  std::ranges::sort(untagged);
  untagged.erase(std::unique(untagged.begin(), untagged.end()), untagged.end());
}

// A seal in the making, and the loads that it would leave.
class Draft {
 public:
  Draft(const Table& table, const SealInput& input)
      : table_(table),
        servers_(input.servers),
        epoch_(input.epoch),
        defers_(input.defers),
        chosen_(table.size()),
        loads_(table, servers_.lives.size()) {
    // The tenures of a server that holds shards already are ended only by a failover's view.
    for (ServerId id; id.value < servers_.lives.size(); ++id) {
      if ((loads_.of(id.value) == 0 || !table.is_decision()) &&
          table.is_new_incarnation(id, servers_.incarnations)) {
        seal_.incarnations.push_back({id, servers_.incarnations[id.value]});
      }
    }
    count_values_at_once();
  }

  void take_winners(Choices winners) {
    chosen_ = std::move(winners);
    for (const Assignment winner : chosen_.rising()) {
      if (change(winner) && winner.value.tag == 0) seal_.untagged.push_back(winner.index);
    }
  }

  // Does nothing unless the shard's instance is still open.
  void plan(Assignment move) {
    if (!chosen_.has(move.index) && change(move)) chosen_.add(move);
  }

  // The same for a move that can wait for its primary.
  void plan_hand_over(Assignment move) {
    if (chosen_.has(move.index) || table_.carried_into(epoch_, move.index).epoch == epoch_) return;
    if (!defers_ || !defers_(move)) plan(move);
  }

  // A recovery may have kept a primary, and lost the set that made it a candidate.
  void move_drained_and_dropped() {
    const bool checks_candidates = table_.may_name_outsiders() || follows_loss(table_);
    if (!checks_candidates && !has_drained_primaries()) return;
    const View view = this->view();
    Rule rule(view);
    for (uint32_t index = 0; index < table_.size(); ++index) {
      const auto [decided_in, value] = table_.carried_into(epoch_, index);
      const Life life = life_of(servers_.lives, value.primary);
      if (decided_in == epoch_ || life == Life::kDead || chosen_.has(index)) continue;
      if (checks_candidates && !table_.allows({index, value})) {
        plan({index,
              {view.fills_vacancies ? rule.taker(members_by_preference(table_, index))
                                    : kNoPrimary}});
      } else if (life >= Life::kDrained) {
        const Candidates::List candidates = members_by_preference(table_, index);
        if (rule.best_life(candidates) == Life::kAlive)
          plan_hand_over({index, {rule.taker(candidates)}});
      }
    }
  }

  // The first seal after a loss notes every run, so it does what a failover would have done. A
  // value that was decided after the loss began its tenure in the new run.
  void renew_restarted() {
    for (uint32_t index = 0; index < table_.size(); ++index) {
      const auto [decided_in, value] = table_.carried_into(epoch_, index);
      const int32_t primary = value.primary;
      if (decided_in <= table_.settled() && life_of(servers_.lives, primary) != Life::kDead &&
          table_.is_new_incarnation(ServerId(primary), servers_.incarnations)) {
        plan({index, {primary}});
      }
    }
  }

  // A hop that only renews a tenure leaves a client's value the client's. A tag shows that by
  // itself.
  void keep_untagged() {
    if (table_.failovers().empty() || !table_.values().has_untagged()) return;
    for (uint32_t number = 0; number < table_.failovers().size(); ++number) {
      table_.for_each_in_failover(number, [&](uint32_t index, Value value) {
        if (table_.values().is_untagged(index) && value == table_.values()[index] &&
            !chosen_.has(index) && is_unchanged(index)) {
          seal_.untagged.push_back(index);
        }
      });
    }
  }

  Seal finish() && {
    if (!std::ranges::is_sorted(seal_.changes, {}, &Assignment::index)) {
      std::ranges::sort(seal_.changes, {}, &Assignment::index);
    }
    if (loads_.has_orphans(servers_.lives)) seal_.view = view();
    // Every reader of the log passes over the rows for a view, and an orphan may wait for days.
    if (seal_.view && !table_.may_place_orphans(seal_)) seal_.view.reset();
    return std::move(seal_);
  }

 private:
  View view() const { return loads_.view(table_, servers_, lives_to_gain(servers_)); }

  // A shard may have one in each of many epochs, and only its last bears on the loads.
  void count_values_at_once() {
    std::vector<std::pair<Epoch, int32_t>> last;
    std::vector<uint32_t> indexes;
    table_.for_each_at_once(epoch_, [&](Epoch epoch, uint32_t index, Value value) {
      if (indexes.empty()) last.resize(table_.size());
      if (std::exchange(last[index], {epoch, value.primary}).first == Epoch())
        indexes.push_back(index);
    });
    for (const uint32_t index : indexes) {
      const auto [epoch, primary] = last[index];
      const Table::InForce in_force = table_.in_force(index);
      if (epoch > in_force.epoch) loads_.move(in_force.value.primary, primary);
    }
  }

  // Returns false if the instance was decided ahead of the seal.
  bool change(Assignment choice) {
    const auto [decided_in, value] = table_.carried_into(epoch_, choice.index);
    if (decided_in == epoch_) return false;
    if (value == choice.value) return true;
    seal_.changes.push_back(choice);
    loads_.move(value.primary, choice.value.primary);
    return true;
  }

  // From the settled epoch through the seal's.
  bool is_unchanged(uint32_t index) const {
    return std::ranges::all_of(std::array{table_.settled() + 1, epoch_}, [&](Epoch epoch) {
      return table_.carried_into(epoch, index).value == table_.values()[index];
    });
  }

  bool has_drained_primaries() const {
    for (size_t server = 0; server < servers_.lives.size(); ++server) {
      const Life life = servers_.lives[server];
      if (life >= Life::kDrained && life != Life::kDead && loads_.of(server) > 0) return true;
    }
    return false;
  }

  const Table& table_;
  const Servers& servers_;
  const Epoch epoch_;
  const std::function<bool(Assignment)>& defers_;
  Choices chosen_;
  Loads loads_;
  Seal seal_{epoch_};
};

}  // namespace

Seal make_seal(const Table& table, const SealInput& input) {
  TENURE_CHECK(input.epoch > table.settled());
  Draft draft(table, input);
  draft.take_winners(winners_of(table, input));
  for (const Assignment move : input.moves_home) draft.plan_hand_over(move);
  draft.move_drained_and_dropped();
  if (follows_loss(table)) draft.renew_restarted();
  draft.keep_untagged();
  Seal seal = std::move(draft).finish();
  note_pinned(table, input, seal.untagged);
  return seal;
}

Early choose_proposals(const Table& table, const SealInput& input) {
  TENURE_CHECK(input.epoch > table.settled());
  return {input.epoch, winners_of(table, input).rising()};
}

}  // namespace tenure::ownership
