#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>

#include "ownership/rows.h"
#include "ownership/view.h"

namespace tenure::ownership {

// A table's failovers that have yet to settle. A failover is the moves that one record made in one
// epoch, and they are numbered in the order of the log. A hop is one shard's part in one.
//
// A shard's hops have rising epochs. Each takes four bytes of a column that is made once, for the
// first such hop. After that everything costs by the number of hops, however many rows there are.
class Hops {
 public:
  static constexpr size_t kMostFailovers = INT16_MAX;

  struct Hop {
    Epoch epoch;
    Value value;
    friend bool operator==(Hop, Hop) = default;
  };

  // Those of the failovers, by number.
  std::span<const Epoch> epochs() const { return epochs_; }
  bool empty() const { return epochs_.empty(); }
  size_t count() const { return count_; }
  // Those that take a shard from one server to another.
  size_t count_between_servers() const { return between_servers_; }
  uint8_t count_of(uint32_t row) const { return has(0, row) ? 1 + int{has(1, row)} : 0; }
  void prefetch(uint32_t row) const {
    if (row < ends_[0]) tenure::prefetch(&columns_[0][row]);
  }
  // The row must have one.
  Hop last_of(uint32_t row) const { return hop_at(count_of(row) - 1, row); }
  std::optional<Value> value_in(Epoch epoch, uint32_t row) const;
  // Calls visit(row, value) for each hop of that failover, with rows rising.
  template <typename Visit>
  void for_each(uint32_t number, Visit visit) const;
  // Those that have any hop, rising.
  std::vector<uint32_t> rows() const;
  // How many more shards the primary has in force than in the last settled epoch.
  int32_t gain_of(int32_t primary) const {
    const auto slot = static_cast<size_t>(primary) + 1;
    return slot < gains_.size() ? gains_[slot] : 0;
  }
  // Puts the primaries of the last hops over these, which are those of the rows from `first` on.
  void overlay(uint32_t first, std::span<uint16_t> primaries) const;

  // Begins the next failover, unless there are too many. The two adds go into the newest.
  bool begin(Epoch epoch);
  // A third hop takes the place of the second. Only a log with a hole in it can lead to that.
  void add(const Rows& settled, uint32_t row, Value value);
  // For rows that have no hop yet. Their tags are 0.
  void add_first(const Rows& settled, std::span<const uint32_t> rows,
                 std::span<const uint16_t> takers);
  // `settled` has taken in the hops through that epoch.
  void forget_through(Epoch epoch, const Rows& settled);
  // Makes the column of first hops now, since page faults would take half of a failover's time.
  void stay_ready(const Rows& settled) { columns_[0].resize(settled.size()); }
  // Frees the columns that have no hop.
  void shrink();

 private:
  struct Cell {
    uint16_t primary;
    uint16_t failover : 15;  // Its number + 1, or 0 if the row has no such hop.
    uint16_t has_tag : 1;
  };
  static_assert(kMostHops == 2);
  static constexpr uint32_t kRowsInBlock = 64;

  bool has(size_t nth, uint32_t row) const {
    return row < ends_[nth] && columns_[nth][row].failover != 0;
  }
  // Notes that the newest failover has this row.
  void note_block_of(uint32_t row) {
    blocks_.back().insert(blocks_.back().end(), row / kRowsInBlock);
  }
  std::span<Cell> column_through(size_t nth, uint32_t row, const Rows& settled);
  void clear();
  Hop hop_at(size_t nth, uint32_t row) const {
    const Cell cell = columns_[nth][row];
    return {epochs_[cell.failover - 1], value_of(cell, row)};
  }
  Value value_of(Cell cell, uint32_t row) const {
    return {static_cast<int16_t>(cell.primary), cell.has_tag ? tag_of(cell, row) : 0};
  }
  uint32_t tag_of(Cell cell, uint32_t row) const;
  void count_move(uint16_t from, uint16_t to) {
    const auto loser = static_cast<uint16_t>(from + 1);
    const auto taker = static_cast<uint16_t>(to + 1);
    if (std::max(loser, taker) >= gains_.size()) gains_.resize(std::max(loser, taker) + 1);
    --gains_[loser];
    ++gains_[taker];
    between_servers_ += size_t{loser != taker && loser != 0 && taker != 0};
  }

  std::vector<Epoch> epochs_;
  std::vector<absl::btree_set<uint32_t>> blocks_;  // By failover: the blocks that have its rows.
  size_t count_ = 0;
  size_t between_servers_ = 0;
  std::array<std::vector<Cell>, kMostHops> columns_;
  std::array<uint32_t, kMostHops> ends_{};  // No row from here on has a hop in that column.
  // Only a client's value has a tag. They are by row and Cell::failover.
  absl::flat_hash_map<std::pair<uint32_t, uint16_t>, uint32_t> tags_;
  std::vector<int32_t> gains_;  // By primary + 1.
};

template <typename Visit>
void Hops::for_each(uint32_t number, Visit visit) const {
  const std::span first = std::span(columns_[0]).first(ends_[0]);
  const std::span second = std::span(columns_[1]).first(ends_[1]);
  for (const uint32_t block : blocks_[number]) {
    const size_t end = std::min(first.size(), size_t{block + 1} * kRowsInBlock);
    for (uint32_t row = block * kRowsInBlock; row < end; ++row) {
      if (first[row].failover == number + 1) {
        visit(row, value_of(first[row], row));
      } else if (row < second.size() && second[row].failover == number + 1) {
        visit(row, value_of(second[row], row));
      }
    }
  }
}

}  // namespace tenure::ownership
