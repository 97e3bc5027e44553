#pragma once

#include "pod/asking/splitter.h"
#include "pod/map/map_check.h"

namespace tenure::pod {

// A group's own memories cannot tell whether it still lies there, nor how far the pod's epochs had
// come. So the process that is asked for a recovery first finds that out, and passes it on.
class RecoveryGate {
 public:
  RecoveryGate(const Context& context, CallIds& call_ids, Splitter& splitter, MapCheck& map_check,
               const MapCache& map_cache)
      : context_(context),
        call_ids_(call_ids),
        splitter_(splitter),
        map_check_(map_check),
        map_cache_(map_cache) {}

  Accepted recover(CallId id, RecoverCall call, std::function<void(Recovery)> done);
  void cancel(CallId id) { waiting_.erase(id); }
  void advance();

 private:
  struct Waiting {
    RecoverCall call;
    std::function<void(Recovery)> done;
    Instant since;
    Instant ask_at = kLongAgo;  // For the status of the groups. Never, while that is on its way.
    bool has_heard_groups = false;
  };

  struct CheckedMap {
    uint64_t version = 0;
    MapCheck::Outcome outcome{};
    Instant began;
    Instant is_recent_until;  // On the monotonic clock, which runs during a pause.
  };

  // Why the map may be an old one, or "" if it is not. Nothing until a check has ended.
  std::optional<std::string> doubt_about_map(const Waiting& waiting);
  void check_map();
  void ask_groups(CallId id, Waiting& waiting);
  WallTime earliest_arrival();
  void note_step();

  const Context& context_;
  CallIds& call_ids_;
  Splitter& splitter_;
  MapCheck& map_check_;
  const MapCache& map_cache_;
  bool is_checking_map_ = false;
  std::optional<CheckedMap> checked_map_;
  std::map<CallId, Waiting> waiting_;
  // An operator asks about one group after another, and each need not wait again for the silent.
  Epoch shown_;
  Instant shown_until_ = kLongAgo;
  // Each group's last preview. The process that read the disks may die.
  std::map<GroupId, Bytes> previews_;
  Instant stepped_at_ = context_.clock.monotonic();
  Instant frozen_at_;  // Both are on the monotonic clock.
  Instant thawing_until_ = kLongAgo;
};

}  // namespace tenure::pod
