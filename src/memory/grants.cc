#include "memory/grants.h"

#include <algorithm>

#include "base/check.h"
#include "base/planted.h"

namespace tenure::memory {

void Grants::give(Space space, Key key, ServerId taker) {
  std::vector<Key>& window = windows_[space];
  // No key is given twice, and permits() searches them by their order.
  TENURE_CHECK(window.empty() || window.back() < key);
  if (window.size() == keys_per_window_ && !planted(Bug::kKeysComeRound)) {
    window.clear();
    ++counters_.windows_retired;
  }
  window.push_back(key);
  in_force_[space] = InForce{.key = key, .taker = taker};
}

bool Grants::begin(Space space, const Guard& guard, ServerId from) {
  InForce* grant = named_by(space, guard);
  if (grant == nullptr) return permits(space, guard, from);
  if (grant->under_way || guard.sequence != grant->next_sequence) return false;
  grant->under_way = true;
  return true;
}

bool Grants::permits(Space space, const Guard& guard, ServerId from) const {
  const auto found = in_force_.find(space);
  if (found == in_force_.end() || guard.incarnation != incarnation_) return false;
  if (planted(Bug::kGrantToProcess) && found->second.taker == from) return true;
  const std::vector<Key>& window = windows_.at(space);
  const auto given = std::ranges::lower_bound(window, guard.key);
  return given != window.end() && *given == guard.key &&
         (window.end() - 1 - given) % keys_per_window_ == 0;
}

void Grants::finish(Space space, const Guard& guard) {
  if (InForce* grant = named_by(space, guard)) {
    TENURE_CHECK(grant->under_way && guard.sequence == grant->next_sequence);
    grant->under_way = false;
    ++grant->next_sequence;
  }
}

void Grants::end(Space space, const Guard& guard) {
  if (named_by(space, guard) != nullptr) in_force_.erase(space);
}

Grants::InForce* Grants::named_by(Space space, const Guard& guard) {
  const auto found = in_force_.find(space);
  if (found == in_force_.end() || guard.incarnation != incarnation_) return nullptr;
  return found->second.key == guard.key ? &found->second : nullptr;
}

}  // namespace tenure::memory
