#pragma once

#include <array>
#include <functional>
#include <mutex>

#include "base/result.h"
#include "base/time.h"

namespace tenure::disk {

// Times the syncs of one memory. Only one runs at once.
class SyncTimer {
 public:
  // The least that a sync takes, for the fault `slow-disk`. It is asked again while one waits.
  using Delay = std::function<Duration()>;

  explicit SyncTimer(Delay delay = {}) : delay_(std::move(delay)) {}

  Result<> run(const std::function<Result<>()>& sync);
  // The shortest of the last few, since every disk has a slow one now and then; or how long the
  // present one has hung. 0 if there have been too few of late. Any thread may ask.
  Duration usual(Instant now) const;
  // The longer of the present one so far and the last, which counts for as long again as it took.
  // So it shows at once that a disk has turned slow, and soon forgets a single slow sync.
  Duration latest(Instant now) const;

 private:
  const Delay delay_;
  mutable std::mutex mutex_;  // Never held while the disk is waited for.
  std::array<Duration, 4> last_{};
  Instant began_ = kNever;
  Instant ended_ = kLongAgo;
};

}  // namespace tenure::disk
