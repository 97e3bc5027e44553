#pragma once

#include "lab/sim/bounds.h"
#include "lab/sim/clients.h"
#include "lab/sim/exemptions.h"

namespace tenure::sim {

// The worst of a run, as this folder's README.md defines them.
struct Figures {
  Duration failover{};
  Duration settle{};
  uint64_t needless_failovers = 0;

  void add(const Figures& other);
};

// A client that watches the whole pod and times what it is told, against the faults as they really
// are. It notices every fault by itself, whoever deals it.
//
// Unlike a real client it leaves a server at the moment that a fault picks it. So the figures are
// the pod's, without the time that a client library takes to find another.
class Stopwatch {
 public:
  // Every group must have settled an epoch.
  Stopwatch(Pod& pod, const Auditor& auditor, Clients& clients);

  // Since the start, or the last call. Whatever is still awaited counts up to now.
  Figures take_figures();
  // These are the usual bounds at first. With none it only measures.
  void hold_to(std::optional<Bounds> bounds) { bounds_ = bounds; }
  std::optional<Bounds> bounds() const { return bounds_; }
  // No wait is timed before then.
  void allow_delays_until(Instant when) { timed_from_ = when; }
  // Nor is any failover needless.
  void look_away_until(Instant when) { timed_from_ = away_until_ = when; }
  // From now on this much of every wait is not counted.
  void discount(Duration excused) { discount_ = excused; }

 private:
  struct Known {
    ownership::Value value;
    Epoch epoch;
  };
  struct Group {
    Epoch reached;
    std::vector<ownership::Value> settled;  // By index, in that epoch.
    std::vector<Known> in_force;
    // Since when some shard has lacked a live primary that it could have had.
    std::optional<Instant> orphaned;
  };

  void look_around();
  void review_faults();
  void open_watch();
  void take(const pod::Settled& settled);
  void take(const pod::Failover& failover);
  // Returns when the value's primary went down, if it is down.
  std::optional<Instant> put_in_force(GroupId group, uint32_t index, Known news, bool is_failover);
  bool may_go_home(ownership::Value from, ownership::Value to) const;
  bool is_owed_for_restart(GroupId group, ServerId server) const;
  void review_orphans(GroupId group, Instant since);
  ownership::Candidates::List listed_for(uint32_t shard) const;
  bool has_orphans(GroupId group) const;
  void time_waits(GroupId group);

  Pod& pod_;
  Harness& harness_;
  const Auditor& auditor_;
  Clients& clients_;
  Exemptions exemptions_;
  std::optional<Bounds> bounds_;
  Instant timed_from_;
  Instant away_until_{};
  Duration discount_{};
  Figures figures_;
  std::vector<Group> groups_;
  bool review_due_ = false;

  Process* via_ = nullptr;
  uint64_t via_life_ = 0;
  std::optional<pod::CallId> stream_;
  uint64_t streams_opened_ = 0;
};

}  // namespace tenure::sim
