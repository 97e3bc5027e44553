#pragma once

#include "pod/core/membership.h"
#include "pod/delivery/batcher.h"
#include "pod/liveness/ring.h"

namespace tenure::pod {

// The cells of a large pod fall into slices, about as many as there are cells in each.
uint32_t slices_in(const Layout& layout);
uint32_t slice_of(const Layout& layout, CellId cell);

// Gets subscriptions filled. Each goes to a fan-out cache, and goes again, for the groups that are
// left, after every delivery, when the fan-out cache changes, or when no delivery has come in time.
//
// Any process can act as any cache, so if two choose differently it costs only work. A cell's cache
// is its leader, and a slice's is its last live process that is not a leader. One that is alive but
// does not answer is avoided until it does. The last resort is this process itself.
class Subscriptions {
 public:
  // It is given each group's epoch once, and a failover perhaps twice. It may place and extend
  // subscriptions, but not withdraw any.
  using OnDelivery = std::function<void(Delivery&)>;

  Subscriptions(const Context& context, const Membership& membership, Batcher& batcher,
                const Ring& ring);

  // With the fan-out cache of this slice, or else with that of this process's cell. The
  // subscription starts with no groups, costs nothing while it has none, and stands until it is
  // withdrawn.
  SubscriptionId place(std::optional<uint32_t> slice, Topic topic, std::vector<int32_t> primaries,
                       OnDelivery on_delivery);
  void extend(SubscriptionId id, const GroupSet& groups);
  void withdraw(SubscriptionId id);
  // The groups that are still to come.
  GroupSet awaited(SubscriptionId id) const;

  void on_delivery(Delivery delivery);
  // Returns when to call again.
  Instant advance();

 private:
  struct Open {
    Subscription subscription;
    std::optional<uint32_t> slice;
    OnDelivery on_delivery;
    Duration first_offset{};  // Of the clock, when it was placed.
    std::optional<ServerId> sent_to;
    Instant again_at = kLongAgo;
    Instant overdue_since = kNever;  // At that fan-out cache.
  };
  struct Avoided {
    SubscriptionId probe;  // A subscription for nothing, which is filled at once.
    Instant probe_at;
  };
  using Table = std::map<SubscriptionId, Open>;

  void send_if_due(Open& open);
  void avoid_if_silent(Open& open);
  void probe_avoided();
  Duration leap_since(const Open& open) const;
  void keep_only(const GroupSet& groups, Delivery& delivery) const;
  ServerId fanout_cache_of_cell() const;
  ServerId fanout_cache_of_slice(uint32_t slice) const;

  const Context& context_;
  const Membership& membership_;
  Batcher& batcher_;
  const Ring& ring_;
  SubscriptionId last_id_;
  Table waiting_;  // Those that have groups.
  Table filled_;
  std::map<ServerId, Avoided> avoided_;
};

}  // namespace tenure::pod
