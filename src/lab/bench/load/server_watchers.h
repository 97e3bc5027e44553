#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <thread>

#include "lab/bench/check/own_shards.h"
#include "lab/bench/evaluators.h"

namespace tenure::bench {

struct ServerWatchFigures {
  // Over epochs: from the tick until the watcher of every live server had all of that epoch.
  std::optional<Distribution> settle_ms;
  uint64_t entries_checked = 0;
  // Watchers of live servers that never got to the last epoch, and what could not be checked.
  uint64_t unfinished = 0;
};

// Every server watches its own shards, through its own process. Any thread may call it.
class ServerWatchers : private OwnWatchSink {
 public:
  ServerWatchers(const Geometry& geometry, Recorder& recorder);

  Result<> start(System& system);
  void set_live(const std::vector<bool>& live);
  // Whether the watcher of every live server has all of this epoch.
  bool have(Epoch epoch);
  // Returns the newest epoch that any of them has heard of.
  Epoch stop();

  // After stop, and after the evaluators have finished.
  ServerWatchFigures conclude(const Evaluators& evaluators, const Window& window,
                              Violations& violations);

 private:
  struct Server {
    std::mutex mutex;
    std::deque<OwnStream> streams;  // One for each life of its process.
    Violations violations;
    // Large lists are checked later, or the next server's list would wait for that. A check stays
    // here while it runs, and nothing else touches its stream meanwhile.
    std::deque<std::function<void()>> checks;
    std::vector<Epoch> last_epochs;  // By group, on the present stream.
    Instant live_since = kLongAgo;   // kNever while it is not live.
    Instant ready_since = kNever;    // When the stream had its first epoch of every group.
    Epoch reached;
    Epoch newest;
    std::vector<std::pair<Epoch, Duration>> times;
  };

  void on_stream(ServerId server) override;
  void on_settled(ServerId server, std::span<const pod::Settled> epochs) override;
  void on_failovers(ServerId server, std::vector<Failover> failovers) override;
  // Returns how many entries the lists have.
  template <typename Lists>
  size_t record_gains(ServerId server, const Lists& lists);
  void run_checks();

  const Geometry& geometry_;
  Recorder& recorder_;
  std::vector<Server> servers_;
  std::jthread checker_;
  std::shared_ptr<void> watching_;
};

}  // namespace tenure::bench
