#pragma once

#include <list>

#include "consensus/log.h"

namespace tenure::consensus {

// Finds old history in the memories, in bounded RAM. A segment is a checkpoint and the entries up
// to the next. A request that needs a read is answered kPending: ask again when woken.
class Archive {
 public:
  enum class State { kPending, kFound, kUnavailable, kLost };

  struct Segment {
    State state = State::kPending;
    // Valid until the next request. Unless it was found whole, this is the part that could be read.
    ByteView entries;
  };

  Archive(Environment& environment, const Log& log) : environment_(environment), log_(log) {}

  // The segment in which the state machine reaches this mark.
  Segment segment_reaching(uint64_t mark);
  // The first checkpoint after this position that can be found. The position is before the tail.
  std::optional<Position> checkpoint_after(Position position);

 private:
  // Two checkpoints with what is sought between them; neighbours, if the state is kFound.
  struct Bracket {
    State state;
    Range range;
  };
  struct Piece {
    Range range;
    State state = State::kFound;
    Bytes entries;
  };

  template <typename IsBefore>
  Bracket narrow(IsBefore is_before);
  const Index* index_at(Position checkpoint, State& state);
  const Piece* collect(Position from, uint64_t enough_bytes);
  const Piece* read(Range range, uint64_t enough_bytes);

  Environment& environment_;
  const Log& log_;
  std::list<Piece> pieces_;  // Both with the most recently used first.
  std::list<Index> indexes_;
  int reads_ = 0;  // In flight.
  Instant overdue_at_ = kLongAgo;
  // A read that failed is told of once, and soon: the next to ask may fare better.
  Piece failure_;
  Instant tell_failure_by_ = kLongAgo;
  Lifetime lifetime_;
};

}  // namespace tenure::consensus
