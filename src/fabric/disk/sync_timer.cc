#include "fabric/disk/sync_timer.h"

#include <algorithm>
#include <thread>

#include "base/clock.h"

namespace tenure::disk {
namespace {

constexpr Duration kHungAfter = 3s;
constexpr Duration kForgottenAfter = 1min;
// How soon a sync notices that the fault has been undone.
constexpr Duration kDelayStep = 20ms;

}  // namespace

Result<> SyncTimer::run(const std::function<Result<>()>& sync) {
  const Instant began = clock_now();
  {
    const std::lock_guard lock(mutex_);
    began_ = began;
  }
  for (Duration left; delay_ && (left = began + delay_() - clock_now()) > 0ns;) {
    std::this_thread::sleep_for(std::min(left, kDelayStep));
  }
  Result<> result = sync();

  const std::lock_guard lock(mutex_);
  began_ = kNever;
  ended_ = clock_now();
  std::shift_left(last_.begin(), last_.end(), 1);
  last_.back() = ended_ - began;
  return result;
}

Duration SyncTimer::usual(Instant now) const {
  const std::lock_guard lock(mutex_);
  if (began_ < now - kHungAfter) return now - began_;
  return now - ended_ < kForgottenAfter ? std::ranges::min(last_) : 0ns;
}

Duration SyncTimer::latest(Instant now) const {
  const std::lock_guard lock(mutex_);
  return std::max(now - std::min(began_, now), now < ended_ + last_.back() ? last_.back() : 0ns);
}

}  // namespace tenure::disk
