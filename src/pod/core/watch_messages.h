// What watches, fan-out caches and leaders say to each other in a large pod. See fanout_cache.h.
#pragma once

#include "ownership/value.h"
#include "pod/calls.h"
#include "pod/core/group_set.h"

namespace tenure::pod {

// What a watch needs next of a group: an epoch's changes, all of its values, or, with epoch 0, the
// number of the newest. If that is not `whole`, it is the first of which nobody has been told.
struct Topic {
  static Topic first_untold() { return {}; }

  Epoch epoch;
  bool whole = false;
  bool is_newest() const { return epoch == Epoch(0); }
  friend auto operator<=>(const Topic&, const Topic&) = default;
  TENURE_FIELDS(epoch, whole)
};

// How far someone has come through the failovers of one topic: for each group, the number of the
// first that it lacks. Every leader numbers them alike, so this holds wherever it asks next.
class FailoverCursor {
 public:
  uint32_t next_of(GroupId group) const {
    return group.value < next_.size() ? next_[group.value] : 0;
  }
  bool is_past(const Failover& failover) const { return failover.number < next_of(failover.group); }
  // The group must be one of the pod's.
  void pass(const Failover& failover) {
    next_.resize(std::max<size_t>(next_.size(), failover.group.value + 1));
    if (!is_past(failover)) next_[failover.group.value] = failover.number + 1;
  }

  TENURE_FIELDS(next_)

 private:
  std::vector<uint32_t> next_;
};

struct ShardValue {
  uint32_t shard = 0;
  ownership::Value value;
  TENURE_FIELDS(shard, value)
};

// A shard's value, and who was its primary before. In a whole listing that is the same server.
struct Handover {
  ShardValue to;
  int32_t from = ownership::kNoPrimary;
  TENURE_FIELDS(to, from)
};

// A leader's answer to a fan-out cache.
struct Handovers {
  Epoch epoch;
  std::vector<Handover> handovers;
  std::vector<uint32_t> renewed;  // These three are as in a Settled.
  Epoch ahead;
  std::optional<WallTime> leaders_time;
  TENURE_FIELDS(epoch, handovers, renewed, ahead, leaders_time)
};

using SubscriptionId = Strong<struct SubscriptionTag, uint64_t>;

// Asks a fan-out cache for one topic of many groups, as far as it concerns these primaries. It
// replaces any earlier subscription of the same id.
struct Subscription {
  SubscriptionId id;
  Topic topic;
  std::vector<int32_t> primaries;
  GroupSet groups;
  bool from_leaders = false;  // Otherwise the fan-out cache gets it from those of the slices.
  Duration within{};          // By then it is answered, if need be with nothing.
  FailoverCursor failovers;   // It is answered at once if a further one concerns it.
  std::optional<WallTime> senders_time;
  TENURE_FIELDS(id, topic, primaries, groups, from_leaders, within, failovers, senders_time)
};

struct Newest {
  GroupId group;
  Epoch epoch;
  TENURE_FIELDS(group, epoch)
};

// The time of a group's leader is behind some clock by at least this much, whatever the
// delays were. So it is below zero where they agree.
struct LeadersLag {
  GroupId group;
  Duration length{};
  TENURE_FIELDS(group, length)
};

// Answers a subscription for some of its groups, or for none.
struct Delivery {
  SubscriptionId id;
  GroupSet groups;
  GroupSet lost;  // Those of `groups` that have lost the epoch for good.
  // For each primary of the subscription, the shards that it holds, gains or loses.
  std::vector<std::vector<ShardValue>> shards;
  std::vector<Newest> newest;  // If that is the topic.
  std::vector<Failover>
      failovers;                  // Of any of the subscription's groups, and for all its primaries.
  std::vector<uint32_t> renewed;  // These two are as in a Settled.
  std::vector<Newest> ahead;
  // Behind the subscriber's time. A cell's cache tells only of those of over an epoch.
  std::vector<LeadersLag> lags;
  TENURE_FIELDS(id, groups, lost, shards, newest, failovers, renewed, ahead, lags)
};

}  // namespace tenure::pod
