#pragma once

#include <span>
#include <vector>

#include "ownership/roster.h"

namespace tenure::ownership {

class Table;

// The copies that shards without homes had on servers when those were drained. Nothing else says
// that such a shard should get its copy back afterwards.
class DrainedCopies {
 public:
  // So that a checkpoint stays small. Further shards go by `min_copies` alone.
  static constexpr size_t kMost = 1 << 16;

  struct Copy {
    uint32_t index = 0;
    ServerId server;
    uint8_t members = 0;  // Of the set.
    Epoch born;           // Of the shard.
    TENURE_FIELDS(index, server, members, born)
  };

  // Before the table takes the next roster. Returns how many rows it has looked at.
  uint64_t follow(const Roster& next, const Table& table);
  // The copies that the shard's set has dropped since, and not made up for.
  std::vector<Copy> missing_from(uint32_t index, const Table& table) const;

  bool empty() const { return copies_.empty(); }
  const std::vector<Copy>& stored() const { return copies_; }
  void restore(std::vector<Copy> copies);

 private:
  std::vector<Copy> copies_;  // Their indexes never fall.
};

}  // namespace tenure::ownership
