#include "lab/bench/recorder.h"

#include "base/clock.h"
#include "base/overloaded.h"
#include "base/priority.h"

namespace tenure::bench {
namespace {

// About a gigabyte of events.
constexpr size_t kMaxWaitingEntries = 64 << 20;
// Each kind of client hears of a shard's failover twice.
constexpr size_t kWaitingEntriesPerShard = 48;
// Lanes poll, since waking them for each event would cost the clients more than the event does.
constexpr Duration kDrainEvery = 10ms;

size_t entries_of(const Event::What& what) {
  constexpr size_t kOverhead = 16;
  return kOverhead +
         std::visit(Overloaded{
                        [](const Watched& seen) { return seen.settled.shards.size(); },
                        [](const FailedOver& seen) { return seen.failover.shards.size(); },
                        [](const TableChange& change) { return change.entries.size(); },
                        [](const Handed& handed) { return handed.shards.size(); },
                        [](const Conditions& now) { return now.clock_lead.size(); },
                        [](const Resharding&) { return size_t{0}; },
                        [](const auto& other) { return other.call->shards.size(); },
                    },
                    what);
}

}  // namespace

Recorder::Recorder(std::vector<Listener> listeners, size_t shards)
    : most_waiting_(std::max(kMaxWaitingEntries, kWaitingEntriesPerShard * shards)) {
  for (Listener& listener : listeners) {
    Lane& lane = *lanes_.emplace_back(std::make_unique<Lane>(std::move(listener)));
    lane.thread = std::jthread([this, &lane](std::stop_token stop) {
      // Events bear their time, so judging them can wait while the pod needs the cores.
      make_thread_background();
      while (!stop.stop_requested()) {
        std::this_thread::sleep_for(kDrainEvery);
        drain(lane);
      }
    });
  }
}

Instant Recorder::record(Event::What what) {
  for (; waiting_entries_ > most_waiting_; std::this_thread::sleep_for(1ms)) has_held_up_ = true;
  const size_t entries = entries_of(what);
  waiting_entries_ += entries;
  const std::shared_ptr<Event> event(new Event{.what = std::move(what)}, [=, this](Event* done) {
    waiting_entries_ -= entries;
    delete done;
  });

  const std::lock_guard lock(mutex_);
  event->at = clock_now();
  for (const auto& lane : lanes_) lane->queue.push_back(event);
  return event->at;
}

void Recorder::drain(Lane& lane) {
  const std::lock_guard busy(lane.busy);
  Queue events;
  {
    const std::lock_guard lock(mutex_);
    events.swap(lane.queue);
  }
  if (!events.empty()) lane.worst_lag = std::max(lane.worst_lag, clock_now() - events.front()->at);
  for (auto& event : events) lane.listener(*std::exchange(event, nullptr));
}

void Recorder::flush() {
  for (const auto& lane : lanes_) drain(*lane);
}

void Recorder::inspect(const std::function<void()>& look) {
  std::vector<std::unique_lock<std::mutex>> locks;
  for (const auto& lane : lanes_) locks.emplace_back(lane->busy);
  look();
}

Duration Recorder::worst_lag() {
  Duration worst{};
  inspect([&] {
    for (const auto& lane : lanes_) worst = std::max(worst, lane->worst_lag);
  });
  return worst;
}

}  // namespace tenure::bench
