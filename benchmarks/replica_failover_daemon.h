// The storage daemon of replica_failover.cc: the replica library behind its C header, shards in
// RAM, and one TCP connection to each other daemon, all on one thread.
//
// It is also the client of the shards that it holds, so the time that a real client needs to hear
// of a failover and to reach the new primary is left out. It writes to each shard that it gains, at
// a steady rate to a few hot shards and many cold ones, and once to every shard when the fault
// comes.
#pragma once

#include <array>
#include <atomic>

#include "base/time.h"

namespace tenure {

struct Workload {
  uint32_t writes_per_second = 2000;
  uint32_t write_bytes = 64;
  uint32_t min_copies = 1;
  uint64_t seed = 0;
};

// In memory that all the programs share. It begins as zeros.
struct Board {
  static constexpr uint32_t kMostServers = 256;
  static constexpr uint32_t kMostShards = 5'000'000;

  struct Server {
    std::array<char, 64> process;
    std::atomic<uint16_t> port;
  };
  struct Shard {
    std::atomic<uint64_t> writes;     // The most that any answer has counted.
    std::atomic<Instant> written_at;  // The first answer to a write that began after the fault.
    // Its primaries write the rest.
    Instant gained_at;
    Instant answered_at;  // When the pod last answered a primary's own change of the set.
    std::array<uint32_t, 3> homes;
    uint32_t members;

    bool is_whole() const { return writes > 0 && members == homes.size(); }
  };

  std::array<char, 256> token;
  std::array<char, 256> ca_file;
  std::atomic<bool> is_pod_up;
  std::atomic<bool> has_load;
  std::atomic<Instant> silent_since;
  std::atomic<uint32_t> wrong_answers;
  std::array<Server, kMostServers> servers;
  std::array<Shard, kMostShards> shards;
};

// Returns only if it has failed, with an exit status.
int run_daemon(Board& board, uint32_t server, const Workload& workload);

}  // namespace tenure
