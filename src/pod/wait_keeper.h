#pragma once

#include "pod/map/map_replica_watch.h"

namespace tenure::pod {

// Hands what a process has waited for on to its next run, or processes that keep restarting would
// see no wait through. Only time that some run has watched counts, and no clock is compared.
class WaitKeeper {
 public:
  WaitKeeper(const Context& context, const Memories& memories, Observer& observer,
             std::map<GroupId, consensus::Waits>& waits, MapLog& map_log,
             MapReplicaWatch& map_replica_watch)
      : context_(context),
        memories_(memories),
        observer_(observer),
        waits_(waits),
        map_log_(map_log),
        map_replica_watch_(map_replica_watch) {}

  // What the last run's observer was last told.
  void recall(ByteView kept);
  // `cells`: those whose memories this process uses.
  void keep(std::span<const CellId> cells);
  bool is_due() const { return context_.now() >= keep_at_; }

 private:
  using Lengths = std::map<ServerId, Duration>;

  Lengths ailing_in(std::span<const CellId> cells);
  void forgive(ServerId memory);

  const Context& context_;
  const Memories& memories_;
  Observer& observer_;
  std::map<GroupId, consensus::Waits>& waits_;
  MapLog& map_log_;
  MapReplicaWatch& map_replica_watch_;

  const Instant began_ = context_.now();
  Instant keep_at_ = began_ + context_.tuning.timeout;
  Lengths ailed_before_;  // In earlier runs, of memories that this one has not seen well.
  Bytes told_;
};

}  // namespace tenure::pod
