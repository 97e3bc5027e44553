// When a shard's candidates may be changed. The rules are those of docs/protocol.md.
#pragma once

#include "ownership/table.h"

namespace tenure::ownership {

struct SetRequest {
  uint32_t index = 0;
  Epoch epoch;           // One of the primary's tenure.
  uint64_t version = 0;  // Of the set that is to be replaced.
  ServerList servers;
  // An operator ends the shard's doubt, or a daemon claims an interim tenure. `servers` is not
  // looked at.
  bool unchanged = false;
  std::optional<uint64_t> interim_life;  // Of the run, if the tenure is an interim one.
  bool resets = false;  // An operator's one server is to reset the set. Otherwise it is a shrink.
  std::optional<Epoch> born;  // Of the shard that is meant. After a loss, versions are used again.
  TENURE_FIELDS(index, epoch, version, servers, unchanged, interim_life, resets, born)

  Claim claim_of(ServerId server) const { return {index, epoch, server, interim_life.value()}; }
};

// Numbered as in the client API.
enum class SetVerdict : uint8_t { kDecided = 1, kDeposed, kConflict, kRefused, kUnavailable };

// These limits let a checkpoint fit in one write however far the group grows.
inline size_t most_homes(uint32_t index) {
  if (index < kMaxShardsPerGroup / 16) return kMaxCandidates;
  return index < kMaxShardsPerGroup / 4 ? 8 : 3;
}
// A primary adds a new home before it drops the old one.
inline size_t most_members(uint32_t index) {
  return std::min(most_homes(index) + 1, kMaxCandidates);
}

// Empty if the request may go into the next record. Once it has, the verdict is kDecided, and so it
// is for a repeat. Without a primary the request is an operator's, whose epoch is not looked at.
// It may only shrink or reset the set.
// `known_loss` is the end of the last loss that the primary has allowed for.
std::optional<SetVerdict> verdict_on(const Table& table, std::optional<ServerId> primary,
                                     const SetRequest& request, Epoch known_loss = {});

// For an operator's request. Its servers never tell, since a member may just have been dropped.
bool is_reset(const Table& table, const SetRequest& request);

// False only if the shard's set is a primary's, or no reset has made it. A reset set is new, like
// that of a shard which has never been used, but other servers may have the shard's data.
bool may_be_from_reset(const Table& table, uint32_t index);

}  // namespace tenure::ownership
