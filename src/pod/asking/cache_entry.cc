#include "pod/asking/cache_entry.h"

#include "base/check.h"

namespace tenure::pod {
namespace {

constexpr size_t kEnoughEntriesInDelivery = 1 << 18;

}  // namespace

CacheEntry::CacheEntry(const Context& context, Router& router, Subscriptions& subscriptions,
                       Topic topic, std::vector<int32_t> primaries)
    : context_(context),
      router_(router),
      subscriptions_(subscriptions),
      topic_(topic),
      primaries_(std::move(primaries)) {}

CacheEntry::~CacheEntry() {
  for (const auto& [group, query] : queries_) router_.withdraw(query);
  for (const auto& [slice, subscription] : subscription_of_slice_)
    subscriptions_.withdraw(subscription);
}

void CacheEntry::want(const GroupSet& groups) {
  const GroupSet more = groups - wanted_;
  if (more.empty()) return;
  wanted_ |= more;
  if (!primaries_.empty()) return subscribe_by_slice(more);
  for (const GroupId group : more.list()) ask_leader(group);
}

void CacheEntry::ask_leader(GroupId group) {
  using Form = WatchRequest::Form;
  const WatchRequest request{.epoch = topic_.epoch,
                             .whole = topic_.whole,
                             .form = topic_.is_newest() ? Form::kEpochOnly : Form::kHandovers,
                             .next_failover = failovers_.next_of(group)};
  const Instant tick = context_.clock.instant_of(context_.layout.tick_of(topic_.epoch));
  const Instant asked = context_.clock.monotonic();
  queries_[group] = router_.ask(group, request, tick, [this, group, asked](Reply& reply) {
    return take(group, reply, asked);
  });
}

bool CacheEntry::take(GroupId group, Reply& reply, Instant asked) {
  if (auto* failovers = std::get_if<std::vector<Failover>>(&reply)) {
    if (!failovers_.add(std::move(*failovers))) return false;
    news_ = true;
    ask_leader(group);
    return true;
  }
  const auto* unavailable = std::get_if<Unavailable>(&reply);
  const auto* answer = std::get_if<Handovers>(&reply);
  if (unavailable && unavailable->for_ever) {
    lost_.add(group);
  } else if (answer && topic_.is_newest()) {
    newest_.push_back({group, answer->epoch});
  } else if (answer && answer->epoch == topic_.epoch) {
    for (const auto& [to, from] : answer->handovers) {
      shards_[to.value.primary].push_back(to);
      if (from != to.value.primary) shards_[from].push_back(to);
    }
    renewed_.insert(answer->renewed.begin(), answer->renewed.end());
    if (answer->ahead != Epoch(0)) ahead_.push_back({group, answer->ahead});
    if (answer->leaders_time) {
      lags_.push_back({group, asked.time_since_epoch() - answer->leaders_time->time_since_epoch()});
    }
    entries_ += answer->handovers.size();
  } else {
    return false;
  }
  known_.add(group);
  news_ = true;
  return true;
}

void CacheEntry::subscribe_by_slice(const GroupSet& groups) {
  const Layout& layout = context_.layout;
  std::vector<GroupSet> shares(slices_in(layout));
  for (const GroupId group : groups.list()) {
    shares[slice_of(layout, layout.cell_of(group))].add(group);
  }
  for (uint32_t slice = 0; slice < shares.size(); ++slice) {
    if (shares[slice].empty()) continue;
    const auto [subscription, is_new] = subscription_of_slice_.try_emplace(slice);
    if (is_new) {
      subscription->second = subscriptions_.place(slice, topic_, primaries_,
                                                  [this](Delivery& delivery) { take(delivery); });
    }
    subscriptions_.extend(subscription->second, shares[slice]);
  }
}

void CacheEntry::take(Delivery& delivery) {
  TENURE_CHECK(delivery.shards.size() == primaries_.size());
  failovers_.add(std::move(delivery.failovers));
  for (size_t i = 0; i < primaries_.size(); ++i) {
    std::vector<ShardValue>& shards = shards_[primaries_[i]];
    shards.insert(shards.end(), delivery.shards[i].begin(), delivery.shards[i].end());
    entries_ += delivery.shards[i].size();
  }
  newest_.insert(newest_.end(), delivery.newest.begin(), delivery.newest.end());
  renewed_.insert(delivery.renewed.begin(), delivery.renewed.end());
  ahead_.insert(ahead_.end(), delivery.ahead.begin(), delivery.ahead.end());
  for (const auto [group, length] : delivery.lags) {
    lags_.push_back({group, length - context_.clock.offset()});
  }
  lost_ |= delivery.lost;
  known_ |= delivery.groups;
  news_ = true;
}

std::span<const ShardValue> CacheEntry::shards_of(int32_t primary) const {
  const auto found = shards_.find(primary);
  return found == shards_.end() ? std::span<const ShardValue>() : found->second;
}

Delivery CacheEntry::fill(const Subscription& subscription) const {
  Delivery delivery{subscription.id,
                    first_few(subscription.groups & known_, subscription.primaries)};
  delivery.lost = lost_ & delivery.groups;
  const auto is_delivered = [&](const ShardValue& one) {
    return delivery.groups.has(context_.layout.group_of_shard(one.shard));
  };
  for (const int32_t primary : subscription.primaries) {
    std::vector<ShardValue>& shards = delivery.shards.emplace_back();
    shards.reserve(std::min(shards_of(primary).size(), kEnoughEntriesInDelivery));
    std::ranges::copy_if(shards_of(primary), std::back_inserter(shards), is_delivered);
    for (const ShardValue& one : shards) {
      if (renewed_.contains(one.shard)) delivery.renewed.push_back(one.shard);
    }
  }
  std::ranges::sort(delivery.renewed);
  const auto is_of_groups = [&](Newest one) { return delivery.groups.has(one.group); };
  std::ranges::copy_if(newest_, std::back_inserter(delivery.newest), is_of_groups);
  std::ranges::copy_if(ahead_, std::back_inserter(delivery.ahead), is_of_groups);
  return delivery;
}

std::vector<LeadersLag> CacheEntry::lags_of(const GroupSet& groups, Duration lead) const {
  // A cell's cache needs all, since its own subscribers may have another time than it has.
  const Duration least = primaries_.empty() ? Duration::min() : context_.layout.shape().epoch;
  std::vector<LeadersLag> lags;
  for (const auto [group, length] : lags_) {
    if (groups.has(group) && length + lead > least) lags.push_back({group, length + lead});
  }
  return lags;
}

std::vector<Failover> CacheEntry::take_failovers(Subscription& subscription) {
  std::vector<Failover> failovers;
  size_t entries = 0;
  // Those of a group whose epoch has settled are no longer worth their way.
  for (const SharedFailover& failover :
       failovers_.read(subscription.groups - known_, subscription.primaries, subscription.failovers,
                       entries, SIZE_MAX)) {
    failovers.push_back(*failover);
  }
  return failovers;
}

// The last survivor of a pod gains all of its shards at once.
GroupSet CacheEntry::first_few(const GroupSet& groups, std::span<const int32_t> primaries) const {
  size_t entries = 0;
  for (const int32_t primary : primaries) entries += shards_of(primary).size();
  if (entries <= kEnoughEntriesInDelivery) return groups;

  std::vector<size_t> entries_of_group(context_.layout.groups());
  for (const int32_t primary : primaries) {
    for (const ShardValue& one : shards_of(primary)) {
      ++entries_of_group[context_.layout.group_of_shard(one.shard).value];
    }
  }
  GroupSet few;
  entries = 0;
  for (const GroupId group : groups.list()) {
    few.add(group);
    entries += entries_of_group[group.value];
    if (entries >= kEnoughEntriesInDelivery) break;
  }
  return few;
}

}  // namespace tenure::pod
