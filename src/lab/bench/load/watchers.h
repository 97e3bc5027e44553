#pragma once

#include <list>

#include "base/random.h"
#include "lab/bench/load/clients.h"
#include "lab/bench/recorder.h"

namespace tenure::bench {

// The clients that watch: those whose times are measured, and the slow ones.
class Watchers {
 public:
  // The clients share the groups out among them, and begin to watch.
  Watchers(Clients measured, System& system, Recorder& recorder, uint64_t seed);

  // One more client keeps the library's table, if the system has one.
  Result<> keep_table();
  // Starts or ends slow watchers until there are so many.
  Result<> set_slow(uint32_t count);
  void stop();

 private:
  struct Slow {
    ~Slow() { stalls.request_stop(); }
    std::stop_source stalls;
    std::unique_ptr<Client> client;
  };

  System& system_;
  Recorder& recorder_;
  Random random_;
  Clients measured_;
  std::shared_ptr<void> table_;
  std::list<Slow> slow_;
  uint32_t last_watcher_ = kMeasuredWatcher;
};

}  // namespace tenure::bench
