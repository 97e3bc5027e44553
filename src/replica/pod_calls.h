// What the library hears from the pod, and what it asks of it. proto/tenure.proto has the calls.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/serve_event_kind.h"

namespace tenure::replica {

using Servers = absl::InlinedVector<ServerId, 4>;

inline constexpr size_t kMostMembers = 16;  // The pod allows no larger set, and no more homes.

inline bool has(const Servers& servers, ServerId server) {
  return std::ranges::find(servers, server) != servers.end();
}

// A shard's set and homes, as every event and GetCandidates give them.
struct Set {
  uint64_t version = 0;
  Servers members;
  Servers homes;
  Epoch lost_through;
  Epoch born;
  bool is_new = false;  // The API's `is_new`, or version 0.
  bool is_in_doubt = false;

  bool is_at_home() const { return std::ranges::is_permutation(members, homes); }
};

// An event of the Serve stream, which must have been opened with `keeps_sets`.
struct Event {
  using Kind = ServeEventKind;  // The library passes over those that it has no use for.

  Kind kind{};
  uint32_t shard = 0;
  Epoch token;
  Set set;
  ServerId server;
};

struct ShardToken {
  uint32_t shard = 0;
  Epoch token;
};

struct SetChange {
  uint32_t shard = 0;
  Epoch token;
  uint64_t version = 0;  // Of the set that it replaces.
  Servers members;
  Epoch lost_through;
};

// The fields of one request on the Serve stream.
struct StreamRequest {
  std::vector<SetChange> changes;
  std::vector<ShardToken> taken_over;
  std::vector<ShardToken> releases;
  std::vector<ShardToken> resignations;

  bool empty() const {
    return changes.empty() && taken_over.empty() && releases.empty() && resignations.empty();
  }
};

// The remaining calls may go to any process of the pod. One that fails needs no answer, since the
// library asks again.

// Read with `early`, then GetCandidates, and then Status if `wants_servers`. Keep to that order.
struct Lookup {
  uint64_t id = 0;
  std::vector<uint32_t> shards;
  bool wants_servers = false;
};

struct LookupAnswer {
  struct Entry {
    uint32_t shard = 0;
    Epoch epoch;  // Of the read.
    std::optional<ServerId> primary;
    Set set;
    bool is_vacant = false;
    bool may_be_reset = false;  // The set is new, and the shard may have been used before it.
  };
  // An operator has given up the copies that the server lacks, for tenures through this token.
  struct LostDisk {
    ServerId server;
    Epoch through;
  };

  uint64_t id = 0;
  std::vector<Entry> entries;        // Leave out the shards whose groups did not answer.
  std::vector<ServerId> servers;     // If they were wanted: all that have not been removed,
  std::vector<LostDisk> lost_disks;  // and the last word about the disk of each.
  uint32_t server_ids = 0;  // With those: how many the pod has given out, the removed included.
};

// An entry of SetCandidates with `interim`, this server as `primary`, and this run's `life`.
struct InterimCall {
  uint32_t shard = 0;
  Epoch token;
  Set set;          // The entry names its version.
  Servers members;  // Empty: the entry is a claim, and says `unchanged`.
};

// Numbered as in the API.
enum class Verdict : uint8_t { kDecided = 1, kDeposed, kConflict, kRefused, kUnavailable };

// An entry of Propose for the coming epoch, which gives a shard that is in doubt a primary.
struct Nomination {
  uint32_t shard = 0;
  ServerId primary;
  Epoch lost_through;
  Epoch read_at;  // The epoch of the lookup that has found the shard without a primary.
};

}  // namespace tenure::replica
