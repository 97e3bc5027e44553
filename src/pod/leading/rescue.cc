#include "pod/leading/rescue.h"

#include <algorithm>

#include "base/check.h"
#include "base/planted.h"

namespace tenure::pod {
namespace {

// When every cell seems silent, this process may be starved, or the network congested. So it looks
// at a few boards at a time, and does not add to the load all at once. Each cell whose groups it
// has had to take earns one more. A process that cannot read its own board only scans the ring
// slowly, in case it is the last.
constexpr ptrdiff_t kMostUnproven = 8;
constexpr ptrdiff_t kMostUnprovenIfBlind = 3;
constexpr uint32_t kCellsWalkedPerStep = 32;

}  // namespace

void Rescue::review(bool leads_cell, bool in_trouble, bool is_blind, std::vector<CellId> proxied) {
  const Layout& layout = context_.layout;
  const Instant now = context_.now();
  cells_.resize(layout.cells());
  unanswered_at_.resize(layout.cells(), kLongAgo);
  left_in_vain_.resize(layout.cells(), kLongAgo);
  Turns turns;
  // A pod that is starting has cells that are not there yet.
  if (layout.is_starting_at(context_.clock.time()) || layout.is_removed(context_.self)) {
    began_ = now;
  } else {
    // Only the first rank is in a hurry, and its walk ends at the first cell that answers.
    const bool whole = now >= whole_walk_at_;
    // A follower ranks behind the leaders of all cells, so in a large pod it can look less often.
    const uint32_t steps = leads_cell ? 1 : std::max(layout.cells() / kCellsWalkedPerStep, 1U);
    if (whole) whole_walk_at_ = now + context_.pace.rank_step * steps;
    turns = walk_ring({context_.self, leads_cell, in_trouble, whole});
    std::ranges::copy(proxied, std::back_inserter(turns.first));
    std::erase_if(turns.first, [&](CellId cell) { return has_other_rescuer(cell); });
  }
  // A back-off is from one rescue, and must not delay the next.
  std::erase_if(backs_off_until_,
                [&](const auto& entry) { return !std::ranges::count(turns.first, entry.first); });
  for (auto entry = rescued_cells_.begin(); entry != rescued_cells_.end();) {
    entry =
        stays(entry->first, entry->second, turns) ? std::next(entry) : rescued_cells_.erase(entry);
  }
  set_out(turns, is_blind);
}

Rescue::Turns Rescue::walk_ring(const RingWalk& walk) {
  const auto leads = [&](CellId cell) {
    return rescued_cells_.contains(cell) && rescued_cells_.at(cell).cell_state->leads_any_group();
  };
  Turns turns;
  for (const auto [cell, rank] :
       ranks_round_ring(context_.layout, membership_, ring_, walk, leads)) {
    if (planted(Bug::kSkipEmptyCells) && context_.layout.groups_in(cell).empty()) continue;
    if (rank == 0) {
      turns.first.push_back(cell);
    } else if (walk.is_whole && !rescued_cells_.contains(cell) &&
               has_waited(cell, rank, walk.leads_cell)) {
      turns.later.push_back(cell);
    }
  }
  return turns;
}

// A process that has restarted holds no ballot of before, and may not live to clear the route.
void Rescue::note_vacancy(CellId cell) {
  CellWatch& watch = cells_[cell.value];
  const uint64_t ballots = std::exchange(watch.ballots, 0);
  const uint64_t runs = std::exchange(watch.runs, 0);
  bool is_vacant = false;
  for (const GroupId group : context_.layout.groups_in(cell)) {
    const std::optional<ServerId> leader = routes_.leader_of(group);
    is_vacant |= !leader;
    watch.ballots += routes_.of(group).value;
    watch.runs += leader ? membership_.incarnation_of(*leader) : 0;
  }
  if (is_vacant || (watch.ballots == ballots && watch.runs != runs)) {
    watch.vacant_since = std::min(watch.vacant_since, context_.now());
  } else if (watch.ballots != ballots || in_order_at(cell) > watch.vacant_since) {
    watch.vacant_since = kNever;
  }
}

bool Rescue::has_waited(CellId cell, int rank, bool leads_cell) {
  const Pace& pace = context_.pace;
  const Instant now = context_.now();
  note_vacancy(cell);
  const CellWatch& watch = cells_[cell.value];
  const Instant since = in_order_at(cell);
  if (since <= watch.came_at && now < watch.back_at) return false;
  // A lack of progress takes longer to show than a lack of a leader.
  return now >= std::clamp(watch.vacant_since, since, since + pace.hearsay(leads_cell)) +
                    pace.visit * rank;
}

bool Rescue::stays(CellId cell, RescuedCell& rescued_cell, const Turns& turns) {
  const bool is_first = std::ranges::count(turns.first, cell) > 0;
  const Pace& pace = context_.pace;
  const Instant now = context_.now();
  auto& [cell_state, came_at, useful_at, blind_at, turn_ends, is_visit] = rescued_cell;
  const bool leads = cell_state->leads_any_group();
  if (leads || !cell_state->is_blind()) useful_at = now;
  if (cell_state->is_blind()) blind_at = now;
  if (now < turn_ends && in_order_at(cell) > came_at) turn_ends = now;
  if (now < turn_ends && cell_state->is_trying())
    turn_ends = std::min(now + pace.visit, came_at + pace.longest_visit);
  cell_state->set_has_waited(now < turn_ends);
  is_visit = !is_first && !leads;
  if (leads || now < turn_ends) return true;
  const bool has_had_turn = now >= blind_at + pace.visit && !cell_state->campaigns() &&
                            !planted(Bug::kOnlookerKeepsPlace);
  if (is_first && has_had_turn && is_awaited_across_cut(cell_state->board())) {
    // The leader of each cell that it cannot hear may have no other way to learn who lives here.
    backs_off_until_[cell] = now + pace.visit * static_cast<int>(turns.first.size());
  } else if (is_first) {
    // Two that cannot hear each other both rank first. Each may hold a few places, and neither
    // enough.
    if (now - useful_at <= context_.tuning.patience) return true;
    if (!only_listens(*cell_state)) {
      backs_off_until_[cell] =
          now + std::chrono::duration_cast<Duration>(pace.visit * random_.fraction());
    }
  } else if (turn_ends != kLongAgo) {
    const auto ranks =
        std::ranges::count_if(membership_.lives(), [](Life life) { return life != Life::kDead; });
    cells_[cell.value] = {.came_at = came_at,
                          .back_at = now + pace.visit * static_cast<int>(ranks)};
  }
  left_in_vain_[cell.value] = cell_state->hears_any_memory() ? kLongAgo : came_at;
  unanswered_at_[cell.value] =
      cell_state->hears_any_memory() || now < came_at + pace.timeout ? kLongAgo : now;
  return false;
}

// Any cell that this process hears gets its rows, and can ask it to carry mail.
bool Rescue::is_awaited_across_cut(const Board& board) {
  return std::ranges::any_of(board.turned_away(), [&](ServerId process) {
    const CellId cell = context_.layout.cell_of(process);
    ring_.watch(cell);
    return ring_.is_silent(cell);
  });
}

ptrdiff_t Rescue::room_for_more(bool is_blind) const {
  ptrdiff_t room = kMostUnproven;
  if (is_blind) {
    const Instant lately = context_.now() - context_.tuning.patience;
    room = kMostUnprovenIfBlind -
           std::ranges::count_if(left_in_vain_, [&](Instant came_at) { return came_at > lately; });
  }
  for (const auto& [cell, rescued_cell] : rescued_cells_) {
    CellState& cell_state = *rescued_cell.cell_state;
    room -= !cell_state.monitor().as_of() || !cell_state.hears_any_memory();
    room += cell_state.leads_any_group();
  }
  return room;
}

void Rescue::set_out(const Turns& turns, bool is_blind) {
  const Instant now = context_.now();
  std::vector<std::pair<CellId, bool>> goals;
  const auto add = [&](CellId cell, bool has_waited) {
    TENURE_CHECK(cell != context_.home);
    const bool backs_off = backs_off_until_.contains(cell) && now < backs_off_until_.at(cell);
    if (!rescued_cells_.contains(cell) && !backs_off) goals.emplace_back(cell, has_waited);
  };
  for (const CellId cell : turns.first) add(cell, false);
  for (const CellId cell : turns.later) add(cell, true);
  ptrdiff_t room = goals.empty() ? 0 : room_for_more(is_blind);
  if (room <= 0) return;
  // Cells that never answer must not keep it from one that would.
  std::ranges::stable_sort(goals, {}, [&](auto goal) { return unanswered_at_[goal.first.value]; });
  for (const auto& [cell, has_waited] : goals) {
    if (rescued_cells_.contains(cell)) continue;
    rescued_cells_.emplace(
        cell, RescuedCell{make_cell_state_(cell), now, now, now,
                          has_waited ? now + context_.pace.visit : kLongAgo, has_waited});
    if (--room == 0) return;
  }
}

Health Rescue::gravest_finding(ServerId process) const {
  const auto entry = rescued_cells_.find(context_.layout.cell_of(process));
  if (entry == rescued_cells_.end()) return Health::kExited;
  // Without the board it has only its probes, which prove nothing against one that has outlived
  // them for a timeout: a last sign may come late. News from across such a cut may come as seldom
  // as a follower's.
  const Instant heard = membership_.heard(process);
  CellState& cell_state = *entry->second.cell_state;
  const Instant lost_at =
      std::max(prober_.ignores_since(process), cell_state.board().heard(process));
  const bool is_cut_from_it = cell_state.is_blind() && heard - context_.pace.timeout > lost_at;
  const bool is_visit = entry->second.is_visit;
  if (!(is_visit || is_cut_from_it) ||
      heard <= context_.now() - context_.pace.hearsay(!is_cut_from_it)) {
    return Health::kExited;
  }
  // A lasting suspicion has its partners and its followers probe for it. Where that has lately
  // drawn an answer, it need not wait for hearsay. It suspects sooner to renew that proof.
  const Pace& pace = context_.pace;
  const Instant now = context_.now();
  const bool has_fresh_proof = membership_.refuted_at(process) > now - pace.sign_round_cut;
  if (is_visit || heard > now - (has_fresh_proof ? pace.lasting_suspicion : pace.timeout))
    return Health::kAlive;
  const bool stands = would_be_refuted(process) && heard <= now - pace.sign_round_cut &&
                      membership_.suspect_since(process) <= now - pace.lasting_suspicion;
  return stands ? Health::kExited : Health::kSuspect;
}

bool Rescue::would_be_refuted(ServerId suspect) const {
  const Instant refuted_at = membership_.refuted_at(suspect);
  return refuted_at != kLongAgo &&
         membership_.heard(suspect) < refuted_at + context_.pace.hearsay(true);
}

// It vies for no place there, and a pause would only put off its next suspicion.
bool Rescue::only_listens(CellState& cell_state) const {
  return !cell_state.hears_any_memory() && !cell_state.board().is_crowded_out() &&
         std::ranges::any_of(context_.layout.servers_in(cell_state.cell()), [&](ServerId id) {
           return !membership_.is_dead(id) && would_be_refuted(id);
         });
}

// Routes may name one that has long given up, so only the cell's progress keeps this process away.
bool Rescue::has_other_rescuer(CellId cell) {
  const bool is_trusting = planted(Bug::kAnyRescuerKeepsCell);
  if (!is_trusting && context_.now() >= in_order_at(cell) + context_.pace.hearsay(true))
    return false;
  const auto groups = context_.layout.groups_in(cell);
  return !groups.empty() && std::ranges::all_of(groups, [&](GroupId group) {
    const auto leader = routes_.leader_of(group);
    if (!leader || leader == context_.self || context_.layout.cell_of(*leader) == cell)
      return false;
    prober_.probe(*leader);
    return membership_.health_of(*leader) == Health::kAlive &&
           (is_trusting ? !prober_.ignores(*leader) : ring_.may_lead(*leader));
  });
}

}  // namespace tenure::pod
