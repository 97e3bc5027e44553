#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <vector>

#include "base/descriptor.h"
#include "base/poller.h"
#include "fabric/gauges/counter.h"
#include "fabric/loop/spin_policy.h"

namespace tenure::fabric {

// Waits for descriptors, rings, timers and other threads, all at once. One thread owns it.
//
// It holds no callback of its own. Whatever it calls is a Timer, a Polled or a Poller::Watch, which
// its owner holds and which leaves the loop when it is destroyed. So no callback outlives its
// owner.
class Loop {
 public:
  class Timer;
  using Timers = std::multimap<Instant, Timer*>;

  class Timer {
   public:
    // The action may set and destroy any other timer, and set this one.
    Timer(Loop& loop, std::function<void()> action) : loop_(loop), action_(std::move(action)) {}
    Timer(const Timer&) = delete;
    Timer& operator=(const Timer&) = delete;
    ~Timer() { cancel(); }

    bool is_set() const { return place_.has_value(); }
    // Replaces any earlier time.
    void set(Instant due);
    void cancel();

   private:
    friend Loop;

    Loop& loop_;
    const std::function<void()> action_;
    std::optional<Timers::iterator> place_;
  };

  // What can have work without the kernel knowing: a ring.
  class Polled {
   public:
    Polled(const Polled&) = delete;
    Polled& operator=(const Polled&) = delete;

    // Does what work there is, and says if there was any.
    virtual bool poll() = 0;
    // Arranges for a descriptor to announce further work. False if some came meanwhile.
    virtual bool rest() = 0;

   protected:
    explicit Polled(Loop& loop) : loop_(loop) {}
    ~Polled() { leave_loop(); }

    // It is polled from now until it rests, or leaves.
    void join_loop() { loop_.polled_.push_back(this); }
    void leave_loop();

   private:
    Loop& loop_;
  };

  // `doorbell` is an eventfd.
  Loop(Poller poller, Descriptor doorbell, bool may_spin, Counter& sleeps);

  Poller& poller() { return poller_; }

  // Returns once something has happened, and by `until` in any case.
  void wait(Instant until);
  // For work that is a moment away: polls the rings once. False if this is no time to spin.
  bool peek(Instant now);
  // Ends this wait or the next. From any thread, and safe in a signal handler.
  void wake();

 private:
  bool poll_rings();
  bool look(Instant now);
  bool spin(Instant start, Instant until);
  void sleep(Instant until);

  Poller poller_;
  Descriptor doorbell_;
  Poller::Watch doorbell_watch_{poller_, [] {}};
  Counter& sleeps_;
  SpinPolicy policy_;
  std::vector<Polled*> polled_;
  Timers timers_;
  Instant kernel_asked_at_ = kLongAgo;

  alignas(64) std::atomic<bool> woken_ = false;
  std::atomic<bool> asleep_ = false;
};

}  // namespace tenure::fabric
