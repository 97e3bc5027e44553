#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "ownership/candidate_set.h"

namespace tenure::ownership {

// The last shrinks and resets of one group's sets. A primary answers either by changing the set
// again, often before the operator has its verdict, so the present set cannot show what was made.
class OperatorChanges {
 public:
  struct Change {
    uint32_t index = 0;
    uint64_t version = 0;  // Of the set that it replaced.
    ServerList servers;
    bool resets = false;
    friend bool operator==(const Change&, const Change&) = default;
    TENURE_FIELDS(index, version, servers, resets)
  };

  // So that a checkpoint always fits in one write. The oldest are forgotten.
  static constexpr size_t kMost = 1 << 13;

  bool has(const Change& change) const;
  void add(const Change& change);
  std::vector<Change> stored() const;  // The oldest first.

 private:
  using Key = std::pair<uint32_t, uint64_t>;  // The index and the version.

  absl::btree_map<Key, Change> changes_;
  std::deque<Key> order_;  // It has each key of `changes_` once, the oldest first.
};

}  // namespace tenure::ownership
