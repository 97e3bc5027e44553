#include "pod/herald.h"

#include <algorithm>

namespace tenure::pod {

Herald::Herald(Context& context, Gossip& gossip) : context_(context), gossip_(gossip) {}

void Herald::on_signal(ServerId from, const Signal& signal) {
  bool owed = !signal.summary;
  if (signal.subscribe) {
    Edition& edition = *signal.subscribe == Scope::kCell ? cell_ : pod_;
    const Instant until = context_.now() + std::max(context_.tuning.timeout, context_.beat_and(3));
    const Subscriber subscriber{until, signal.subscribe == Scope::kRoutes};
    owed = edition.subscribers.insert_or_assign(from, subscriber).second;
    (&edition == &pod_ ? cell_ : pod_).subscribers.erase(from);
    if (owed && &edition == &pod_) gossip_.on_follower(from);
  }
  if (owed) gossip_.tell(from, encode(summarise(signal.subscribe.value_or(Scope::kCell))));
}

void Herald::beat() {
  for (Edition* edition : {&cell_, &pod_}) {
    std::erase_if(edition->subscribers,
                  [&](const auto& entry) { return entry.second.until < context_.now(); });
    edition->was_complete = false;
  }
  // A summary waits a little for the period's beats, and goes again when the last one is in.
  const bool rests = context_.clock.rest() > 0ns;
  pod_.due = context_.now() + context_.clock.stagger() + context_.pulses(rests ? 1 : 2.0 / 3);
  owes_summary_ = true;
  helped_.clear();
}

void Herald::pulse() {
  if (std::exchange(owes_summary_, false)) {
    cell_.due = context_.now() + context_.clock.stagger() + context_.pulses(1.0 / 3);
  }
  // To tell everyone at every pulse would be all that a hub had time for.
  if (pod_.was_complete || pod_.due != kNever ||
      context_.now() - pod_.published_at < context_.pulses(1))
    return;
  std::optional<Bytes> summary;
  for (const auto& [process, subscriber] : pod_.subscribers) {
    if (!subscriber.routes) continue;
    if (!summary) summary = encode(summarise(Scope::kPod));
    gossip_.tell(process, *summary);
  }
}

void Herald::call_for_rescue() {
  for (CellId cell; is_hub() && cell.value < context_.layout.cells(); ++cell) {
    if (context_.layout.groups_in(cell).empty() || !gossip_.needs_rescue(cell)) continue;
    const ServerId rescuer = gossip_.stand_in(cell);
    if (pod_.subscribers.contains(rescuer) && helped_.emplace(cell, rescuer).second) {
      gossip_.tell(rescuer, encode(summarise(Scope::kPod)));
    }
  }
}

void Herald::set_visited(std::vector<CellId> cells) {
  if (cells != visited_) cell_.was_complete = false;
  visited_ = std::move(cells);
}

Instant Herald::advance(bool complete, bool sealing) {
  sealing_ = sealing;
  const Instant due = publish(cell_, complete);
  if (!is_hub()) return due;
  const WallTime beat = context_.clock.last_beat() - context_.pulses(1.0 / 3);
  return std::min(due, publish(pod_, context_.roster.roll_called_at() >= beat));
}

Instant Herald::publish(Edition& edition, bool complete) {
  if (edition.subscribers.empty()) return kNever;
  const ServerId speaker = gossip_.speaker_of(context_.home);
  const bool new_speaker =
      std::exchange(edition.speaker, speaker) != speaker && edition.scope == Scope::kCell;
  const bool due =
      context_.now() >= edition.due || (complete && !edition.was_complete) || new_speaker;
  const uint64_t leader_changes = context_.roster.leader_changes();
  if (!due && edition.leader_changes == leader_changes) return edition.due;
  // After a mass fault a hub hears of a new leader in nearly every step.
  const Instant not_before = edition.published_at + context_.pulses(0.5);
  if (!due && edition.scope == Scope::kPod && context_.now() < not_before)
    return std::min(edition.due, not_before);
  edition.leader_changes = leader_changes;
  edition.published_at = context_.now();

  Bytes claims;
  for (const Sighting& sighting : sightings(Scope::kCell)) put(claims, sighting.claim);
  if (!due && edition.scope == Scope::kCell && claims == edition.claims) return edition.due;
  const Bytes summary = encode(summarise(edition.scope));

  // Only those who route need to know of a new leader.
  for (const auto& [process, subscriber] : edition.subscribers) {
    if (due || edition.scope == Scope::kCell || subscriber.routes) gossip_.tell(process, summary);
  }
  edition.claims = std::move(claims);
  if (due) {
    edition.was_complete = complete;
    edition.due = kNever;
  }
  return edition.due;
}

Summary Herald::summarise(Scope scope) {
  Summary summary{{view_of(context_.home)}, sightings(scope), context_.clock.own_time()};
  if (scope == Scope::kCell) {
    owes_summary_ |= summary.more_soon = sealing_ && context_.clock.rest() > 0ns;
    for (const CellId cell : visited_) summary.cells.push_back(view_of(cell));
  }
  for (CellId cell; scope != Scope::kCell && cell.value < context_.layout.cells(); ++cell) {
    if (cell == context_.home) continue;
    summary.cells.push_back(view_of(cell));
    summary.cells.back().lead = gossip_.lead_of(cell);
  }
  return summary;
}

std::vector<Sighting> Herald::sightings(Scope scope) const {
  const Layout& layout = context_.layout;
  std::vector<Sighting> sightings;
  const auto add = [&](GroupId group) {
    if (const auto claim = context_.roster.claim_on(group, context_.beat_and(2))) {
      sightings.push_back({{group, *claim}, ago(context_.roster.claim_heard(group))});
    }
  };
  std::ranges::for_each(layout.groups_in(context_.home), add);
  for (const auto& [group, rescuer] : context_.roster.rescuers()) {
    if (layout.cell_of(group) != context_.home &&
        (rescuer == context_.self || scope != Scope::kCell)) {
      add(group);
    }
  }
  // Of most cells it is enough to name their one leader.
  for (CellId cell; scope != Scope::kCell && cell.value < layout.cells(); ++cell) {
    if (cell == context_.home || gossip_.lead_of(cell)) continue;
    for (const GroupId group : layout.groups_in(cell)) {
      if (!context_.roster.rescuers().contains(group)) add(group);
    }
  }
  return sightings;
}

CellView Herald::view_of(CellId cell) const {
  const Roster& roster = context_.roster;
  CellView view{.speaker = gossip_.speaker_of(cell), .silent = gossip_.is_silent(cell)};
  view.processes.reserve(context_.layout.servers_in(cell).size());
  for (const ServerId member : context_.layout.servers_in(cell)) {
    view.processes.push_back({ago(roster.heard(member)), roster.is_fit(member)});
  }
  if (const auto as_of = roster.vouched_until(cell)) view.vouched_ago = ago(*as_of);
  return view;
}

}  // namespace tenure::pod
