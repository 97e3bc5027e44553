#pragma once

#include "pod/core/membership.h"
#include "pod/core/routes.h"
#include "pod/leading/cell_state.h"
#include "pod/leading/ring_ranks.h"

namespace tenure::pod {

// Decides in which other cells this process takes the spare place on the memories.
//
// It sets out once a cell has been overdue for the time of its rank there. That is on mere hearsay,
// since it reads the board before it takes a group or judges anyone. It stays while it leads a
// group there or ranks first. Otherwise it leaves the place to the next, and waits for a whole
// round. Where cuts make several rank first, those that only look on take turns at the place.
class Rescue {
 public:
  struct RescuedCell {
    std::unique_ptr<CellState> cell_state;
    Instant came_at;
    Instant useful_at;             // When it last could read the board.
    Instant blind_at;              // When it last could not.
    Instant turn_ends = kLongAgo;  // Unless it came without a wait.
    bool is_visit = false;         // Others rank above it, and it leads nothing here.
  };
  using MakeCellState = std::function<std::unique_ptr<CellState>(CellId)>;

  Rescue(const Context& context, const Membership& membership, const Routes& routes, Prober& prober,
         Ring& ring, MakeCellState make_cell_state)
      : context_(context),
        membership_(membership),
        routes_(routes),
        prober_(prober),
        ring_(ring),
        make_cell_state_(std::move(make_cell_state)) {}

  // After any news, and at each beat. `leads_cell`: its own. `in_trouble`: others have just died.
  // `proxied`: the cells whose mail it has to carry.
  // `is_blind`: it cannot read its own board.
  void review(bool leads_cell, bool in_trouble, bool is_blind, std::vector<CellId> proxied);
  const std::map<CellId, RescuedCell>& rescued_cells() const { return rescued_cells_; }
  // On a mere visit, or across a cut, it judges only those whom nobody else seems to judge.
  Health gravest_finding(ServerId process) const;

 private:
  // Where it is this process's turn, nearest first.
  struct Turns {
    std::vector<CellId> first;
    std::vector<CellId> later;  // It has waited for those who rank above it.
  };
  struct CellWatch {
    Instant vacant_since = kNever;  // The routes have named no live leader for one of its groups.
    uint64_t ballots = 0;           // A sum over its routes, as of the last walk.
    uint64_t runs = 0;              // Likewise, of the processes that they name.
    Instant came_at = kLongAgo;
    Instant back_at = kLongAgo;  // No sooner, for what was overdue when it last came.
  };

  Turns walk_ring(const RingWalk& walk);
  void note_vacancy(CellId cell);
  bool has_waited(CellId cell, int rank, bool leads_cell);
  bool stays(CellId cell, RescuedCell& rescued_cell, const Turns& turns);
  bool is_awaited_across_cut(const Board& board);
  bool would_be_refuted(ServerId suspect) const;
  bool only_listens(CellState& cell_state) const;
  ptrdiff_t room_for_more(bool is_blind) const;
  void set_out(const Turns& turns, bool is_blind);
  bool has_other_rescuer(CellId cell);
  Instant in_order_at(CellId cell) const { return std::max(began_, routes_.advanced_at(cell)); }

  const Context& context_;
  const Membership& membership_;
  const Routes& routes_;
  Prober& prober_;
  Ring& ring_;
  const MakeCellState make_cell_state_;
  Random random_{context_.seed};
  std::map<CellId, RescuedCell> rescued_cells_;
  std::vector<CellWatch> cells_;
  std::vector<Instant> unanswered_at_;  // By cell: when it last left, having heard no memory.
  std::vector<Instant> left_in_vain_;   // Likewise: when it had come, however short its stay.
  std::map<CellId, Instant> backs_off_until_;
  Instant began_ = context_.now();
  Instant whole_walk_at_ = began_;
};

}  // namespace tenure::pod
