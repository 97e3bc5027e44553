#pragma once

#include <bitset>

#include "pod/asking/rejection.h"

namespace tenure::pod {

// Whether the entry's candidates are well formed, in a pod of so many servers.
inline Accepted check_list(uint32_t pod_size, const SetCandidatesCall::Entry& entry,
                           bool may_be_any) {
  const ownership::ServerList& servers = entry.servers;
  if ((servers.empty() && !may_be_any) || servers.size() > ownership::kMaxCandidates) {
    return invalid("shard {} must have 1 to {} candidates, not {}", entry.shard,
                   ownership::kMaxCandidates, servers.size());
  }
  std::bitset<kMaxServers> named;
  for (const ServerId server : servers) {
    if (server.value >= pod_size) return unknown("server", server.value, pod_size, kMaxServers);
    if (named[server.value]) {
      return invalid("the candidates of shard {} name server {} twice", entry.shard, server);
    }
    named[server.value] = true;
  }
  return {};
}

}  // namespace tenure::pod
