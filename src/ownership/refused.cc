#include "ownership/refused.h"

#include <algorithm>

namespace tenure::ownership {

bool Refused::has(Epoch epoch, Assignment proposal) const {
  const auto found = by_epoch_.find(epoch);
  return found != by_epoch_.end() && found->second.contains(key_of(proposal));
}

bool Refused::bars(Epoch epoch, Assignment proposal) const {
  return std::any_of(by_epoch_.lower_bound(epoch), by_epoch_.end(),
                     [&](const auto& each) { return each.second.contains(key_of(proposal)); });
}

size_t Refused::count_from(Epoch epoch) const {
  size_t count = 0;
  for (auto next = by_epoch_.lower_bound(epoch); next != by_epoch_.end(); ++next) {
    count += next->second.size();
  }
  return count;
}

Refusals Refused::from(Epoch epoch) const {
  Refusals refusals;
  for (auto next = by_epoch_.lower_bound(epoch); next != by_epoch_.end(); ++next) {
    auto& values = refusals.proposals.emplace_back(Early{next->first}).values;
    for (const auto& [index, primary, tag] : next->second)
      values.push_back({index, {primary, tag}});
  }
  return refusals;
}

void Refused::add(const Refusals& refusals) {
  for (const auto& [epoch, proposals] : refusals.proposals) {
    for (const Assignment proposal : proposals) by_epoch_[epoch].insert(key_of(proposal));
  }
}

void Refused::forget_before(Epoch epoch) {
  by_epoch_.erase(by_epoch_.begin(), by_epoch_.lower_bound(epoch));
}

}  // namespace tenure::ownership
