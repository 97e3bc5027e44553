// Candidates that are kept in the group's own log: the copies of a shard that are in sync.
#pragma once

#include "ownership/candidates.h"

namespace tenure::ownership {

// In order of preference. Empty: any server.
using ServerList = absl::InlinedVector<ServerId, 4>;

struct CandidateSet {
  uint64_t version = 0;  // Every change raises it, but for a list that comes before any daemon.
  ServerList servers;
  friend bool operator==(const CandidateSet&, const CandidateSet&) = default;
  TENURE_FIELDS(version, servers)
};

// The next version of one shard's set.
struct NewSet {
  uint32_t index = 0;
  ServerList servers;
  TENURE_FIELDS(index, servers)
};

}  // namespace tenure::ownership

// The same bytes as a vector's.
template <>
struct tenure::Codec<tenure::ownership::ServerList> {
  static void put(Bytes& out, const ownership::ServerList& servers) {
    put_varint(out, servers.size());
    for (const ServerId server : servers) tenure::put(out, server);
  }
  static void get(Reader& in, ownership::ServerList& servers) {
    const uint64_t count = in.varint();
    if (count > ownership::kMaxCandidates) return in.fail();
    servers.resize(count);
    for (ServerId& server : servers) tenure::get(in, server);
  }
};
