#include "memory/grants.h"

#include "base/planted.h"

namespace tenure::memory {

void Grants::give(Space space, Key key, ServerId taker) {
  in_force_[space] = InForce{.key = key, .taker = taker};
}

bool Grants::begin(Space space, const Guard& guard, ServerId from) {
  InForce* grant = named_by(space, guard);
  if (grant == nullptr) return planted(Bug::kGrantToProcess) && permits(space, guard, from);
  if (grant->under_way || guard.sequence != grant->next_sequence) return false;
  grant->under_way = true;
  return true;
}

bool Grants::permits(Space space, const Guard& guard, ServerId from) const {
  const auto found = in_force_.find(space);
  if (found == in_force_.end() || guard.incarnation != incarnation_) return false;
  if (planted(Bug::kGrantToProcess) && found->second.taker == from) return true;
  return found->second.key == guard.key;
}

void Grants::finish(Space space, const Guard& guard) {
  if (InForce* grant = named_by(space, guard)) {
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
