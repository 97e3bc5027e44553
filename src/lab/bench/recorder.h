#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <thread>

#include "lab/bench/events.h"

namespace tenure::bench {

// Puts the events of all threads into one order, and hands that order to each listener on a thread
// of its own. An event's time is taken as it joins the order, so checking never adds to a time.
class Recorder {
 public:
  using Listener = std::function<void(const Event&)>;

  // It has room for several failovers of so many shards.
  explicit Recorder(std::vector<Listener> listeners, size_t shards = 0);

  // Returns the event's time. Waits only while the listeners are hopelessly behind.
  Instant record(Event::What what);
  // Returns once every listener has had all that was recorded before.
  void flush();
  // Runs `look` while no listener runs.
  void inspect(const std::function<void()>& look);
  // The longest that an event has waited for a listener.
  Duration worst_lag();
  // Whether record() has ever waited, which adds to the times that follow.
  bool has_held_up() const { return has_held_up_; }

 private:
  using Queue = std::vector<std::shared_ptr<const Event>>;
  struct Lane {
    Listener listener;
    Queue queue;      // Under mutex_.
    std::mutex busy;  // Held while the listener runs.
    Duration worst_lag{};
    std::jthread thread;
  };

  void drain(Lane& lane);

  const size_t most_waiting_;  // In entries.
  std::atomic<bool> has_held_up_ = false;
  std::mutex mutex_;
  std::atomic<size_t> waiting_entries_{0};
  std::vector<std::unique_ptr<Lane>> lanes_;
};

}  // namespace tenure::bench
