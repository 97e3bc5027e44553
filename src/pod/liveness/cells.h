#pragma once

#include "pod/core/context.h"

namespace tenure::pod {

// What one process believes of each cell: who speaks for it, whether it answers, and who acts for
// it if not. Gossip keeps it up to date.
class Cells {
 public:
  struct Cell {
    Instant wanted_until = kLongAgo;
    Instant routes_wanted_until = kLongAgo;
    Instant heard = kLongAgo;
    Instant swept = kLongAgo;
    Instant called = kLongAgo;
    std::optional<Instant> overdue_since;
    bool awaited = false;
    bool silent = false;
    ServerId speaker;
    ServerId informant;          // Any process there that answers.
    std::optional<Ballot> lead;  // By the hub's word.
  };

  explicit Cells(const Context& context) : context_(context) {}
  // Follows the context's layout. Cells that are new start as `silent` says.
  void rearrange(bool silent);

  size_t size() const { return cells_.size(); }
  Cell& operator[](CellId cell) { return cells_[cell.value]; }
  const Cell& operator[](CellId cell) const { return cells_[cell.value]; }

  // Whether news comes straight from this cell.
  bool is_followed(CellId cell) const { return cells_[cell.value].wanted_until >= context_.now(); }
  ServerId speaker_of(CellId cell) const { return cells_[cell.value].speaker; }
  // If one process leads all of the cell's groups: the highest of its ballots.
  std::optional<Ballot> lead_of(CellId cell) const;
  bool is_silent(CellId cell) const { return cells_[cell.value].silent || is_vacant(cell); }
  // Whether the cell has only just been asked for news, so that what is known of it means nothing.
  bool awaits(CellId cell) const { return cells_[cell.value].awaited && !is_silent(cell); }
  bool is_dead(CellId cell) const;
  // Whether the cell is silent, and yet one of its processes has just been seen alive.
  bool is_cut_off(CellId cell) const;
  // Whether the cell is silent, or has no process that is fit to lead.
  bool needs_rescue(CellId cell) const;
  // Who acts for a cell: its speaker, or else that of the next cell which needs no rescue.
  ServerId stand_in(CellId cell) const;
  bool is_vacant(CellId cell) const { return context_.layout.servers_in(cell).empty(); }

 private:
  const Context& context_;
  std::vector<Cell> cells_;
};

}  // namespace tenure::pod
