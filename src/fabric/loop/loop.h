#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <vector>

#include "base/descriptor.h"
#include "fabric/gauges/counter.h"
#include "fabric/loop/poller.h"
#include "fabric/loop/spin_policy.h"

namespace tenure::fabric {

// Waits for descriptors, rings, timers and other threads, all at once. One thread owns it.
class Loop : private Poller::Watcher {
 public:
  // What can have work without the kernel knowing: a ring.
  class Polled {
   public:
    // Does what work there is, and says if there was any.
    virtual bool poll() = 0;
    // Arranges for a descriptor to announce further work. False if some came meanwhile.
    virtual bool rest() = 0;

   protected:
    ~Polled() = default;
  };

  // `bell` is an eventfd.
  Loop(Poller poller, Descriptor bell, bool may_spin, Counter& sleeps);

  Poller& poller() { return poller_; }

  // From now until it rests, or is forgotten.
  void start_polling(Polled& polled) { polled_.push_back(&polled); }
  void forget(Polled& polled);

  // What the action refers to must last for as long as wait() is called.
  void at(Instant due, std::function<void()> action) { timers_.emplace(due, std::move(action)); }

  // Returns once something has happened, and by `until` in any case.
  void wait(Instant until);
  // For work that is a moment away: polls the rings once. False if this is no time to spin.
  bool peek(Instant now);
  // Ends this wait or the next. From any thread, and safe in a signal handler.
  void wake();

 private:
  void on_ready(int) override {}
  bool poll_rings();
  bool look(Instant now);
  bool spin(Instant start, Instant until);
  void sleep(Instant until);

  Poller poller_;
  Descriptor bell_;
  Counter& sleeps_;
  SpinPolicy policy_;
  std::vector<Polled*> polled_;
  std::multimap<Instant, std::function<void()>> timers_;
  Instant kernel_asked_at_ = kLongAgo;

  alignas(64) std::atomic<bool> woken_ = false;
  std::atomic<bool> asleep_ = false;
};

}  // namespace tenure::fabric
