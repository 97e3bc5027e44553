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
    // The stream has let it go. It serves only while all its copies obey, and the pod is silent.
    bool has_lapsed = false;
    bool is_interim = false;  // It does not come from the stream. See interim.h.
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

  // For a primary that is in charge, but cannot bring a copy back in this tenure.
  void ask_for_interim(uint32_t volume, uint64_t token);
  // Whether the present primary has asked since the last call.
  bool take_ask_for_interim(uint32_t volume);
  // For an interim primary that gives up, so that the members whom it cannot reach may try.
  void note_pass(uint32_t volume);
  Clock::time_point passed_at(uint32_t volume);
  // These two stand in for the stream in interim tenures. A change is given as the event that would
  // say that it is decided, and again at each call until it has been answered.
  std::vector<tenure_event> await_interim_changes(Clock::duration at_most);
  void take_interim(const tenure_event& event);
  // For a version of the set that was read. That set may be from after the tenure's end, so the
  // primary must not note it in any file. The volume needs a new takeover instead.
  void end_interim_if_overtaken(uint32_t volume, uint64_t version);

 private:
  struct State {
    Tenure tenure;
    uint64_t interim_token = 0;  // The last.
    uint64_t asked_under = 0;    // For an interim tenure.
    Clock::time_point passed_at;
    bool has_news = false;
    tenure_event answer{};  // To the last change that has had one.
    std::condition_variable changed;
  };

  void take(const tenure_event& event);
  uint64_t send_change(uint32_t volume, uint64_t token, const tenure_set& set);

  const Config& config_;
  const uint32_t server_;
  std::mutex mutex_;
  tenure_link* link_ = nullptr;  // It lasts until the daemon exits.
  std::vector<State> volumes_;
  std::map<uint32_t, Clock::time_point> deaths_;      // By server.
  std::map<uint32_t, tenure_event> interim_changes_;  // By volume.
  uint64_t last_interim_id_ = UINT64_MAX / 2;         // Beyond those of the stream.
  std::condition_variable has_interim_change_;
};

}  // namespace block
