#include "lab/etcd/chooser.h"

#include <algorithm>

#include "pod/calls.h"

namespace tenure::etcd {

using ownership::kNoPrimary;
using ownership::Value;

Chooser::Chooser(const Plan& plan) : plan_(plan) {
  if (plan.candidates_per_shard == 0) {
    for (ServerId server; server.value < plan.servers(); ++server) candidates_.push_back(server);
    return;
  }
  const ownership::Candidates candidates = plan.candidates();
  for (uint32_t shard = 0; shard < plan.shards; ++shard) {
    std::ranges::copy(candidates.of(shard), std::back_inserter(candidates_));
  }
}

std::span<const ServerId> Chooser::candidates_of(uint32_t shard) const {
  const size_t count = plan_.candidates_per_shard;
  return count == 0 ? std::span(candidates_) : std::span(candidates_).subspan(shard * count, count);
}

void Chooser::hear(Proposal proposal, Epoch now) {
  // Only the newest epoch that has ticked is ever sealed with changes.
  proposed_.erase(proposed_.begin(), proposed_.lower_bound(now));
  if (proposal.epoch < now || proposal.epoch > now + pod::kMaxTicksAhead) return;
  std::ranges::copy_if(
      proposal.choices, std::back_inserter(proposed_[proposal.epoch]), [&](const Choice& choice) {
        return choice.shard < plan_.shards &&
               std::ranges::count(candidates_of(choice.shard), ServerId(choice.value.primary)) > 0;
      });
}

std::vector<Choice> Chooser::choose(Epoch epoch, const Table& table,
                                    const std::vector<bool>& live) const {
  const auto is_live = [&](Value value) {
    return value.primary != kNoPrimary && live[value.primary];
  };
  std::vector<Value> values = table.values;
  if (const auto found = proposed_.find(epoch); found != proposed_.end()) {
    // Backwards, so that the first proposal is the one that stays.
    for (auto choice = found->second.rbegin(); choice != found->second.rend(); ++choice) {
      if (is_live(choice->value)) values[choice->shard] = choice->value;
    }
  }

  std::vector<uint32_t> load(plan_.servers());
  for (const Value value : values) {
    if (is_live(value)) ++load[value.primary];
  }
  const auto fail_over = [&](uint32_t shard) {
    const ServerId best = std::ranges::min(candidates_of(shard), {}, [&](ServerId server) {
      return live[server.value] ? load[server.value] : UINT32_MAX;
    });
    if (!live[best.value]) return Value{};
    ++load[best.value];
    return Value{.primary = static_cast<int32_t>(best.value)};
  };

  const bool lists_all = plan_.packing == Packing::kPerKey || table.epoch == Epoch();
  std::vector<Choice> choices;
  for (uint32_t shard = 0; shard < plan_.shards; ++shard) {
    const Value value = is_live(values[shard]) ? values[shard] : fail_over(shard);
    if (lists_all || value != table.values[shard]) choices.push_back({shard, value});
  }
  return choices;
}

}  // namespace tenure::etcd
