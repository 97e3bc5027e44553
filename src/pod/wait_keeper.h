#pragma once

#include "pod/map/map_log.h"

namespace tenure::pod {

// Hands the heirs' waits on to the process's next run, or processes that keep restarting would see
// none through. No log can hold them, since heirs that wait write nothing. Only time that some run
// has watched counts, and no clock is compared.
class WaitKeeper {
 public:
  WaitKeeper(const Context& context, Observer& observer, std::map<GroupId, consensus::Waits>& waits,
             MapLog& map_log)
      : context_(context), observer_(observer), waits_(waits), map_log_(map_log) {}

  // What the last run's observer was last told.
  void recall(ByteView kept);
  void beat();

 private:
  const Context& context_;
  Observer& observer_;
  std::map<GroupId, consensus::Waits>& waits_;
  MapLog& map_log_;

  Instant keep_at_ = context_.now() + context_.tuning.timeout;
  Bytes told_;
};

}  // namespace tenure::pod
