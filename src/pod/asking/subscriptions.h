#pragma once

#include "pod/asking/cut_checks.h"
#include "pod/core/membership.h"
#include "pod/delivery/batcher.h"
#include "pod/liveness/ring.h"

namespace tenure::pod {

inline Duration linger(const Context& context) {
  return context.pace.linger(context.layout.shape().epoch);
}

// Tells fan-out caches what this process needs of them. A line's subscription is sent again when
// its needs grow, after each delivery, when its cache changes, and when no delivery comes in time.
//
// A message is most likely to be lost on a new connection. So a cache that has not been heard of
// lately is asked for a receipt, and the subscription is repeated after a beat without one.
//
// The cells fall into slices of a dozen groups at most, but no more slices than there are cells in
// each. Any process can act as any cache, so if two choose differently it costs only work. A cell's
// cache is its leader, and a slice's is its last live process that is not a leader. One that is
// alive but does not answer is avoided until it does. The last resort is this process itself.
// One that has just outlived a verdict does not take its slice back, since its machine may be sick.
class Subscriptions {
 public:
  Subscriptions(const Context& context, const Membership& membership, Batcher& batcher,
                Prober& prober, const Ring& ring)
      : context_(context),
        membership_(membership),
        batcher_(batcher),
        ring_(ring),
        cuts_(context, membership, prober) {}

  // With the caches of the groups' slices, or else with that of this process's cell.
  void add(const Channel& channel, bool by_slice, Topic topic, const GroupSet& groups,
           const std::vector<NewRun>& runs);
  void remove(const Channel& channel, bool by_slice, Topic topic, const GroupSet& groups);

  // The way by which this process hears of the group, from the caches to that leader. Empty if it
  // is itself the last of them.
  std::optional<Hops> hops_to(ServerId leader, GroupId group) const;
  bool avoids_any() const { return !avoided_.empty(); }

  void note_delivery(ServerId from, const Line& line);
  void note_receipt(ServerId from, const Line& line);
  // Returns when to call again.
  Instant advance();

 private:
  struct Open {
    Needs needs;
    std::map<Topic, std::vector<NewRun>> runs;  // For those of the needs that have any.
    std::optional<ServerId> sent_to;
    uint32_t incarnation = 0;  // Of that process.
    Instant again_at = kLongAgo;
    Instant overdue_since = kNever;  // At that fan-out cache.
    Instant receipt_due = kNever;
    Duration wait_for_receipt{};  // It doubles, so that a busy cache is not given more to do.
  };
  struct Contact {
    uint32_t incarnation = 0;
    Instant heard_at;
  };

  void send_if_due(const Line& line, Open& open);
  void send(const Line& line, Open& open);
  bool is_in_touch(ServerId fanout_cache) const;
  void avoid_if_silent(Open& open);
  void avoid_if_cut_off(ServerId fanout_cache);
  void probe_avoided();
  ServerId fanout_cache_of_cell() const;
  ServerId fanout_cache_of_slice(uint32_t slice) const;

  const Context& context_;
  const Membership& membership_;
  Batcher& batcher_;
  const Ring& ring_;
  CutChecks cuts_;
  std::map<Line, Open> lines_;           // Each has needs.
  std::map<ServerId, Instant> avoided_;  // With when to probe each.
  std::map<ServerId, Instant> delivered_at_;
  std::map<ServerId, Contact> contacts_;  // By their last receipts or deliveries.
};

}  // namespace tenure::pod
