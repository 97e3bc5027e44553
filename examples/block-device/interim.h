#pragma once

#include <tenure/client.h>

#include <chrono>
#include <map>
#include <vector>

#include "config.h"
#include "copy.h"
#include "tenures.h"

namespace block {

// The pod names only servers whose processes live. If a volume has none among its copies in sync,
// and nobody is in charge of it, this makes the daemon its interim primary, and carries its changes
// of the set through any other process. docs/data-path.md has the rules.
//
// Several daemons may try at once, even with one token. The pod decides only one's change of the
// set, and the others give up. So the waits here only keep them out of each other's way.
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
  void follow_sets();
  bool is_without_process() const;
  void send(const std::vector<tenure_event>& changes);

  const Config& config_;
  const uint32_t server_;
  tenure::client::Client& pod_;
  Tenures& tenures_;
  const std::map<uint32_t, Copy>& copies_;
  std::map<uint32_t, Turn> turns_;  // By volume.
  Clock::time_point follow_at_;
};

}  // namespace block
