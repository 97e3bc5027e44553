#include "pod/office.h"

#include <fmt/format.h>

namespace tenure::pod {
namespace {

constexpr Duration kComplainEvery = 1min;
constexpr uint64_t kClockErrorTicks = 3;
constexpr Duration kRestAfterUnreadableLog = 1s;
constexpr char kLogLost[] =
    "the log since the last checkpoint is damaged on every memory. It stays unavailable until an "
    "operator runs `tenure recover`";
constexpr char kLogMissing[] =
    "the log since the last checkpoint is damaged on every memory that answers. Bring back those "
    "that do not";

// The last epoch whose tick this table shows to have come. Those written off need not have.
Epoch last_sealed(const ownership::Table& table) {
  const auto& loss = table.last_loss();
  return loss && loss->lost_through == table.settled() ? loss->known_through : table.settled();
}

// Their signals, or the notices in their memories, would have told of a newer map.
bool hears_other_cells(const Context& context) {
  for (ServerId id; id.value < context.layout.servers(); ++id) {
    if (context.layout.cell_of(id) == context.home) continue;
    if (context.roster.life_of(id) == Life::kAlive ||
        context.memories.contact(id) != Contact::kSilent) {
      return true;
    }
  }
  return std::ranges::all_of(context.layout.map().groups,
                             [&](const auto& place) { return place.home == context.home; });
}

}  // namespace

consensus::Settings settings_for(const Context& context, GroupId group) {
  const Layout& layout = context.layout;
  consensus::Settings settings{.pod = layout.shape().pod,
                               .group = group,
                               .self = context.self,
                               .replicas = layout.shape().replicas,
                               .retry_after = context.beats(1),
                               .takeover_limit = context.tuning.patience * 4,
                               .replace_after = context.tuning.replace_after,
                               .scrub_pause = context.tuning.scrub_pause,
                               .checkpoint_bytes = context.tuning.checkpoint_bytes};
  const auto add = [&](std::span<const ServerId> memories, bool leaving) {
    for (const ServerId id : memories) {
      settings.cell.push_back({id, layout.rack_of(id), leaving || !layout.map().stays(id)});
    }
  };
  if (group == kMapGroup) {
    add(layout.map().keepers, false);
    return settings;
  }
  const auto [home, goal] = layout.map().groups[group.value];
  if (home != goal) add(layout.servers_in(home), true);
  add(layout.servers_in(goal), false);
  return settings;
}

Ballot ballot_above_all(const Context& context) {
  const Duration age = std::max(context.clock.time() - context.layout.shape().genesis, 0ns);
  return consensus::make_ballot(age / 1ms, context.self);
}

Office::Term::Term(Office& office, consensus::Mandate mandate)
    : ledger(office.context_.layout.first_shards_in(office.group()),
             [&office, this] { return office.horizon(last_sealed(ledger.table())); }),
      leader(office, ledger, std::move(mandate)),
      desk(office.context_, office.courier_, office.group(), leader, ledger) {}

Office::Office(Context& context, Courier& courier, GroupId group)
    : context_(context), courier_(courier), settings_(settings_for(context, group)) {}

void Office::rearrange() {
  settings_ = settings_for(context_, group());
  const auto [home, goal] = context_.layout.map().groups[group().value];
  goal_ = home == goal ? std::nullopt : std::optional(goal);
  wake();
}

void Office::reach_out() {
  if (!goal_) return;
  for (const ServerId memory : context_.layout.servers_in(*goal_)) {
    courier_.relays().want(memory, standing_ || term_);
  }
}

std::optional<Ballot> Office::claim() const {
  return term_ ? std::optional(term_->leader.ballot()) : std::nullopt;
}

void Office::stand(bool standing) {
  if (standing == std::exchange(standing_, standing)) return;
  survey_.reset();
  refusal_.reset();
  trouble_.clear();
  // A refusal that passes in a moment is not worth a word.
  complain_at_ = now() + context_.tuning.timeout;
  wake();
}

void Office::resign(std::string_view reason) {
  note(Event::kDeposed, reason);
  highest_ = std::max(highest_, term_->leader.ballot());
  term_.reset();
  // Whoever won needs time to be seen on the board.
  survey_after_ = now() + context_.beats(2 + context_.random.fraction());
}

void Office::take(Inquiry inquiry) {
  const Question& question = inquiry.query.question;
  if (std::holds_alternative<StatusQuestion>(question)) return courier_.respond(inquiry, status());
  if (std::holds_alternative<RecoverQuestion>(question)) return recover(std::move(inquiry));
  if (!term_) return;
  term_->desk.take(std::move(inquiry));
  wake();
}

Instant Office::advance() {
  if (now() < due_) return due_;
  due_ = kNever;
  if (!term_ && standing_) campaign();
  if (term_) serve();
  return due_;
}

void Office::campaign() {
  if (!survey_ && now() < survey_after_) return;
  if (!survey_) survey_ = std::make_unique<consensus::Survey>(*this, shunned_);
  for (const consensus::Finding* finding : survey_->findings()) {
    if (dead_end_ && finding->newest && finding->newest->ballot > dead_end_->ballot)
      dead_end_.reset();
  }
  const bool resting = shunned_.empty() && is_at_dead_end();
  if (auto mandate = resting ? std::nullopt : survey_->mandate(highest_)) {
    mandate->last_resort = has_shunned_;
    remember(survey_->findings());
    term_ = std::make_unique<Term>(*this, std::move(*mandate));
    survey_.reset();
    refusal_.reset();
  } else if (survey_->finished() && !shunned_.empty()) {
    shunned_.clear();
    has_shunned_ = true;
    survey_.reset();
  } else if (survey_->finished()) {
    refusal_ = std::move(survey_);
    remember(refusal_->findings());
    survey_after_ = now() + context_.beats(1.5);
    trouble_ = !resting        ? explain(settings_, refusal_->findings())
               : is_log_lost() ? kLogLost
                               : kLogMissing;
    if (now() >= complain_at_) {
      note(Event::kRefusing, trouble_);
      complain_at_ = now() + kComplainEvery;
    }
  }
}

void Office::remember(consensus::Findings findings) {
  const consensus::Accepted* newest = judge(settings_, findings).newest;
  surveyed_ = {};
  if (!newest) return;
  surveyed_.memories = memories_of(newest->record);
  surveyed_.voting = voters_of(newest->record, findings);
  surveyed_.settled_epoch = Epoch(newest->record.mark);
}

void Office::serve() {
  consensus::Leader& leader = term_->leader;
  context_.roster.saw({group(), leader.ballot()}, 0ns);
  leader.advance();
  if (leader.leading()) {
    shunned_.clear();
    has_shunned_ = false;
    dead_end_.reset();
    due_ = term_->desk.advance();
    if (auto recoverer = std::exchange(term_->recoverer, std::nullopt))
      recover(*std::move(recoverer));
  }
  leader.flush();
  context_.memories.flush_if_heavy();

  if (const auto ending = leader.ending()) {
    highest_ = std::max(highest_, ending->highest);
    has_shunned_ |= !shunned_.empty();
    shunned_ = ending->shun;
    if (ending->log_missing) {
      // Leaving memories out, to adopt an older record, is tried once.
      if (is_at_dead_end()) shunned_.clear();
      dead_end_ = {leader.ballot(), reach_of(*this), ending->log_lost};
    }
    trouble_ = ending->reason;
    resign(ending->reason);
    if (ending->log_unreadable) survey_after_ += kRestAfterUnreadableLog;
  }
}

GroupStatus Office::status() const {
  GroupStatus status{.id = group(), .trouble = trouble_};
  if (term_) {
    status.leader = context_.self;
    status.ballot = term_->leader.ballot().value;
  }
  if (term_ && term_->leader.leading()) {
    consensus::Health health = term_->leader.health();
    status.memories = std::move(health.memories);
    status.voting = std::move(health.voting);
    status.whole = std::move(health.whole);
    status.trouble = std::move(health.trouble);
    status.settled_epoch = term_->ledger.table().settled();
    status.settle_time = term_->desk.settle_time();
    status.map_version = term_->desk.map_version();
    return status;
  }
  status.memories = context_.layout.first_memories(group());
  if (status.trouble.empty()) status.trouble = "a process is about to take it over";
  if ((term_ || refusal_) && !surveyed_.memories.empty()) {
    status.memories = surveyed_.memories;
    status.voting = surveyed_.voting;
    status.settled_epoch = surveyed_.settled_epoch;
  }
  status.needs_recovery =
      refusal_ && (is_log_lost() || judge(settings_, refusal_->findings()).kind ==
                                        consensus::Verdict::Kind::kHopeless);
  return status;
}

void Office::recover(Inquiry inquiry) {
  if (term_ && !term_->leader.leading()) {
    term_->recoverer = std::move(inquiry);
    return;
  }
  const bool confirmed = std::get<RecoverQuestion>(inquiry.query.question).confirmed;
  if (term_) return courier_.respond(inquiry, recovery_under_leader(confirmed));
  if (!refusal_) return;

  const std::string bar = bar_to_recovery();
  const Recovery recovery{.possible = bar.empty(),
                          .known_through = status().settled_epoch,
                          .lost_through = horizon(),
                          .detail = bar.empty() ? trouble_ : bar + " (" + trouble_ + ")"};
  if (!confirmed || !recovery.possible) return courier_.respond(inquiry, recovery);

  highest_ = std::max(highest_, ballot_above_all(context_));
  term_ = std::make_unique<Term>(*this, refusal_->mandate_to_recover(highest_));
  term_->recoverer = std::move(inquiry);
  survey_.reset();
  refusal_.reset();
  wake();
}

// The clock alone says how far the lost records may have gone, so it must not be known to be wrong.
std::string Office::bar_to_recovery() const {
  const auto findings = refusal_->findings();
  const Epoch now = context_.current_epoch();
  if (now == Epoch(0)) return "the pod's time is before its first tick. Set the clocks right first";
  for (const consensus::Finding* finding : findings) {
    if (!finding->newest) continue;
    const consensus::Record& record = finding->newest->record;
    // An earlier recovery may have settled epochs that are still to come.
    if (Epoch(record.mark) > (record.forks.empty() ? now + kClockErrorTicks : horizon())) {
      return fmt::format(
          "the pod's time is in epoch {}, but memory {} has seen epoch {} settled. Set the clocks "
          "right first",
          now, finding->memory, record.mark);
    }
  }
  std::string bar = consensus::bar_to_recovery(settings_, findings, is_log_lost());
  if (!bar.empty() || hears_other_cells(context_)) return bar;
  return "nothing outside this cell answers, so the group may have moved without its knowing. "
         "Start or reconnect another cell";
}

// A confirmation may come again, and to a later leader than the one that acted on it.
Recovery Office::recovery_under_leader(bool confirmed) const {
  const auto& loss = term_->ledger.table().last_loss();
  const WallTime asked_since = context_.clock.time() - context_.tuning.patience * 4;
  if (!confirmed || !loss || context_.layout.tick_of(loss->lost_through) < asked_since) {
    return {.detail = "it has a leader, and needs no recovery"};
  }
  return {.possible = true,
          .done = true,
          .known_through = loss->known_through,
          .lost_through = loss->lost_through};
}

// No leader decides further ahead than one tick beyond a client's limit. The rest allows for
// clocks.
Epoch Office::horizon(Epoch sealed) const {
  return std::max(context_.current_epoch(), sealed) + (kMaxTicksAhead + 1 + kClockErrorTicks);
}

void Office::post(ServerId memory, memory::Verb verb, Lifetime::Watch asker, OnAnswer done) {
  auto woken = [this, done = std::move(done)](Answer& answer) {
    wake();
    done(answer);
  };
  if (is_far(memory)) {
    return courier_.relays().post(memory, std::move(verb), std::move(asker), std::move(woken));
  }
  context_.memories.post(memory, Memories::kGroupLane, std::move(verb), std::move(asker),
                         std::move(woken));
}

}  // namespace tenure::pod
