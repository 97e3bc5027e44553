#include "pod/asking/subscriptions.h"

#include <cmath>

namespace tenure::pod {
namespace {

// Of one slice. Then it is more likely this process that is cut off.
constexpr uint32_t kMostAvoided = 2;

uint32_t cells_in_slice(const Layout& layout) {
  return static_cast<uint32_t>(std::ceil(std::sqrt(layout.cells())));
}

}  // namespace

uint32_t slices_in(const Layout& layout) {
  return slice_of(layout, CellId(layout.cells() - 1)) + 1;
}

uint32_t slice_of(const Layout& layout, CellId cell) { return cell.value / cells_in_slice(layout); }

// Ids start at random, so that a delivery to an earlier life of this process matches nothing.
Subscriptions::Subscriptions(const Context& context, const Membership& membership, Batcher& batcher,
                             const Ring& ring)
    : context_(context),
      membership_(membership),
      batcher_(batcher),
      ring_(ring),
      last_id_(mix(context.incarnation) >> 1) {}

SubscriptionId Subscriptions::place(std::optional<uint32_t> slice, Topic topic,
                                    std::vector<int32_t> primaries, OnDelivery on_delivery) {
  Subscription subscription{++last_id_, topic, std::move(primaries), {}, slice.has_value()};
  filled_.emplace(last_id_, Open{std::move(subscription), slice, std::move(on_delivery),
                                 context_.clock.offset()});
  return last_id_;
}

void Subscriptions::extend(SubscriptionId id, const GroupSet& groups) {
  if (groups.empty()) return;
  waiting_.insert(filled_.extract(id));
  Open& open = waiting_.at(id);
  open.subscription.groups |= groups;
  open.again_at = kLongAgo;
}

void Subscriptions::withdraw(SubscriptionId id) {
  waiting_.erase(id);
  filled_.erase(id);
}

GroupSet Subscriptions::awaited(SubscriptionId id) const {
  const auto found = waiting_.find(id);
  return found == waiting_.end() ? GroupSet() : found->second.subscription.groups;
}

void Subscriptions::on_delivery(Delivery delivery) {
  std::erase_if(avoided_, [&](const auto& entry) { return entry.second.probe == delivery.id; });
  const auto found = waiting_.find(delivery.id);
  if (found == waiting_.end()) return;
  Open& open = found->second;
  if (delivery.shards.size() != open.subscription.primaries.size()) return;
  keep_only(open.subscription.groups, delivery);
  for (LeadersLag& lag : delivery.lags) lag.length += leap_since(open);
  open.subscription.groups = open.subscription.groups - delivery.groups;
  for (const Failover& failover : delivery.failovers) open.subscription.failovers.pass(failover);
  open.again_at = kLongAgo;
  open.overdue_since = kNever;
  if (open.subscription.groups.empty()) filled_.insert(waiting_.extract(found));
  open.on_delivery(delivery);
}

// A delivery does not say which sending it answers, so all go by the time as it ran at first.
Duration Subscriptions::leap_since(const Open& open) const {
  return context_.clock.offset() - open.first_offset;
}

// A delivery may come twice, or cross with a newer subscription.
void Subscriptions::keep_only(const GroupSet& groups, Delivery& delivery) const {
  delivery.groups = delivery.groups & groups;
  delivery.lost = delivery.lost & delivery.groups;
  for (std::vector<ShardValue>& shards : delivery.shards) {
    std::erase_if(shards, [&](const ShardValue& one) {
      return !delivery.groups.has(context_.layout.group_of_shard(one.shard));
    });
  }
  std::erase_if(delivery.failovers, [&](const Failover& one) { return !groups.has(one.group); });
  std::erase_if(delivery.lags, [&](LeadersLag one) { return !delivery.groups.has(one.group); });
  std::erase_if(delivery.newest, [&](Newest one) { return !delivery.groups.has(one.group); });
}

Instant Subscriptions::advance() {
  if (waiting_.empty()) return kNever;
  probe_avoided();
  Instant due = kNever;
  for (auto& [id, open] : waiting_) {
    send_if_due(open);
    due = std::min(due, open.again_at);
  }
  return due;
}

void Subscriptions::send_if_due(Open& open) {
  const Instant now = context_.now();
  const Tuning& tuning = context_.tuning;
  if (open.again_at != kLongAgo && now >= open.again_at) avoid_if_silent(open);
  const ServerId fanout_cache =
      open.slice ? fanout_cache_of_slice(*open.slice) : fanout_cache_of_cell();
  if (std::exchange(open.sent_to, fanout_cache) != fanout_cache) {
    open.overdue_since = kNever;
  } else if (now < open.again_at) {
    return;
  }
  // A seal may rightly wait for a dead leader to be missed, and for a takeover.
  const Instant tick =
      context_.clock.instant_of(context_.layout.tick_of(open.subscription.topic.epoch));
  open.subscription.within = std::clamp(tick - now, 0ns, tuning.patience * 2) + tuning.timeout * 2;
  open.subscription.senders_time = context_.clock.time() - leap_since(open);
  open.again_at = now + open.subscription.within + tuning.timeout;
  batcher_.send({fanout_cache}, encode(Item(open.subscription)));
}

// Going round a fan-out cache that is merely busy would only make more work, so the first is given
// a long time. While that one stays silent there is a cut, and waiting for others is no use.
void Subscriptions::avoid_if_silent(Open& open) {
  open.overdue_since = std::min(open.overdue_since, context_.now());
  const bool may_be_busy =
      avoided_.empty() && context_.now() - open.overdue_since < context_.tuning.patience;
  if (may_be_busy || open.sent_to == context_.self) return;
  avoided_.try_emplace(*open.sent_to, Avoided{++last_id_, context_.now()});
}

void Subscriptions::probe_avoided() {
  std::erase_if(avoided_, [&](const auto& entry) { return membership_.is_dead(entry.first); });
  for (auto& [fanout_cache, avoided] : avoided_) {
    if (context_.now() < avoided.probe_at) continue;
    avoided.probe_at = context_.now() + context_.tuning.timeout * 4;
    const Subscription probe{avoided.probe, {Epoch(1)}, {ownership::kNoPrimary}};
    batcher_.send({fanout_cache}, encode(Item(probe)));
  }
}

ServerId Subscriptions::fanout_cache_of_cell() const {
  const ServerId leader = ring_.leader_of(context_.home).value_or(context_.self);
  return avoided_.contains(leader) ? context_.self : leader;
}

// Leaders have enough to do.
ServerId Subscriptions::fanout_cache_of_slice(uint32_t slice) const {
  const Layout& layout = context_.layout;
  const uint32_t end = std::min((slice + 1) * cells_in_slice(layout), layout.cells());
  uint32_t avoided = 0;
  for (uint32_t back = 1; back <= layout.cells(); ++back) {
    const CellId cell((end + layout.cells() - back) % layout.cells());
    const auto members = layout.servers_in(cell);
    for (auto member = members.rbegin(); member != members.rend(); ++member) {
      if (*member == ring_.leader_of(cell) || membership_.is_dead(*member)) continue;
      if (!avoided_.contains(*member)) return *member;
      if (++avoided == kMostAvoided) return context_.self;
    }
  }
  return context_.self;
}

}  // namespace tenure::pod
