#pragma once

#include "pod/map/map_log.h"

namespace tenure::pod {

// Finds out whether this process's map is the newest, by a pre-vote among the map replicas. That
// only reads, and so disturbs no change. All who wait when one begins share it.
class MapCheck {
 public:
  enum class Outcome {
    kNewest,    // No newer map had been decided by the time of the call.
    kOutdated,  // Some memory has a record of a newer one.
    kUnknown,   // None has, but the log has no quorum.
  };

  MapCheck(const Context& context, MapLog& log) : context_(context), log_(log) {}

  // Judges the present map. The caller limits how many are waiting.
  void confirm(std::function<void(Outcome)> done);
  void beat();

 private:
  struct Waiter {
    uint64_t version;
    Instant since;
    std::function<void(Outcome)> done;
  };

  const Context& context_;
  MapLog& log_;
  std::vector<Waiter> next_;
  std::vector<Waiter> present_;  // They came before the pre-vote began.
  std::unique_ptr<consensus::PreVote> pre_vote_;
  consensus::InquiryGate gate_;
};

}  // namespace tenure::pod
