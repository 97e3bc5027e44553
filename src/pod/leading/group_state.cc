#include "pod/leading/group_state.h"

#include <set>

#include "base/check.h"
#include "base/status_words.h"
#include "pod/deciding/answers.h"
#include "pod/deciding/log_settings.h"
#include "pod/deciding/recovery.h"
#include "pod/map_records.h"

namespace tenure::pod {
namespace {

constexpr Duration kComplainEvery = 1min;
// Heirs are admitted in a moment, and the alarm must outlast that until someone has seen it.
constexpr Duration kTrustAlarmLasts = 1h;
// A call may have to wait for a takeover and a few records, each of which takes up to four syncs.
constexpr int kMostSyncsInCall = 16;
constexpr size_t kMostStatusRequests = 1 << 14;

bool has_long_to_wait(const ProposeRequest& propose, const Context& context) {
  const WallTime soon = context.clock.time() + context.pace.far_tick;
  return !propose.at_once && !propose.is_far && propose.epoch > context.layout.epoch_at(soon);
}

}  // namespace

GroupState::Term::Term(GroupState& group_state, consensus::TakeoverPlan plan)
    : ledger(
          group_state.context_.layout.first_shards_in(group_state.group()),
          [&context = group_state.context_, &campaign = group_state.campaign_, this] {
            const Epoch ticked =
                latest_sign(context, *campaign.last_pre_vote(), recover_after, recover_by);
            return last_epoch_at_risk(context, ledger.table(), ticked);
          },
          [&layout = group_state.context_.layout, group = group_state.group()](
              ownership::Table& table, Epoch through) { write_off(layout, group, table, through); },
          group_state.draw_),
      leader(group_state, ledger, std::move(plan)),
      assigner(group_state.context_, group_state.services_.membership,
               group_state.services_.eligibility, group_state.group(), ledger.table(),
               group_state.effort_),
      request_queue(group_state.context_, group_state.services_, group_state.group(), leader,
                    ledger, assigner, group_state.effort_),
      log_exporter(group_state, group_state.services_.batcher, leader) {}

GroupState::GroupState(const Context& context, const LeaderServices& services, GroupId group)
    : context_(context), services_(services), settings_(settings_for(context, group)) {}

void GroupState::rearrange() {
  settings_ = settings_for(context_, group());
  const auto [home, goal] = context_.layout.map().groups[group().value];
  goal_ = home == goal ? std::nullopt : std::optional(goal);
  former_.rearrange();
  settings_.former = former_.found();
  wake();
}

void GroupState::reach_out() {
  // Any process of the cell may be the next to lead. A rescuer has time only once it leads.
  if (context_.layout.cell_of(group()) == context_.home || is_leading()) {
    draw_.draw_ahead(context_.layout.shards_in(group()));
  }
  // Just after a death this would only be in the way.
  const Membership& membership = services_.membership;
  if (is_leading() && membership.own().daemon.keeps_sets && !membership.has_recent_suspects())
    term()->ledger.stay_ready_for_excusals();
  if (former_.is_active()) {
    const bool is_well =
        term() && term()->leader.leading() && term()->leader.health().trouble.empty();
    is_well || std::holds_alternative<Follower>(role_) ? former_.stop() : former_.beat();
  }
  for (const consensus::Site& site : settings_.cell) {
    if (site.leaving && contact(site.memory) >= Contact::kStuck) missed_at_[site.memory] = now();
  }
  if (!goal_) return;
  for (const ServerId memory : context_.layout.servers_in(*goal_)) services_.relays.want(memory);
}

std::optional<Ballot> GroupState::claim() const {
  return term() ? std::optional(term()->leader.ballot()) : std::nullopt;
}

void GroupState::set_campaigning(bool wanted, std::optional<Duration> worth) {
  if (auto* leading = std::get_if<Leading>(&role_)) {
    leading->campaigns_again = wanted;
    return;
  }
  if (wanted != std::holds_alternative<Candidate>(role_)) {
    campaign_.withdraw();
    previews_.forget();
    wanted ? role_ = new_candidate() : role_ = Follower();
    wake();
  }
  if (wanted) std::get<Candidate>(role_).worth = worth;
}

// A refusal that passes in a moment is not worth a word.
GroupState::Candidate GroupState::new_candidate() const {
  return {.complain_at = now() + context_.tuning.timeout};
}

void GroupState::begin_term(consensus::TakeoverPlan plan) {
  // A process has one ballot for a group at a time.
  TENURE_CHECK(term() == nullptr);
  role_ = Leading{std::make_unique<Term>(*this, std::move(plan)),
                  std::holds_alternative<Candidate>(role_)};
}

void GroupState::resign(std::string reason) {
  TENURE_CHECK(term() != nullptr);
  end_term({std::move(reason), term()->leader.ballot()});
}

void GroupState::end_term(const consensus::Leader::Ending& ending) {
  note(Event::kDeposed, ending.reason);
  campaign_.note_ending(ending);
  std::get<Leading>(role_).campaigns_again ? role_ = new_candidate() : role_ = Follower();
  wake();
}

void GroupState::take(Incoming incoming) {
  const Request& request = incoming.query.request;
  if (const auto* vouch = std::get_if<VouchRequest>(&request)) {
    campaign_.vouch_for(vouch->memories);
    incoming.query.request = StatusRequest{};
  }
  if (std::holds_alternative<StatusRequest>(request)) {
    // One that is dropped is asked again.
    if (status_requests_.size() < kMostStatusRequests)
      status_requests_.push_back(std::move(incoming));
    return;
  }
  if (std::holds_alternative<RecoverRequest>(request)) return recover(std::move(incoming));
  if (!term()) return;
  if (auto* report = std::get_if<ConfirmRequest>(&incoming.query.request)) {
    if (services_.copy_reports.take(group(), std::move(*report)))
      services_.batcher.respond(incoming, Ruling{Ruling::Verdict::kDecided});
    return;
  }
  // The asker's patience begins at the tick by its own cell's clocks, which may be ahead.
  const auto* propose = std::get_if<ProposeRequest>(&request);
  const bool awaits_late_tick =
      propose && term()->leader.leading() &&
      (term()->request_queue.log_behind() > 0ns || has_long_to_wait(*propose, context_));
  if (awaits_late_tick || (!std::holds_alternative<WatchRequest>(request) && has_slow_disk())) {
    services_.batcher.respond(incoming, Delayed{});
  }
  std::holds_alternative<LogRequest>(request) ? term()->log_exporter.take(std::move(incoming))
                                              : term()->request_queue.take(std::move(incoming));
  wake();
}

// What a memory last said of its disk counts only while both work.
bool GroupState::has_slow_disk() const {
  return std::ranges::any_of(settings_.cell, [&](const consensus::Site& site) {
    const memory::HostInfo& info = last_info(site.memory);
    return info.disk.sync_time * kMostSyncsInCall > context_.tuning.patience &&
           info.disk.sync_time < kLongestDelay && !consensus::is_absent(*this, site.memory);
  });
}

Instant GroupState::advance() {
  if (!status_requests_.empty()) answer_status_requests();
  if (now() < due_) return due_;
  due_ = kNever;
  settings_.former = former_.found();
  if (auto* candidate = std::get_if<Candidate>(&role_)) campaign(*candidate);
  if (is_refusing()) {
    if (auto confirmed = previews_.advance(*campaign_.refusal()))
      begin_recovery(*std::move(confirmed));
  }
  if (term()) serve();
  return status_requests_.empty() ? due_ : now();
}

uint64_t GroupState::take_effort() {
  return std::exchange(effort_, 0) + (term() ? term()->ledger.take_effort() : 0);
}

void GroupState::defer(Lifetime::Watch caller, std::function<void()> work,
                       std::function<void()> then) {
  deferred_.push_back({std::move(caller), std::move(work), std::move(then)});
}

std::optional<GroupState::Deferred> GroupState::take_deferred() {
  while (!deferred_.empty() && deferred_.front().caller.expired()) deferred_.pop_front();
  if (deferred_.empty()) return std::nullopt;
  Deferred oldest = std::move(deferred_.front());
  deferred_.pop_front();
  wake();
  // A takeover that is replaying its log makes progress, and another would have to begin again.
  if (term() && term()->leader.is_replaying()) {
    term()->stalls_at = kNever;
    services_.admission.note_deciding(group());
  }
  return oldest;
}

// A leader passes over its shards for this, so a turn has one answer, for all who ask the same.
void GroupState::answer_status_requests() {
  const auto asked = std::get<StatusRequest>(status_requests_.front().query.request);
  GroupStatus answer = status(asked.counts_primaries);
  if (term() && term()->leader.leading()) {
    const ownership::Table& table = term()->ledger.table();
    Rulings(context_.layout, context_.tuning, group(), table)
        .report(asked,
                services_.copy_reports.evidence(group(), services_.eligibility.wary_lives(),
                                                asked.absences.runs),
                answer);
    answer.copy_moves = term()->request_queue.copy_moves();
    effort_ += table.values().size();
  }
  std::erase_if(status_requests_, [&](const Incoming& incoming) {
    if (std::get<StatusRequest>(incoming.query.request) != asked) return false;
    services_.batcher.respond(incoming, answer);
    effort_ += kWeightOfQuery;
    return true;
  });
  if (!status_requests_.empty()) wake();
}

void GroupState::campaign(Candidate& candidate) {
  if (services_.watermarks.awaits_first_news(group())) return;
  if (auto plan = campaign_.advance(candidate.worth)) {
    begin_term(std::move(*plan));
  } else if (campaign_.refusal() && now() >= candidate.complain_at) {
    note(Event::kRefusing, campaign_.trouble());
    candidate.complain_at = now() + kComplainEvery;
  }
}

void GroupState::serve() {
  consensus::Leader& leader = term()->leader;
  leader.advance();
  campaign_.follow(leader);
  if (leader.leading()) {
    previews_.forget();
    // Before the scrub gives anything up: the last leader may have been copying from them.
    if (!former_.is_active() && !leader.is_filled()) {
      former_.look();
      settings_.former = former_.found();
    }
    waits().note_mark(term()->ledger.table().settled().value, now());
    due_ = term()->request_queue.advance();
    term()->log_exporter.advance();
    if (auto recoverer = std::exchange(term()->recoverer, std::nullopt))
      recover(*std::move(recoverer));
  } else if (leader.is_read_only()) {
    due_ = term()->request_queue.advance();
    term()->log_exporter.advance();
  }
  leader.flush();
  term()->is_proven |= leader.leading() && leader.idle() &&
                       term()->ledger.table().settled() >= context_.current_epoch();
  term()->stalls_at =
      leader.idle() ? kNever : std::min(term()->stalls_at, now() + context_.pace.stall);
  services_.memories.flush_if_heavy();
  if (leader.ending()) return end_term(*leader.ending());
  if (auto plan = leader.plan_to_fork_again()) fork_again(*std::move(plan));
}

GroupStatus GroupState::status(bool counts_primaries) const {
  const bool leads = term() && term()->leader.leading();
  GroupStatus status = leads ? status_as_leader() : status_by_pre_vote();
  if (leads && counts_primaries) {
    count_primaries(context_.layout, term()->ledger.table(), status);
    status.drained_named_ahead = drained_named_ahead(context_.layout, term()->ledger.table());
    status.awaited_in_restart = term()->assigner.awaited_in_restart();
    Rulings(context_.layout, context_.tuning, group(), term()->ledger.table())
        .count_copies(services_.copy_reports.evidence(group(), services_.eligibility.view().lives),
                      context_.clock.time(), status);
  }
  status.resumed_on_trust = now() < trust_alarm_until_;
  if (term()) {
    status.leader = context_.self;
    status.ballot = term()->leader.ballot().value;
    if (term()->leader.is_read_only()) status.trouble = consensus::Leader::kReadOnly;
    status.awaiting_vouch = term()->leader.awaiting_vouch();
    if (!status.awaiting_vouch.empty()) status.trouble = term()->leader.explain_holdup();
    if (std::string stalled = term()->leader.explain_stalled_fork(); !stalled.empty()) {
      status.needs_recovery = true;
      status.trouble = std::move(stalled);
    }
  }
  return status;
}

// One that is back is named until a scrub has had time to ask it.
std::vector<ServerId> GroupState::copies_from() const {
  const bool is_filled = term()->leader.is_filled();
  if (is_filled && !term()->leader.has_lost_history()) return {};
  std::set<ServerId> memories = term()->leader.unread_former();
  if (!is_filled) memories.insert(settings_.former.begin(), settings_.former.end());
  for (const ServerId memory : former_.lately_silent()) memories.insert(memory);
  for (const auto& [memory, missed_at] : missed_at_) {
    if (now() - missed_at <= context_.tuning.patience) memories.insert(memory);
  }
  return {memories.begin(), memories.end()};
}

GroupStatus GroupState::status_as_leader() const {
  consensus::Health health = term()->leader.health();
  GroupStatus status{.id = group(), .trouble = std::move(health.trouble)};
  status.memories = std::move(health.memories);
  status.voting = std::move(health.voting);
  status.led = !status.voting.empty();
  status.whole = std::move(health.whole);
  status.filled = std::move(health.filled);
  status.settled_epoch = term()->ledger.table().settled();
  status.shown_settled = newest_settled(term()->ledger.table());
  status.settle_time = term()->request_queue.settle_time();
  status.sealed = term()->ledger.table().is_decision();
  status.log_ahead = term()->request_queue.log_ahead();
  status.log_behind = term()->request_queue.log_behind();
  status.leaders_time = context_.clock.time();
  status.ticks_time = term()->request_queue.ticks_time();
  status.map_version = term()->request_queue.map_version();
  status.counts = term()->request_queue.shard_counts();
  status.shards_failed_over = term()->request_queue.shards_failed_over();
  status.tenures = term()->request_queue.tenure_counts();
  if (status.trouble.empty() && logged_map() > context_.layout.map().version) {
    status.trouble = fmt::format(
        "its leader lacks version {} of the pod map, which its log has followed. Bring back the "
        "map's memories, or make a change with --restart-map",
        logged_map());
  }
  status.needs_old_members = term()->leader.needs_old_members();
  const bool looks_back = !term()->leader.log().id.forks.empty() || !settings_.former.empty();
  status.has_unread_history = former_.is_looking() || (looks_back && !term()->leader.is_filled());
  status.copies_from = copies_from();
  status.has_lost_history = term()->leader.has_lost_history();
  return status;
}

GroupStatus GroupState::status_by_pre_vote() const {
  GroupStatus status{.id = group(), .trouble = campaign_.trouble()};
  if (status.trouble.empty()) status.trouble = kAboutToBeTakenOver;
  if (const consensus::PreVote* refusal = campaign_.refusal()) {
    status.needs_recovery = refusal->needs_recovery();
    status.awaiting_vouch = refusal->awaiting_vouch();
  }
  const consensus::PreVote* pre_vote = term() ? campaign_.last_pre_vote() : campaign_.refusal();
  if (pre_vote) status.shown_settled = newest_settled(context_, pre_vote->findings());
  if (const consensus::Record* newest = pre_vote ? pre_vote->newest() : nullptr) {
    status.memories = memories_of(*newest);
    status.voting = voters_of(*newest, pre_vote->findings());
    std::erase_if(status.voting,
                  [&](ServerId memory) { return consensus::is_absent(*this, memory); });
    status.settled_epoch = Epoch(newest->mark);
  } else {
    status.memories = context_.layout.first_memories(group());
  }
  return status;
}

void GroupState::recover(Incoming incoming) {
  RecoverCall& call = std::get<RecoverRequest>(incoming.query.request).call;
  // The lost records went at least this far, whatever the disks and the clocks say.
  call.after_epoch = std::max(call.after_epoch, Epoch(watermark().mark));
  if (term() && term()->leader.leading()) {
    return services_.batcher.respond(
        incoming, recall_recovery(context_, term()->ledger.table(), call, term()->confirmed));
  }
  if (term()) {
    if (auto stalled = term()->leader.explain_stalled_fork(); !stalled.empty() && !call.confirmed) {
      return services_.batcher.respond(incoming, Recovery{.detail = std::move(stalled)});
    }
    term()->recoverer = std::move(incoming);
  } else if (campaign_.refusal()) {
    previews_.take(std::move(incoming), *campaign_.refusal());
    wake();
  }
}

void GroupState::begin_recovery(Previews::Confirmation confirmation) {
  const RecoverCall& call = std::get<RecoverRequest>(confirmation.incoming.query.request).call;
  const Epoch ticked =
      latest_sign(context_, *campaign_.refusal(), call.after_epoch, Clocks::kOfEveryMemory);
  consensus::TakeoverPlan plan =
      campaign_.begin_recovery(ballot_above_all(context_, ticked), vouch_in(call));
  plan.consent = confirmation.consent;
  begin_term(std::move(plan));
  term()->recover_after = call.after_epoch;
  term()->recover_by = confirmation.clocks;
  term()->confirmed = std::move(confirmation.consent.shown);
  term()->recoverer = std::move(confirmation.incoming);
}

void GroupState::fork_again(consensus::TakeoverPlan plan) {
  const Epoch recover_after = term()->recover_after;
  const Clocks recover_by = term()->recover_by;
  std::optional<consensus::Preview> confirmed = std::move(term()->confirmed);
  std::optional<Incoming> recoverer = std::move(term()->recoverer);
  resign("its recovery goes on without the disks that have failed");
  begin_term(std::move(plan));
  term()->recover_after = recover_after;
  term()->recover_by = recover_by;
  term()->confirmed = std::move(confirmed);
  term()->recoverer = std::move(recoverer);
}

void GroupState::ask_peers(Lifetime::Watch caller, std::function<void()> done) {
  services_.watermarks.ask_peers(group(), std::move(caller), [this, done = std::move(done)] {
    wake();
    done();
  });
}

consensus::Ballots GroupState::ballots_of_fork(ByteView state) const {
  return ballots_that_wrote_off(context_.layout, state);
}

void GroupState::note(Event event, std::string_view detail) {
  if (event == Event::kRecordDecided && term()) term()->stalls_at = kNever;
  if (event == Event::kSealed && term()) term()->is_proven = true;
  if (event == Event::kResumedOnTrust) trust_alarm_until_ = now() + kTrustAlarmLasts;
  if (event == Event::kHistoryLost && !former_.is_active()) former_.look();
  services_.observer.on_event(event, group(), detail);
}

OnAnswer GroupState::waking(OnAnswer done) {
  return [this, done = std::move(done)](Answer& answer) {
    wake();
    done(answer);
  };
}

// The heartbeats' connection lies behind no grant, and a host has its buffers in RAM.
void GroupState::peek(ServerId memory, memory::Read read, Lifetime::Watch caller, OnAnswer done) {
  if (is_far(memory)) return post(memory, read, std::move(caller), std::move(done));
  services_.memories.post(memory, Memories::kBoardLane, read, std::move(caller),
                          waking(std::move(done)));
}

void GroupState::post(ServerId memory, memory::Verb verb, Lifetime::Watch caller, OnAnswer done) {
  OnAnswer woken = waking(std::move(done));
  if (is_far(memory)) {
    return services_.relays.post(memory, std::move(verb), std::move(caller), std::move(woken));
  }
  services_.memories.post(memory, Memories::kGroupLane, std::move(verb), std::move(caller),
                          std::move(woken));
}

}  // namespace tenure::pod
