#pragma once

#include "pod/core/membership.h"
#include "pod/core/routes.h"
#include "pod/leading/cell_state.h"
#include "pod/leading/patrol.h"
#include "pod/liveness/ring.h"

namespace tenure::pod {

// The cells that this process serves from outside, because none of their own processes can. It
// takes the free place on each of their memories, and gives it up once their groups have gone home.
// It sets out on mere silence, since it reads the board before it takes a group or judges anyone.
class Rescue {
 public:
  struct RescuedCell {
    std::unique_ptr<CellState> cell_state;
    Instant useful_at;
    bool is_visit = false;  // The ring does not send it here, and it leads nothing.
  };
  using MakeCellState = std::function<std::unique_ptr<CellState>(CellId)>;

  Rescue(const Context& context, const Membership& membership, const Routes& routes, Prober& prober,
         MakeCellState make_cell_state)
      : context_(context),
        membership_(membership),
        routes_(routes),
        prober_(prober),
        make_cell_state_(std::move(make_cell_state)),
        patrol_(context, membership, routes, prober) {}

  void beat(bool leads_at_home);
  void take(CallForHelp call) { patrol_.take(std::move(call)); }
  // Begins and ends rescues, given the cells before this one on the ring that need them or its
  // mail. The patrol adds its own.
  void review(std::vector<CellId> predecessors);
  const std::map<CellId, RescuedCell>& rescued_cells() const { return rescued_cells_; }
  // On a mere visit it judges only those whom nobody else seems to judge.
  bool may_judge(ServerId process) const;

 private:
  bool has_other_rescuer(CellId cell) const;

  const Context& context_;
  const Membership& membership_;
  const Routes& routes_;
  const Prober& prober_;
  const MakeCellState make_cell_state_;
  Patrol patrol_;
  Random random_{context_.seed};
  std::map<CellId, RescuedCell> rescued_cells_;
  std::map<CellId, Instant> begin_after_;
};

}  // namespace tenure::pod
