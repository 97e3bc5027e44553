#include "pod/parts.h"

#include "base/check.h"
#include "base/overloaded.h"
#include "consensus/quorum.h"

namespace tenure::pod {

Node::Parts::Parts(const Layout& first_layout, const Tuning& given_tuning, ServerId self,
                   uint64_t seed, Now now, Network& network, Observer& observer,
                   Stopwatch stopwatch, Cores cores)
    : layout(first_layout),
      tuning(given_tuning),
      network(network),
      observer(observer),
      clock(Pace(tuning), host_clocks, consensus::majority_of(layout.shape().replicas), now),
      context{layout, tuning, clock, self, seed, stopwatch, cores} {}

void Node::Parts::begin_step(Now now) {
  const Pulser::Outlook outlook = pulser.begin_step(now.instant);
  clock.begin_step(now, outlook.pauses);
  daemons.note_lateness(std::max(outlook.lateness, clock.pause()));
  home.board().take(outlook);
  membership.advance();
  const size_t cells = 1 + rescue.rescued_cells().size();
  admission.note_rescuing(cells > 1);
  for_each_cell_state([&](CellState& cell_state) { cell_state.begin_step(cells); });
  router.begin_step();
  watches.begin_step();
  daemon_stream.begin_step();
  fanout_cache.begin_step();
}

Instant Node::Parts::end_step() {
  for_each_cell_state([&](CellState& cell_state) {
    for (const auto& [report, heard] : cell_state.board().take_sightings())
      membership.take(report, heard);
  });
  const Pace& pace = context.pace;
  // A clock that has been set back beats at once too, unless it was only nudged.
  if (clock.time() >= next_beat_ || clock.time() < last_beat_ - pace.retry) beat();
  const Instant more_to_send = splitter.send_some();
  Instant due;
  do {
    due = advance();
    for (const ServerId process : prober.take_due()) {
      network.probe(process);
      restless_until_ = std::max(restless_until_, clock.now() + pace.timeout);
    }
    memories.flush();
    batcher.flush();
  } while (batcher.receive_local() || news() != news_seen_);
  due = std::min(due, batcher.due());
  due = clock.to_monotonic(std::min({due, more_to_send, plan_next_beat(), switch_watch.advance()}));
  pulser.end_step(due, clock.offset());
  return due;
}

// A process that rests still beats in any step that it takes for another reason.
Instant Node::Parts::plan_next_beat() {
  const Pace& pace = context.pace;
  const uint64_t changes = news() - beats_ + layout.map().version;
  if (std::exchange(changes_seen_, changes) != changes)
    restless_until_ = std::max(restless_until_, clock.now() + pace.timeout);
  const bool rests = clock.now() >= restless_until_ && !leads() && !scheduler.has_waiting() &&
                     home.monitor().as_of() && home.board().is_calm();
  wakes_for_beat_ = std::max(next_beat_, pace.last_beat(last_beat_ + (rests ? pace.rest : 0ns)));
  return clock.instant_of(wakes_for_beat_);
}

bool Node::Parts::leads() const {
  return home.leads_cell() || home.leads_any_group() || home.campaigns() ||
         !rescue.rescued_cells().empty();
}

CellState* Node::Parts::cell_state_in(CellId cell) {
  if (cell == context.home) return &home;
  const auto rescued_cell = rescue.rescued_cells().find(cell);
  return rescued_cell == rescue.rescued_cells().end() ? nullptr
                                                      : rescued_cell->second.cell_state.get();
}

void Node::Parts::deliver(const Path& from, Item item) {
  std::visit(
      Overloaded{
          [&](Round& round) {
            map_cache.hear_of(round.map_version, from.to);
            rounds.take(from.to, std::move(round));
          },
          [&](Query& query) {
            take({from, std::move(query)});
          },
          [&](Response& response) {
            watermarks.take(response.watermark);
            router.on_response(from, std::move(response));
          },
          [&](WatermarkRequest& request) { watermarks.take(from.to, request); },
          [&](WatermarkNews& news) { watermarks.take(from.to, news); },
          [&](ReleaseAsk& ask) { releases.take(ask); },
          [&](DaemonQuery& query) { answer(query, from, daemons, context, batcher); },
          [&](DaemonHearing& hearing) { reconciler.take(from.to, hearing); },
          [&](Referral& referral) { router.on_referral(from, referral); },
          [&](Subscription& subscription) { fanout_cache.take(from, std::move(subscription)); },
          [&](Receipt& receipt) { subscriptions.note_receipt(from.to, receipt.line); },
          [&](Delivery& delivery) {
            subscriptions.note_delivery(from.to, delivery.line);
            feeds.take(std::move(delivery));
          },
          [&](RelayedOp& relayed_op) { relays.take(from, std::move(relayed_op)); },
          [&](RelayedOpDone& done) { relays.take(std::move(done)); },
          [&](ProbeReply& reply) {
            if (!from.via) take(from.to, reply);
          },
          [&](MapStatus& seen) { reconciler.stand_in().take(std::move(seen)); },
          [&](MapNews& news) { map_cache.take(from, news); }, [](Forwarded&) {}, [](Passed&) {}},
      item);
}

void Node::Parts::take(ServerId from, const ProbeReply& reply) {
  membership.take({from, reply.sign});
  prober.on_reply(from);
}

void Node::Parts::take(const CellState::Review& review) {
  for (const auto& [process, health] : review.findings) {
    membership.declare(process, health);
    if (!is_death(health)) continue;
    observer.on_verdict(membership.report_of(process));
    // A leader finds silence as soon as its followers do.
    if (health == Health::kExited || leads()) rounds.note_finding();
  }
  for (const auto& [group, ballot] : review.claims) routes.note_claim(group, ballot);
}

void Node::Parts::take(Incoming incoming) {
  const GroupId group = incoming.query.group;
  if (const auto* cell_status = std::get_if<CellStatusRequest>(&incoming.query.request)) {
    if (CellState* cell_state = cell_state_in(cell_status->cell)) {
      if (cell_status->calls_roll) cell_state->board().read_all();
      batcher.respond(incoming, cell_state->server_statuses());
    }
  } else if (std::holds_alternative<MapRequest>(incoming.query.request)) {
    batcher.respond(incoming, reconciler.map_status());
  } else if (group.value < layout.groups()) {
    CellState* cell_state = cell_state_in(layout.cell_of(group));
    GroupState* group_state = cell_state ? cell_state->group_state(group) : nullptr;
    // Whoever asks a former leader would otherwise wait for a round.
    if ((!group_state || !group_state->claim()) && !incoming.from.via)
      rounds.tell_of(layout.cell_of(group), incoming.from.to);
    if (group_state) group_state->take(std::move(incoming));
  }
}

void Node::Parts::beat() {
  admission.note_beat(clock.time() - wakes_for_beat_);
  if (membership.take_wrong_verdict()) {
    for_each_cell_state([](CellState& cell_state) { cell_state.monitor().note_false_alarm(); });
  }
  clock.correct();
  last_beat_ = context.pace.last_beat(clock.time());
  next_beat_ = context.pace.beat_after(clock.time());
  ++beats_;

  membership.issue();
  for (const Death& verdict : membership.take_death_news()) {
    observer.on_death_news(verdict);
  }
  eligibility.beat(clock.now());
  scheduler.beat(shares());
  prober.beat();
  rounds.beat();
  watermarks.beat();
  for_each_cell_state([&](CellState& cell_state) {
    cell_state.beat();
    const CellId cell = cell_state.cell();
    if (cell_state.is_in_order() && clock.now() >= routes.advanced_at(cell) + context.pace.timeout)
      routes.note_progress(cell, routes.progress_in(cell) + 1);
  });
  clear_stale_routes();
  router.beat();
  shared_status.beat();
  relays.beat();
  // One that may seal has the clocks of its groups' memories, and heeds no others.
  if (!home.leads_any_group() && rescue.rescued_cells().empty()) relays.borrow_clocks();
  tend_notices();
  map_check.beat();
  // Processes that cannot read their board all take themselves for the last, and would tend the
  // map. Their verdicts wait longer too, since whatever has blinded them may still be losing
  // packets.
  const bool may_be_congested = home.is_blind() && scheduler.has_waiting() && shares() == 0;
  if (may_be_congested) home.monitor().note_false_alarm();
  // Dead memories can blind every cell too, and the first must then report on the map's log. If its
  // memories are only late, its takeovers need the packets more.
  const bool holds_back = may_be_congested && layout.cells() > 1 &&
                          (context.home != CellId(0) || home.board().is_in_reach());
  reconciler.note_blindness(holds_back);
  reconciler.beat(leads_own_cell() && !holds_back, memories.last_info(context.self));
  wait_keeper.beat();
}

// A leader has one for its own cell, and a second while it reads its own pulse at every beat, which
// shows that little is being lost. It has one for each other cell whose board it reads, and one for
// each cell's worth of partners. A process that reads no board has none, whatever it takes itself
// for.
uint32_t Node::Parts::shares() {
  const auto has_sight = [](CellState& cell_state) {
    return !cell_state.is_blind() || cell_state.board().is_in_reach();
  };
  if (!home.leads_cell() || !has_sight(home)) followed_at_ = clock.now();
  if (!home.board().is_watched(context.self)) missed_own_pulse_at_ = clock.now();
  const bool is_steady = clock.now() >= missed_own_pulse_at_ + context.pace.timeout;
  if (is_steady) steady_at_ = clock.now();
  // Under loss every follower leads for a moment, so it waits a timeout for its share. But an heir
  // has most to say in just that time. Its watched memory may have died with the leader.
  const bool is_heir = home.leads_cell() && clock.now() < steady_at_ + context.pace.timeout * 2;
  const bool leads_home =
      home.leads_any_group() || is_heir || clock.now() >= followed_at_ + context.pace.timeout;
  uint32_t shares = leads_home && has_sight(home) ? 1 + is_steady : 0;
  for (const auto& [cell, rescued] : rescue.rescued_cells())
    shares += !rescued.cell_state->is_blind();
  return shares > 0 ? shares + rounds.partners() / kCellSize : 0;
}

void Node::Parts::clear_stale_routes() {
  for (GroupId group; group.value < layout.groups(); ++group) {
    const Ballot ballot = routes.of(group);
    if (ballot == Ballot() || consensus::proposer_of(ballot) != context.self) continue;
    CellState* cell_state = cell_state_in(layout.cell_of(group));
    const GroupState* group_state = cell_state ? cell_state->group_state(group) : nullptr;
    if (!group_state || group_state->claim() != ballot) routes.clear(group);
  }
}

void Node::Parts::tend_notices() {
  for_each_cell_state([&](CellState& cell_state) {
    // A cell without groups may hold the only notice that it has some by now.
    const bool is_in_charge =
        &cell_state == &home ? home.leads_cell()
                             : cell_state.leads_any_group() || cell_state.group_states().empty();
    map_cache.tend_notices(cell_state.cell(), is_in_charge);
  });
}

void Node::Parts::follow_map() {
  for_each_cell_state([&](CellState& cell_state) {
    const auto [version, process] = cell_state.board().take_newest_map();
    map_cache.hear_of(version, process);
  });
  map_log.advance();
  std::optional<Layout> newer = map_cache.take_newer();
  if (!newer) return;
  // Every part keeps something for each server and each group, by its id.
  TENURE_CHECK(newer->servers() >= layout.servers() && newer->groups() == layout.groups());
  TENURE_CHECK(newer->map().version > layout.map().version);
  layout = *std::move(newer);
  observer.on_map(layout);
  membership.rearrange();
  prober.rearrange();
  rounds.rearrange();
  map_log.rearrange();
  for_each_cell_state([](CellState& cell_state) { cell_state.rearrange(); });
  tend_notices();
}

Instant Node::Parts::advance() {
  follow_map();
  recovery_gate.advance();
  // What one run of a process ignored says nothing of the next.
  for (const ServerId process : membership.take_restarted()) {
    prober.forgive(process);
    if (std::exchange(last_restarted_, process) != process) home.monitor().note_restart();
  }
  prober.advance();
  review();
  // Verdicts leave first, since this process's own failovers will take a while.
  spread_news();

  Instant due = membership.gathering_ends();
  for_each_cell_state([&](CellState& cell_state) { due = std::min(due, advance(cell_state)); });
  due = std::min({due, watches.deliver(), fanout_cache.advance(),
                  feeds.advance(!watches.are_sinks_behind()), subscriptions.advance()});
  due = std::min({due, splitter.advance(), daemon_stream.advance(), router.advance()});
  return std::min({due, spread_news(), prober.advance(), daemons.due()});
}

Instant Node::Parts::advance(CellState& cell_state) {
  const Instant due = cell_state.advance();
  for (const auto& group_state : cell_state.group_states()) {
    if (const auto claim = group_state->claim()) routes.note_claim(group_state->group(), *claim);
    map_cache.seek(group_state->logged_map(), cell_state.cell());
  }
  cell_state.note_claims();
  return std::min(due, cell_state.monitor().advance());
}

Instant Node::Parts::spread_news() {
  std::vector<Rounds::Post> posts;
  const auto add = [&](CellState& cell_state, bool is_in_charge) {
    if (!cell_state.monitor().has_view()) return;
    posts.push_back(
        {.cell = cell_state.cell(),
         .has_sight = !cell_state.is_blind() && cell_state.board().fitness() == Fitness::kPrompt,
         .is_in_charge = is_in_charge || cell_state.leads_any_group()});
  };
  const bool leads = leads_own_cell();
  add(home, leads);
  for (const auto& [cell, rescued] : rescue.rescued_cells())
    add(*rescued.cell_state, !rescued.is_visit || !rescued.cell_state->is_blind());
  return rounds.advance(std::move(posts), leads);
}

void Node::Parts::review() {
  daemons.set_run(daemon_stream.run_on_stream());
  const DaemonMonitor::News of_daemons = daemons.review();
  if (of_daemons.has_wait_ended) membership.touch();
  if (of_daemons.sign) {
    membership.issue(*of_daemons.sign);
    rounds.note_finding();
  }
  if (std::exchange(suspicion_seen_, membership.suspected_at()) != membership.suspected_at())
    admission.note_suspicion();
  if (std::exchange(death_seen_, membership.death_heard_at()) != membership.death_heard_at())
    admission.note_death();
  const bool has_news = std::exchange(news_seen_, news()) != news();
  if (has_news) {
    // The last process of a pod needs all of the timeout to take the other cells over.
    const bool is_heir = !home.leads_cell() && home.monitor().is_left_alone();
    rescue.review(is_heir || leads_own_cell(), is_heir || membership.has_recent_suspects(),
                  home.is_blind(), router.cells_to_visit());
  }
  Monitor::Reach best;
  for_each_cell_state([&](CellState& cell_state) {
    best.fitness = std::min(best.fitness, cell_state.board().fitness());
  });
  best.is_late = best.fitness == Fitness::kUnfit && home.board().is_in_reach();
  for_each_cell_state([&](CellState& cell_state) {
    CellState::Review review = cell_state.review(has_news, best);
    for (auto& [process, health] : review.findings)
      health = std::min(health, rescue.gravest_finding(process));
    std::erase_if(review.findings, [&](const Monitor::Finding& finding) {
      return finding.health <= membership.health_of(finding.process);
    });
    take(review);
  });
  const Sign& own = membership.own();
  const Fitness fitness = home.is_blind() ? Fitness::kUnfit : Fitness::kPrompt;
  if (own.leads != home.leads_cell()) scheduler.note_shares(shares());
  if (own.fitness != fitness || own.leads != home.leads_cell())
    membership.issue(fitness, home.leads_cell());
}

uint64_t Node::Parts::news() const {
  return beats_ + membership.version() + prober.version() + memories.exits_heard();
}

// One that is cut off from the board takes itself for the only one there.
bool Node::Parts::leads_own_cell() const {
  return home.leads_cell() &&
         (!home.is_blind() || ring.first_to_answer_in(context.home) == context.self);
}

}  // namespace tenure::pod
