#include "pod/asking/fanout_cache.h"

#include "base/check.h"

namespace tenure::pod {
namespace {

constexpr size_t kMostQueues = 512;
constexpr size_t kMostHeldInQueue = 2 * kMaxServers;
// In cache entries that no subscription is waiting for.
constexpr size_t kMostEntriesKept = 1 << 21;
// So that beats stay on time.
constexpr size_t kEntriesInStep = 1 << 16;

}  // namespace

// A subscription that is dropped comes again, and in the end goes elsewhere.
void FanoutCache::take(const Path& from, Subscription subscription) {
  Queue* queue = is_sound(subscription) ? queue_for(subscription) : nullptr;
  if (!queue || std::max(queue->held.size(), queue->early.size()) >= kMostHeldInQueue) {
    return;
  }
  const SubscriptionId id = subscription.id;
  const Instant due =
      context_.now() + std::clamp(subscription.within, 0ns, context_.tuning.patience * 4);
  if (queue->cache_entry) {
    queue->cache_entry->want(subscription.groups);
  } else {
    queue->early.insert(id);
  }
  std::optional<Duration> lead;
  if (subscription.senders_time) {
    lead = *subscription.senders_time - context_.clock.time() + context_.clock.offset();
  }
  queue->held.insert_or_assign(id, Held{from, std::move(subscription), due, lead});
  queue->used_at = context_.now();
  queue->due = kLongAgo;
}

bool FanoutCache::is_sound(const Subscription& subscription) const {
  const size_t most_primaries = subscription.from_leaders ? kCellSize : 1;
  return subscription.groups.fits(context_.layout.groups()) && !subscription.primaries.empty() &&
         subscription.primaries.size() <= most_primaries;
}

// The cell-mates of a subscription's primary are about to ask for the same.
std::vector<int32_t> FanoutCache::widen(const Subscription& subscription) const {
  if (subscription.from_leaders) return {};
  const Layout& layout = context_.layout;
  const ServerId primary(subscription.primaries.front());
  if (primary.value >= layout.servers() || layout.is_removed(primary))
    return subscription.primaries;
  std::vector<int32_t> primaries;
  for (const ServerId mate : layout.servers_in(layout.cell_of(primary))) {
    primaries.push_back(mate.value);
  }
  return primaries;
}

FanoutCache::Queue* FanoutCache::queue_for(const Subscription& subscription) {
  std::vector<int32_t> primaries = widen(subscription);
  Instant opens_at = context_.now();
  auto found = queues_.end();
  for (auto queue = queues_.begin(); queue != queues_.end(); ++queue) {
    if (queue->topic != subscription.topic || queue->primaries != primaries) continue;
    // "Newest" is true only of what leaders are asked after the watch began. Queues for it open
    // one after another, so that a thousand watches that begin together need only a few.
    opens_at = std::max(opens_at, queue->opens_at + linger());
    if (!subscription.topic.is_newest() || !queue->cache_entry ||
        queue->early.contains(subscription.id)) {
      found = queue;
      if (queue->cache_entry) break;
    }
  }
  if (found != queues_.end()) {
    queues_.splice(queues_.end(), queues_, found);
  } else if (queues_.size() < kMostQueues || make_room_for(subscription.topic)) {
    queues_.push_back({subscription.topic, std::move(primaries), opens_at});
  } else {
    return nullptr;
  }
  return &queues_.back();
}

// Running watches want the present, and no crowd of others may keep them out.
bool FanoutCache::make_room_for(Topic topic) {
  const auto distance = [current = context_.current_epoch()](Topic any) -> uint64_t {
    return any.is_newest() ? 0 : std::max(any.epoch, current) - std::min(any.epoch, current);
  };
  const auto furthest = std::ranges::max_element(
      queues_, {}, [&](const Queue& queue) { return distance(queue.topic); });
  if (distance(furthest->topic) <= distance(topic)) return false;
  queues_.erase(furthest);
  return true;
}

Instant FanoutCache::advance() {
  Instant due = kNever;
  size_t entries_sent = 0;
  for (Queue& queue : queues_) {
    if (!queue.cache_entry && context_.now() >= queue.opens_at) {
      queue.cache_entry = std::make_unique<CacheEntry>(context_, router_, subscriptions_,
                                                       queue.topic, queue.primaries);
      for (const auto& [id, held] : queue.held) queue.cache_entry->want(held.subscription.groups);
    }
    if (queue.cache_entry && (queue.cache_entry->take_news() || context_.now() >= queue.due)) {
      serve(queue, entries_sent);
    }
    due = std::min(due, queue.cache_entry ? queue.due : queue.opens_at);
  }
  close_idle();
  return due;
}

// A subscription waits for all of its groups, so that it takes one message. But a group that is
// late, or stuck, must not hold up the others for long. A failover waits for nothing.
void FanoutCache::serve(Queue& queue, size_t& entries_sent) {
  const Instant now = context_.now();
  const GroupSet& known = queue.cache_entry->known();
  queue.due = kNever;
  for (auto next = queue.held.begin(); next != queue.held.end();) {
    auto& [from, subscription, due, lead] = next->second;
    if (!(subscription.groups & known).empty()) due = std::min(due, now + linger());
    std::vector<Failover> failovers;
    if (entries_sent < kEntriesInStep) {
      failovers = queue.cache_entry->take_failovers(subscription);
    } else {
      queue.due = now;
    }
    if ((subscription.groups - known).empty() || !failovers.empty()) due = now;
    if (now < due || entries_sent >= kEntriesInStep) {
      queue.due = std::min(queue.due, due);
      ++next;
      continue;
    }
    Delivery delivery = queue.cache_entry->fill(subscription);
    if (lead) delivery.lags = queue.cache_entry->lags_of(delivery.groups, *lead);
    for (const auto& shards : delivery.shards) entries_sent += shards.size();
    for (const Failover& failover : failovers) entries_sent += failover.shards.size();
    delivery.failovers = std::move(failovers);
    batcher_.send(from, encode(Item(std::move(delivery))));
    queue.used_at = now;
    next = queue.held.erase(next);
  }
}

void FanoutCache::close_idle() {
  size_t entries = 0;
  size_t idle = 0;
  for (auto queue = queues_.end(); queue != queues_.begin();) {
    if (!(--queue)->held.empty()) continue;
    TENURE_CHECK(queue->cache_entry != nullptr);
    entries += queue->cache_entry->entries();
    // The newest stays whatever its size, since the next subscription is likely to be for it.
    const bool has_room = ++idle == 1 || (entries <= kMostEntriesKept && idle <= kMostQueues / 2);
    if (has_room && context_.now() - queue->used_at < context_.tuning.patience) continue;
    queue = queues_.erase(queue);
  }
}

Duration FanoutCache::linger() const {
  return std::min(context_.layout.shape().epoch / 4, context_.tuning.timeout / 2);
}

}  // namespace tenure::pod
