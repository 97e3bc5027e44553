#pragma once

#include <list>
#include <set>

#include "pod/asking/cache_entry.h"

namespace tenure::pod {

// Fills the subscriptions that this process is sent. In a large pod, news of who holds which shard
// goes this way:
//
//   leaders -> the cache of their slice -> the cache of each cell -> that cell's watches
//
// So each server can follow its own shards without asking every leader. A fan-out cache only
// joins subscriptions for the same topic, and keeps the answers for a moment. A settled epoch never
// changes, so any process may be a fan-out cache, and one that dies takes nothing with it.
class FanoutCache {
 public:
  FanoutCache(const Context& context, Batcher& batcher, Router& router,
              Subscriptions& subscriptions)
      : context_(context), batcher_(batcher), router_(router), subscriptions_(subscriptions) {}

  void take(const Path& from, Subscription subscription);
  // Returns when to call again.
  Instant advance();

 private:
  struct Held {
    Path from;
    Subscription subscription;
    Instant due;                   // By then it gets whatever there is.
    std::optional<Duration> lead;  // The least by which its sender's time is ahead of monotonic().
  };
  // The subscriptions that one cache entry will fill.
  struct Queue {
    Topic topic;
    std::vector<int32_t> primaries;  // As for a CacheEntry.
    Instant opens_at;
    std::unique_ptr<CacheEntry> cache_entry;  // Null until it opens.
    std::map<SubscriptionId, Held> held;
    std::set<SubscriptionId> early;  // The subscriptions that came before it opened.
    Instant used_at;
    Instant due = kLongAgo;
  };

  bool is_sound(const Subscription& subscription) const;
  std::vector<int32_t> widen(const Subscription& subscription) const;
  Queue* queue_for(const Subscription& subscription);
  bool make_room_for(Topic topic);
  void serve(Queue& queue, size_t& entries_sent);
  void close_idle();
  Duration linger() const;

  const Context& context_;
  Batcher& batcher_;
  Router& router_;
  Subscriptions& subscriptions_;
  std::list<Queue> queues_;  // The most recently used last.
};

}  // namespace tenure::pod
