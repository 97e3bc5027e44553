#pragma once

#include <absl/container/flat_hash_set.h>

#include <unordered_map>

#include "pod/asking/router.h"
#include "pod/asking/subscriptions.h"
#include "pod/core/failover_cache.h"

namespace tenure::pod {

// What a fan-out cache has of one topic, sorted by primary. It fetches each group once, when the
// group is first wanted, and what it has fetched never changes. Failovers gather in it meanwhile.
class CacheEntry {
 public:
  // For these primaries, from the slices' fan-out caches. With none: for all, from the leaders.
  CacheEntry(const Context& context, Router& router, Subscriptions& subscriptions, Topic topic,
             std::vector<int32_t> primaries);
  CacheEntry(const CacheEntry&) = delete;
  CacheEntry& operator=(const CacheEntry&) = delete;
  ~CacheEntry();

  void want(const GroupSet& groups);
  const GroupSet& known() const { return known_; }
  // Whether more has become known since this was last asked.
  bool take_news() { return std::exchange(news_, false); }
  size_t entries() const { return entries_ + failovers_.entries(); }

  // What it has of the subscription's groups, or as many of them as make a message.
  Delivery fill(const Subscription& subscription) const;
  // As in a Delivery, for a subscriber whose time is at least `lead` ahead of the monotonic clock.
  std::vector<LeadersLag> lags_of(const GroupSet& groups, Duration lead) const;
  // The failovers that concern it and that it lacks. Its cursor moves past them, and past others.
  std::vector<Failover> take_failovers(Subscription& subscription);

 private:
  void ask_leader(GroupId group);
  bool take(GroupId group, Reply& reply, Instant asked);
  void subscribe_by_slice(const GroupSet& groups);
  void take(Delivery& delivery);
  std::span<const ShardValue> shards_of(int32_t primary) const;
  GroupSet first_few(const GroupSet& groups, std::span<const int32_t> primaries) const;

  const Context& context_;
  Router& router_;
  Subscriptions& subscriptions_;
  const Topic topic_;
  const std::vector<int32_t> primaries_;

  GroupSet wanted_;
  std::map<GroupId, QueryId> queries_;
  std::map<uint32_t, SubscriptionId> subscription_of_slice_;

  GroupSet known_;
  GroupSet lost_;
  std::unordered_map<int32_t, std::vector<ShardValue>> shards_;  // By primary.
  absl::flat_hash_set<uint32_t> renewed_;
  std::vector<Newest> ahead_;
  std::vector<LeadersLag> lags_;  // Behind the monotonic clock, since this process's time may leap.
  std::vector<Newest> newest_;
  FailoverCache failovers_{context_.layout.groups()};
  size_t entries_ = 0;
  bool news_ = false;
};

}  // namespace tenure::pod
