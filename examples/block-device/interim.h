#pragma once

#include <tenure/client.h>

#include <chrono>
#include <map>
#include <random>
#include <vector>

#include "config.h"
#include "copy.h"
#include "tenures.h"

namespace block {

// The pod names only servers whose processes live. If a volume has none among its copies in sync,
// and nobody is in charge of it, this makes the daemon its interim primary, and carries its changes
// of the set through any other process. docs/data-path.md has the rules.
//
// Each claim that the pod grants has a token of its own, and ends the tenure before it. So the
// waits here only keep the daemons out of each other's way.
class Interim {
 public:
  Interim(const Config& config, uint32_t server, tenure::client::Client& pod, Tenures& tenures,
          const std::map<uint32_t, Copy>& copies)
      : config_(config), server_(server), pod_(pod), tenures_(tenures), copies_(copies) {}

  [[noreturn]] void run();

 private:
  using Clock = std::chrono::steady_clock;
  struct Turn {
    Clock::time_point taken_at;
    bool is_asked_for = false;  // By this daemon's own primary, which is in charge.
    Clock::duration pause{};    // It grows while turns come to nothing.
  };

  bool takes_turn(uint32_t volume);
  void adopt_orphans();
  void follow_sets() const;
  bool is_without_process() const;
  tenure::v1::SetCandidatesRequest empty_request() const;
  void send(const std::vector<tenure_event>& changes);

  const Config& config_;
  const uint32_t server_;
  tenure::client::Client& pod_;
  Tenures& tenures_;
  const std::map<uint32_t, Copy>& copies_;
  const uint64_t life_ = uint64_t{std::random_device()()} << 32 | std::random_device()();
  std::map<uint32_t, Turn> turns_;  // By volume.
};

}  // namespace block
