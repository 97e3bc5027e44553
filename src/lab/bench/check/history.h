#pragma once

#include <map>

#include "base/ids.h"
#include "lab/bench/check/spill.h"
#include "ownership/value.h"

namespace tenure::bench {

using ownership::Assignment;
using ownership::Value;

// What every shard holds before the first epoch, which therefore changes them all.
inline constexpr Value kUnknown{.primary = -2};

// Every value of one group that clients have been told, in an unbroken run of epochs.
class History {
 public:
  // Shards that are yet to be added have no primary until they get one.
  History(Spill& spill, uint32_t shards, uint32_t all_shards, Epoch first);

  // The values before the first epoch.
  std::vector<Value> blank() const;

  Epoch first() const { return first_; }
  Epoch next() const { return first_ + epochs_.size(); }
  bool holds(Epoch epoch) const { return epoch >= first_ && epoch < next(); }

  // Adds the next epoch. The changes are in order of index. The shards of the renewals stay with
  // their primaries in new tenures, which need not show in any value.
  void append(std::span<const Assignment> changes, std::vector<uint32_t> renewals = {});

  std::span<const Value> newest() const { return newest_; }
  // These need an epoch that it holds.
  std::span<const Assignment> changes_in(Epoch epoch) const;
  std::span<const uint32_t> renewals_in(Epoch epoch) const;
  Value value_at(Epoch epoch, uint32_t index) const;

 private:
  Spill& spill_;
  uint32_t shards_;
  Epoch first_;
  std::vector<Value> newest_;
  std::vector<std::span<const Assignment>> epochs_;
  std::vector<std::span<const Value>> snapshots_;    // Of evenly spaced epochs, from the first.
  std::map<Epoch, std::vector<uint32_t>> renewals_;  // Few epochs have any.
  bool changed_since_snapshot_ = true;
};

}  // namespace tenure::bench
