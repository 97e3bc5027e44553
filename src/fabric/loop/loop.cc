#include "fabric/loop/loop.h"

#include <sys/eventfd.h>

#include "base/check.h"
#include "base/clock.h"

namespace tenure::fabric {
namespace {

// How often a loop asks the kernel about its descriptors while it spins, and while it has work.
constexpr Duration kKernelPeriod = 10us;
constexpr Duration kBusyKernelPeriod = 100us;
// Going to sleep costs more than waiting this long awake.
constexpr Duration kNotWorthSleeping = 3us;
// A turn of the spin that took this long was interrupted by another program.
constexpr Duration kPreempted = 500us;
constexpr Duration kLongestSleep = 1h;

}  // namespace

Loop::Loop(Poller poller, Descriptor doorbell, bool may_spin, Counter& sleeps)
    : poller_(std::move(poller)),
      doorbell_(std::move(doorbell)),
      sleeps_(sleeps),
      policy_(may_spin) {
  TENURE_CHECK(doorbell_watch_.start(doorbell_.get(), Poller::Interest::kDoorbell));
}

void Loop::Timer::set(Instant due) {
  cancel();
  place_ = loop_.timers_.emplace(due, this);
}

void Loop::Timer::cancel() {
  if (const auto place = std::exchange(place_, std::nullopt)) loop_.timers_.erase(*place);
}

void Loop::Polled::leave_loop() {
  // It may be in the middle of being polled, so the list must keep its shape.
  std::ranges::replace(loop_.polled_, this, static_cast<Polled*>(nullptr));
}

void Loop::wait(Instant until) {
  const Instant start = clock_now();
  if (!timers_.empty()) until = std::min(until, timers_.begin()->first);

  if (!spin(start, until)) {
    sleep(until);
    policy_.on_work(kernel_asked_at_ - start);
  }

  while (!timers_.empty() && timers_.begin()->first <= clock_now()) {
    Timer& timer = *timers_.begin()->second;
    timer.cancel();
    timer.action_();
  }
}

void Loop::wake() {
  woken_ = true;
  if (asleep_.exchange(false)) eventfd_write(doorbell_.get(), 1);
}

bool Loop::peek(Instant now) {
  if (policy_.window(now) == Duration::zero()) return false;
  poll_rings();
  return true;
}

bool Loop::poll_rings() {
  bool worked = false;
  for (size_t i = 0; i < polled_.size(); ++i) worked |= polled_[i] && polled_[i]->poll();
  return worked;
}

bool Loop::look(Instant now) {
  bool worked = woken_.load(std::memory_order_relaxed) && woken_.exchange(false);
  worked |= poll_rings();

  // A loop that is about to sleep will ask then. One that always has work must not put it off.
  const Duration unasked = now - kernel_asked_at_;
  const bool spinning = policy_.window(now) > Duration::zero();
  if (worked ? unasked >= kBusyKernelPeriod : spinning && unasked >= kKernelPeriod) {
    kernel_asked_at_ = now;
    worked |= poller_.poll(Duration::zero());
  }
  return worked;
}

// Returns false if it is time to sleep, or `until` has come.
bool Loop::spin(Instant start, Instant until) {
  Instant now = start;
  while (!look(now)) {
    const Duration window = policy_.window(now);
    const Duration near = std::max(kNotWorthSleeping, std::min(window, SpinPolicy::kShortest));
    if (now >= until || (now - start >= window && until - now > near)) return false;

    const Instant before = std::exchange(now, clock_now());
    if (now - before >= kPreempted) policy_.on_preempted(now);
  }
  return true;
}

void Loop::sleep(Instant until) {
  const Instant now = clock_now();
  Duration longest = until <= now ? Duration::zero() : std::min(until - now, kLongestSleep);
  if (longest == Duration::zero()) {
    if (now - kernel_asked_at_ < kBusyKernelPeriod) return;
  } else {
    std::erase_if(polled_, [](Polled* polled) { return !polled || polled->rest(); });
    asleep_ = true;
    if (woken_ || !polled_.empty()) longest = Duration::zero();
    sleeps_.add();
  }

  poller_.poll(longest);
  asleep_.store(false, std::memory_order_relaxed);
  kernel_asked_at_ = clock_now();
  woken_.exchange(false);
}

}  // namespace tenure::fabric
