#include "pod/leading/request_queue.h"

#include "base/planted.h"
#include "ownership/excerpt.h"
#include "ownership/failover.h"
#include "pod/leading/answers.h"

namespace tenure::pod {
namespace {

using consensus::Archive;

// In entries. A request weighs a few more than it names.
constexpr size_t kMostWeightHeld = 4 * kMaxCallEntries;
constexpr size_t kWeightOfIncoming = 16;
// So that a checkpoint always fits in one write.
constexpr size_t kMostEarlyValues = 1 << 20;
constexpr size_t kEnoughSetsInRecord = 1 << 14;
// So that beats stay on time, each queue is served only so far before other groups have a turn.
constexpr uint64_t kEffortInSlice = 1 << 13;
constexpr uint64_t kShardsScannedPerEffort = 16;
constexpr size_t kMostAwaitingHistory = 1024;
constexpr uint64_t kSealsPerHousekeeping = 4;
constexpr size_t kLargeGroup = 1 << 14;
// A segment's table costs about as much as this many excerpts.
constexpr size_t kExcerptsPerTable = 4;
constexpr size_t kMostShardsInExcerpt = 256;
constexpr size_t kBytesPerValue = 8;  // In the log, roughly.

size_t weight_of(const Incoming& incoming) {
  return kWeightOfIncoming + entries_of(incoming.query.request);
}

std::pair<uint64_t, uint64_t> key_of(const Incoming& incoming) {
  const auto& [to, via] = incoming.from;
  return {incoming.query.id.value, uint64_t{via ? via->value + 1 : 0} << 32 | to.value};
}

bool is_watch(const Incoming& incoming) {
  return std::holds_alternative<WatchRequest>(incoming.query.request);
}

bool is_about_sets(const Request& request) {
  return std::holds_alternative<GetSetsRequest>(request) ||
         std::holds_alternative<ChangeSetsRequest>(request);
}

std::vector<Life> lives_as_primaries(const Context& context) {
  std::vector<Life> lives = context.membership.lives();
  for (ServerId id; id.value < lives.size(); ++id) {
    Life& life = lives[id.value];
    life = std::max(life, context.daemons.life_of(id));
    if (life == Life::kDead || context.layout.is_serving(id)) continue;
    life = life == Life::kAlive ? Life::kDrained : Life::kDoubtfulDrained;
  }
  return lives;
}

// Only a failover acts on a restart, so a pod that has none records none.
std::vector<uint32_t> incarnations_of_primaries(const Context& context) {
  std::vector<uint32_t> incarnations(context.tuning.fails_over_early ? context.layout.servers()
                                                                     : 0);
  for (ServerId id; id.value < incarnations.size(); ++id) {
    incarnations[id.value] = context.daemons.incarnation_of(id);
  }
  return incarnations;
}

}  // namespace

RequestQueue::RequestQueue(Context& context, Batcher& batcher, GroupId group,
                           consensus::Leader& leader, ownership::Ledger& ledger)
    : context_(context),
      batcher_(batcher),
      group_(group),
      leader_(leader),
      ledger_(ledger),
      table_(ledger.table()),
      opens_at_(context.now() + context.pace.reply_wait) {}

void RequestQueue::take(Incoming incoming) {
  if (!is_within(incoming.query.request, context_.layout.shards_in(group_))) return;
  // Epoch 0 stands for the newest, which only a read or a watch can ask for.
  const auto* propose = std::get_if<ProposeRequest>(&incoming.query.request);
  if (propose && propose->epoch == Epoch(0)) return;
  if (!held_.insert(key_of(incoming)).second) return;
  weight_held_ += weight_of(incoming);
  if (const Duration wait = admit(incoming); wait > 0ns) return respond(incoming, Busy{wait});
  unsorted_.push_back(std::move(incoming));
}

bool RequestQueue::is_too_far(Epoch epoch) const {
  return epoch > std::max(ticks_.furthest(), table_.settled());
}

Duration RequestQueue::admit(const Incoming& incoming) {
  // Watchers keep their place when proposals flood in.
  if (weight_held_ > kMostWeightHeld * (is_watch(incoming) ? 2 : 1)) return context_.tuning.timeout;
  // After a death, writes on the data path wait for these.
  if (is_watch(incoming) || is_about_sets(incoming.query.request)) return Duration::zero();
  const auto* propose = std::get_if<ProposeRequest>(&incoming.query.request);
  Admission& admission = context_.admission;
  const size_t weight = weight_of(incoming);
  if (!propose || propose->epoch <= table_.settled() || is_too_far(propose->epoch)) {
    return admission.admit_reads(weight);
  }
  return propose->at_once ? admission.admit_at_once(weight)
                          : admission.admit_proposals(propose->epoch, weight);
}

Instant RequestQueue::advance() {
  if (settled_ < context_.current_epoch() || !sealed_.empty()) {
    context_.admission.note_unfinished_epoch();
  }
  // A failover waits for watchers, so proposers wait until the other groups have had a turn.
  if (watchers_.empty()) answer_some(sealed_);
  note_progress();
  note_failovers();
  if (leader_.idle()) {
    shards_failed_over_ += std::exchange(shards_failing_over_, 0);
    for (Incoming& incoming : std::exchange(in_record_, {})) sort(std::move(incoming));
  }
  for (Incoming& incoming : std::exchange(unsorted_, {})) sort(std::move(incoming));
  const bool more_confirmed = answer_some_confirmed();
  answer_some(watchers_);
  if (watchers_.empty()) {
    answer_some(readers_);
    answer_some(whole_tables_);
  }
  const Instant due = leader_.idle() ? write_next_record() : kNever;

  // Old segments take work, so one is read at a time, and a seal never waits behind many.
  const bool recalling = recall_history() && !awaiting_history_.empty();
  const bool all_answered =
      watchers_.empty() && sealed_.empty() && readers_.empty() && whole_tables_.empty();
  return recalling || more_confirmed || !all_answered ? context_.now() : due;
}

void RequestQueue::note_progress() {
  if (settled_ == table_.settled()) return;
  settled_ = table_.settled();
  failovers_noted_ = 0;
  failovers_ = FailoverCache(context_.layout.groups());
  ticks_.note_settled();
  context_.effort += table_.values().size();
  settled_by_map_ = sealing_by_map_;
  settle_time_ = std::max(context_.clock.time() - context_.layout.tick_of(settled_), 0ns);
  context_.observer.on_event(Event::kSealed, group_, {});
  while (!awaiting_seal_.empty() && awaiting_seal_.begin()->first <= settled_) {
    auto inquiries = std::move(awaiting_seal_.extract(awaiting_seal_.begin()).mapped());
    for (Incoming& incoming : inquiries) {
      (is_watch(incoming) ? queue_for(incoming) : sealed_).push_back(std::move(incoming));
    }
  }
}

void RequestQueue::note_failovers() {
  const size_t failovers = table_.failovers().size();
  if (std::exchange(failovers_noted_, failovers) == failovers) return;
  if (auto held = awaiting_seal_.extract(table_.settled() + 1)) {
    for (Incoming& incoming : held.mapped()) await_seal(std::move(incoming));
  }
}

void RequestQueue::await_seal(Incoming incoming) {
  const auto* watch = std::get_if<WatchRequest>(&incoming.query.request);
  if (watch && lacks_failovers(table_, *watch)) return watchers_.push_back(std::move(incoming));
  awaiting_seal_[epoch_of(incoming.query.request)].push_back(std::move(incoming));
}

void RequestQueue::answer_with_failovers(Incoming incoming) {
  auto& watch = std::get<WatchRequest>(incoming.query.request);
  std::vector<Failover> failovers;
  for (uint32_t next = failovers_.next_of(group_); next < table_.failovers().size(); ++next) {
    failovers.push_back(failover_at(context_.layout, group_, table_, next));
  }
  failovers_.add(std::move(failovers));
  const auto filter = watch.primary ? std::span(&*watch.primary, 1) : std::span<int32_t>();
  const uint32_t from = std::exchange(watch.next_failover, failovers_.next_of(group_));
  failovers = failovers_.read(group_, filter, from, context_.effort);
  failovers.empty() ? await_seal(std::move(incoming)) : respond(incoming, std::move(failovers));
}

// For one whose epoch has settled.
std::deque<Incoming>& RequestQueue::queue_for(const Incoming& incoming) {
  const auto* watch = std::get_if<WatchRequest>(&incoming.query.request);
  if (!watch) return readers_;
  const bool is_news = !watch->whole || watch->form == WatchRequest::Form::kEpochOnly;
  return is_news && watch->epoch == table_.settled() ? watchers_ : whole_tables_;
}

uint64_t RequestQueue::end_of_slice() const {
  return planted(Bug::kAnswerAllAtOnce) ? UINT64_MAX : context_.effort + kEffortInSlice;
}

void RequestQueue::answer_some(std::deque<Incoming>& queue) {
  for (const uint64_t end = end_of_slice(); !queue.empty() && context_.effort < end;
       queue.pop_front()) {
    Incoming& incoming = queue.front();
    epoch_of(incoming.query.request) > table_.settled() ? answer_with_failovers(std::move(incoming))
                                                        : answer_settled(std::move(incoming));
  }
}

bool RequestQueue::answer_some_confirmed() {
  const uint64_t end = end_of_slice();
  for (auto& queue = awaiting_confirmation_;
       !queue.empty() && leader_.is_confirmed(queue.front().first); queue.pop_front()) {
    if (context_.effort >= end) return true;
    answer_confirmed(std::move(queue.front().second));
  }
  return false;
}

void RequestQueue::sort(Incoming incoming) {
  const Request& request = incoming.query.request;
  const Epoch epoch = epoch_of(request);
  if (epoch != Epoch(0) && epoch <= table_.settled()) {
    return queue_for(incoming).push_back(std::move(incoming));
  }

  // Disks may be full for days, and what was held that long would crowd out reads of history.
  if (leader_.is_read_only()) return respond(incoming, Unavailable{});

  const auto* propose = std::get_if<ProposeRequest>(&request);
  const auto* change = std::get_if<ChangeSetsRequest>(&request);
  if (change && !verdicts_on(table_, *change)) {
    changing_sets_.push_back(std::move(incoming));
  } else if (epoch == Epoch(0) || std::holds_alternative<ReadRequest>(request) ||
             (propose && is_too_far(epoch))) {
    await_confirmation(std::move(incoming));
  } else if (epoch > ticks_.current() + kMaxTicksAhead) {
    respond(incoming, Unavailable{});
  } else if (!propose || !propose->at_once) {
    await_seal(std::move(incoming));
  } else {
    sort_at_once(std::move(incoming));
  }
}

// A proposal for a server that has been dropped is not refused yet, since a repeat of it might
// win. It waits for the seal like any other.
void RequestQueue::sort_at_once(Incoming incoming) {
  const auto& proposals = std::get<ProposeRequest>(incoming.query.request).proposals;
  Values values = early_values(table_, incoming.query.request);
  if (values.undecided.empty()) return respond(incoming, std::move(values));
  const bool has_any_to_decide = std::ranges::any_of(
      values.undecided, [&](uint32_t entry) { return may_decide_at_once(proposals[entry]); });
  has_any_to_decide ? at_once_.push_back(std::move(incoming)) : await_seal(std::move(incoming));
}

// "Newest", "undecided" and "refused" are true only if no other leader has gone further.
void RequestQueue::await_confirmation(Incoming incoming) {
  if (planted(Bug::kSkipConfirm)) return answer_confirmed(std::move(incoming));
  awaiting_confirmation_.emplace_back(leader_.request_read_index(), std::move(incoming));
}

void RequestQueue::answer_confirmed(Incoming incoming) {
  Request& request = incoming.query.request;
  const Epoch epoch = epoch_of(request);
  if (auto* watch = std::get_if<WatchRequest>(&request)) {
    watch->epoch = table_.settled() + (table_.is_decision() ? 0 : 1);
    sort(std::move(incoming));
  } else if (const auto* rebalance = std::get_if<RebalanceRequest>(&request)) {
    respond(incoming, failback_.rebalance(lives_as_primaries(context_), rebalance->confirmed));
  } else if (const auto* get = std::get_if<GetSetsRequest>(&request)) {
    respond(incoming, sets_of(context_.layout, group_, table_, *get));
  } else if (const auto* change = std::get_if<ChangeSetsRequest>(&request)) {
    auto verdicts = verdicts_on(table_, *change);
    verdicts ? respond(incoming, *std::move(verdicts)) : sort(std::move(incoming));
  } else if (std::holds_alternative<ProposeRequest>(request) && !is_too_far(epoch)) {
    sort(std::move(incoming));
  } else if (epoch > table_.settled() || table_.settled() == Epoch(0)) {
    Values values = early_values(table_, request);
    values.map_version = context_.layout.map().version;
    values.too_far = is_too_far(epoch);
    respond(incoming, std::move(values));
  } else if (epoch != Epoch(0)) {
    answer_settled(std::move(incoming));
  } else if (table_.is_decision()) {
    const auto* read = std::get_if<ReadRequest>(&request);
    respond(incoming, read && read->early ? values_in_force(table_, *read)
                                          : settled_values(table_, table_.settled(), request));
  } else {
    respond(incoming, Unavailable{});
  }
}

void RequestQueue::answer_settled(Incoming incoming) {
  if (answer_at_hand(incoming)) return;
  if (is_watch(incoming)) return awaiting_history_.push_front(std::move(incoming));
  if (awaiting_history_.size() >= kMostAwaitingHistory)
    return respond(incoming, Busy{context_.pace.beat});
  awaiting_history_.push_back(std::move(incoming));
}

bool RequestQueue::answer_at_hand(const Incoming& incoming) {
  const Request& request = incoming.query.request;
  const Epoch epoch = epoch_of(request);
  const auto* watch = std::get_if<WatchRequest>(&request);
  // Just after a checkpoint the table has the last epoch's values, though not its moves.
  const bool is_last =
      epoch == table_.settled() && table_.is_decision() && (!watch || watch->whole);
  const ownership::Table* table = is_last ? &table_ : ledger_.find(epoch);
  if (!table) return false;
  respond(incoming, watch ? watched_epochs(context_.layout, group_, *table, *watch, context_.effort)
                          : Reply(settled_values(*table, epoch, request)));
  return true;
}

bool RequestQueue::recall_history() {
  const uint64_t end = end_of_slice();
  while (!awaiting_history_.empty() && answer_at_hand(awaiting_history_.front())) {
    awaiting_history_.pop_front();
    if (context_.effort >= end) return true;
  }
  if (awaiting_history_.empty()) return false;
  // A large group's segment is as much work as several seals. A watcher that is behind cannot wait.
  const bool can_wait =
      table_.values().size() > kLargeGroup && !is_watch(awaiting_history_.front());
  if (can_wait && !context_.admission.has_slack()) return false;
  const Epoch epoch = epoch_of(awaiting_history_.front().query.request);
  const Archive::Segment segment = leader_.archive().segment_reaching(epoch.value);
  if (segment.state == Archive::State::kPending) return false;

  context_.effort += segment.entries.size() / kBytesPerValue;
  if (answer_by_excerpt(segment.entries)) return true;
  ledger_.recall(segment.entries);
  const bool found = ledger_.find(epoch) != nullptr;
  std::erase_if(awaiting_history_, [&, end = end_of_slice()](const Incoming& incoming) {
    if (found && context_.effort >= end) return false;
    if (answer_at_hand(incoming)) return true;
    const Request& request = incoming.query.request;
    if (epoch_of(request) != epoch) return false;
    const ownership::Table* before = ledger_.find_early(epoch);
    respond(incoming, Unavailable{.for_ever = segment.state != Archive::State::kUnavailable,
                                  .early = before ? early_values(*before, request) : Values()});
    return true;
  });
  return true;
}

// A lone read of a few shards is not worth a table, until its segment is asked for again and again.
bool RequestQueue::answer_by_excerpt(ByteView entries) {
  const Incoming& incoming = awaiting_history_.front();
  const auto* read = std::get_if<ReadRequest>(&incoming.query.request);
  const uint64_t segment = consensus::checksum_in(entries);
  if (std::exchange(excerpted_segment_, segment) != segment) excerpts_in_a_row_ = 0;
  if (!read || read->indexes.size() > kMostShardsInExcerpt ||
      excerpts_in_a_row_ + awaiting_history_.size() > kExcerptsPerTable) {
    return false;
  }
  auto values = ownership::excerpt(entries, read->epoch, read->indexes);
  if (!values) return false;
  ++excerpts_in_a_row_;
  respond(incoming, Values{read->epoch, *std::move(values)});
  awaiting_history_.pop_front();
  return true;
}

void RequestQueue::respond(const Incoming& incoming, Reply reply) {
  if (auto* values = std::get_if<Values>(&reply))
    note_sets(table_, incoming.query.request, *values);
  held_.erase(key_of(incoming));
  weight_held_ -= weight_of(incoming);
  context_.effort += weight_of(incoming);
  batcher_.respond(incoming, std::move(reply));
}

Instant RequestQueue::write_next_record() {
  if (const uint32_t shards = context_.layout.shards_in(group_); table_.values().size() < shards) {
    leader_.append(encode(ownership::Change(ownership::Growth{shards})));
    return kNever;
  }
  if (context_.now() < opens_at_ && ticks_.current() > table_.settled()) return opens_at_;
  const Epoch epoch = due_epoch();
  if (epoch > table_.settled()) {
    // Where a record takes longer than an epoch a seal is always due, yet members must change too,
    // and only a failover deals with a restart.
    const bool gives_way = ++seals_in_a_row_ % kSealsPerHousekeeping == 0;
    if (!gives_way || !(leader_.keep_house(true) || fail_over() || change_sets()))
      move_towards(epoch);
  } else {
    seals_in_a_row_ = 0;
    if (!fail_over() && !leader_.keep_house(is_bad_moment()) && !change_sets() &&
        !at_once_.empty()) {
      decide_early(table_.settled());
    }
  }
  if (!leader_.idle()) return kNever;
  return epoch < ticks_.current() && table_.settled() == Epoch(0) ? kNever : ticks_.next();
}

// The newest that may be sealed now.
Epoch RequestQueue::due_epoch() const {
  if (table_.settled() != Epoch(0)) return ticks_.current();
  // Shards stay where they are first put, so give every server of a new pod time to start.
  const Layout& layout = context_.layout;
  const bool is_starting =
      context_.clock.time() < layout.tick_of(Epoch(1)) + context_.tuning.patience * 2 &&
      std::ranges::count(context_.membership.lives(), Life::kAlive) < layout.servers();
  return is_starting ? Epoch(0) : std::min(ticks_.current(), Epoch(1));
}

// Proposals at once go before a seal, and so do those for epochs that it would pass over. They get
// one record between them, so that no stream of either can starve the seal (journal/late-seals.md).
void RequestQueue::move_towards(Epoch epoch) {
  if (const auto waited = std::exchange(seal_waiting_, std::nullopt)) {
    seal(first_proposed(*waited, epoch));
  } else if (at_once_.empty() && first_proposed(table_.settled() + 1, epoch) == epoch) {
    seal(epoch);
  } else {
    seal_waiting_ = epoch;
    decide_early(epoch);
  }
}

Epoch RequestQueue::first_proposed(Epoch from, Epoch at_most) const {
  for (auto held = awaiting_seal_.lower_bound(from);
       held != awaiting_seal_.end() && held->first < at_most; ++held) {
    if (!std::ranges::all_of(held->second, is_watch)) return held->first;
  }
  return at_most;
}

bool RequestQueue::is_bad_moment() const {
  // Just after a seal or a failover, other groups are likely to be at theirs, and clients waiting.
  return context_.now() - std::max(ticks_.settled_at(), failed_over_at_) <
         context_.layout.shape().epoch / 4;
}

void RequestQueue::decide_early(Epoch next_seal) {
  std::vector<ownership::Early> earlies;
  size_t count = table_.early_count();
  for (Incoming& incoming : std::exchange(at_once_, {})) {
    const auto& propose = std::get<ProposeRequest>(incoming.query.request);
    if (propose.epoch <= table_.settled()) {
      answer_settled(std::move(incoming));
    } else if (count + propose.proposals.size() > kMostEarlyValues) {
      respond(incoming, Unavailable{});
    } else {
      count += propose.proposals.size();
      auto& values =
          earlies.emplace_back(ownership::Early{propose.epoch, propose.proposals}).values;
      std::erase_if(values, [&](const auto& proposal) { return !may_decide_at_once(proposal); });
      in_record_.push_back(std::move(incoming));
    }
  }
  for (Epoch epoch = first_proposed(table_.settled() + 1, next_seal); epoch < next_seal;
       epoch = first_proposed(epoch + 1, next_seal)) {
    ownership::Early early =
        choose_proposals(table_, input_for(epoch, lives_as_primaries(context_)));
    count += early.values.size();
    if (count > kMostEarlyValues) break;
    context_.effort += early.values.size();
    earlies.push_back(std::move(early));
  }
  leader_.append(encode(ownership::Change(std::move(earlies))));
}

bool RequestQueue::may_decide_at_once(const ownership::Assignment& proposal) const {
  return !is_left_out(table_, proposal.index, proposal.value.primary) ||
         planted(Bug::kAtOnceIgnoresSet);
}

void RequestQueue::seal(Epoch epoch) {
  const std::vector<Life> lives = lives_as_primaries(context_);
  const std::vector<uint32_t> incarnations = incarnations_of_primaries(context_);
  ownership::SealInput input = input_for(epoch, lives);
  input.incarnations = incarnations;
  failback_.note(lives, incarnations);
  const std::vector<ownership::Assignment> moves_home = failback_.next_moves();
  input.moves_home = moves_home;
  ownership::Seal seal = make_seal(table_, input);
  sealing_by_map_ = context_.layout.map().version;
  context_.effort += table_.values().size();
  leader_.append(encode(ownership::Change(std::move(seal))));
}

// A failover is a condition and not an event: a seal or a new map can bring one about, as a verdict
// can. A record of failovers leaves none undone, and one of values decided at once makes none due.
bool RequestQueue::fail_over() {
  if (!context_.tuning.fails_over_early || context_.membership.is_gathering()) return false;
  const Circumstances now{context_.membership.version(), context_.layout.map().version,
                          planted(Bug::kFailoverOnlyOnVerdict) ? Epoch() : table_.settled()};
  if (std::exchange(checked_under_, now) == now) return false;

  const std::vector<Life> lives = lives_as_primaries(context_);
  const std::vector<uint32_t> incarnations = incarnations_of_primaries(context_);
  failback_.note(lives, incarnations);
  ownership::Failovers failovers =
      make_failovers(table_, {.lives = lives,
                              .incarnations = incarnations,
                              .candidates = candidates(),
                              .proposals = [this](Epoch epoch) { return proposals_for(epoch); },
                              .furthest = ticks_.furthest(),
                              .turn = group_.value});
  context_.effort += table_.values().size() / kShardsScannedPerEffort;
  if (failovers.moves.empty()) return false;
  for (const ownership::Early& moves : failovers.moves) shards_failing_over_ += moves.values.size();
  context_.effort += shards_failing_over_;
  failed_over_at_ = context_.now();
  leader_.append(encode(ownership::Change(std::move(failovers))));
  return true;
}

// Requests are judged while no record is in flight, so by all that the log holds before this one.
bool RequestQueue::change_sets() {
  std::vector<ownership::NewSet> sets;
  absl::flat_hash_set<uint32_t> taken;
  for (; !changing_sets_.empty() && sets.size() < kEnoughSetsInRecord; changing_sets_.pop_front()) {
    Incoming& incoming = changing_sets_.front();
    const auto& [primary, requests] = std::get<ChangeSetsRequest>(incoming.query.request);
    const size_t before = sets.size();
    bool has_any_open = false;
    for (const ownership::SetRequest& request : requests) {
      if (sets.size() == before + kEnoughSetsInRecord) break;
      if (verdict_on(table_, primary, request)) continue;
      has_any_open = true;
      if (taken.insert(request.index).second) sets.push_back({request.index, request.servers});
    }
    context_.effort += requests.size();
    has_any_open ? in_record_.push_back(std::move(incoming))
                 : await_confirmation(std::move(incoming));
  }
  if (sets.empty()) return false;
  leader_.append(encode(ownership::Change(std::move(sets))));
  return true;
}

ownership::SealInput RequestQueue::input_for(Epoch epoch, std::span<const Life> lives) const {
  const Layout& layout = context_.layout;
  // A restart of the map may have forgotten the candidates that a primary was chosen from.
  const bool is_new_map = sealing_by_map_ != layout.map().version;
  return {.epoch = epoch,
          .proposals = proposals_for(epoch),
          .lives = lives,
          .candidates = candidates(),
          .turn = group_.value,
          .check_candidates = is_new_map || layout.candidates().any_chosen() || table_.has_sets()};
}

ownership::CandidatesOf RequestQueue::candidates() const {
  return [this, &layout = context_.layout](uint32_t index) {
    return candidates_of(table_, index, layout.candidates(), layout.shard_at(group_, index));
  };
}

std::vector<std::span<const ownership::Assignment>> RequestQueue::proposals_for(Epoch epoch) const {
  std::vector<std::span<const ownership::Assignment>> proposals;
  const auto held = awaiting_seal_.find(epoch);
  if (held == awaiting_seal_.end()) return proposals;
  for (const Incoming& incoming : held->second) {
    if (const auto* propose = std::get_if<ProposeRequest>(&incoming.query.request)) {
      proposals.emplace_back(propose->proposals);
    }
  }
  return proposals;
}

}  // namespace tenure::pod
