#pragma once

#include "pod/asking/splitter.h"
#include "pod/calls.h"
#include "pod/change_calls.h"
#include "pod/core/membership.h"
#include "pod/map/map_replica_watch.h"
#include "pod/map/roll_call.h"
#include "pod/map/stand_in.h"
#include "pod/status.h"

namespace tenure::pod {

// Runs changes of the pod. Any process begins one by deciding a map that says what is wanted. The
// rest follows from that map and from the pod's status, and is seen to by the first cell
// leader that is alive. So a change finishes whatever becomes of whoever began it. That
// one also looks after the map's own memories.
class Reconciler {
 public:
  Reconciler(const Context& context, const Membership& membership, CallIds& call_ids,
             const Ring& ring, Splitter& splitter, MapLog& log, Batcher& batcher)
      : context_(context),
        membership_(membership),
        call_ids_(call_ids),
        ring_(ring),
        splitter_(splitter),
        log_(log),
        batcher_(batcher),
        stand_in_(context, membership, ring, batcher) {}

  Accepted change(CallId id, ChangeCall call, std::function<void(Changed)> done);
  void cancel(CallId id);
  void take(ServerId from, const DaemonHearing& hearing);
  void beat(bool leads_cell, const memory::HostInfo& own_memory);
  void note_blindness(bool is_blind) { map_replica_watch_.note_blindness(is_blind); }
  std::optional<MapStatus> map_status() const;  // Empty unless this process is the reconciler.
  StandIn& stand_in() { return stand_in_; }

 private:
  struct PendingChange {
    CallId id;
    ChangeCall call;
    std::function<void(Changed)> done;
    Instant judge_by;    // Until then, a harm that may pass by itself is no reason to refuse.
    Instant arrived_at;  // By the monotonic clock, as the call's deadline is.
    Instant give_up_at;  // It waits no longer for answers, whatever its deadline.
    bool is_cancelled = false;
    PodStatus status;                      // By which it is judged, if it needs one.
    std::vector<ServerId> out_of_service;  // As that status was asked, or as the next will be.
    RollCall roll_call;
    bool has_looked = false;
    bool has_called_roll = false;
    // It was last judged without the answer of a process or a memory that seems to be up.
    bool lacks_answers = false;
    Instant look_after = kLongAgo;
    // Why it was last refused, if not for its own sake.
    enum class Hitch { kNone, kOvertaken, kTooSoon, kStaleStatus } hitch{};
    uint64_t judged_on = 0;
    bool is_out_of_sets = false;     // The server that is replaced is, and can join none.
    bool owes_machine = false;       // The map that was proposed has left it its old one.
    bool has_checked_lists = false;  // No group has objected to its lists.
    bool has_set_lists = false;      // Every group has decided those of the change.
    bool has_begun = false;          // So it can no longer be said that nothing has changed.
  };
  using Pending = std::shared_ptr<PendingChange>;

  // In reconciler_calls.cc.
  void look_at_pending();
  void look_at(const Pending& pending);
  void await_daemons(PendingChange& pending, const PodStatus& status);
  bool awaits_better_status(PendingChange& pending) const;
  void begin(const Pending& pending);
  bool may_wait(const PendingChange& pending, Instant until) const;
  bool has_share_left(const PendingChange& pending, int parts) const;
  bool is_abandoned(const PendingChange& pending) const;
  Result<PodMap> judge(PendingChange& pending, const Layout& newest,
                       consensus::Health map_log) const;
  void conclude(const Pending& pending, Changed changed);
  Result<PodMap> judge_lists(PendingChange& pending, const Layout& newest) const;
  void finish(const Pending& pending, Changed changed);

  // In reconciler_rulings.cc.
  bool is_worth_repeating(const Ruling& ruling, const PendingChange& pending) const;
  void set_lists(const Pending& pending, Changed stamped);
  void answer_overtaken(const Pending& pending, std::string reason);
  void await_growth(const Pending& pending, Changed decided);
  Absences absences_of(const PendingChange& pending) const;
  void evict(const Pending& pending, Changed decided);
  void confirm_drain(const Pending& pending, uint64_t map_version, std::vector<ServerId> servers);

  void announce_machine();
  void announce_generation();
  bool is_time_to_spread();
  bool is_in_charge() const;
  void carry_on_with(PodStatus status, std::vector<ServerId> lost_spares, bool spreads,
                     bool is_in_charge);
  void retire(std::vector<ServerId> servers, uint64_t map_version);
  void rest();

  const Context& context_;
  const Membership& membership_;
  CallIds& call_ids_;
  const Ring& ring_;
  Splitter& splitter_;
  MapLog& log_;
  Batcher& batcher_;
  StandIn stand_in_;
  bool is_first_ = false;
  std::map<CallId, Pending> pending_;
  std::vector<Pending> to_look_at_;
  const Instant started_at_ = context_.now();
  const std::string address_ = context_.layout.map().servers[context_.self.value].address;
  Instant announce_after_ = kLongAgo;
  Instant announce_generation_after_ = kLongAgo;
  bool busy_ = false;
  Duration rest_{};  // Between the present look and the next.
  Instant look_after_ = kLongAgo;
  Instant spread_after_ = kLongAgo;
  MapReplicaWatch map_replica_watch_{context_, log_};
};

}  // namespace tenure::pod
