#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>
#include <vector>

#include "base/descriptor.h"
#include "base/poller.h"

namespace tenure::client {

// A client's one thread, with its own poller. So no client waits for another's sockets, as those
// of one program do under gRPC's library (journal/client-transport.md).
class Loop {
 public:
  // Its action runs in a later turn, after what has arrived by then. It may destroy the timer.
  class Timer {
   public:
    Timer(Loop& loop, std::function<void()> action) : loop_(loop), action_(std::move(action)) {}
    Timer(const Timer&) = delete;
    Timer& operator=(const Timer&) = delete;
    ~Timer() { set(kNever); }

    void set(Instant due);
    void set_soon() {
      if (!key_ || key_->first != kLongAgo) set(kLongAgo);
    }

   private:
    friend Loop;
    using Key = std::pair<Instant, uint64_t>;

    Loop& loop_;
    const std::function<void()> action_;
    std::optional<Key> key_;
  };

  // Takes tasks from any thread, which may outlive the loop.
  class Inbox {
   public:
    explicit Inbox(Descriptor doorbell) : doorbell_(std::move(doorbell)) {}
    void post(std::function<void()> task);

   private:
    friend Loop;
    const Descriptor doorbell_;
    std::mutex mutex_;
    std::vector<std::function<void()>> tasks_;
  };

  static Result<std::unique_ptr<Loop>> open();

  // `poll` runs after each turn. It returns when it is next due, if nothing happens first.
  Result<> start(std::function<Instant()> poll);
  // Runs `last`, polls no more, and returns when every task has run.
  void stop(const std::function<void()>& last);
  // In place of those two: the calling thread is the loop's, until the condition holds.
  void run_until(const std::function<bool()>& condition);

  // From any thread. Tasks run in order.
  void post(std::function<void()> task) { inbox_->post(std::move(task)); }
  std::shared_ptr<Inbox> inbox() const { return inbox_; }
  bool is_current() const { return std::this_thread::get_id() == thread_id_; }

  Poller& poller() { return poller_; }
  // True once in each turn. Checking a server's certificate takes milliseconds, and a client that
  // has lost every server needs its first connection long before the last
  // (journal/switching-releases.md).
  bool admit_handshake() { return !std::exchange(has_had_handshake_, true); }

 private:
  Loop(Poller poller, Descriptor doorbell);
  void take_turn(Instant due);
  // Both return whether there were any.
  bool run_posted();
  bool run_timers(Instant now);

  Poller poller_;
  const std::shared_ptr<Inbox> inbox_;
  Poller::Watch doorbell_{poller_, [this] { run_posted(); }};
  std::map<Timer::Key, Timer*> timers_;
  uint64_t timers_set_ = 0;
  bool has_had_handshake_ = false;  // In this turn.
  bool is_stopped_ = false;
  std::thread thread_;
  std::thread::id thread_id_;
};

}  // namespace tenure::client
