#include "ownership/late_seal.h"

#include <absl/container/flat_hash_set.h>

namespace tenure::ownership {

bool can_carry(const Table& table, std::span<const Life> lives, const std::vector<Early>& earlies) {
  const auto may_stay = [&](Assignment one) {
    return life_of(lives, one.value.primary) < Life::kDrained && table.allows(one);
  };
  return table.is_decision() && std::ranges::all_of(earlies, [&](const Early& early) {
           return std::ranges::all_of(early.values, may_stay);
         });
}

void carry(Seal& seal, const Table& table, std::vector<Early> earlies, Early winners) {
  // The seal's moves of these shards start from values that they no longer have.
  absl::flat_hash_set<uint32_t> overtaken;
  for (const auto& [epoch, values] : earlies) {
    for (const Assignment one : values) {
      if (epoch <= seal.epoch && epoch > table.carried_into(seal.epoch, one.index).epoch)
        overtaken.insert(one.index);
    }
  }
  const auto is_overtaken = [&](Assignment one) { return overtaken.contains(one.index); };
  std::erase_if(seal.changes, is_overtaken);
  std::erase_if(seal.untagged, [&](uint32_t index) { return overtaken.contains(index); });
  std::erase_if(winners.values, std::not_fn(is_overtaken));
  earlies.push_back(std::move(winners));
  std::erase_if(earlies, [](const Early& early) { return early.values.empty(); });
  seal.earlies = std::move(earlies);
}

}  // namespace tenure::ownership
