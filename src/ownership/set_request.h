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
  TENURE_FIELDS(index, epoch, version, servers, unchanged, interim_life)

  Claim claim_of(ServerId server) const { return {index, epoch, server, interim_life.value()}; }
};

// Numbered as in the client API.
enum class SetVerdict : uint8_t { kDecided = 1, kDeposed, kConflict, kRefused, kUnavailable };

// Of a set or a list, so that a checkpoint fits in one write however far the group grows.
inline size_t longest_list(uint32_t index) {
  return index < kMaxShardsPerGroup / 4 ? kMaxCandidates : 3;
}

// Empty if the request may go into the next record. Once it has, the verdict is kDecided, and so it
// is for a repeat. Without a primary the request is an operator's, whose epoch is not looked at.
// `known_loss` is the end of the last loss that the primary has allowed for.
std::optional<SetVerdict> verdict_on(const Table& table, std::optional<ServerId> primary,
                                     const SetRequest& request, Epoch known_loss = {});

// Whether the change says that new copies are in sync with the present ones. That stays true only
// if whoever writes to those hears of it.
bool keeps_and_adds(const Table& table, uint32_t index, std::span<const ServerId> after);

// Whether such a change must wait for the word of the primary's daemon.
bool needs_release(const Table& table, uint32_t index);

// For an operator whose change waits in vain for the primary.
inline constexpr char kHowToLetGo[] =
    "repeat this once its storage daemon has taken the shard over and answers RELEASE, or the "
    "shard has failed over. If that daemon never does, as one without Serve, let it add the copy "
    "itself, or stop it and repeat "
    "this while a program that does runs in its place: see docs/shards.md";

// Whether the shard has lost its primary and found no other. Storage daemons may be serving it all
// the same, and nothing that the pod decides is sure to reach them.
bool is_orphan(const Table& table, uint32_t index);

// Whether the change names several servers, one of them new, for a shard that is in doubt and has
// no primary. The primary from before the loss may still be acknowledging writes, and the log does
// not know to which servers. So an operator may only shrink those candidates, or name one server.
bool adds_copy_in_doubt(const Table& table, uint32_t index, std::span<const ServerId> after);

// For an operator whose change is refused for that reason.
inline constexpr char kHowToAddInDoubt[] =
    "name only servers that are its candidates now, or just one server that has a good copy, and "
    "add the others once the shard has a primary again";

// Whether a set that has grown would lose a copy by this change, and is not just ending the move of
// one. `lives` are those of Roster::apply_to().
bool is_loss_after_growth(const Table& table, const SetRequest& request, bool is_out_of_sync,
                          std::span<const Life> lives);

}  // namespace tenure::ownership
