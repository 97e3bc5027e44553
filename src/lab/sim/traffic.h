// What liveness costs a large pod in a mass fault. Counts are exact in the simulator, at any size.
#pragma once

#include "base/time.h"

namespace tenure::sim {

// Between processes.
struct Sent {
  uint64_t datagrams = 0;
  uint64_t rounds = 0;    // Those of the datagrams that are no probes.
  uint64_t bytes = 0;     // Of the datagrams.
  uint64_t messages = 0;  // Over connections.
};

struct MassFault {
  Duration heartbeat{};
  Duration timeout{};
  Sent calm;            // In one second.
  Sent fault;           // In the second after half of the processes and one more go silent.
  Sent restart;         // In three seconds, in the first half of which they start again.
  Duration failover{};  // Until no victim had a shard, or the whole second.
};

// At the pace of a pod of 1,000 on one machine, with no load.
MassFault count_mass_fault(uint32_t servers, uint64_t seed);

}  // namespace tenure::sim
