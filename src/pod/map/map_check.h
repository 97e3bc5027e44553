#pragma once

#include "pod/map/map_log.h"

namespace tenure::pod {

// Finds out whether this process's map is the newest, by a pre-vote among the map replicas. That
// only reads, and so disturbs no change. All who wait when one begins share it.
class MapCheck {
 public:
  MapCheck(const Context& context, MapLog& log) : context_(context), log_(log) {}

  // Yields true only if no map newer than the present one had been decided by now. The caller
  // limits how many are waiting.
  void confirm(std::function<void(bool)> done);
  // As the last pre-vote found it, if most members had their files, though these may lack their
  // last writes. Otherwise a version above all.
  uint64_t newest_in_files() const { return newest_in_files_; }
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
  uint64_t newest_in_files_ = UINT64_MAX;
};

}  // namespace tenure::pod
