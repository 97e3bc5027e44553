// What a group's shards would lose with some servers. A shard's copies are its candidates, whether
// they were drawn, listed or set. See docs/maintenance.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <set>

#include "base/result.h"
#include "ownership/roster.h"

namespace tenure::ownership {

class Table;
struct Evictions;

inline Life life_of(std::span<const Life> lives, ServerId server) {
  return life_of(lives, static_cast<int32_t>(server.value));
}

// Some shards: how many they are, and one to name in a message.
struct Tally {
  uint32_t count = 0;
  uint32_t first = 0;
  friend bool operator==(Tally, Tally) = default;
  TENURE_FIELDS(count, first)

  void add(Tally more) {
    if (count == 0) first = more.first;
    count += more.count;
  }
};

struct LastCopies {
  Tally stranded;  // Too many of their other copies are dead.
  Tally unsure;    // They need a copy that is doubtful. It will soon be heard, or found dead.
  // The records that were lost may have left any server with this shard's only copy.
  std::optional<uint32_t> in_doubt;
  // A value that was decided at once gives this shard to one of the servers in a coming epoch.
  std::optional<uint32_t> promised;
  std::optional<uint32_t> promised_copy;  // Likewise, of a shard that has other copies too.
  Tally thin;                             // As find_thin_sets() gives them, if they were asked for.
  TENURE_FIELDS(stranded, unsure, in_doubt, promised, promised_copy, thin)

  // Those that might take no writes while the servers are stopped.
  Tally unserved() const;
  // One whose data might go with the servers' disks.
  std::optional<uint32_t> at_risk() const;
};

// `lives` are by server. One that must not be counted on is given as dead. Each shard needs
// `min_copies` other copies, or as many as it is meant to have if those are fewer.
LastCopies find_last_copies(const Table& table, std::span<const Life> lives,
                            std::span<const ServerId> going, uint32_t min_copies = 1);

// The shards that have fewer members than homes, and fewer than `needed` without these servers. If
// those members' disks are lost, any server that is or was a home may have the only good copy.
Tally find_thin_sets(const Table& table, std::span<const ServerId> going, uint32_t needed);

// The shards whose copies that may be alive all lie in one zone.
struct ZoneTally {
  ZoneId zone;
  Tally shards;
  TENURE_FIELDS(zone, shards)
};

std::vector<ZoneTally> find_last_zones(const Table& table, std::span<const Life> lives,
                                       const Labels& labels);
// The shards whose copies lie in several zones, and would come to lie in one.
Tally find_merged_zones(const Table& table, const Labels& before, const Labels& after);

using IsRemoved = absl::FunctionRef<bool(ServerId)>;

// A removed server stays in lists, and is no copy.
bool is_only_copy(ServerId server, std::span<const ServerId> candidates, IsRemoved is_removed);

// The next record that takes the server out of the shards that have another copy. Its indexes are
// empty if none is needed.
Evictions find_evictions(const Table& table, ServerId server);

// The servers that a value in force, or one that is decided ahead of its seal, names for a shard of
// which they are no candidates. An eviction leaves such values, since none can be taken back.
std::set<ServerId> find_named_outsiders(const Table& table);

// Whether a change of candidates says that the server's copy is as good as the others. A shard's
// only copy cannot be evicted, so its being one says nothing.
bool vouches_for(ServerId server, std::span<const ServerId> before, std::span<const ServerId> after,
                 IsRemoved is_removed);

// One of these that is out of service, if all the others are so too, or are dead by `lives`.
std::optional<ServerId> drained_last_copy(const Roster& roster, std::span<const ServerId> servers,
                                          std::span<const Life> lives);

// Whether an operator may give a shard these servers as its only copies.
Result<> check_new_copies(const Roster& roster, std::span<const ServerId> servers,
                          std::span<const Life> lives = {});

}  // namespace tenure::ownership
