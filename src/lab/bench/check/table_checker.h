#pragma once

#include <deque>

#include "lab/bench/check/history.h"
#include "lab/bench/check/violations.h"
#include "lab/bench/system.h"

namespace tenure::bench {

// Holds each state of one group of a client's table against the history, which watches have filled
// and reads have been held to. The table works its values out by itself, so every shard is compared
// every time, and one that should have changed and did not is found too.
class TableChecker {
 public:
  TableChecker(const Geometry& geometry, const History& history, Violations& violations)
      : geometry_(geometry), history_(history), violations_(violations), next_(history.first()) {}

  // It must be well formed.
  void take(const TableChange& change);
  // Checks the states whose epochs the history now holds. Returns how many entries that was.
  uint64_t catch_up();

 private:
  struct Waiting {
    TableChange change;
    Epoch furthest;
  };

  uint64_t check(const TableChange& change);

  const Geometry& geometry_;
  const History& history_;
  Violations& violations_;
  std::deque<Waiting> waiting_;
  Epoch settled_;
  std::vector<Value> in_table_;  // By index.
  std::vector<Epoch> failovers_;
  std::vector<Value> decided_;  // In the epoch before `next_`.
  Epoch next_;
};

}  // namespace tenure::bench
