#pragma once

#include <algorithm>

#include "base/time.h"

namespace tenure::client {

// How long a server may say nothing before the client looks for another.
//
// Calls can wait for a server that is busy with them. A watch cannot: it must be at a live server
// by the time that the pod finds the same fault and decides its failovers. Only moves that follow
// each other show that the client is too hasty for that (journal/client-failover.md).
struct Patience {
  Duration usual;        // Two fifths of the pod's timeout, unless the caller has chosen.
  int lenience = 1;      // 2 just after a move, and doubled by each further move until all is calm.
  Duration grace{};      // For the calls that the client has given the server.
  bool watches = false;  // Some watch has had every group, and waits for news.

  // Pings and the waves of a search are paced by this.
  Duration silence() const { return usual * (watches ? std::max(lenience / 2, 1) : lenience); }
  // For a watch, little over half of the timeout at most.
  Duration limit() const { return silence() + (watches ? std::min(grace, silence() / 3) : grace); }
};

}  // namespace tenure::client
