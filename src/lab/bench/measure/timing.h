// Settle time and failover time, as scenarios/README.md defines them.
#pragma once

#include "lab/bench/faults/fault_log.h"
#include "lab/bench/measure/meter.h"

namespace tenure::bench {

// How long something took. What never finished is given the time until the run ended.
struct Elapsed {
  Duration time{};
  bool finished = true;
};

struct EpochTiming {
  Epoch epoch;
  std::optional<Elapsed> settle;  // Empty: every shard was left out.
  bool missed = false;
  uint32_t shards_left_out = 0;
  uint32_t shards_received = 0;
  uint32_t shards_failed_over = 0;
  uint32_t shards_without_primary = 0;
  Instant last_received = kLongAgo;
};

// A view of a run at the moment `end`. What it is given must not change while it lives.
class Timing {
 public:
  Timing(const Geometry& geometry, std::span<const GroupTally> tallies, const FaultLog& faults,
         Instant end);

  EpochTiming of(Epoch epoch) const;
  // By the library's table, if there is one. Empty for a fault that takes no process down.
  std::optional<Elapsed> failover(const Strike& strike) const;
  // The same for a plain watch.
  std::optional<Elapsed> failover_by_watch(const Strike& strike) const;
  // Until every new primary has its own list. Empty unless the servers watch.
  std::optional<Elapsed> failover_at_servers(const Strike& strike) const;
  // For a client that ignores Failover.
  std::optional<Elapsed> failover_at_tick(const Strike& strike) const;
  // Whether clients have every epoch up to this one, of every group that is not left out now.
  bool received_through(Epoch epoch) const;
  // By the plain watch, the table and the servers' own watches alike.
  bool all_primaries_live() const;

 private:
  Intervals in_any_group(Intervals GroupTally::*which) const;
  std::optional<Elapsed> until_served(const Intervals& stranded, const Strike& strike) const;
  const GroupTally::Receipt* received(uint32_t group, Epoch epoch) const;

  const Geometry& geometry_;
  std::span<const GroupTally> tallies_;
  Instant end_;
  std::vector<Intervals> left_out_;  // By group.
  Intervals stranded_;               // In any group that was not left out.
  Intervals stranded_at_tick_;
  Intervals stranded_in_table_;
  Intervals stranded_at_servers_;
};

}  // namespace tenure::bench
