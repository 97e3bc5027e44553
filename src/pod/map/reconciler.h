#pragma once

#include "pod/asking/splitter.h"
#include "pod/calls.h"
#include "pod/core/membership.h"
#include "pod/map/map_replica_watch.h"
#include "pod/map/roll_caller.h"

namespace tenure::pod {

// Runs changes of the pod. Any process begins one by deciding a map that says what is wanted. The
// rest follows from that map and from the pod's status, and is seen to by the first cell
// leader that is alive. So a change finishes whatever becomes of whoever began it. That
// one also looks after the map's own memories.
class Reconciler {
 public:
  Reconciler(const Context& context, const Membership& membership, CallIds& call_ids,
             const Ring& ring, Splitter& splitter, MapLog& log, RollCaller& roll_caller)
      : context_(context),
        membership_(membership),
        call_ids_(call_ids),
        ring_(ring),
        splitter_(splitter),
        log_(log),
        roll_caller_(roll_caller) {}

  Accepted change(ChangeCall call, std::function<void(Changed)> done);
  void beat(bool leads_cell);
  const std::optional<MapStatus>& map_status() const { return map_replica_watch_.status(); }

 private:
  struct PendingChange {
    ChangeCall call;
    std::function<void(Changed)> done;
    Instant judge_by;
  };

  void look_at(const PendingChange& pending);
  void begin(const PendingChange& pending, PodStatus status);
  bool is_in_charge() const;
  void carry_on_with(PodStatus status, std::vector<ServerId> lost_spares);

  const Context& context_;
  const Membership& membership_;
  CallIds& call_ids_;
  const Ring& ring_;
  Splitter& splitter_;
  MapLog& log_;
  RollCaller& roll_caller_;
  std::vector<PendingChange> to_look_at_;
  size_t looking_ = 0;  // Those, and the ones whose status has been asked for.
  bool busy_ = false;
  Instant look_after_ = kLongAgo;
  MapReplicaWatch map_replica_watch_{context_, log_};
};

}  // namespace tenure::pod
