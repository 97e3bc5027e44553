#pragma once

#include <list>

#include "consensus/log.h"
#include "consensus/search.h"

namespace tenure::consensus {

// Finds old history in the memories, in bounded RAM. A segment is a checkpoint and the entries up
// to the next. A request that needs a read is answered kPending: ask again when woken.
class Archive {
 public:
  enum class State { kPending, kFound, kUnavailable, kLost };

  // Those after one checkpoint's, up to and including the next one's.
  struct Marks {
    uint64_t after = 0;
    uint64_t through = 0;

    bool contains(uint64_t mark) const { return after < mark && mark <= through; }
  };

  struct Segment {
    State state = State::kPending;
    // Valid until the next request. Unless it was found whole, this is the part that could be read.
    ByteView entries;
    ByteView beyond;  // What is sound after that, with holes between.
    Marks marks;      // It is the answer for each of these too. They may be none.
  };

  Archive(Environment& environment, const Log& log) : environment_(environment), log_(log) {}

  // The segment in which the state machine reaches this mark.
  Segment segment_reaching(uint64_t mark);

  // Two checkpoints with what is sought between them. They are neighbours if the state is kFound.
  // Otherwise those in between are lost, or could not be read just now.
  struct Bracket {
    State state;
    Range range;
    // If it is kUnavailable: no nearer ones will be found until some memory comes back.
    bool is_out_of_reach = false;
    Marks marks;  // None, unless the state is kFound.

    // Whether what follows a hole here is worth a search: a reader needs the segment's checkpoint.
    bool is_read_beyond(Position hole) const { return state == State::kFound && range.from < hole; }
  };
  // Around this position, which is before the tail.
  Bracket checkpoints_around(Position position);

 private:
  // The index of the checkpoint with which it ends. If that cannot be read, it is the index of the
  // last one before it that can, and `state` says what became of any in between.
  struct CachedIndex {
    Index index;
    State state = State::kFound;
    bool is_out_of_reach = false;
    std::vector<Incarnation> reach;  // What was lost is looked for again when this changes,
    Instant good_until = kNever;     // and once in a while besides.
  };
  struct Piece {
    Range range;
    State state = State::kFound;
    Bytes entries;
  };

  template <typename IsBefore>
  Bracket narrow(IsBefore is_before);
  CachedIndex* index_at(const CheckpointRef& checkpoint);
  CachedIndex& cache(CachedIndex index);
  void search_before(const CheckpointRef& checkpoint);
  CachedIndex stand_in_for(const CheckpointRef& checkpoint, const Searched& searched) const;
  void look_beyond(Piece lost);
  void fail_with(Piece piece);
  const Piece* collect(Position from, uint64_t enough_bytes);
  const Piece* read(Range range, uint64_t enough_bytes, bool is_segment = false);

  Environment& environment_;
  const Log& log_;
  std::list<Piece> pieces_;  // Both with the most recently used first.
  std::list<CachedIndex> indexes_;
  std::vector<Position> searching_before_;
  int reads_ = 0;  // In flight.
  Instant overdue_at_ = kLongAgo;
  // A read that failed is told of once, and soon: the next to ask may fare better.
  Piece failure_;
  Instant tell_failure_by_ = kLongAgo;
  // The last hole that was looked beyond, and with whom in reach.
  std::pair<Position, std::vector<Incarnation>> hole_;
  Bytes beyond_hole_;
  Lifetime lifetime_;
};

}  // namespace tenure::consensus
