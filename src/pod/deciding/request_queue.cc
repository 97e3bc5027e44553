#include "pod/deciding/request_queue.h"

#include "base/check.h"
#include "base/planted.h"
#include "pod/deciding/answers.h"
#include "pod/map_records.h"

namespace tenure::pod {
namespace {

// Of each kind of request, so that no flood of one takes the room of another.
constexpr size_t kMostWeightHeld = 4 * kMaxCallEntries;
// Beyond that, for modest callers and for operators.
constexpr size_t kWeightInReserve = kMaxCallEntries;
constexpr size_t kMovesInLongListing = 1 << 12;
// Every new primary waits for its own part of these, with their sets.
constexpr size_t kMovesInLargeFailover = 1 << 8;

std::pair<uint64_t, uint64_t> key_of(const Incoming& incoming) {
  return {incoming.query.id.value, incoming.from.number()};
}

bool is_at_once(const Incoming& incoming) {
  const auto* propose = std::get_if<ProposeRequest>(&incoming.query.request);
  return propose && propose->at_once;
}

// Any other proposal is only put by until its tick, and must not wait for that.
bool is_judged_on_arrival(const Incoming& incoming) {
  const auto* propose = std::get_if<ProposeRequest>(&incoming.query.request);
  return propose && (propose->at_once || propose->is_far);
}

bool is_about_sets(const Request& request) {
  return std::holds_alternative<GetSetsRequest>(request) ||
         std::holds_alternative<OutOfSyncRequest>(request) ||
         std::holds_alternative<HandOverRequest>(request) ||
         std::holds_alternative<OneShardRequest>(request) ||
         std::holds_alternative<ChangeSetsRequest>(request);
}

size_t growths_in(const Request& request) {
  const auto* change = std::get_if<ChangeSetsRequest>(&request);
  return change && change->can_wait ? change->requests.size() : 0;
}

// The version of the pod map that a request for a Ruling rests on. Empty for any other request.
std::optional<uint64_t> map_of_ruling(const Request& request) {
  if (const auto* lists = std::get_if<ListsRequest>(&request)) return lists->ticket;
  if (const auto* going = std::get_if<DepartureRequest>(&request)) return going->map_version;
  return std::nullopt;
}

bool is_by_operator(const Request& request) {
  const auto* change = std::get_if<ChangeSetsRequest>(&request);
  return (change && !change->primary) || std::holds_alternative<RebalanceRequest>(request) ||
         map_of_ruling(request);
}

}  // namespace

RequestQueue::RequestQueue(const Context& context, const LeaderServices& services, GroupId group,
                           consensus::Leader& leader, ownership::Ledger& ledger, Assigner& assigner,
                           uint64_t& effort)
    : context_(context),
      admission_(services.admission),
      batcher_(services.batcher),
      eligibility_(services.eligibility),
      copy_reports_(services.copy_reports),
      observer_(services.observer),
      watermarks_(services.watermarks),
      seal_hold_(context, services.membership),
      group_(group),
      leader_(leader),
      table_(ledger.table()),
      assigner_(assigner),
      effort_(effort),
      ticks_(context.layout, context.clock, leader, table_, services.waits[group]),
      history_(context, services.admission, group, leader, ledger, publisher_, effort,
               std::bind_front(&RequestQueue::respond, this)) {}

void RequestQueue::take(Incoming incoming) {
  const uint32_t shards =
      std::max<size_t>(context_.layout.shards_in(group_), table_.values().size());
  if (!is_valid(incoming.query.request, shards)) {
    if (leader_.leading() || leader_.is_read_only()) return;
    weight_before_table_ += weight_of(incoming.query.request);
    if (weight_before_table_ <= kMostWeightHeld) before_table_.push_back(std::move(incoming));
    return;
  }
  shards_ = std::max(shards_, context_.layout.shards_in(group_));
  if (!held_.insert(key_of(incoming)).second) {
    if (history_.is_held_up(incoming)) batcher_.respond(incoming, Delayed{});
    return;
  }
  weight_held_[incoming.query.request.index()] += weight_of(incoming.query.request);
  if (const Duration wait = admit(incoming); wait > 0ns) return respond(incoming, Busy{wait});
  const bool is_read = std::holds_alternative<ReadRequest>(incoming.query.request);
  (is_read && admission_.is_rescuing() ? reads_ : unsorted_).push_back(std::move(incoming));
}

void RequestQueue::release_reads() {
  if (reads_.empty()) return;
  reads_held_until_ = std::min(reads_held_until_, context_.now() + context_.pace.reads_give_way);
  if (admission_.holds_reads()) {
    if (context_.now() < reads_held_until_) return;
    // The next leader may hold them again, and their callers would run out of patience.
    for (const Incoming& read : reads_) batcher_.respond(read, Delayed{});
  }
  std::ranges::move(std::exchange(reads_, {}), std::back_inserter(unsorted_));
  reads_held_until_ = kNever;
}

Duration RequestQueue::admit(const Incoming& incoming) {
  const Request& request = incoming.query.request;
  const bool is_modest = incoming.query.is_modest();
  const size_t reserve = is_modest || is_by_operator(request) ? kWeightInReserve : 0;
  if (weight_held_[request.index()] > kMostWeightHeld + reserve) return context_.tuning.timeout;
  if (const size_t sets = growths_in(request); sets > 0)
    return admission_.admit_growths(group_, sets) ? 0ns : context_.pace.between_growths;
  // After a death, writes on the data path wait for the first two.
  if (is_watch(incoming) || is_about_sets(request) || is_by_operator(request)) return 0ns;
  const Duration wait = admit_by_quota(request);
  if (wait == 0ns || !is_modest) return wait;
  return admission_.admit_modest(incoming.query.modesty, weight_of(request)) ? 0ns : wait;
}

Duration RequestQueue::admit_by_quota(const Request& request) {
  const auto* propose = std::get_if<ProposeRequest>(&request);
  const size_t weight = weight_of(request);
  if (!propose || propose->epoch <= table_.settled() || referee_.is_too_far(propose->epoch)) {
    return admission_.admit_reads(weight);
  }
  return propose->at_once ? admission_.admit_at_once(weight)
                          : admission_.admit_proposals(propose->epoch, weight);
}

Instant RequestQueue::advance() {
  TENURE_CHECK(leader_.leading() || leader_.is_read_only());
  for (Incoming& incoming : std::exchange(before_table_, {})) take(std::move(incoming));
  if (settled_ < context_.current_epoch() || !sealed_.empty()) {
    admission_.note_unfinished_epoch();
  }
  // A failover waits for watchers, so proposers wait until the other groups have had a turn.
  if (watchers_.empty()) answer_some(sealed_);
  note_progress();
  note_failovers();
  note_roster();
  if (leader_.idle()) {
    admission_.note_decided(group_);
    if (const auto before = std::exchange(moves_before_view_, std::nullopt)) {
      shards_failed_over_ += table_.hops_between_servers() - *before;
    }
    if (const auto before = std::exchange(moves_before_seal_, std::nullopt))
      shards_failed_over_ += table_.orphans_moved_by_seals() - *before;
    for (Incoming& incoming : std::exchange(in_record_, {})) unjudged_.push(std::move(incoming));
    answer_primaries();
  }
  ask_by_detours();
  release_reads();
  for (Incoming& incoming : std::exchange(unsorted_, {})) {
    is_judged_on_arrival(incoming) ? unjudged_.push(std::move(incoming))
                                   : sort(std::move(incoming));
  }
  judge_some();
  answer_some_confirmed();
  answer_some(watchers_);
  if (watchers_.empty()) {
    answer_some(readers_);
    answer_some(whole_tables_);
  }
  Instant due = leader_.idle() ? write_next_record() : kNever;
  due = std::min(due, detours_at_);
  if (!released_.empty() && next_hand_over_at_ > context_.now())
    due = std::min(due, next_hand_over_at_);
  publisher_.note_proposal();
  const Instant listings_due = answer_long_listings();

  // Old segments take work, so one is read at a time, and a seal never waits behind many.
  const bool recalling = history_.advance();
  share_new_pages();
  const bool all_answered = watchers_.empty() && sealed_.empty() && readers_.empty() &&
                            whole_tables_.empty() && unjudged_.empty() && confirmed_.empty();
  const bool awaits_sorting = leader_.idle() && !in_record_.empty();
  return recalling || !all_answered || awaits_sorting ? context_.now()
                                                      : std::min(due, listings_due);
}

void RequestQueue::note_progress() {
  if (settled_ == table_.settled()) return;
  TENURE_CHECK(settled_ < table_.settled());
  settled_ = table_.settled();
  ticks_.note_settled();
  settled_by_map_ = assigner_.sealed_by_map();
  settle_time_ = std::max(context_.clock.time() - context_.layout.tick_of(settled_), 0ns);
  observer_.on_event(Event::kSealed, group_, {});
  std::ranges::move(std::exchange(too_early_, {}), std::back_inserter(unsorted_));
  while (!awaiting_seal_.empty() && awaiting_seal_.begin()->first <= settled_) {
    auto held = std::move(awaiting_seal_.extract(awaiting_seal_.begin()).mapped());
    for (Incoming& incoming : held) {
      (is_watch(incoming) ? queue_for(incoming) : sealed_).push(std::move(incoming));
    }
  }
}

void RequestQueue::note_failovers() {
  if (!publisher_.note_decisions()) return;
  if (auto held = awaiting_seal_.extract(table_.settled() + 1)) {
    for (Incoming& incoming : held.mapped()) await_seal(std::move(incoming));
  }
}

bool RequestQueue::awaits_roster(const Request& request) const {
  if (const auto version = map_of_ruling(request)) return *version > table_.roster().map_version;
  const auto* one = std::get_if<OneShardRequest>(&request);
  if (one && one->map_version > table_.roster().map_version) return true;
  // A proposal keeps its turn meanwhile, and the referee allows for that.
  if (!std::holds_alternative<ProposeRequest>(request) && awaits_growth(table_, request))
    return true;
  const bool needs_lists =
      is_about_sets(request) || std::holds_alternative<RebalanceRequest>(request);
  return needs_lists && lacks_old_lists(context_.layout, table_);
}

// Proposals at once may have been waiting for this roster too.
void RequestQueue::note_roster() {
  const std::pair followed(table_.roster().map_version, table_.announced());
  if (std::exchange(roster_noted_, followed) == followed) return;
  std::ranges::move(std::exchange(awaiting_roster_, {}), std::back_inserter(unsorted_));
  for (auto& [epoch, held] : awaiting_seal_) {
    const auto at_once = std::ranges::stable_partition(held, std::not_fn(is_at_once));
    std::ranges::move(at_once, std::back_inserter(unsorted_));
    held.erase(at_once.begin(), at_once.end());
  }
}

void RequestQueue::await_seal(Incoming incoming) {
  const auto* watch = std::get_if<WatchRequest>(&incoming.query.request);
  if (watch && publisher_.has_news_for(*watch)) {
    return queue_for_news(*watch).push(std::move(incoming));
  }
  const Epoch epoch = epoch_of(incoming.query.request);
  awaiting_seal_[epoch].push_back(std::move(incoming));
}

// For one whose epoch has settled.
FairQueue& RequestQueue::queue_for(const Incoming& incoming) {
  const auto* watch = std::get_if<WatchRequest>(&incoming.query.request);
  if (!watch) return readers_;
  if (publisher_.has_page_for(*watch)) return watchers_;
  const Topic& topic = watch->topic;
  // After a mass failover, the next seal may come before a watcher has found its new leader.
  const bool is_news = topic.stage != Topic::Stage::kWhole && topic.epoch + 1 >= table_.settled();
  return is_news ? queue_for_news(*watch) : whole_tables_;
}

FairQueue& RequestQueue::queue_for_news(const WatchRequest& watch) {
  const Epoch epoch = watch.topic.epoch;
  if (watch.channel.has_records() || publisher_.has_page_for(watch)) return watchers_;
  if (epoch <= table_.settled())
    return table_.move_count_in(epoch) < kMovesInLongListing ? watchers_ : long_listings_;
  const bool has_sets = watch.channel.kind == Channel::Kind::kTenures;
  const size_t sets = has_sets ? table_.set_news().in(epoch).urgent_count : 0;
  return table_.hop_count() + sets < kMovesInLargeFailover ? watchers_ : long_listings_;
}

// A table that follows the records has its answer as soon as the group has decided. A listing of
// the moves takes longer than the decision, so all of this process's groups decide first. That does
// not hold after an excusal: the daemons can work on this group while the others are decided.
Instant RequestQueue::answer_long_listings() {
  const Instant now = context_.now();
  if (!long_listings_.empty()) {
    long_listings_since_ = std::min(long_listings_since_, now);
    const bool do_writes_wait = table_.set_news().in(table_.settled() + 1).urgent_count > 0;
    if (!do_writes_wait && admission_.is_any_deciding() &&
        now < long_listings_since_ + context_.layout.shape().epoch) {
      return now + context_.pace.retry;
    }
    admission_.note_rush();
    answer_some(long_listings_);
  }
  return long_listings_.empty() ? long_listings_since_ = kNever : now;
}

void RequestQueue::answer_some(FairQueue& queue) {
  for (const uint64_t end = end_of_slice(effort_); !queue.empty() && effort_ < end;) {
    Incoming incoming = queue.pop();
    const auto* watch = std::get_if<WatchRequest>(&incoming.query.request);
    if (watch && !publisher_.needs_history(*watch)) {
      respond(incoming, publisher_.answer(table_, *watch));
    } else {
      history_.answer(std::move(incoming));
    }
  }
}

// To write a page uses up the group's turn. The other daemons that want it must not wait for the
// next, which comes after every other group has written a page of its own.
void RequestQueue::share_new_pages() {
  const uint64_t pages = publisher_.pages_for_daemons();
  if (std::exchange(pages_shared_, pages) == pages) return;
  for (FairQueue* queue : {&watchers_, &long_listings_, &whole_tables_}) {
    queue->offer([this](const Incoming& incoming) {
      const auto& watch = std::get<WatchRequest>(incoming.query.request);
      if (!publisher_.has_page_for(watch)) return false;
      respond(incoming, publisher_.answer(table_, watch));
      return true;
    });
  }
}

void RequestQueue::answer_some_confirmed() {
  for (auto& queue = awaiting_confirmation_;
       !queue.empty() && leader_.is_confirmed(queue.front().first); queue.pop_front()) {
    confirmed_.push(std::move(queue.front().second));
  }
  for (const uint64_t end = end_of_slice(effort_); !confirmed_.empty() && effort_ < end;) {
    answer_confirmed(confirmed_.pop());
  }
}

void RequestQueue::judge_some() {
  for (const uint64_t end = end_of_slice(effort_); !unjudged_.empty() && effort_ < end;) {
    Incoming incoming = unjudged_.pop();
    const auto* change = std::get_if<ChangeSetsRequest>(&incoming.query.request);
    if (!change || leader_.is_read_only()) {
      effort_ += weight_of(incoming.query.request);
      sort(std::move(incoming));
      continue;
    }
    effort_ += effort_to_judge(table_, *change);
    verdicts_on(context_.layout.map(), table_, *change, eligibility_.view().lives)
        ? await_confirmation(std::move(incoming))
        : changing_sets_.push(std::move(incoming));
  }
}

void RequestQueue::sort(Incoming incoming) {
  const Request& request = incoming.query.request;
  const Epoch epoch = epoch_of(request);
  if (epoch != Epoch(0) && epoch <= table_.settled()) {
    return queue_for(incoming).push(std::move(incoming));
  }

  // Disks may be full for days, and what was held that long would crowd out reads of history.
  if (leader_.is_read_only()) {
    return respond(incoming, Unavailable{.early = early_values(table_, request)});
  }

  const auto* propose = std::get_if<ProposeRequest>(&request);
  if (awaits_roster(request)) {
    awaiting_roster_.push_back(std::move(incoming));
  } else if (std::holds_alternative<ChangeSetsRequest>(request)) {
    unjudged_.push(std::move(incoming));
  } else if (std::holds_alternative<OutOfSyncRequest>(request)) {
    dropping_.push_back(std::move(incoming));
  } else if (std::holds_alternative<HandOverRequest>(request)) {
    released_.push_back(std::move(incoming));
  } else if (std::holds_alternative<OneShardRequest>(request)) {
    sort_shard_request(std::move(incoming));
  } else if (map_of_ruling(request)) {
    awaiting_ruling_.push(std::move(incoming));
  } else if (propose) {
    sort_proposal(std::move(incoming));
  } else if (epoch == Epoch(0) || std::holds_alternative<ReadRequest>(request)) {
    await_confirmation(std::move(incoming));
  } else if (epoch > ticks_.current() + kMaxTicksAhead) {
    respond(incoming, Unavailable{});
  } else {
    await_seal(std::move(incoming));
  }
}

// One whose refusal cannot be recorded waits for the decision, if that is near enough.
void RequestQueue::sort_proposal(Incoming incoming) {
  const auto& propose = std::get<ProposeRequest>(incoming.query.request);
  const auto refusals = referee_.refusals_in(propose);
  if (refusals && refusals->empty()) {
    respond(incoming, early_values(table_, incoming.query.request));
  } else if (refusals && referee_.has_room_for_refusals(refusals->size())) {
    refusing_.push(std::move(incoming));
  } else if (propose.epoch > ticks_.current() + kMaxTicksAhead ||
             referee_.is_too_far(propose.epoch)) {
    // A tick comes a moment sooner for some processes than for others.
    if (!propose.is_far && ticks_.is_all_but_near(propose.epoch))
      return too_early_.push_back(std::move(incoming));
    respond(incoming, Unavailable{.early = early_values(table_, incoming.query.request)});
  } else {
    propose.at_once ? sort_at_once(std::move(incoming)) : await_seal(std::move(incoming));
  }
}

// Entries that cannot be decided now are answered as undecided, and come again for the tick.
void RequestQueue::sort_at_once(Incoming incoming) {
  const auto& propose = std::get<ProposeRequest>(incoming.query.request);
  Values values = early_values(table_, incoming.query.request);
  const bool has_any_to_decide = std::ranges::any_of(values.undecided, [&](uint32_t entry) {
    return referee_.may_decide_at_once(propose, entry);
  });
  if (has_any_to_decide) {
    at_once_.push(std::move(incoming));
  } else if (!values.undecided.empty() && referee_.awaits_roster(propose)) {
    await_seal(std::move(incoming));
  } else {
    respond(incoming, std::move(values));
  }
}

// "Newest", "undecided" and a set's verdicts are true only if no other leader has gone further.
void RequestQueue::await_confirmation(Incoming incoming) {
  if (planted(Bug::kSkipConfirm)) return answer_confirmed(std::move(incoming));
  awaiting_confirmation_.emplace_back(leader_.request_read_index(), std::move(incoming));
}

void RequestQueue::answer_confirmed(Incoming incoming) {
  Request& request = incoming.query.request;
  const Epoch epoch = epoch_of(request);
  auto* watch = std::get_if<WatchRequest>(&request);
  if (watch && watch->topic.stage != Topic::Stage::kNewest) {
    const Epoch told =
        planted(Bug::kBeginAtFailover) ? table_.settled() : table_.furthest_in_force();
    if (watch->topic.stage == Topic::Stage::kUntold)
      return respond(incoming, WatchReply{Topic::whole(told + 1)});
    watch->topic.epoch = told + 1;
    new_runs_.push_back(std::move(incoming));
  } else if (watch) {
    if (const auto first = assigner_.first_epoch_for(*watch))
      return respond(incoming, WatchReply{Topic::whole(*first)});
    watch->topic.epoch = table_.settled() + (table_.is_decision() ? 0 : 1);
    sort(std::move(incoming));
  } else if (const auto* rebalance = std::get_if<RebalanceRequest>(&request)) {
    respond(incoming, assigner_.rebalance(*rebalance));
  } else if (std::holds_alternative<OneShardRequest>(request)) {
    answer_shard_request(std::move(incoming));
  } else if (const auto* get = std::get_if<GetSetsRequest>(&request)) {
    respond(incoming, sets_of(context_.layout, table_, *get));
  } else if (const auto* list = std::get_if<ListShardsRequest>(&request)) {
    const ownership::CopyCount copies(
        table_,
        copy_reports_.evidence(group_, table_.roster().apply_to(eligibility_.view().lives)));
    respond(incoming, listing_of(context_.layout, copies, *list, context_.tuning.min_copies));
  } else if (const auto* change = std::get_if<ChangeSetsRequest>(&request)) {
    effort_ += effort_to_judge(table_, *change);
    auto verdicts = verdicts_on(context_.layout.map(), table_, *change, eligibility_.view().lives);
    if (!verdicts) return sort(std::move(incoming));
    add_sets_to_conflicts(context_.layout, table_, *change, *verdicts);
    respond(incoming, *std::move(verdicts));
  } else if (epoch > table_.settled() || table_.settled() == Epoch(0)) {
    respond(incoming, early_values(table_, request));
  } else if (epoch != Epoch(0)) {
    history_.answer(std::move(incoming));
  } else if (table_.is_decision()) {
    const auto* read = std::get_if<ReadRequest>(&request);
    respond(incoming, read && read->early ? values_in_force(table_, *read)
                                          : settled_values(table_, table_.settled(), request));
  } else {
    respond(incoming, Unavailable{});
  }
}

void RequestQueue::respond(const Incoming& incoming, Reply reply) {
  if (auto* values = std::get_if<Values>(&reply)) {
    const auto* propose = std::get_if<ProposeRequest>(&incoming.query.request);
    if (propose && propose->epoch > table_.settled())
      values->refused = refused_in(context_.layout, table_, *propose, *values);
  }
  if (auto* news = std::get_if<WatchReply>(&reply)) {
    news->held_back = log_behind();
    const bool is_off_time = table_.settled() > context_.current_epoch() || news->held_back > 0ns;
    if (is_off_time && table_.is_decision()) news->settled = table_.settled();
    news->time = context_.clock.time();
  }
  const bool was_held = held_.erase(key_of(incoming)) == 1;
  const size_t weight = weight_of(incoming.query.request);
  size_t& weight_held = weight_held_[incoming.query.request.index()];
  // Each request is answered once.
  TENURE_CHECK(was_held && weight <= weight_held && (!held_.empty() || weight == weight_held));
  weight_held -= weight;
  if (!std::holds_alternative<Busy>(reply))
    admission_.note_growths_answered(group_, growths_in(incoming.query.request));
  effort_ += weight;
  batcher_.respond(incoming, std::move(reply));
}

}  // namespace tenure::pod
