#include "pod/asking/router.h"

#include "base/check.h"

namespace tenure::pod {
namespace {

constexpr size_t kMostOpenToHelp = 1 << 15;
// They last as long as their groups have no leader, and must leave room for calls.
constexpr size_t kMostOpenToHelpOrphans = kMostOpenToHelp / 2;
// In bytes that are sent. A new leader is not handed all that was open at the last in one step.
constexpr size_t kMostReviewInStep = 1 << 19;
constexpr size_t kEffortOfLook = 16;
// Even the smallest request costs its leader as much as so many bytes of a large one.
constexpr size_t kEffortOfRequest = 128;
// Room for a proposal for every shard. A small request counts for more than its bytes.
constexpr size_t kMostBytesOfOrphans = 4 << 20;
constexpr size_t kLeastBytesOfOrphan = 1 << 10;
constexpr int kSlowAnswersToWait = 3;

std::optional<ServerId> primary_that_asks(const Request& request) {
  if (const auto* change = std::get_if<ChangeSetsRequest>(&request)) return change->primary;
  if (const auto* drop = std::get_if<OutOfSyncRequest>(&request)) return drop->entry.primary;
  if (const auto* release = std::get_if<HandOverRequest>(&request)) return release->primary;
  if (const auto* report = std::get_if<ConfirmRequest>(&request)) return report->primary;
  return std::nullopt;
}

}  // namespace

// Ids start at random, so that an answer to an earlier life of this process matches nothing.
Router::Router(const Context& context, const Membership& membership, const Routes& routes,
               const Subscriptions& subscriptions, Batcher& batcher, Prober& prober, Ring& ring)
    : context_(context),
      membership_(membership),
      routes_(routes),
      subscriptions_(subscriptions),
      batcher_(batcher),
      prober_(prober),
      ring_(ring),
      last_id_(mix(context.seed + 1) >> 1),
      absences_(context.layout.groups()),
      passages_(context.layout.groups()) {}

QueryId Router::ask(GroupId group, Request request, Instant not_before, OnReply on_reply,
                    Modesty modesty) {
  Open open =
      open_for({++last_id_, group, std::move(request), modesty}, not_before, std::move(on_reply));
  send_if_due(open_.emplace_hint(open_.end(), last_id_, std::move(open))->second);
  return last_id_;
}

void Router::withdraw(QueryId id) {
  const auto entry = open_.find(id);
  if (entry != open_.end() && !entry->second.is_orphan) open_.erase(entry);
}

void Router::bequeath(QueryId id) {
  const auto entry = open_.find(id);
  if (entry == open_.end()) return;
  Open& open = entry->second;
  const size_t bytes = std::max(open.item.size(), kLeastBytesOfOrphan);
  if (bytes_of_orphans_ + bytes > kMostBytesOfOrphans) return;
  bytes_of_orphans_ += bytes;
  open.is_orphan = true;
  open.on_reply = [this, bytes](const Reply& reply) {
    if (std::holds_alternative<Delayed>(reply)) return false;
    bytes_of_orphans_ -= bytes;
    return true;
  };
}

void Router::on_referral(const Path& from, const Referral& referral) {
  auto item = decode<Item>(referral.query);
  Query* query = item ? std::get_if<Query>(&*item) : nullptr;
  const size_t most_open = referral.is_orphan ? kMostOpenToHelpOrphans : kMostOpenToHelp;
  if (!query || query->group.value >= context_.layout.groups() || open_.size() >= most_open) return;
  const auto* cell_status = std::get_if<CellStatusRequest>(&query->request);
  if (cell_status && cell_status->cell.value >= context_.layout.cells()) return;

  // The query keeps its id, so one that is repeated is known again.
  const QueryId id = query->id;
  const Instant not_before = context_.now() + std::clamp(referral.not_within, 0ns, kOldestNews);
  const auto [entry, is_new] = open_.try_emplace(id);
  Open& open = entry->second;
  if (is_new) open = open_for(std::move(*query), not_before, {});
  if (is_new || open.referrer) {
    open.referrer = from;
    open.is_orphan = referral.is_orphan;
    open.ends_at = not_before + context_.tuning.patience;
    open.on_reply = [this, from, id](Reply& reply) {
      const bool is_answer = !std::holds_alternative<Delayed>(reply);
      batcher_.respond({from, {id}}, std::move(reply));
      return is_answer;
    };
  }
  send_if_due(open);
}

Router::Open Router::open_for(Query query, Instant not_before, OnReply on_reply) const {
  const GroupId group = query.group;
  const Request& request = query.request;
  TENURE_CHECK(group.value < context_.layout.groups());
  Open open{.cell = context_.layout.cell_of(group),
            .group = group,
            .on_reply = std::move(on_reply),
            .not_before = not_before,
            .late_at = late_after(not_before)};
  if (const auto* cell_status = std::get_if<CellStatusRequest>(&request)) {
    const auto groups = context_.layout.groups_in(cell_status->cell);
    open.cell = cell_status->cell;
    open.group = groups.empty() ? std::nullopt : std::optional(groups.front());
  } else if (std::holds_alternative<MapRequest>(request)) {
    // The reconciler is whoever acts for the first cell.
    open.cell = CellId(0);
    open.group.reset();
  }
  open.needs_leader = std::holds_alternative<ProposeRequest>(request) ||
                      std::holds_alternative<ReadRequest>(request) ||
                      std::holds_alternative<WatchRequest>(request) ||
                      std::holds_alternative<GetSetsRequest>(request) ||
                      std::holds_alternative<ListShardsRequest>(request) ||
                      std::holds_alternative<OneShardRequest>(request) ||
                      std::holds_alternative<RebalanceRequest>(request) ||
                      std::holds_alternative<OutOfSyncRequest>(request) ||
                      std::holds_alternative<HandOverRequest>(request) ||
                      std::holds_alternative<ConfirmRequest>(request) ||
                      std::holds_alternative<ChangeSetsRequest>(request) ||
                      std::holds_alternative<LogRequest>(request);
  open.is_watch = std::holds_alternative<WatchRequest>(request);
  open.uses_caches = has_fanout_caches(context_) && primary_that_asks(request) == context_.self;
  const auto* change = std::get_if<ChangeSetsRequest>(&request);
  open.is_report = std::holds_alternative<ConfirmRequest>(request);
  open.can_wait = (change && change->can_wait) || open.is_report;
  const auto* propose = std::get_if<ProposeRequest>(&request);
  const bool is_for_tick = propose && !propose->at_once;
  // Under load, proposers are answered for much of an epoch after the tick. Asking again then would
  // double the load, and come too late to win.
  open.first_wait =
      context_.pace.first_repeat() + (is_for_tick ? context_.layout.shape().epoch : 0ns);
  if (open.is_report) open.first_wait = context_.pace.longest_repeat();
  open.item = encode(Item(std::move(query)));
  return open;
}

void Router::on_response(const Path& from, Response response) {
  if (from.is_direct()) connections_.on_response(from.to);
  const auto entry = open_.find(response.id);
  if (entry == open_.end()) return;
  // The group has a leader, though perhaps none that can be heard from here.
  if (entry->second.needs_leader) absences_[entry->second.group->value].since = kNever;
  if (entry->second.uses_caches && !entry->second.is_report) note_answer(from, entry->second);
  answer(response.id, std::move(response.reply));
}

void Router::note_answer(const Path& from, const Open& open) {
  const Instant now = context_.now();
  Passage& passage = passages_[open.group->value];
  passage.straight_since = kNever;
  if (from.hops) passage = {};
  const Duration took = now - std::min(open.sent_at, now);
  const Duration allowed = std::min(took * kSlowAnswersToWait, context_.pace.longest_own_repeat());
  if (allowed < slow_answer()) return;
  slow_answer_ = allowed;
  slow_answer_until_ = now + context_.pace.long_patience();
}

Duration Router::slow_answer() const {
  return context_.now() < slow_answer_until_ ? slow_answer_ : 0ns;
}

// The callback may withdraw requests, this one too.
void Router::answer(QueryId id, Reply reply) {
  auto node = open_.extract(id);
  if (node && !node.mapped().on_reply(reply)) open_.insert(std::move(node));
}

// A failed connection is checked once more first, since it may have healed.
// Watches and orphans have no caller who could go elsewhere with the answer.
bool Router::is_undeliverable(const Open& open) const {
  return open.needs_leader && !open.is_watch && !open.is_orphan &&
         open.hopeless_since < context_.now() - context_.pace.between_checks();
}

// A verdict alone opens no new way to a leader. In a mass fault they come by the dozen, just when
// a pass over thousands of open queries would hold up the failovers.
Instant Router::advance() {
  if (cuts_.expects_failovers()) {
    for (const ServerId leader : watched_leaders_) cuts_.check(leader);
  }
  const uint64_t news = routes_.version() + prober_.version();
  is_review_due_ |= std::exchange(news_seen_, news) != news;
  if (!review_from_ && !std::exchange(is_review_due_, false)) return next_beat_needed();
  if (!review_from_) {
    quiet_until_ = quiet_until_unslowed_ = kNever;
    watched_leaders_.clear();
  }
  auto next = open_.lower_bound(std::exchange(review_from_, std::nullopt).value_or(QueryId()));
  std::vector<QueryId> undeliverable;
  // Behind a cut thousands are open, and to find the way for one takes a walk round the ring.
  std::map<Kind, std::optional<Route>> routes;
  const auto route_of = [&](const Open& open) -> const std::optional<Route>& {
    const auto [known, is_new] = routes.try_emplace(kind_of(open));
    if (is_new) known->second = route_for(open);
    return known->second;
  };
  while (next != open_.end() && effort_in_step_ < kMostReviewInStep) {
    effort_in_step_ += kEffortOfLook;
    if (next->second.ends_at < context_.now()) {
      next = open_.erase(next);
    } else if (auto& [id, open] = *next++; send_if_due(open, route_of(open))) {
      effort_in_step_ += kEffortOfRequest + open.item.size();
    } else if (is_undeliverable(open)) {
      undeliverable.push_back(id);
    }
  }
  if (next != open_.end()) review_from_ = next->first;
  for (const QueryId id : undeliverable) answer(id, Unavailable{});
  return review_from_ || is_review_due_ ? context_.now() : next_beat_needed();
}

Instant Router::next_beat_needed() const {
  if (visits_.empty() && (open_.empty() || quiet_until_ == kNever)) return kNever;
  const Clock& clock = context_.clock;
  const Duration quiet = visits_.empty() ? std::max(quiet_until_, clock.now()) - clock.now() : 0ns;
  return clock.instant_of(context_.pace.last_beat(clock.time() + quiet) + context_.pace.beat);
}

bool Router::send_if_due(Open& open, const std::optional<Route>& route) {
  open.hopeless_since =
      route && route->is_hopeless ? std::min(open.hopeless_since, context_.now()) : kNever;
  const bool is_due = route && (route != open.route || context_.now() >= open.again_at ||
                                context_.clock.unslowed() >= open.again_by_unslowed);
  if (is_due) send(open, *route);
  // Any other way than straight to a leader has to be probed at every beat.
  const bool is_straight =
      route && route->ballot != Ballot() && *route == Route{{route->path.to}, route->ballot};
  if (may_use_caches(open) && (!route || route->path.hops)) {
    if (route) quiet_until_ = std::min(quiet_until_, open.again_at);
  } else {
    quiet_until_ = is_straight ? std::min({quiet_until_, open.late_at, open.ends_at}) : kLongAgo;
  }
  if (is_straight && open.is_watch) watched_leaders_.insert(route->path.to);
  quiet_until_unslowed_ = std::min(quiet_until_unslowed_, open.again_by_unslowed);
  return is_due;
}

void Router::send(Open& open, const Route& route) {
  const Instant now = context_.now();
  const Duration not_within = std::max(open.not_before, now) - now;
  const bool is_repeat = std::exchange(open.route, route) == route;
  const Duration slow = open.uses_caches ? slow_answer() : 0ns;
  if (!is_repeat) open.late_at = std::max(late_after(open.not_before), now + slow);
  open.sent_at = now;
  open.wait = std::min(is_repeat ? open.wait * 2 : open.first_wait, context_.pace.longest_repeat());
  // A log that is ahead of time settles epochs long before their ticks.
  const Duration rest = std::min(not_within, context_.layout.shape().epoch);
  open.again_at = now + rest + std::max(open.wait, slow);
  if (!open.is_watch) {
    open.again_by_unslowed =
        context_.clock.unslowed() + rest + std::max(context_.pace.longest_repeat(), slow);
  }
  if (route.path.hops) {
    if (!open.is_report) note_passage(*open.group, route.ballot);
  } else if (open.uses_caches && !open.is_report) {
    Instant& straight_since = passages_[open.group->value].straight_since;
    straight_since = std::min(straight_since, now);
  }
  const WallTime time = context_.clock.time();
  const Duration until_beat = context_.pace.last_beat(time) + context_.pace.beat - time;
  if (route.refers) {
    batcher_.send(route.path, encode(Item(Referral{open.item, not_within, open.is_orphan})));
  } else if (!open.is_watch && not_within > until_beat + context_.pace.retry) {
    // A leader wakes at every beat, and finds the request then.
    batcher_.leave(route.path, open.item);
  } else {
    batcher_.send(route.path, open.item);
  }
}

Router::Kind Router::kind_of(const Open& open) const {
  return {open.group,
          open.cell,
          {open.needs_leader, open.is_watch, may_use_caches(open), open.can_wait,
           open.referrer.has_value(), context_.now() >= open.late_at}};
}

// A leader that is taking over, or that does not answer either way, must not be dialled and probed
// by all. So the caches are left only for one leader, and only for as long as that helps.
bool Router::may_use_caches(const Open& open) const {
  if (!open.uses_caches) return false;
  const Instant now = context_.now();
  const Passage& passage = passages_[open.group->value];
  return now >= passage.avoided_until || passage.straight_since <= now - context_.pace.patience ||
         routes_.claim_on(*open.group) != passage.ballot;
}

// A leader that is overloaded holds up its cell's progress too. Silence counts only while that
// progress is heard of, or all would leave the caches at the moment when a partition heals.
void Router::note_passage(GroupId group, Ballot ballot) {
  const Instant now = context_.now();
  const Pace& pace = context_.pace;
  Passage& passage = passages_[group.value];
  const Instant advanced_at = routes_.advanced_at(context_.layout.cell_of(group));
  if (advanced_at < now - pace.hearsay(/*leads=*/false)) {
    passage = {};
    return;
  }
  if (passage.ballot != ballot || now >= passage.sent_at + pace.patience) passage = {ballot, now};
  passage.sent_at = now;
  const Instant overdue_at = passage.unanswered_since + pace.longest_repeat() + slow_answer();
  if (now < overdue_at || advanced_at < overdue_at) return;
  passage.avoided_until = now + pace.detour();
  passage.straight_since = kNever;
  is_review_due_ = true;
}

Instant Router::late_after(Instant not_before) const {
  const Instant now = context_.now();
  const Duration epoch = context_.layout.shape().epoch;
  return std::clamp(not_before, now, now + epoch) + context_.pace.late_answer(epoch);
}

std::optional<Router::Route> Router::route_for(const Open& open) {
  const auto claim = open.group ? routes_.claim_on(*open.group) : std::nullopt;
  if (may_use_caches(open)) {
    if (!claim) return std::nullopt;
    const ServerId leader = consensus::proposer_of(*claim);
    if (auto hops = subscriptions_.hops_to(leader, *open.group)) {
      hops->can_wait = open.can_wait;
      return Route{{leader, {}, hops}, *claim};
    }
  }
  const bool is_late = context_.now() >= open.late_at;
  CellId cell = open.needs_leader ? context_.layout.cell_of(*open.group) : open.cell;
  if (claim) {
    const ServerId leader = consensus::proposer_of(*claim);
    if (is_late) prober_.probe(leader);
    if (is_late && (open.is_watch || prober_.answers(leader))) connections_.check(leader);
    // On a full network datagrams are the first to be lost, and mail would send each page 15 times.
    if (open.is_watch && prober_.ignores(leader) &&
        connections_.has_responded_since(leader, prober_.ignores_since(leader))) {
      return Route{{leader}, *claim};
    }
    if (!prober_.ignores(leader)) return route_by_connection(open, leader, *claim);
    cell = context_.layout.cell_of(leader);
  }
  if (claim || is_late) ring_.watch(cell);
  // Whoever is referred a request for a silent cell is the one to rescue it.
  if (!open.referrer && ring_.is_silent(cell) && !batcher_.can_mail_to(cell)) {
    if (const auto referral = referral_for(cell)) return referral;
  }
  if (claim) {
    const ServerId leader = consensus::proposer_of(*claim);
    return Route{path_to(leader, open.is_watch && cuts_.may_be_cut_off(leader)), *claim};
  }
  const auto proxy = ring_.proxy_for(cell);
  if (open.needs_leader || !proxy) return std::nullopt;
  if (is_late) prober_.probe(*proxy);
  if (is_late && prober_.answers(*proxy)) connections_.check(*proxy);
  return prober_.ignores(*proxy) ? Route{path_to(*proxy)} : route_by_connection(open, *proxy, {});
}

// Where no connection leads into a cell, its proxy has to go to its board.
Router::Route Router::route_by_connection(const Open& open, ServerId process, Ballot ballot) {
  const CellId cell = context_.layout.cell_of(process);
  if (const std::optional<Path> path = connection_to(process)) {
    if (path->via == context_.self && visits_.contains(cell)) visit(cell);
    // Whoever has referred a request has tried the cell's other processes already.
    if (!open.referrer || !path->via || path->via == context_.self) return {*path, ballot};
  }
  const std::optional<ServerId> proxy = cell == context_.home ? std::nullopt : proxy_of(cell);
  if (proxy == context_.self) {
    const bool may_board = visit(cell);
    const std::optional<Path> path = connection_to(process);
    if (path || may_board) return {path.value_or(Path{process}), ballot};
  } else if (proxy && !open.referrer) {
    connections_.check(*proxy);
    if (const auto path = connection_to(*proxy)) return {*path, ballot, /*refers=*/true};
  }
  return {.path = {process}, .ballot = ballot, .is_hopeless = true};
}

std::optional<ServerId> Router::proxy_of(CellId cell) const {
  return ring_.proxy_for(CellId((cell.value + 1) % context_.layout.cells()));
}

bool Router::visit(CellId cell) {
  const Instant now = context_.now();
  Visit& visit = visits_.try_emplace(cell, Visit{.off_board_since = now}).first->second;
  visit.until = now + context_.pace.detour();
  return now < visit.off_board_since + context_.pace.boarding();
}

void Router::beat() {
  const Instant now = context_.now();
  // A verdict may have ended a claim. advance() does not hurry for that.
  is_review_due_ |=
      std::exchange(membership_seen_, membership_.version()) != membership_.version() ||
      now >= quiet_until_ || context_.clock.unslowed() >= quiet_until_unslowed_;
  for (auto& [cell, visit] : visits_) {
    if (batcher_.can_mail_to(cell)) visit.off_board_since = now;
  }
  // A process that is no longer the proxy leaves at once, since the next one needs the place.
  std::erase_if(visits_, [&](const auto& entry) {
    return entry.second.until < now || proxy_of(entry.first) != context_.self;
  });
}

std::vector<CellId> Router::cells_to_visit() const {
  std::vector<CellId> cells;
  cells.reserve(visits_.size());
  for (const auto& [cell, visit] : visits_) cells.push_back(cell);
  return cells;
}

// Until the proxy's cell answers, the cut may be here, and this cell's leader may know a way
// round it.
std::optional<Router::Route> Router::referral_for(CellId cell) {
  const CellId successor = ring_.successor_of(cell);
  ring_.watch(successor);
  const auto helper =
      ring_.contact_in(successor) ? ring_.proxy_for(cell) : ring_.leader_of(context_.home);
  if (!helper || helper == context_.self) return std::nullopt;
  prober_.probe(*helper);
  return Route{.path = path_to(*helper), .refers = true};
}

Path Router::path_to(ServerId process, bool is_cut_off) {
  if (!prober_.ignores(process)) return connection_to(process).value_or(Path{process});
  prober_.probe(process);
  // One that has died is not heard of after it stopped answering, and its cell soon suspects it.
  const Instant since = prober_.ignores_since(process);
  const bool is_unsuspected = membership_.health_of(process) == Health::kAlive &&
                              context_.now() >= since + context_.pace.suspicion;
  if (membership_.heard(process) <= since && !is_unsuspected && !is_cut_off) return {process};
  const CellId cell = context_.layout.cell_of(process);
  if (batcher_.can_mail_to(cell)) return {process, context_.self};
  ring_.watch(cell);
  return {process, ring_.contact_in(cell)};
}

// To a process that ignores no probe. Empty if nobody on its board takes a connection.
std::optional<Path> Router::connection_to(ServerId process) {
  if (!connections_.fails(process)) return Path{process};
  connections_.check(process);
  const CellId cell = context_.layout.cell_of(process);
  if (batcher_.can_mail_to(cell)) return Path{process, context_.self};
  std::optional<Path> path;
  bool has_any_failed = false;
  for (const ServerId mate : context_.layout.servers_in(cell)) {
    if (mate == process || membership_.is_dead(mate) ||
        membership_.report_of(mate).sign.fitness >= Fitness::kUnfit) {
      continue;
    }
    connections_.check(mate);
    has_any_failed |= connections_.fails(mate);
    if (!path && !connections_.fails(mate)) path = Path{process, mate};
    // If the first fails too, the rest are checked all at once.
    if (!has_any_failed) break;
  }
  return path;
}

bool Router::is_abandoned(GroupId group) {
  Absence& absence = absences_[group.value];
  const Instant now = context_.now();
  if (routes_.claim_on(group)) {
    absence.since = kNever;
    return false;
  }
  // Absence counts only while someone has kept asking, for only then would a leader be heard of.
  const Duration patience = context_.tuning.patience;
  if (now - std::exchange(absence.checked, now) > context_.pace.still_asking)
    absence.since = kNever;
  absence.since = std::min(absence.since, now);
  route_for({.cell = context_.layout.cell_of(group),
             .group = group,
             .late_at = absence.since + context_.tuning.timeout});
  return now - absence.since > patience;
}

}  // namespace tenure::pod
