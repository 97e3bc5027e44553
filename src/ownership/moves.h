#pragma once

#include <vector>

#include "ownership/rows.h"

namespace tenure::ownership {

// A shard whose value differs from that of the epoch before.
struct Move {
  uint32_t index = 0;
  Value from;
  Value to;
};

// The history of a table's rows: for each move, the value that it replaced.
class Moves {
 public:
  // Epochs never fall, and a shard moves at most once in each.
  void add(Epoch epoch, uint32_t index, Value from);

  // The first epoch from this one on that has a move.
  std::optional<Epoch> first_from(Epoch epoch) const;
  // For both look-ups, `now` is the rows after the last move.
  Value value_in(Epoch epoch, uint32_t index, const Rows& now) const;
  std::vector<Move> in(Epoch epoch, const Rows& now) const;
  // What all look-ups have cost so far. Each undoes every later move of its shard.
  uint64_t undone() const { return undone_; }

 private:
  // One shard's move, and the number of its move before.
  struct Undo {
    uint32_t index;
    uint32_t previous;
    Value from;
  };
  struct Start {
    Epoch epoch;
    uint32_t undo;
  };

  uint32_t first_undo_after(Epoch epoch) const;
  Value undo_from(uint32_t first, uint32_t index, Value value) const;

  std::vector<Undo> undo_{1};  // Number 0 stands for none.
  std::vector<Start> starts_;  // Of each epoch that has moves.
  std::vector<uint32_t> last_undo_;
  mutable uint64_t undone_ = 0;
};

}  // namespace tenure::ownership
