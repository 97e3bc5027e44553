#include "pod/leading/rescue.h"

#include <algorithm>

#include "base/check.h"
#include "base/planted.h"

namespace tenure::pod {
namespace {

// When every cell seems silent, it may be that this process is starved. So it looks at a few boards
// at a time, and does not add to the load all at once.
constexpr ptrdiff_t kMostUnproven = 8;
// Cells whose groups it has had to take show that it is not. So many of them earn one more.
constexpr ptrdiff_t kTakenForOneMore = 2;
constexpr int kMostBeatsOfBackOff = 20;

}  // namespace

void Rescue::beat(bool leads_at_home) {
  const bool leads = leads_at_home || std::ranges::any_of(rescued_cells_, [](const auto& entry) {
                       return entry.second.cell_state->leads_any_group();
                     });
  patrol_.beat(leads, [&](CellId cell) {
    return rescued_cells_.contains(cell) && rescued_cells_.at(cell).cell_state->is_trying();
  });
}

void Rescue::review(std::vector<CellId> predecessors) {
  const Instant now = context_.now();
  // A pod that is starting has cells that are not there yet.
  if (context_.layout.is_starting_at(context_.clock.time())) predecessors.clear();
  std::erase_if(predecessors, [&](CellId cell) {
    return has_other_rescuer(cell) ||
           (planted(Bug::kSkipEmptyCells) && context_.layout.groups_in(cell).empty());
  });
  const std::vector<CellId> visits = patrol_.visits();
  // A back-off is from one rescue, and must not delay the next.
  std::erase_if(begin_after_,
                [&](const auto& entry) { return !std::ranges::count(predecessors, entry.first); });

  for (auto& [cell, rescued_cell] : rescued_cells_) {
    const CellState& cell_state = *rescued_cell.cell_state;
    if (cell_state.leads_any_group() || cell_state.fitness() != Fitness::kUnfit)
      rescued_cell.useful_at = now;
  }
  std::erase_if(rescued_cells_, [&](const auto& entry) {
    const auto& [cell, rescued_cell] = entry;
    if (rescued_cell.cell_state->leads_any_group() || std::ranges::count(visits, cell))
      return false;
    if (!std::ranges::count(predecessors, cell)) return true;
    // Two rescuers that cannot hear each other may each hold a few places, and neither enough.
    if (now - rescued_cell.useful_at <= context_.tuning.patience) return false;
    const auto beats = static_cast<int>(kMostBeatsOfBackOff * random_.fraction());
    begin_after_[cell] = now + context_.pace.beat * beats;
    return true;
  });

  auto unproven = std::ranges::count_if(rescued_cells_, [](const auto& entry) {
    return !entry.second.cell_state->monitor().as_of();
  });
  const auto taken = std::ranges::count_if(
      rescued_cells_, [](const auto& entry) { return entry.second.cell_state->leads_any_group(); });
  for (const CellId cell : predecessors) {
    if (unproven >= std::max(kMostUnproven, taken / kTakenForOneMore)) break;
    const bool backs_off = begin_after_.contains(cell) && now < begin_after_.at(cell);
    if (rescued_cells_.contains(cell) || backs_off) continue;
    TENURE_CHECK(cell != context_.home);
    rescued_cells_.emplace(cell, RescuedCell{make_cell_state_(cell), now});
    ++unproven;
  }
  for (const CellId cell : visits) {
    if (!rescued_cells_.contains(cell))
      rescued_cells_.emplace(cell, RescuedCell{make_cell_state_(cell), now});
  }
  for (auto& [cell, rescued_cell] : rescued_cells_) {
    CellState& cell_state = *rescued_cell.cell_state;
    const bool is_patrolled = std::ranges::count(visits, cell) > 0;
    cell_state.set_overdue(is_patrolled);
    cell_state.set_needed(is_patrolled && !cell_state.leads_any_group() ? patrol_.needed_in(cell)
                                                                        : std::vector<ServerId>());
    rescued_cell.is_visit =
        !std::ranges::count(predecessors, cell) && !cell_state.leads_any_group();
  }
}

bool Rescue::may_judge(ServerId process) const {
  const auto entry = rescued_cells_.find(context_.layout.cell_of(process));
  return entry == rescued_cells_.end() || !entry->second.is_visit ||
         patrol_.is_long_unheard(process);
}

bool Rescue::has_other_rescuer(CellId cell) const {
  const auto groups = context_.layout.groups_in(cell);
  // A process that cannot read its own board may never hear of that rescuer's death.
  const bool is_blind = membership_.own().fitness == Fitness::kUnfit;
  return !groups.empty() && std::ranges::all_of(groups, [&](GroupId group) {
    const auto leader = routes_.leader_of(group);
    return leader && leader != context_.self && context_.layout.cell_of(*leader) != cell &&
           membership_.health_of(*leader) == Health::kAlive &&
           !(is_blind && prober_.ignores(*leader));
  });
}

}  // namespace tenure::pod
