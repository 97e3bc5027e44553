#pragma once

#include <array>
#include <deque>
#include <optional>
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
//
// A mass failover or a takeover adds millions of moves that nobody looks up. So to add one only
// appends it, and a look-up links each shard's moves together only as far back as it must undo
// them.
class Moves {
 public:
  // Epochs never fall, and a shard moves at most once in each.
  void add(Epoch epoch, uint32_t index, Value from) {
    if (starts_.empty() || starts_.back().epoch != epoch) begin(epoch);
    const uint32_t place = count_++ % kMovesInPage;
    Page& page = place == 0 ? pages_.emplace_back() : pages_.back();
    page.indexes[place] = index;
    page.tags[place] = from.tag;
    page.primaries[place] = static_cast<int16_t>(from.primary);
  }
  // The same for many shards, which are about to lose the values that they have in these rows.
  void add(Epoch epoch, std::span<const uint32_t> indexes, const Rows& rows);
  // No look-up may concern an earlier epoch than this one from now on.
  void forget_through(Epoch epoch);
  uint32_t count() const { return count_; }
  uint32_t count_in(Epoch epoch) const { return first_after(epoch) - first_after(epoch - 1); }

  // The first epoch from this one on that has a move.
  std::optional<Epoch> first_from(Epoch epoch) const;
  // For both look-ups, `now` is the rows after the last move.
  Value value_in(Epoch epoch, uint32_t index, const Rows& now) const;
  // Calls visit(index, from, to) for each move of that epoch, except the first `skipped`.
  void for_each_in(Epoch epoch, const Rows& now, auto visit, uint32_t skipped) const;
  // Turns the column of primaries after the last move into that of this epoch.
  void undo_after(Epoch epoch, std::span<uint16_t> primaries) const;
  // The shards of the moves in later epochs than this one.
  std::vector<uint32_t> indexes_after(Epoch epoch) const;
  // What all look-ups have cost so far. Each undoes every later move of its shard.
  uint64_t undone() const { return undone_; }

 private:
  static constexpr uint32_t kMovesInPage = 128;

  struct Page {
    std::array<uint32_t, kMovesInPage> indexes;
    std::array<uint32_t, kMovesInPage> tags;
    std::array<int16_t, kMovesInPage> primaries;
  };
  struct Start {
    Epoch epoch;
    uint32_t number;  // Moves are numbered from 0.
  };

  void begin(Epoch epoch);
  uint32_t first_after(Epoch epoch) const;
  // The shard of the move that has this number, with its value before that.
  Assignment before(uint32_t number) const;
  Value undo_from(uint32_t first, uint32_t index, const Rows& now) const;
  void unlink() const;
  void link_from(uint32_t first, uint32_t rows) const;

  uint32_t count_ = 0;
  std::deque<Page> pages_;
  std::vector<Start> starts_;  // Of each epoch that has moves.
  // These hold a move's number + 1, or 0 for none: each shard's last, and each move's previous.
  mutable std::vector<uint32_t> last_;
  mutable std::vector<uint32_t> previous_;  // From the first that is linked on.
  mutable uint32_t first_linked_ = UINT32_MAX;
  mutable uint64_t undone_ = 0;
};

void Moves::for_each_in(Epoch epoch, const Rows& now, auto visit, uint32_t skipped) const {
  const uint32_t end = first_after(epoch);
  if (end < count_) link_from(end, now.size());
  const std::span last = std::span(last_).first(end < count_ ? last_.size() : 0);
  const std::span primaries = now.primaries();
  const std::span tags = now.tags();
  for (uint32_t next = first_after(epoch - 1) + skipped; next < end;) {
    const Page& page = pages_[next / kMovesInPage];
    for (uint32_t place = next % kMovesInPage; place < kMovesInPage && next < end;
         ++place, ++next) {
      const uint32_t index = page.indexes[place];
      const bool is_last = last.empty() || last[index] <= end;
      visit(index, Value{page.primaries[place], page.tags[place]},
            is_last ? Value{static_cast<int16_t>(primaries[index]), tags[index]}
                    : undo_from(end, index, now));
    }
  }
}

}  // namespace tenure::ownership
