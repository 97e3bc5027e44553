#include "pod/asking/feeds.h"

#include "base/check.h"
#include "base/planted.h"

namespace tenure::pod {
namespace {

using Stage = Topic::Stage;

constexpr size_t kRationedPerGroup = 4;
// These wait for a seal, and one that found no room would have to wait for the next.
constexpr size_t kBatchesOfRunsPerGroup = 128;
constexpr size_t kMostBytesKept = 48 << 20;
constexpr size_t kBytesOfKept = 1 << 10;
// A page of values takes about so many times its size, once it has been expanded.
constexpr size_t kGrowthOfValues = 4;
// In entries, like all effort.
constexpr size_t kEffortOfPlace = 32;
constexpr size_t kEffortOfPage = 8;

// Otherwise a peer's garbled answer could send a reader round in a circle.
bool leads_on(const Feeds::Key& key, Topic next) {
  const Topic& topic = key.topic;
  if (topic.stage == Stage::kNewRuns) return next.stage == Stage::kChanges && next.epoch > Epoch(1);
  if (next.stage == Stage::kLost) return !key.channel.has_records();
  if (next.stage == Stage::kWhole) {
    return topic.is_number() || (topic.stage == Stage::kChanges && key.channel.has_records());
  }
  return next.stage == Stage::kChanges && !topic.is_number() &&
         (topic.stage == Stage::kWhole ? next.epoch > topic.epoch : next > topic);
}

std::vector<int32_t> servers_that_begin(std::span<const NewRun> runs, GroupId group) {
  std::vector<int32_t> servers;
  for (const NewRun& run : runs) {
    if (run.groups.has(group)) servers.push_back(static_cast<int32_t>(run.server.value));
  }
  return servers;
}

// Keeps them rising by server.
void add_run(std::vector<NewRun>& runs, const NewRun& run) {
  auto place = std::ranges::lower_bound(runs, run.server, {}, &NewRun::server);
  if (place == runs.end() || place->server != run.server) place = runs.insert(place, {run.server});
  place->groups |= run.groups;
}

}  // namespace

// Nonces start at random, so that a delivery to an earlier life of this process matches nothing.
Feeds::Feeds(const Context& context, Router& router, Subscriptions& subscriptions)
    : context_(context),
      router_(router),
      subscriptions_(subscriptions),
      nonce_(mix(context.seed + 3) >> 1) {}

// The newest epoch is the newest only for those who wanted it before the leader was asked. So each
// process on the way joins requests for it only until it has passed them on.
Feeds::Feed& Feeds::open(Key key) {
  if (key.topic.is_number()) key.topic.offset = nonce_;
  const auto [entry, is_new] = feeds_.try_emplace(key);
  if (is_new) entry->second = {std::move(key), ++last_number_};
  return entry->second;
}

void Feeds::want(Feed& feed, const GroupSet& groups, bool is_callers) {
  const GroupSet more = groups - feed.asked - feed.known;
  if (more.empty()) return;
  const bool is_rationed =
      !is_coming(feed.key.topic) || (is_callers && feed.key.channel.has_records());
  is_rationed ? enqueue(feed, more - feed.refused) : ask(feed, more);
}

void Feeds::close_if_unused(Feed& feed) {
  if (!feed.readers.empty()) return;
  ration_for(feed.key).queue.erase(feed.number);
  feed.queued = feed.refused = {};
  const Topic topic = feed.key.topic;
  if (!is_coming(topic)) {
    stop_asking(feed, feed.asked - (topic.is_number() ? GroupSet() : feed.rationed));
  }
  if (feed.asked.empty() && feed.known.empty()) feeds_.erase(feeds_.find(feed.key));
}

// The last epoch to have ticked may not have settled yet, so the one before it is still news.
bool Feeds::is_coming(Topic topic) const {
  const Epoch current = context_.current_epoch();
  return !topic.is_number() && topic.epoch <= current + kMaxTicksAhead &&
         topic.epoch + 1 >= current;
}

Feeds::Ration& Feeds::ration_for(const Key& key) {
  Lane lane = key.topic.is_number() ? Lane::kNumbers : Lane::kTablesAndHistory;
  if (key.topic.stage == Stage::kNewRuns) lane = Lane::kNewRuns;
  if (key.channel.has_records() && key.topic.stage == Stage::kChanges) lane = Lane::kRecords;
  Ration& ration = rations_[{key.source, lane}];
  ration.open.resize(context_.layout.groups());
  return ration;
}

void Feeds::enqueue(Feed& feed, const GroupSet& groups) {
  if (groups.empty()) return;
  Ration& ration = ration_for(feed.key);
  feed.queued |= groups;
  ration.may_ask |= groups;
  ration.queue.emplace(feed.number, &feed);
}

Instant Feeds::ask_queued(Ration& ration) {
  Instant due = kNever;
  if (ration.may_ask.empty()) return due;
  GroupSet free = ration.may_ask - ration.full;
  for (auto next = ration.queue.begin(); next != ration.queue.end() && !free.empty();) {
    Feed& feed = *next->second;
    const Key& key = feed.key;
    // A thousand watches that begin together cost each leader a few confirmations. The runs of a
    // later machine cannot join the others' batch, so they would gain nothing by waiting.
    const bool is_paced = key.topic.is_number() && key.topic.branch == 0 &&
                          key.source == Source::kLeaders && key.channel.primaries.empty() &&
                          has_fanout_caches(context_);
    if (is_paced && context_.now() < ration.next_number_at) {
      due = ration.next_number_at;
    } else if (feed.queued.meets(free)) {
      if (is_paced) ration.next_number_at = context_.now() + linger(context_);
      const GroupSet groups = feed.queued & free;
      const size_t room =
          key.topic.stage == Stage::kNewRuns ? kBatchesOfRunsPerGroup : kRationedPerGroup;
      for (const GroupId group : groups.list()) {
        const bool is_full = ++ration.open[group.value] == room;
        if (is_full && !planted(Bug::kUnrationedWatches)) ration.full.add(group);
      }
      free = free - ration.full;
      feed.rationed |= groups;
      ask(feed, groups);
    }
    next = feed.queued.empty() ? ration.queue.erase(next) : std::next(next);
  }
  if (due == kNever) ration.may_ask = {};
  return due;
}

void Feeds::ask(Feed& feed, const GroupSet& groups) {
  const auto& [topic, channel, source] = feed.key;
  if (topic.is_number() && topic.offset == nonce_ && !planted(Bug::kCachedNewest)) ++nonce_;
  feed.queued = feed.queued - groups;
  feed.refused = feed.refused - groups;
  feed.asked |= groups;
  if (source != Source::kLeaders) {
    return subscriptions_.add(channel, source == Source::kSlices, topic, groups, feed.runs);
  }
  for (const GroupId group : groups.list()) ask_leader(feed, group);
}

void Feeds::ask_leader(Feed& feed, GroupId group) {
  const auto& [topic, channel, source] = feed.key;
  WatchRequest request{channel, topic};
  if (topic.stage == Stage::kNewRuns) {
    request.channel.primaries = servers_that_begin(feed.runs, group);
    request.machine = topic.branch;
  }
  if (topic.stage == Stage::kNewest && channel.primaries.size() == 1 &&
      ServerId(channel.primaries.front()) == context_.self) {
    request.incarnation = context_.incarnation;
  }
  // A new run is answered at a seal.
  const Epoch awaited = topic.stage == Stage::kNewRuns ? context_.current_epoch() + 1 : topic.epoch;
  const Instant tick = context_.clock.instant_of(context_.layout.tick_of(awaited));
  const auto on_reply = [this, &feed, group, asked = context_.clock.monotonic()](Reply& reply) {
    return take(feed, group, reply, asked);
  };
  TENURE_CHECK(!feed.queries.contains(group));
  feed.queries[group] = router_.ask(group, std::move(request), tick, on_reply);
}

bool Feeds::take(Feed& feed, GroupId group, Reply& reply, Instant asked) {
  const GroupSet one = GroupSet::of(group);
  Delivery::Answer answer{.groups = one};
  if (auto* news = std::get_if<WatchReply>(&reply)) {
    const LeadersClock clock{group, news->settled,
                             news->time.time_since_epoch() - asked.time_since_epoch(),
                             news->held_back};
    lags_.take(one, {&clock, 1});
    answer.next = news->next;
    if (!news->page.empty()) answer.pages.push_back({group, std::move(news->page)});
  } else if (const auto* none = std::get_if<Unavailable>(&reply); none && none->for_ever) {
    answer.next = {Stage::kLost};
  }
  if (take(feed, std::move(answer))) return true;
  if (!feed.rationed.has(group)) return false;
  // What cannot be had yet must not keep others out of the ration.
  stop_asking(feed, one);
  feed.refused |= one;
  has_refusals_ = true;
  return true;
}

// A fan-out cache reads ahead, so an answer may be for a topic that nobody here has reached yet.
void Feeds::take(Delivery delivery) {
  Key key{
      {}, std::move(delivery.line.channel), delivery.line.slice ? Source::kSlices : Source::kCell};
  GroupSet answered;
  for (Delivery::Answer& answer : delivery.answers) {
    if (!answer.groups.fits(context_.layout.groups())) continue;
    answered |= answer.groups;
    key.topic = answer.topic;
    if (const auto found = feeds_.find(key); found != feeds_.end()) {
      take(found->second, std::move(answer));
    } else if (!key.topic.is_number()) {
      take(open(key), std::move(answer));
    }
  }
  lags_.take(answered, delivery.clocks);
}

bool Feeds::take(Feed& feed, Delivery::Answer answer) {
  const GroupSet groups = answer.groups - feed.known;
  if (groups.empty() || !leads_on(feed.key, answer.next)) return false;
  stop_asking(feed, groups & feed.asked);
  feed.queued = feed.queued - groups;
  feed.refused = feed.refused - groups;
  feed.known |= groups;
  feed.next[answer.next] |= groups;
  size_t bytes = kBytesOfKept;
  for (auto& [group, page] : answer.pages) {
    if (!groups.has(group)) continue;
    bytes += page.size() * (feed.key.channel.has_records() ? 1 : kGrowthOfValues);
    feed.pages[group] = std::make_shared<Page>(group, std::move(page));
  }
  if (answer.next.stage == Stage::kChanges) lags_.note_settled(groups, answer.next.epoch - 1);
  // It stays long enough for every watch that begins while this epoch is the newest.
  const Instant until = context_.now() + context_.layout.shape().epoch + context_.tuning.timeout;
  kept_.push_back({&feed, groups, bytes, until});
  bytes_kept_ += bytes;
  for (const auto& [number, reader] : feed.readers) reader->wake_();
  return true;
}

void Feeds::stop_asking(Feed& feed, const GroupSet& groups) {
  if (groups.empty()) return;
  const auto& [topic, channel, source] = feed.key;
  if (source == Source::kLeaders) {
    for (const GroupId group : groups.list())
      router_.withdraw(feed.queries.extract(group).mapped());
  } else {
    subscriptions_.remove(channel, source == Source::kSlices, topic, groups);
  }
  feed.asked = feed.asked - groups;
  if (!feed.rationed.meets(groups)) return;
  Ration& ration = ration_for(feed.key);
  const GroupSet freed = feed.rationed & groups;
  for (const GroupId group : freed.list()) --ration.open[group.value];
  feed.rationed = feed.rationed - freed;
  ration.full = ration.full - freed;
  ration.may_ask |= freed;
}

Instant Feeds::advance(bool may_ask) {
  forget_old();
  if (context_.now() >= review_at_) {
    review_at_ = context_.now() + context_.tuning.timeout;
    has_refusals_ = false;
    for (auto next = feeds_.begin(); next != feeds_.end();) {
      Feed& feed = next++->second;
      if (!feed.refused.empty()) enqueue(feed, std::exchange(feed.refused, {}));
      close_if_unused(feed);
    }
  }
  Instant due = has_refusals_ ? review_at_ : kNever;
  if (!may_ask) return due;
  for (auto& [name, ration] : rations_) due = std::min(due, ask_queued(ration));
  return due;
}

// A reader that has yet to read what is forgotten has been woken, and wants it again in its turn.
void Feeds::forget_old() {
  while (!kept_.empty() && (kept_.front().until <= context_.now() ||
                            (bytes_kept_ > kMostBytesKept && kept_.size() > 1))) {
    const auto& [feed, groups, bytes, until] = kept_.front();
    feed->known = feed->known - groups;
    for (auto& [topic, with_it] : feed->next) with_it = with_it - groups;
    std::erase_if(feed->next, [](const auto& entry) { return entry.second.empty(); });
    absl::erase_if(feed->pages, [&gone = groups](const auto& one) { return gone.has(one.first); });
    TENURE_CHECK(bytes <= bytes_kept_);
    bytes_kept_ -= bytes;
    kept_.pop_front();
  }
}

void Feeds::Reader::want(const Key& key, const GroupSet& groups, bool is_callers) {
  if (groups.empty()) return;
  auto& [feed, wanted] = places_[key];
  if (!feed) {
    Key own = key;
    if (planted(Bug::kUnsharedWatches)) own.topic.branch = number_;
    feed = &feeds_.open(std::move(own));
    feed->readers.emplace(number_, this);
  }
  wanted |= groups;
  feeds_.want(*feed, groups, is_callers);
  if (feed->known.meets(groups)) wake_();
}

// A request that has left may not have named these runs, and may be older than they are. So a
// reader that wants more groups than before joins a new batch with all of them.
void Feeds::Reader::begin_runs(const Key& key, const std::vector<NewRun>& runs) {
  GroupSet groups;
  for (const NewRun& run : runs) groups |= run.groups;
  if (const auto place = places_.find(key); place != places_.end()) {
    if (groups.is_within(place->second.groups)) return;
    place->second.groups = {};
    leave_empty_places();
  }
  if (groups.empty()) return;
  want(key, groups);
  Feed& feed = *places_.at(key).feed;
  TENURE_CHECK(feed.asked.empty() || planted(Bug::kCachedNewest));
  for (const NewRun& run : runs) add_run(feed.runs, run);
}

void Feeds::Reader::keep_only(const Needs& needs) {
  for (auto& [key, place] : places_) {
    const auto need = needs.find(key.topic);
    place.groups = need == needs.end() ? GroupSet() : place.groups & need->second;
  }
  leave_empty_places();
}

void Feeds::Reader::leave_empty_places() {
  std::erase_if(places_, [&](const auto& entry) {
    const auto& [feed, groups] = entry.second;
    if (!groups.empty()) return false;
    feed->readers.erase(feed->readers.find(number_));
    feeds_.close_if_unused(*feed);
    return true;
  });
}

void Feeds::Reader::read(size_t& effort, size_t most_effort, const Visit& visit) {
  for (auto& [key, place] : places_) {
    auto& [feed, wanted] = place;
    if (wanted.is_within(feed->asked)) continue;
    effort += kEffortOfPlace;
    for (const auto& [next, groups] : feed->next) {
      if (!groups.meets(wanted)) continue;
      GroupSet quiet = groups & wanted;
      for (const auto& [group, page] : feed->pages) {
        if (!quiet.has(group)) continue;
        quiet.remove(group);
        if (effort >= most_effort) continue;
        effort += kEffortOfPage;
        wanted.remove(group);
        visit(key.topic, next, GroupSet::of(group), page);
      }
      wanted = wanted - quiet;
      if (!quiet.empty()) visit(key.topic, next, quiet, nullptr);
    }
    if (feed->known.meets(wanted)) wake_();
    feeds_.want(*feed, wanted - feed->queued - feed->refused, false);
  }
  effort += places_.size();
  leave_empty_places();
}

bool Feeds::Reader::awaits(Epoch epoch) const {
  const auto first = places_.lower_bound({Topic::changes(epoch)});
  return first != places_.end() && first->first.topic.epoch == epoch;
}

}  // namespace tenure::pod
