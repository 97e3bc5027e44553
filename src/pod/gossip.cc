#include "pod/gossip.h"

#include <algorithm>

namespace tenure::pod {
namespace {

constexpr Duration kInterestLasts = 2s;
// Anything older is as good as never.
constexpr Duration kOldest = 1h;

}  // namespace

Gossip::Gossip(Context& context) : context_(context), peers_(context.layout.servers()) {
  for (CellId id; id.value < context.layout.cells(); ++id) {
    const ServerId first = context.layout.servers_in(id).front();
    cells_.push_back({.speaker = first, .informant = first});
  }
}

void Gossip::want(CellId id) {
  Cell& cell = cells_[id.value];
  if (cell.wanted_until < context_.now()) {
    if (id != context_.home) context_.roster.doubt(id);
    // Its last speaker gets half a beat to answer before everyone is asked.
    cell.heard = context_.now() - context_.beats(1.5);
    cell.overdue_since.reset();
    cell.silent = false;
    tend_at_ = kLongAgo;
  }
  cell.wanted_until = context_.now() + std::max(kInterestLasts, context_.beats(4));
}

void Gossip::want_all() {
  for (CellId id; id.value < cells_.size(); ++id) want(id);
}

void Gossip::on_signal(ServerId from, const Signal& incoming) {
  if (incoming.summary) take(from, *incoming.summary);
  bool owed = !incoming.summary;
  if (incoming.subscribe) {
    const Instant until = context_.now() + std::max(context_.tuning.timeout, context_.beats(4));
    owed = subscribers_.insert_or_assign(from, until).second;
  }
  if (owed) signal(from, summarise());
}

void Gossip::take(ServerId from, const Summary& summary) {
  const Layout& layout = context_.layout;
  const CellId id = layout.cell_of(from);
  const auto members = layout.servers_in(id);
  if (summary.processes.size() != members.size() || !std::ranges::count(members, summary.speaker)) {
    return;
  }
  const Instant now = context_.now();
  // Summaries go only to those who have lately asked, so this shows that both directions work.
  peers_[from.value].heard = now;
  peers_[from.value].unanswered_since = kNever;
  context_.clock.compare(from, summary.own_time);
  const uint64_t leader_changes = context_.roster.leader_changes();
  for (const auto& [claim, ago] : summary.claims) {
    context_.roster.saw(claim, std::clamp(ago, 0ns, kOldest));
  }
  if (id == context_.home) return;

  for (size_t i = 0; i < members.size(); ++i) {
    const Summary::Process& process = summary.processes[i];
    context_.roster.saw(members[i], std::clamp(process.ago, 0ns, kOldest), process.fit);
  }
  if (summary.vouched_ago) {
    context_.roster.vouch(id, now - std::clamp(*summary.vouched_ago, 0ns, kOldest));
  }
  Cell& cell = cells_[id.value];
  if (cell.overdue_since || leader_changes != context_.roster.leader_changes()) tend_at_ = kLongAgo;
  if (!answers(cell.informant)) cell.informant = from;
  if (from == cell.informant || from == summary.speaker) cell.speaker = summary.speaker;
  cell.heard = now;
  cell.overdue_since.reset();
  cell.silent = false;
}

void Gossip::set_home(ServerId speaker, bool complete) {
  cells_[context_.home.value].speaker = speaker;
  complete_ = complete;
}

void Gossip::beat() {
  std::erase_if(subscribers_, [&](const auto& entry) { return entry.second < context_.now(); });
  publish_at_ = context_.now() + context_.beats(1.0 / 3);
  complete_ = published_complete_ = false;
  tend_at_ = kLongAgo;
}

Instant Gossip::advance() {
  if (context_.now() >= tend_at_) {
    tend_at_ = kNever;
    for (CellId id; id.value < cells_.size(); ++id) {
      if (cells_[id.value].wanted_until >= context_.now()) tend_at_ = std::min(tend_at_, tend(id));
    }
  }
  return std::min(tend_at_, publish());
}

Instant Gossip::tend(CellId id) {
  subscribe(id);
  if (id == context_.home) return kNever;
  Cell& cell = cells_[id.value];
  const Instant now = context_.now();
  if (const Instant overdue_at = cell.heard + context_.beats(2); now < overdue_at) {
    // A group without a known leader may have one that the speaker cannot see.
    const auto is_claimed = [&](GroupId group) {
      return context_.roster.claim_on(group).has_value();
    };
    if (!std::ranges::all_of(context_.layout.groups_in(id), is_claimed))
      sweep(id, context_.beats(1.5));
    return overdue_at;
  }

  if (!cell.overdue_since) {
    cell.overdue_since = now;
    cell.swept = kLongAgo;
  }
  sweep(id, context_.beats(cell.silent ? 1.5 : 0.9));
  const Duration timeout = context_.tuning.timeout;
  const Instant silent_at = std::max(cell.heard + timeout + 1ns, *cell.overdue_since + timeout / 2);
  if (now < silent_at) return silent_at;
  news_ |= !std::exchange(cell.silent, true);
  context_.roster.vouch(id, now);
  return kNever;
}

void Gossip::subscribe(CellId id) {
  const Cell& cell = cells_[id.value];
  bool answered = id == context_.home;
  const auto need = [&](ServerId source) {
    if (source == context_.self || context_.layout.cell_of(source) != id) return;
    Peer& peer = peers_[source.value];
    const bool is_new = peer.needed_until < context_.now();
    peer.needed_until = context_.now() + context_.beats(1.5);
    if (is_new || context_.now() - peer.asked >= context_.beats(1.9)) signal(source, std::nullopt);
    answered |= answers(source);
  };
  need(cell.speaker);
  for (const GroupId group : context_.layout.groups_in(id)) {
    if (const auto claim = context_.roster.claim_on(group)) need(consensus::proposer_of(*claim));
  }
  if (!answered) need(cell.informant);
}

void Gossip::sweep(CellId id, Duration every) {
  Cell& cell = cells_[id.value];
  if (context_.now() - cell.swept < every) return;
  cell.swept = context_.now();
  for (const ServerId member : context_.layout.servers_in(id)) signal(member, std::nullopt);
}

Instant Gossip::publish() {
  if (subscribers_.empty()) return kNever;
  // The summary waits a little for the period's beats, and goes again when the last one is in.
  const bool due = context_.now() >= publish_at_ || (complete_ && !published_complete_);
  const bool new_leader = published_leader_changes_ != context_.roster.leader_changes();
  if (!due && !new_leader) return publish_at_;
  published_leader_changes_ = context_.roster.leader_changes();

  const Summary summary = summarise();
  Bytes claims;
  for (const Summary::Sighting& sighting : summary.claims) put(claims, sighting.claim);
  if (!due && claims == published_claims_) return publish_at_;
  for (const auto& [subscriber, until] : subscribers_) signal(subscriber, summary);
  published_claims_ = claims;
  published_complete_ = complete_;
  if (due) publish_at_ = kNever;
  return publish_at_;
}

Summary Gossip::summarise() const {
  const Roster& roster = context_.roster;
  const auto ago = [&](Instant then) { return std::min(context_.now() - then, kOldest); };
  Summary summary{.speaker = cells_[context_.home.value].speaker,
                  .own_time = context_.clock.own_time()};
  for (const ServerId member : context_.layout.servers_in(context_.home)) {
    summary.processes.push_back({ago(roster.heard(member)), roster.is_fit(member)});
  }
  if (const auto as_of = roster.vouched_until(context_.home)) summary.vouched_ago = ago(*as_of);
  for (GroupId group; group.value < context_.layout.groups(); ++group) {
    const auto claim = roster.claim_on(group, context_.beats(3));
    if (claim && (context_.layout.cell_of(group) == context_.home ||
                  consensus::proposer_of(*claim) == context_.self)) {
      summary.claims.push_back({{group, *claim}, ago(roster.claim_heard(group))});
    }
  }
  return summary;
}

void Gossip::signal(ServerId to, std::optional<Summary> summary) {
  Peer& peer = peers_[to.value];
  const Instant now = context_.now();
  const bool subscribe = peer.needed_until >= now;
  if (subscribe) {
    if (now - peer.asked > context_.beats(4)) peer.unanswered_since = kNever;
    peer.unanswered_since = std::min(peer.unanswered_since, now);
    peer.asked = now;
  }
  Bytes message = encode(Item(Signal{subscribe, std::move(summary)}));
  if (message.size() <= kMaxSignalBytes) return context_.network.signal(to, std::move(message));
  context_.network.send(to, std::move(message));
}

bool Gossip::answers(ServerId process) const {
  return context_.now() - peers_[process.value].heard < context_.beats(2);
}

bool Gossip::needs_rescue(CellId id) const {
  const auto can_lead = [&](ServerId member) {
    return context_.roster.life_of(member) != Life::kDead && context_.roster.is_fit(member);
  };
  return cells_[id.value].silent ||
         (context_.roster.vouched_until(id) &&
          std::ranges::none_of(context_.layout.servers_in(id), can_lead));
}

ServerId Gossip::stand_in(CellId id) const {
  std::optional<ServerId> unfit;
  for (size_t distance = 0; distance < cells_.size(); ++distance) {
    const CellId next((id.value + distance) % cells_.size());
    const Cell& cell = cells_[next.value];
    if (!needs_rescue(next)) return cell.speaker;
    if (!unfit && !cell.silent) unfit = cell.speaker;
  }
  return unfit.value_or(context_.self);
}

Path Gossip::path_to(ServerId process) const {
  // One that has died is not seen alive after it stopped answering.
  const Instant seen = context_.roster.heard(process) - context_.beats(2);
  if (process == context_.self || seen < peers_[process.value].unanswered_since) return {process};
  const CellId id = context_.layout.cell_of(process);
  const ServerId via = id == context_.home ? context_.self : cells_[id.value].informant;
  return {process, via == process ? std::nullopt : std::optional(via)};
}

}  // namespace tenure::pod
