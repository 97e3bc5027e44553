#include "pod/asking/feeds.h"

#include "base/check.h"
#include "base/planted.h"

namespace tenure::pod {
namespace {

constexpr size_t kRationedPerGroup = 4;
// Beyond what watches are reading.
constexpr size_t kMostEntriesCached = 1 << 21;
constexpr size_t kEntriesOfKept = 64;
constexpr size_t kLeastQueueToSweep = 64;

}  // namespace

class Feeds::Source : public std::enable_shared_from_this<Source> {
 public:
  struct Query {
    QueryId id;
    bool rationed = false;
    Instant asked;  // On the monotonic clock.
  };

  Source(Feeds& feeds, const Feed::Key& key)
      : feed(key, feeds.context_.layout.groups()), feeds_(feeds) {}
  Source(const Source&) = delete;
  Source& operator=(const Source&) = delete;
  ~Source() {
    // An old epoch is work for its leader, and so keeps its place in the ration until it is
    // answered.
    if (!feed.key.topic.is_newest()) {
      std::erase_if(queries, [](const auto& entry) { return entry.second.rationed; });
    }
    while (!queries.empty()) feeds_.end_query(*this, queries.begin()->first);
    if (subscription) feeds_.subscriptions_.withdraw(*subscription);
    const auto shared = feeds_.shared_.find(feed.key);
    if (shared != feeds_.shared_.end() && shared->second.expired()) feeds_.shared_.erase(shared);
  }

  Feed feed;
  GroupSet wanted;  // Each is queued, asked for or known.
  std::map<GroupId, Query> queries;
  std::optional<SubscriptionId> subscription;

 private:
  Feeds& feeds_;
};

Feeds::Feeds(const Context& context, Router& router, Subscriptions& subscriptions)
    : context_(context),
      router_(router),
      subscriptions_(subscriptions),
      rations_(context.layout.groups()) {}

Feeds::Held Feeds::open(const Feed::Key& key) {
  Weak& shared = shared_[key];
  Held held = planted(Bug::kUnsharedWatches) ? nullptr : shared.lock();
  if (!held) shared = held = std::make_shared<Source>(*this, key);
  return held;
}

Feed& Feeds::feed_of(const Held& held) { return held->feed; }

size_t Feeds::want(const Held& held, const GroupSet& groups) {
  Source& source = *held;
  const Feed::Key& key = source.feed.key;
  const GroupSet more = groups - source.wanted;
  if (more.empty()) return 0;
  source.wanted |= more;
  const bool coming = is_coming(key.topic);
  if (coming) coming_.try_emplace(key, held);
  if (!key.from_fanout_cache) {
    const std::vector<GroupId> list = more.list();
    for (const GroupId group : list) {
      coming ? ask_leader(source, group, false) : enqueue(held, group);
    }
    return list.size();
  }
  if (!source.subscription) {
    source.subscription =
        subscriptions_.place({}, key.topic, {*key.primary}, [this, &source](Delivery& delivery) {
          for (const auto& [group, epoch] : delivery.ahead) note_ahead(group, epoch);
          note_lags(delivery);
          keep(source, delivery.groups, source.feed.add(context_.layout, delivery));
        });
  }
  subscriptions_.extend(*source.subscription, more);
  return 1;
}

// The last epoch to have ticked may not have settled yet, so the one before it is still news.
bool Feeds::is_coming(Topic topic) const {
  const Epoch current = context_.current_epoch();
  return !topic.is_newest() && topic.epoch <= current + kMaxTicksAhead &&
         topic.epoch + 1 >= current;
}

Instant Feeds::tick_of(Topic topic) const {
  return context_.clock.instant_of(context_.layout.tick_of(topic.epoch));
}

Feeds::Ration& Feeds::ration_for(Topic topic, GroupId group) {
  return rations_[group.value][topic.is_newest() ? 0 : 1];
}

void Feeds::give_back(Topic topic, GroupId group) {
  TENURE_CHECK(ration_for(topic, group).open > 0);
  --ration_for(topic, group).open;
  may_ask_.add(group);
}

void Feeds::enqueue(const Held& held, GroupId group) {
  std::deque<Weak>& queue = ration_for(held->feed.key.topic, group).queue;
  // While a group does not answer, watches come and go.
  if (queue.size() >= kLeastQueueToSweep && std::has_single_bit(queue.size())) {
    std::erase_if(queue, [](const Weak& queued) { return queued.expired(); });
  }
  queue.push_back(held);
  may_ask_.add(group);
}

void Feeds::ask_leader(Source& source, GroupId group, bool rationed) {
  using Form = WatchRequest::Form;
  const auto& [topic, primary, from_fanout_cache] = source.feed.key;
  WatchRequest request{topic.epoch, topic.whole, primary,
                       topic.is_newest() ? Form::kEpochOnly : Form::kSettled,
                       source.feed.failovers.next_of(group)};
  if (topic.is_newest() && primary == static_cast<int32_t>(context_.self.value))
    request.incarnation = context_.incarnation;
  // A new run is answered at a seal.
  const Topic awaited =
      topic == Topic::first_untold() ? Topic{context_.current_epoch() + 1} : topic;
  const auto on_reply = [this, weak = source.weak_from_this(), topic = topic, group](Reply& reply) {
    if (const Held held = weak.lock()) return take(*held, group, reply);
    give_back(topic, group);
    return true;
  };
  TENURE_CHECK(!source.queries.contains(group));
  source.queries[group] = {router_.ask(group, request, tick_of(awaited), on_reply), rationed,
                           context_.clock.monotonic()};
  ration_for(topic, group).open += rationed ? 1 : 0;
}

bool Feeds::take(Source& source, GroupId group, Reply& reply) {
  Feed& feed = source.feed;
  if (auto* failovers = std::get_if<std::vector<Failover>>(&reply)) {
    if (!feed.failovers.add(std::move(*failovers))) return false;
    keep(source, {}, 0);
    // The epoch itself is still to come.
    const bool rationed = source.queries.at(group).rationed;
    end_query(source, group);
    ask_leader(source, group, rationed);
    return true;
  }
  const auto* unavailable = std::get_if<Unavailable>(&reply);
  const auto* newest = std::get_if<Handovers>(&reply);
  auto* epochs = std::get_if<std::vector<Settled>>(&reply);
  size_t entries = 0;
  if (unavailable && unavailable->for_ever) {
    feed.add_lost(group);
  } else if (newest && feed.key.topic.is_newest()) {
    feed.add_newest(group, newest->epoch);
  } else if (epochs && !feed.key.topic.is_newest()) {
    if (!epochs->empty()) {
      const Settled& last = epochs->back();
      if (last.leaders_time) {
        note_lag(group,
                 -context_.clock.skew_of(*last.leaders_time, source.queries.at(group).asked));
      }
      note_ahead(group, last.ahead);
    }
    entries = feed.add(group, std::move(*epochs));
  }
  if (feed.known().has(group)) {
    GroupSet one;
    one.add(group);
    keep(source, one, entries);
  } else if (source.queries.at(group).rationed) {
    // What cannot be had yet must not keep others out of the ration.
    const Tuning& tuning = context_.tuning;
    const Duration wait =
        tick_of(feed.key.topic) > context_.now() ? tuning.patience : tuning.timeout;
    refused_.emplace(context_.now() + wait, std::pair(source.weak_from_this(), group));
  } else {
    return false;
  }
  end_query(source, group);
  return true;
}

void Feeds::end_query(Source& source, GroupId group) {
  const Source::Query query = source.queries.extract(group).mapped();
  router_.withdraw(query.id);
  if (query.rationed) give_back(source.feed.key.topic, group);
}

void Feeds::keep(Source& source, const GroupSet& groups, size_t entries) {
  const auto waiting = std::exchange(source.feed.waiting, {});
  woken_.insert(woken_.end(), waiting.begin(), waiting.end());
  if (groups.empty()) return;
  // A leader that is on time by its own cell's clocks cannot know that this cell's are behind.
  const Topic topic = source.feed.key.topic;
  if (!topic.is_newest() && topic.epoch > context_.current_epoch() + 1) {
    for (const GroupId group : (groups - source.feed.lost()).list()) note_ahead(group, topic.epoch);
  }
  entries += kEntriesOfKept + source.feed.failovers.entries_of(groups);
  entries_kept_ += entries;
  // Long enough for every watch that begins while this epoch is the newest.
  const Instant until = context_.now() + context_.layout.shape().epoch + context_.tuning.timeout;
  kept_.push_back({source.shared_from_this(), groups, entries, until});
}

void Feeds::note_ahead(GroupId group, Epoch epoch) {
  if (epoch == Epoch(0) || group.value >= context_.layout.groups()) return;
  if (epoch >= context_.current_epoch()) {
    ahead_[group] = std::max(ahead_[group], epoch);
  } else {
    note_behind(group, context_.clock.time() - context_.layout.tick_of(epoch));
  }
}

void Feeds::note_lags(const Delivery& delivery) {
  GroupSet lagging;
  for (const auto [group, length] : delivery.lags) {
    note_lag(group, length);
    lagging.add(group);
  }
  const GroupSet on_time = delivery.groups - lagging;
  std::erase_if(skewed_since_, [&](const auto& one) { return on_time.has(one.first); });
}

// A group that keeps the time of its own cell seems late here, if this cell's clocks are ahead. It
// takes a while to be sure, since no two processes see a leap of all clocks at once.
void Feeds::note_lag(GroupId group, Duration lag) {
  if (lag <= context_.layout.shape().epoch) {
    skewed_since_.erase(group);
    return;
  }
  const Instant since = skewed_since_.try_emplace(group, context_.now()).first->second;
  if (context_.now() - since >= context_.tuning.timeout) note_behind(group, lag);
}

void Feeds::note_behind(GroupId group, Duration lag) {
  behind_[group] = {lag, context_.clock.offset(),
                    context_.now() + context_.layout.shape().epoch + context_.tuning.patience};
}

std::vector<std::pair<GroupId, Duration>> Feeds::behind() const {
  std::vector<std::pair<GroupId, Duration>> still;
  for (const auto& [group, lag] : behind_) {
    // If the time has been set back since, the group is behind it by that much less.
    const Duration length = lag.length - std::max(lag.offset - context_.clock.offset(), 0ns);
    if (context_.now() < lag.lapses && length > 0ns) still.emplace_back(group, length);
  }
  return still;
}

Epoch Feeds::newest_among(const GroupSet& groups) const {
  Epoch newest = context_.current_epoch();
  for (const auto& [group, epoch] : ahead_) {
    if (epoch > newest && groups.has(group)) newest = epoch;
  }
  return newest;
}

std::vector<std::pair<GroupId, Epoch>> Feeds::ahead() const {
  std::vector<std::pair<GroupId, Epoch>> still;
  std::ranges::copy_if(ahead_, std::back_inserter(still),
                       [&](const auto& one) { return one.second > context_.current_epoch(); });
  return still;
}

std::vector<CallId> Feeds::take_woken() { return std::exchange(woken_, {}); }

Instant Feeds::advance() {
  // "Newest" is true only of what leaders are asked after the watch began.
  while (!shared_.empty() && shared_.begin()->first.topic.is_newest()) {
    shared_.erase(shared_.begin());
  }
  while (!coming_.empty() && !is_coming(coming_.begin()->first.topic))
    coming_.erase(coming_.begin());
  forget_old();
  std::erase_if(ahead_, [now = context_.current_epoch()](auto one) { return one.second < now; });
  while (!refused_.empty() && refused_.begin()->first <= context_.now()) {
    auto [weak, group] = std::move(refused_.extract(refused_.begin()).mapped());
    if (const Held held = weak.lock()) enqueue(held, group);
  }
  return refused_.empty() ? kNever : refused_.begin()->first;
}

void Feeds::ask_queued() {
  for (const GroupId group : std::exchange(may_ask_, {}).list()) {
    for (auto& [open, queue] : rations_[group.value]) {
      for (; !queue.empty() && (open < kRationedPerGroup || planted(Bug::kUnrationedWatches));
           queue.pop_front()) {
        if (const Held held = queue.front().lock()) ask_leader(*held, group, true);
      }
    }
  }
}

// A watch that has yet to read what is forgotten wants it again.
void Feeds::forget_old() {
  while (!kept_.empty() &&
         (entries_kept_ > kMostEntriesCached || kept_.front().until <= context_.now())) {
    const auto& [held, groups, entries, until] = kept_.front();
    held->feed.forget(groups);
    held->wanted = held->wanted - groups;
    TENURE_CHECK(entries <= entries_kept_);
    entries_kept_ -= entries;
    kept_.pop_front();
  }
}

}  // namespace tenure::pod
