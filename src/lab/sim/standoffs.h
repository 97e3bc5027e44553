#pragma once

#include <map>

#include "lab/sim/auditor.h"
#include "lab/sim/pod.h"

namespace tenure::sim {

// Deals a pileup's faults that mislead: a process answers probes and gets nothing decided, or a
// judge sees only a part of the pod.
class Standoffs {
 public:
  Standoffs(Pod& pod, const Auditor& auditor)
      : pod_(pod), harness_(pod.harness), auditor_(auditor) {}

  void deal(Burden burden);

  bool is_looping(ServerId process) const { return loops_.contains(process); }
  // Each death in a crash loop rightly costs a ballot, and its victim's tokens.
  bool has_just_looped() const;
  // What a slow network adds to one.
  Duration round_trip() const { return round_trip_; }

 private:
  using Servers = std::vector<ServerId>;

  struct Loop {
    Duration lives;  // After it has taken a ballot, unless its takeover ends sooner.
    Duration rests;
  };

  void begin_crash_loop();
  void on_event(ServerId process, Event event);
  void fail_rescuer();
  void cut_rack_for_a_while();
  Servers cell_of(GroupId group) const;
  // Any process, if the group has none.
  ServerId leader_of(GroupId group) const;
  Wire::CutId cut_around(const Servers& servers, Cut cut);
  std::vector<ownership::Value> values() const;

  Pod& pod_;
  Harness& harness_;
  const Auditor& auditor_;
  std::map<ServerId, Loop> loops_;
  Instant looped_at_ = kLongAgo;
  Duration round_trip_{};
};

}  // namespace tenure::sim
