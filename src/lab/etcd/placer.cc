#include "lab/etcd/placer.h"

#include <algorithm>
#include <functional>

#include "pod/calls.h"

namespace tenure::etcd {

using ownership::kNoPrimary;
using ownership::Value;

namespace {

constexpr size_t kMostHops = 2;

// Applies the failovers of one epoch ahead, and returns which shards they decided.
std::vector<bool> take_in(const Table& table, size_t hop, std::vector<Value>& values) {
  std::vector<bool> decided(values.size());
  if (hop >= table.ahead.size()) return decided;
  for (const auto& [shard, value] : table.ahead[hop]) {
    values[shard] = value;
    decided[shard] = true;
  }
  return decided;
}

}  // namespace

Placer::Placer(const Plan& plan) : plan_(plan) {
  if (plan.candidates_per_shard == 0) {
    for (ServerId server; server.value < plan.servers(); ++server) candidates_.push_back(server);
    return;
  }
  const ownership::Candidates candidates = plan.candidates();
  for (uint32_t shard = 0; shard < plan.shards; ++shard) {
    std::ranges::copy(candidates.of(shard), std::back_inserter(candidates_));
  }
}

std::span<const ServerId> Placer::candidates_of(uint32_t shard) const {
  const size_t count = plan_.candidates_per_shard;
  return count == 0 ? std::span(candidates_) : std::span(candidates_).subspan(shard * count, count);
}

void Placer::hear(Proposal proposal, Epoch now) {
  // Only the newest epoch that has ticked is ever sealed with changes.
  proposed_.erase(proposed_.begin(), proposed_.lower_bound(now));
  if (proposal.epoch < now || proposal.epoch > now + pod::kMaxTicksAhead) return;
  std::ranges::copy_if(
      proposal.choices, std::back_inserter(proposed_[proposal.epoch]), [&](const Choice& choice) {
        return choice.shard < plan_.shards &&
               std::ranges::count(candidates_of(choice.shard), ServerId(choice.value.primary)) > 0;
      });
}

// One epoch's values, as they are being chosen.
class Placer::Draft {
 public:
  // A server may gain shards if it is no worse than `fit`.
  Draft(const Placer& placer, std::vector<Value> before, std::span<const Health> health, Health fit)
      : values(std::move(before)), placer_(placer), health_(health), fit_(fit) {}

  bool is_live(Value value) const {
    return value.primary != kNoPrimary && health_[value.primary] != Health::kDead;
  }

  // Gives the shards that are `open` their first proposals that name a fit server.
  void take_proposals(Epoch epoch, const std::function<bool(uint32_t shard)>& open) {
    const auto found = placer_.proposed_.find(epoch);
    if (found == placer_.proposed_.end()) return;
    // Backwards, so that the first is the one that stays.
    for (auto choice = found->second.rbegin(); choice != found->second.rend(); ++choice) {
      if (health_[choice->value.primary] > fit_ || !open(choice->shard)) continue;
      values[choice->shard] = choice->value;
    }
  }

  // No primary, if no candidate is fit.
  Value least_loaded(uint32_t shard) {
    if (load_.empty()) count_load();
    const ServerId best = std::ranges::min(placer_.candidates_of(shard), {}, [&](ServerId server) {
      return health_[server.value] <= fit_ ? load_[server.value] : UINT32_MAX;
    });
    if (health_[best.value] > fit_) return {};
    ++load_[best.value];
    return {.primary = static_cast<int32_t>(best.value)};
  }

  std::vector<Value> values;

 private:
  void count_load() {
    load_.resize(health_.size());
    for (const Value value : values) {
      if (is_live(value)) ++load_[value.primary];
    }
  }

  const Placer& placer_;
  std::span<const Health> health_;
  Health fit_;
  std::vector<uint32_t> load_;
};

std::vector<Choice> Placer::choose(Epoch epoch, const Table& table,
                                   std::span<const Health> health) const {
  Draft draft(*this, table.values, health, Health::kLate);
  const std::vector<bool> decided = take_in(table, 0, draft.values);
  draft.take_proposals(epoch, [&](uint32_t shard) { return !decided[shard]; });

  const bool lists_all = plan_.packing == Packing::kPerKey || table.epoch == Epoch();
  std::vector<Choice> choices;
  for (uint32_t shard = 0; shard < plan_.shards; ++shard) {
    const bool stays = decided[shard] || draft.is_live(draft.values[shard]);
    const Value value = stays ? draft.values[shard] : draft.least_loaded(shard);
    if (lists_all || value != table.values[shard]) choices.push_back({shard, value});
  }
  return choices;
}

bool Placer::needs_failover(const Table& table, std::span<const Health> health) const {
  Draft draft(*this, table.values, health, Health::kPunctual);
  take_in(table, 0, draft.values);
  const std::vector<bool> must_wait = take_in(table, kMostHops - 1, draft.values);
  const auto is_punctual = [&](ServerId one) { return health[one.value] == Health::kPunctual; };
  for (uint32_t shard = 0; shard < plan_.shards; ++shard) {
    if (draft.is_live(draft.values[shard]) || must_wait[shard]) continue;
    if (std::ranges::any_of(candidates_of(shard), is_punctual)) return true;
  }
  return false;
}

std::optional<Seal> Placer::fail_over(const Table& table, std::span<const Health> health) const {
  Draft draft(*this, table.values, health, Health::kPunctual);
  std::vector<bool> current(plan_.shards, true);  // Whether the epoch before is its current one.
  for (size_t hop = 0; hop < kMostHops; ++hop) {
    std::vector<bool> decided = take_in(table, hop, draft.values);
    std::vector<bool> orphaned(plan_.shards);
    for (uint32_t shard = 0; shard < plan_.shards; ++shard) {
      orphaned[shard] = !draft.is_live(draft.values[shard]) && current[shard] && !decided[shard];
    }
    Seal seal{.epoch = table.epoch + 1 + hop, .early = true};
    draft.take_proposals(seal.epoch, [&](uint32_t shard) { return orphaned[shard]; });
    for (uint32_t shard = 0; shard < plan_.shards; ++shard) {
      if (!orphaned[shard]) continue;
      const Value proposed = draft.values[shard];
      const Value value = draft.is_live(proposed) ? proposed : draft.least_loaded(shard);
      if (value.primary != kNoPrimary) seal.choices.push_back({shard, value});
    }
    if (!seal.choices.empty()) return seal;
    if (hop >= table.ahead.size()) break;
    current = std::move(decided);
  }
  return std::nullopt;
}

}  // namespace tenure::etcd
