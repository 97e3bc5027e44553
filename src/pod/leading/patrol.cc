#include "pod/leading/patrol.h"

#include <algorithm>

#include "base/planted.h"

namespace tenure::pod {
namespace {

// Enough to attach, to warm up and to give verdicts.
constexpr int kTurn = 3;
// A pre-vote may take longer, as when it reads a log from slow memories.
constexpr int kLongestVisit = 40;
// A process that dies at every takeover makes claims too.
constexpr int kClaimCountsAfter = 2;
// One that has restarted holds no ballot of before, and may not live to clear the route. But the
// news of the restart may only have come later than the claim.
constexpr int kOldClaimCountsAfter = 40;
// If all cells seem silent, it may be that this process is starved.
constexpr size_t kMostVisits = 4;

}  // namespace

void Patrol::beat(bool leads, const IsTrying& is_trying) {
  const Layout& layout = context_.layout;
  const Instant now = context_.now();
  if (now < next_round_) return;
  next_round_ = now + context_.pace.timeout;
  if (layout.is_starting_at(context_.clock.time()) || layout.is_removed(context_.self))
    began_ = now;
  cells_.resize(layout.cells());
  for (GroupId group; group.value < layout.groups(); ++group) watch(group);

  // The queue has one process of each later cell, then another of each, and so on.
  const auto is_live = [&](ServerId id) { return !membership_.is_dead(id); };
  const auto mates = layout.servers_in(context_.home);
  const auto row = static_cast<int>(
      leads ? 0
            : 1 + std::count_if(mates.begin(), std::ranges::find(mates, context_.self), is_live));
  const auto length =
      static_cast<int>(layout.servers() - std::ranges::count(membership_.lives(), Life::kDead));
  int live_cells = 0;
  for (CellId cell; cell.value < layout.cells(); ++cell) live_cells += has_live_server(cell);

  int place = row * live_cells;
  size_t visits = std::ranges::count_if(cells_, &CellWatch::is_visited);
  for (uint32_t back = 1; back < layout.cells(); ++back) {
    const CellId cell((context_.home.value + layout.cells() - back) % layout.cells());
    if (planted(Bug::kSkipEmptyCells) && layout.groups_in(cell).empty()) continue;
    CellWatch& watch = cells_[cell.value];
    if (watch.is_visited) {
      if (is_trying(cell)) watch.tried_at = now;
      watch.is_visited = !is_over(cell);
      watch.left_at = now;
    } else if (now < due(cell, place, length, leads)) {
      watch.has_asked = false;
    } else if (!watch.has_asked || visits >= kMostVisits) {
      watch.has_asked = true;
      ask(cell);
    } else {
      watch = {.is_visited = true, .came_at = now, .tried_at = now};
      ++visits;
    }
    place += has_live_server(cell);
  }
}

void Patrol::take(CallForHelp call) {
  if (call.cell.value >= cells_.size() || call.cell == context_.home ||
      cells_[call.cell.value].is_visited || visits().size() >= kMostVisits) {
    return;
  }
  cells_[call.cell.value] = {.is_visited = true,
                             .came_at = context_.now(),
                             .tried_at = context_.now(),
                             .needed = std::move(call.memories)};
}

void Patrol::watch(GroupId group) {
  GroupWatch& watch = groups_[group.value];
  const std::optional<Ballot> claim = routes_.claim_on(group);
  const bool is_new = std::exchange(watch.claim, claim) != claim;
  if (!claim) return;
  const ServerId leader = consensus::proposer_of(*claim);
  const uint32_t before = std::exchange(watch.incarnation, membership_.incarnation_of(leader));
  const bool has_restarted = before != 0 && before != watch.incarnation;
  if (is_new || has_restarted) {
    const int timeouts = is_new ? kClaimCountsAfter : kOldClaimCountsAfter;
    watch.counts_from = context_.now() + context_.pace.timeout * timeouts;
  }
  if (context_.now() >= watch.counts_from)
    watch.led_at = std::max(watch.led_at, membership_.heard(leader));
}

Instant Patrol::due(CellId cell, int place, int length, bool leads) const {
  const CellWatch& watch = cells_[cell.value];
  const auto after = [&](Instant since, int turns) {
    return since + context_.pace.timeout * (kHeadStart + kTurn * turns);
  };
  // What a visit has not mended is left to all the others first.
  const Instant again = after(watch.left_at, length);
  Instant due = kNever;
  for (const Instant since : good_news_of(cell)) {
    const Instant first = after(since, place);
    due = std::min(due, leads && since > watch.came_at ? first : std::max(first, again));
  }
  return due;
}

bool Patrol::is_over(CellId cell) const {
  const CellWatch& watch = cells_[cell.value];
  const auto is_new = [&](Instant news) { return news > watch.came_at; };
  if (watch.needed.empty() && std::ranges::all_of(good_news_of(cell), is_new)) return true;
  const Duration timeout = context_.pace.timeout;
  return context_.now() >=
         std::min(watch.tried_at + timeout * kTurn, watch.came_at + timeout * kLongestVisit);
}

std::vector<Instant> Patrol::good_news_of(CellId cell) const {
  std::vector<Instant> news;
  for (const GroupId group : context_.layout.groups_in(cell)) {
    news.push_back(std::max(began_, groups_[group.value].led_at));
  }
  for (const ServerId server : context_.layout.servers_in(cell)) {
    if (!membership_.is_dead(server)) news.push_back(std::max(began_, membership_.heard(server)));
  }
  return news;
}

// A reply tells of its sender's whole cell, and of who leads there.
void Patrol::ask(CellId cell) {
  for (const ServerId server : context_.layout.servers_in(cell)) {
    if (!membership_.is_dead(server) && is_long_unheard(server)) prober_.probe(server);
  }
  for (const GroupId group : context_.layout.groups_in(cell)) {
    if (const auto leader = routes_.leader_of(group)) prober_.probe(*leader);
  }
}

bool Patrol::has_live_server(CellId cell) const {
  return std::ranges::any_of(context_.layout.servers_in(cell),
                             [&](ServerId id) { return !membership_.is_dead(id); });
}

std::vector<CellId> Patrol::visits() const {
  std::vector<CellId> visits;
  for (CellId cell; cell.value < cells_.size(); ++cell) {
    if (cells_[cell.value].is_visited) visits.push_back(cell);
  }
  return visits;
}

bool Patrol::is_long_unheard(ServerId server) const {
  return membership_.heard(server) <= context_.now() - context_.pace.timeout * kHeadStart;
}

}  // namespace tenure::pod
