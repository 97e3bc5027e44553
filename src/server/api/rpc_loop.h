// The one thread on which a process does all of its gRPC work: sockets, timers, and a way in for
// other threads.
#pragma once

#include <absl/functional/any_invocable.h>

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "base/descriptor.h"
#include "base/poller.h"
#include "base/queue_delay.h"
#include "server/api/turns.h"

namespace tenure::server {

class RpcLoop {
 public:
  using Task = absl::AnyInvocable<void()>;
  using TimerKey = std::pair<Instant, uint64_t>;

  // Holds one task until it is due. The task goes with the timer, so it may point to its owner.
  class Timer {
   public:
    explicit Timer(RpcLoop& loop) : loop_(loop) {}
    Timer(const Timer&) = delete;
    Timer& operator=(const Timer&) = delete;
    ~Timer() { cancel(); }

    void set(Instant due, Task task) {
      cancel();
      key_ = loop_.add_timer(due, std::move(task));
    }
    void cancel() { loop_.timers_.erase(key_); }
    bool is_set() const { return loop_.timers_.contains(key_); }

   private:
    RpcLoop& loop_;
    TimerKey key_;
  };

  // Each turn does all that is kAtOnce, and a slice of each of the others. So watches and pings
  // wait behind none of these, and none of these can starve another.
  enum class Priority {
    kAtOnce,
    kBacklog,   // What there was no time to read or parse. Only for `put_in_backlog`.
    kInTurn,    // Thousands of answers fall due at one tick.
    kBulk,      // The rest of what is too long to send in one turn.
    kStranger,  // Anything for a connection that has shown no token.
  };

  // `doorbell` is an eventfd. Whatever the Node has for a client is posted, so that is where an
  // injected `lateness` applies.
  RpcLoop(Poller poller, Descriptor doorbell, std::function<Duration()> lateness);

  [[noreturn]] void run();

  // From any thread. What may be waiting is bounded by the Backend's places.
  void post(Task task, Priority priority = Priority::kAtOnce);

  // The rest is for the loop's own thread.
  void defer(Task task, Priority priority) { queue_of(priority).push_back(std::move(task)); }
  void put_in_backlog(const Turns<Task>::Path& path, Task task);
  // It cannot be cancelled, so the task must point only to what lasts as long as the loop.
  void at(Instant due, Task task) { add_timer(due, std::move(task)); }
  // Runs the task once every socket that has input now has had a turn.
  void after_input(Task task) { after_input_.push_back(std::move(task)); }
  Poller& poller() { return poller_; }

  // For how long it has not caught up with its clients' calls.
  Duration queue_delay() const { return queue_delay_.length(); }
  // Whether clients have had all the time that a turn has for those who are not in the backlog.
  bool is_turn_spent() const { return worked_ >= QueueDelay::kLongestTurn; }
  // A client has sent more than one turn takes.
  void note_unread_input() { input_left_ = true; }
  // Sockets' watchers say how long they have worked for clients.
  void note_work(Duration length) { worked_ += length; }

 private:
  using Posted = std::vector<std::pair<Task, Priority>>;

  TimerKey add_timer(Instant due, Task task) {
    return timers_.emplace(TimerKey{due, ++timers_set_}, std::move(task)).first->first;
  }
  void take_posted();
  void start_after_input();
  void start_after_backlog(Turns<Task>::Ticket ticket, Task task);
  void start(Posted tasks);
  std::deque<Task>& queue_of(Priority priority) { return queues_[static_cast<size_t>(priority)]; }
  void run_for(Priority priority, Duration slice);
  void catch_up_with_sockets(Duration slice);
  Duration longest_wait() const;

  Poller poller_;
  Descriptor doorbell_;
  Poller::Watch doorbell_watch_{poller_, [this] { take_posted(); }};
  std::map<TimerKey, Task> timers_;
  uint64_t timers_set_ = 0;
  std::array<std::deque<Task>, 5> queues_;
  Turns<Task> backlog_;  // The queue of that priority has a task to run each.
  std::vector<Task> after_input_;
  QueueDelay queue_delay_;
  bool input_left_ = false;
  Duration worked_{};
  std::function<Duration()> lateness_;
  std::optional<Instant> held_until_;  // Of the last tasks that were made late, until they start.

  std::mutex mutex_;
  // The doorbell has been rung while this is not empty, so a burst of tasks costs one wake-up.
  Posted posted_;
};

}  // namespace tenure::server
