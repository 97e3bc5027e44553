#pragma once

#include <bitset>

#include "ownership/table.h"

namespace tenure::ownership {

// The values of a few shards in one epoch, for a fraction of the work of building a segment's
// table. No shard's value depends on another's, so it replays the segment without the others'
// moves.
class Excerpt {
 public:
  Excerpt(Table blank, Epoch epoch, std::vector<uint32_t> indexes);

  bool is_of(Epoch epoch, const std::vector<uint32_t>& indexes) const {
    return epoch == epoch_ && indexes == indexes_;
  }
  // The entries are sound, start with a checkpoint, and are of the same segment each time. Takes
  // about `slice` bytes more of them, and returns whether it has finished.
  bool read(ByteView entries, size_t slice = SIZE_MAX);
  // Empty unless they have settled that epoch.
  std::optional<std::vector<Value>> values() const;

 private:
  bool restore(ByteView& entries);
  void sift(Change& change) const;
  void sift(std::vector<Assignment>& assignments) const;

  const Epoch epoch_;
  const std::vector<uint32_t> indexes_;
  std::bitset<4096> may_be_wanted_;  // By the remainder of the index.
  Table table_;                      // Only the rows that may be wanted are right.
  size_t bytes_done_ = 0;
};

}  // namespace tenure::ownership
