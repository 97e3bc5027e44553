// What a group's shards would lose with some servers. CopyCount says which of a shard's candidates
// are copies. See docs/maintenance.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <set>

#include "base/result.h"
#include "ownership/copy_count.h"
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

// How many copies every shard whose writes a server may hold must have on other servers, before
// that one may go.
enum class Keep : uint8_t {
  kWritable,  // It is only stopped. `min_copies`, or one if the server is not in the shard's set.
  kAll,       // It is removed while it runs. As many as the shard has homes, if it is among them.
  kSpare,     // Its disk goes. Two or `min_copies`, but fewer than the shard has homes.
  kOne,       // The same, with --force.
  kNone,      // An operator has said that its disk is lost.
};

struct Going {
  ServerId server;
  Keep keep{};
  friend bool operator==(Going, Going) = default;
  TENURE_FIELDS(server, keep)
};

struct LastCopies {
  static constexpr size_t kMostListed = 1000;

  // These three have the shards that hold some server up. None is in two of them.
  Tally stranded;  // No copy is known to be left.
  Tally thin;      // Too few are.
  Tally unsure;    // They need a copy that will soon be heard and confirmed, or be found dead.
  std::vector<uint32_t> stranded_shards;  // The first kMostListed that have no sure copy.
  std::optional<ServerId> unfilled_home;  // One that has no copy of `thin.first`.
  std::vector<ServerId> held;             // The servers that may not go, rising.
  // The records that were lost may have left any server with this shard's only copy.
  std::optional<uint32_t> in_doubt;
  // Its set has no member that stays. Only a primary or a reset can give it one.
  std::optional<uint32_t> without_member;
  // A value that was decided at once gives this shard to one of the servers in a coming epoch.
  std::optional<uint32_t> promised;
  std::optional<uint32_t> promised_copy;  // Likewise, of a shard that has other copies too.
  TENURE_FIELDS(stranded, thin, unsure, stranded_shards, unfilled_home, held, in_doubt,
                without_member, promised, promised_copy)

  // All that lack copies.
  Tally unserved() const;
  // One for whose sake some disk may not go.
  std::optional<uint32_t> at_risk() const;
};

// The one check of whether the shards can spare some servers. It goes by no server's own state, so
// it is the same whether that is up or down.
LastCopies find_last_copies(CopyCount copies, std::span<const Going> going, uint32_t min_copies);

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
