#include "lab/bench/check/history.h"

#include <algorithm>

#include "base/check.h"

namespace tenure::bench {
namespace {

// A look-up searches the changes of at most this many epochs.
constexpr size_t kEpochsPerSnapshot = 64;

}  // namespace

History::History(Spill& spill, uint32_t shards, uint32_t all_shards, Epoch first)
    : spill_(spill), shards_(shards), first_(first), newest_(all_shards) {
  newest_ = blank();
}

std::vector<Value> History::blank() const {
  std::vector<Value> values(shards_, kUnknown);
  values.resize(newest_.size());
  return values;
}

void History::append(std::span<const Assignment> changes, std::vector<uint32_t> renewals) {
  if (!renewals.empty()) renewals_[next()] = std::move(renewals);
  for (const Assignment& change : changes) newest_[change.index] = change.value;
  changed_since_snapshot_ |= !changes.empty();
  if (epochs_.size() % kEpochsPerSnapshot == 0) {
    snapshots_.push_back(changed_since_snapshot_ ? spill_.keep(newest()) : snapshots_.back());
    changed_since_snapshot_ = false;
  }
  epochs_.push_back(spill_.keep(changes));
}

std::span<const Assignment> History::changes_in(Epoch epoch) const {
  TENURE_CHECK(holds(epoch));
  return epochs_[epoch - first_];
}

std::span<const uint32_t> History::renewals_in(Epoch epoch) const {
  TENURE_CHECK(holds(epoch));
  const auto found = renewals_.find(epoch);
  return found == renewals_.end() ? std::span<const uint32_t>() : found->second;
}

Value History::value_at(Epoch epoch, uint32_t index) const {
  TENURE_CHECK(holds(epoch));
  if (epoch + 1 == next()) return newest_[index];
  size_t offset = epoch - first_;
  for (; offset % kEpochsPerSnapshot != 0; --offset) {
    const auto changes = epochs_[offset];
    const auto change = std::ranges::lower_bound(changes, index, {}, &Assignment::index);
    if (change != changes.end() && change->index == index) return change->value;
  }
  return snapshots_[offset / kEpochsPerSnapshot][index];
}

}  // namespace tenure::bench
