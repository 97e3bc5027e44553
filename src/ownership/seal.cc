#include "ownership/seal.h"

#include <algorithm>

#include "base/check.h"
#include "base/planted.h"

namespace tenure::ownership {
namespace {

// One that is no longer a candidate is as good as dead.
Life life_as_primary(const SealInput& input, uint32_t index, int32_t primary) {
  const Life life = life_of(input.lives, primary);
  const bool is_checked = life != Life::kDead && input.check_candidates;
  return is_checked && !is_among(input.candidates(index), primary) ? Life::kDead : life;
}

std::span<const Life> lives_to_gain(const SealInput& input) {
  return input.lives_to_gain.empty() ? input.lives : input.lives_to_gain;
}

void for_each_winner(const Table& table, const SealInput& input, std::span<uint8_t> decided,
                     auto take) {
  for (const auto proposals : input.proposals) {
    for (const auto& [index, value] : proposals) {
      TENURE_CHECK(index < decided.size());
      if (decided[index] || life_of(lives_to_gain(input), value.primary) >= Life::kDrained ||
          !is_among(input.candidates(index), value.primary) ||
          table.is_refused(input.epoch, {index, value})) {
        continue;
      }
      take(Assignment{index, value});
      decided[index] = true;
    }
  }
}

// A failover may have taken one of them already.
std::vector<uint32_t> untagged_winners(const SealInput& input, std::span<const Value> next,
                                       std::span<const uint8_t> decided) {
  std::vector<uint32_t> indexes;
  for (const auto proposals : input.proposals) {
    for (const auto& [index, value] : proposals) {
      if (value.tag == 0 && decided[index] && next[index] == value) indexes.push_back(index);
    }
  }
  std::ranges::sort(indexes);
  indexes.erase(std::unique(indexes.begin(), indexes.end()), indexes.end());
  return indexes;
}

// A server that already holds shards keeps its incarnation on record until a failover renews them.
std::vector<ServerIncarnation> newcomers_to(const Table& table, std::span<const Value> next,
                                            std::span<const uint32_t> incarnations) {
  std::vector<uint8_t> is_new(incarnations.size());
  for (ServerId id; id.value < is_new.size(); ++id) {
    is_new[id.value] = table.is_new_incarnation(id, incarnations);
  }
  if (std::ranges::none_of(is_new, std::identity())) return {};
  const auto strike_out = [&](Value value) {
    const auto primary = static_cast<uint32_t>(value.primary);
    return primary < is_new.size() && std::exchange(is_new[primary], false);
  };
  // After a loss, no token from before is in force.
  if (table.is_decision()) std::ranges::for_each(table.values_in_force(), strike_out);
  std::vector<ServerIncarnation> newcomers;
  for (const Value value : next) {
    if (strike_out(value))
      newcomers.push_back({ServerId(value.primary), incarnations[value.primary]});
  }
  return newcomers;
}

// The first seal after a loss notes every incarnation, so it does what a failover would have done.
void renew_restarted(const Table& table, const SealInput& input, std::span<const uint8_t> decided,
                     std::span<Value> next) {
  for (uint32_t index = 0; index < next.size(); ++index) {
    const ServerId primary(next[index].primary);
    if (!decided[index] && table.is_new_incarnation(primary, input.incarnations))
      next[index].tag = 0;
  }
}

}  // namespace

Seal make_seal(const Table& table, const SealInput& input) {
  TENURE_CHECK(input.epoch > table.settled());
  // What the epoch would hold if the seal changed nothing.
  std::vector<Value> next(table.values().begin(), table.values().end());
  std::vector<uint8_t> decided(next.size());
  table.for_each_early(input.epoch, [&](Epoch epoch, uint32_t index, Value value) {
    next[index] = value;
    decided[index] = epoch == input.epoch;
  });

  const std::vector<Value> unchanged = next;
  const std::vector<uint8_t> was_decided = decided;
  for_each_winner(table, input, decided,
                  [&](Assignment winner) { next[winner.index] = winner.value; });

  Seal seal{.epoch = input.epoch, .untagged = untagged_winners(input, next, decided)};
  for (const auto& [index, value] : input.moves_home) {
    if (!std::exchange(decided[index], true)) next[index] = value;
  }
  if (!table.is_decision()) renew_restarted(table, input, decided, next);
  seal.changes.reserve(next.size());
  std::optional<Placer> placer;
  const std::span<const Life> lives = input.lives;
  const bool may_skip = !input.check_candidates && table.is_decision();
  for (uint32_t index = 0; index < next.size(); ++index) {
    // Most shards of most epochs end here.
    const auto primary = static_cast<uint32_t>(next[index].primary);
    if (may_skip && !decided[index] && primary < lives.size() && lives[primary] < Life::kDrained)
      continue;
    const Life life =
        decided[index] ? Life::kAlive : life_as_primary(input, index, next[index].primary);
    const bool dawdles =
        planted(Bug::kLateFailover) && index % 25 == 0 && input.epoch.value % 5 != 1;
    const bool is_withheld = next[index].primary == kNoPrimary && table.is_withheld(index);
    if (life == Life::kDead && !input.fills_vacancies) {
      if (next[index].primary != kNoPrimary) next[index] = {kNoPrimary, 0};
    } else if (life >= Life::kDrained && !dawdles && !is_withheld) {
      if (!placer)
        placer.emplace(lives_to_gain(input), next, input.turn, table.settled() == Epoch(0));
      const int32_t heir = placer->place(input.candidates(index));
      if (life == Life::kDead || life_of(lives, heir) == Life::kAlive) next[index] = {heir, 0};
    }
    if (next[index] == unchanged[index]) continue;
    // An instance has one value.
    TENURE_CHECK(!was_decided[index]);
    seal.changes.push_back({index, next[index]});
  }
  seal.incarnations = newcomers_to(table, next, input.incarnations);
  return seal;
}

Early choose_proposals(const Table& table, const SealInput& input) {
  TENURE_CHECK(input.epoch > table.settled());
  Early early{input.epoch};
  std::vector<uint8_t> decided(table.values().size());
  for_each_winner(table, input, decided,
                  [&](Assignment winner) { early.values.push_back(winner); });
  return early;
}

}  // namespace tenure::ownership
