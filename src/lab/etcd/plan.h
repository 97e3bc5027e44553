// The job of a pod, done with etcd instead. journal/etcd.md says why it is built this way.
//
// Every server runs a controller, and the first few run a member of etcd too. All controllers beat
// to those few. The one beside etcd's leader writes each seal and failover, as one transaction.
#pragma once

#include <netinet/in.h>

#include <string>

#include "base/codec.h"
#include "ownership/candidates.h"

namespace tenure::etcd {

enum class Packing : uint8_t {
  kPacked,  // A key for each group and epoch, with only the shards that changed.
  kPerKey,  // A key for each instance.
};

// What the bench and all controllers agree on before anything starts.
struct Plan {
  std::string host;  // A loopback address that nothing else uses, so that the ports can be fixed.
  std::vector<RackId> racks;  // Of each server, by id.
  uint32_t members = 0;
  uint32_t shards = 0;
  uint32_t groups = 0;
  uint32_t candidates_per_shard = 0;
  uint64_t seed = 0;
  Packing packing{};
  WallTime genesis;
  Duration epoch{};
  Duration heartbeat{};  // Of controllers, like the timeout.
  Duration timeout{};
  Duration election_timeout{};  // Of etcd.
  TENURE_FIELDS(host, racks, members, shards, groups, candidates_per_shard, seed, packing, genesis,
                epoch, heartbeat, timeout, election_timeout)

  uint32_t servers() const { return static_cast<uint32_t>(racks.size()); }
  bool has_member(ServerId server) const { return server.value < members; }
  ownership::Candidates candidates() const { return {racks, candidates_per_shard, seed}; }

  WallTime tick_of(Epoch number) const {
    return genesis + epoch * static_cast<int64_t>(number.value);
  }
  Epoch epoch_at(WallTime time) const {
    return Epoch(time < genesis ? 0 : (time - genesis) / epoch);
  }

  // Of a server that has a member.
  std::string client_address(ServerId server) const;
  std::string peer_address(ServerId server) const;
  sockaddr_in controller_address(ServerId server) const;
};

}  // namespace tenure::etcd
