#pragma once

#include "pod/map/map_log.h"

namespace tenure::pod {

// Finds out whether this process's map is the newest, by a pre-vote among the map replicas. That
// only reads, and so disturbs no change. All who wait when one begins share it.
class MapCheck {
 public:
  // Where a log that shows no newer map is left, though its files may lack their last writes.
  struct Traces {
    bool on_most_disks = false;
    // One that is no old copy: it has its witness, or more are left than may have been rolled back.
    bool on_a_true_disk = false;
  };

  MapCheck(const Context& context, MapLog& log) : context_(context), log_(log) {}

  // Yields true only if no map newer than the present one had been decided by now. The caller
  // limits how many are waiting.
  void confirm(std::function<void(bool)> done);
  // As the last pre-vote found them.
  Traces traces() const { return traces_; }
  void beat();

 private:
  struct Waiter {
    uint64_t version;
    Instant since;
    std::function<void(bool)> done;
  };

  const Context& context_;
  MapLog& log_;
  std::vector<Waiter> next_;
  std::vector<Waiter> present_;  // They came before the pre-vote began.
  std::unique_ptr<consensus::PreVote> pre_vote_;
  consensus::InquiryGate gate_;
  Traces traces_;
};

}  // namespace tenure::pod
