#include "lab/etcd/history.h"

#include <algorithm>

namespace tenure::etcd {

void History::add(const Seal& seal) {
  for (const auto& [shard, value] : seal.choices) {
    std::vector<Change>& changes = changes_[shard];
    if (changes.empty() || changes.back().value != value) changes.push_back({seal.epoch, value});
  }
  newest_ = seal.epoch;
}

pod::Answers History::answer(Epoch asked, std::span<const uint32_t> shards) const {
  const Epoch epoch = asked == Epoch() ? newest_ : asked;
  const bool decided = epoch != Epoch() && epoch <= newest_;
  pod::Answers answers;
  for (const uint32_t shard : shards) {
    const std::vector<Change>& changes = changes_[shard];
    const auto later = std::ranges::upper_bound(changes, epoch, {}, &Change::epoch);
    const auto value = decided && later != changes.begin() ? later[-1].value : ownership::Value{};
    answers.outcomes.push_back(decided ? pod::Outcome::kDecided : pod::Outcome::kUndecided);
    answers.epochs.push_back(epoch.value);
    answers.primaries.push_back(value.primary);
    answers.tags.push_back(value.tag);
  }
  return answers;
}

}  // namespace tenure::etcd
