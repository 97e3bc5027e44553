#pragma once

#include <cstdint>
#include <optional>

#include "memory/store.h"

namespace tenure::server {

using memory::Durability;
// kAuto: shared-memory rings between programs on one machine, and TCP otherwise.
enum class Transport { kAuto, kTcp };
// When a dead primary's shards move.
enum class Failover { kEarly, kTick };

// What a person chooses about a pod: the [pod] and [fabric] keys of scenarios/README.md.
struct PodOptions {
  uint32_t servers = 48;
  uint32_t racks = 6;  // Server i stands in rack i % racks.
  // See zone_of(). In a pod's file these two are counted from its list of servers, as those above.
  uint32_t zones = 1;
  uint32_t tie_breakers = 0;
  uint32_t shards = 250'000;
  uint32_t epoch_ms = 200;
  uint32_t replicas = 5;
  // Otherwise only so many servers, drawn at random, may be a shard's primary, so a failover keeps
  // to those that have its data. It is 0, any server, since the pod cannot know where data lies.
  // Set it if storage follows the draw. The gain was not measured (journal/in-sync-sets.md).
  uint32_t candidates = 0;
  uint32_t candidate_seed = 0;  // Fixes how they are drawn. 0: differently in each pod.
  // Whether primaries may keep their shards' candidates with SetCandidates. A loss can then take
  // the record that dropped a copy, so it leaves every shard of the group without a primary.
  bool sets = true;
  // kDisk keeps reported decisions through a power cut, and `tenure init` and `tenure up --dir`
  // choose it. The bench and pods that Ctrl-C deletes go without, as the hardware would: it took
  // the median commit from 1.2 to 7.5 ms, and nothing from failover (journal/safe-defaults.md).
  Durability durability = Durability::kMemory;
  uint32_t heartbeat_ms = 0;  // 0: chosen to suit the number of servers per core.
  uint32_t timeout_ms = 0;    // Likewise.
  Failover failover = Failover::kEarly;
  // Otherwise shards go home to a server that has been live this long: 250,000 in 13 s. Without it
  // one survivor can keep them all. Local pods have 0, never, so that only a fault or a client
  // moves a shard. `tenure init` sets a minute, as should any pod that runs for long
  // (journal/going-home.md).
  uint32_t failback_after_ms = 0;
  // As in pod::Tuning. It concerns only daemons that say that they keep their sets.
  uint32_t min_copies = 2;
  uint32_t max_fills = 128;  // As in pod::Tuning.
  // A server loses its shards when its storage daemon dies, and not only when its process does: in
  // 57 to 70 ms for 25 of 48, with a ttl of 50. Off, since no server is then a primary until its
  // daemon calls KeepAlive. Turn it on once every daemon does (journal/keepalive.md).
  bool keepalive = false;
  // At most one of these is given. If neither is, with_groups_chosen() chooses.
  uint32_t groups_per_server = 0;
  uint32_t groups_per_cell = 0;
  uint32_t groups = 0;
  uint32_t replace_after_ms = 60'000;
  std::optional<uint32_t> rollbacks;  // Empty: a minority of `replicas`, which is the most.
  // For gRPC and HTTP: it hides tokens and answers from the network. Off in local pods, which keep
  // to loopback. With gRPC's own library a call took 305 to 375 µs against 225 to 276. `tenure
  // init` turns it on, as should any pod beyond loopback (journal/grpc-threads.md).
  bool tls = false;

  uint32_t memory_us = 2;
  uint32_t message_us = 20;
  uint32_t permission_us = 2;
  uint32_t attach_us = 1000;
  Transport transport = Transport::kAuto;

  // Servers take turns in the zones. But if there are tie-breakers, they are the last servers, and
  // have the last zone to themselves.
  uint32_t zone_of(uint32_t server) const {
    if (tie_breakers == 0 || zones == 1) return server % zones;
    return servers - server <= tie_breakers ? zones - 1 : server % (zones - 1);
  }

  friend bool operator==(const PodOptions&, const PodOptions&) = default;
};

}  // namespace tenure::server
