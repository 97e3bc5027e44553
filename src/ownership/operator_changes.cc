#include "ownership/operator_changes.h"

namespace tenure::ownership {

bool OperatorChanges::has(const Change& change) const {
  const auto found = changes_.find({change.index, change.version});
  return found != changes_.end() && found->second == change;
}

void OperatorChanges::add(const Change& change) {
  const Key key{change.index, change.version};
  if (!changes_.emplace(key, change).second) return;
  order_.push_back(key);
  if (order_.size() <= kMost) return;
  changes_.erase(order_.front());
  order_.pop_front();
}

std::vector<OperatorChanges::Change> OperatorChanges::stored() const {
  std::vector<Change> all;
  all.reserve(order_.size());
  for (const Key& key : order_) all.push_back(changes_.at(key));
  return all;
}

}  // namespace tenure::ownership
