#pragma once

#include <algorithm>

#include "base/time.h"

namespace tenure::client {

// What would suffer if a link's server fell silent now.
enum class Stake {
  kNothing,  // The client is idle, or has no other server to go to.
  kWatches,
  kCalls,
};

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
  // The part of that which a ping has for its answer.
  Duration for_answer() const { return limit() - quiet(Stake::kCalls); }
  // How long a server may be quiet before it is pinged. Watches need only have moved by the time
  // that the pod decides, which leaves them time for half as many pings.
  Duration quiet(Stake stake) const { return silence() * (stake == Stake::kCalls ? 1 : 2) / 3; }
};

}  // namespace tenure::client
