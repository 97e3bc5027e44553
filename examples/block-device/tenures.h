#pragma once

#include <tenure/serve.h>

#include <chrono>
#include <condition_variable>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "config.h"

namespace block {

// The daemon's Serve stream, shared among the threads of its volumes. Any thread may call it.
class Tenures {
 public:
  using Clock = std::chrono::steady_clock;
  struct Tenure {
    uint64_t token = 0;    // 0: the volume is another server's, or has been released.
    tenure_set set{};      // The last that the pod has told of.
    uint64_t refused = 0;  // The id of the last change that it has refused.
    bool is_wanted_back = false;
  };
  // After kUnknown the change may yet happen, or never.
  enum class Verdict { kDecided, kRefused, kUnknown };

  Tenures(const Config& config, uint32_t server)
      : config_(config), server_(server), volumes_(config.volumes.size()) {}

  // Asks the pod to make this server a primary. Returns only when the daemon must stop, and why.
  std::string run();

  Tenure of(uint32_t volume);
  // Returns sooner if the volume is gained or wanted back, or has a new set.
  void await_news(uint32_t volume, Clock::duration at_most);
  // Returns the change's id, and does not wait.
  uint64_t ask_for_set(uint32_t volume, uint64_t token, const tenure_set& set);
  Verdict change_set(uint32_t volume, uint64_t token, const tenure_set& set,
                     Clock::duration patience);
  void release(uint32_t volume, uint64_t token);
  // Whether the pod has found the server dead since then. Its copies may be well all the same.
  bool has_died_since(uint32_t server, Clock::time_point time);

 private:
  struct State {
    Tenure tenure;
    bool has_news = false;
    tenure_event answer{};  // To the last change that has had one.
    std::condition_variable changed;
  };

  void take(const tenure_event& event);

  const Config& config_;
  const uint32_t server_;
  std::mutex mutex_;
  tenure_link* link_ = nullptr;  // It lasts until the daemon exits.
  std::vector<State> volumes_;
  std::map<uint32_t, Clock::time_point> deaths_;  // By server.
};

}  // namespace block
