// What the records of a group's log say.
#pragma once

#include <algorithm>
#include <variant>
#include <vector>

#include "ownership/births.h"
#include "ownership/candidate_set.h"
#include "ownership/homes.h"
#include "ownership/interims.h"
#include "ownership/old_records.h"
#include "ownership/roster.h"
#include "ownership/view.h"

namespace tenure::ownership {

// From now on, whatever this server holds was given to this run of it.
struct ServerIncarnation {
  ServerId server;
  uint32_t incarnation = 0;
  friend bool operator==(ServerIncarnation, ServerIncarnation) = default;
  TENURE_FIELDS(server, incarnation)
};

// Values decided ahead of their epoch's seal: at once, or by a leader that is too late for one.
struct Early {
  Epoch epoch;
  std::vector<Assignment> values;
  TENURE_FIELDS(epoch, values)
};

// From now on no proposal of these values wins.
struct Refusals {
  std::vector<Early> proposals;
  TENURE_FIELDS(proposals)
};

// Settles every epoch up to this one. Those before it are unchanged, but for values decided early.
struct Seal {
  Epoch epoch;
  std::vector<Assignment> changes;
  std::vector<ServerIncarnation> incarnations;
  // The shards whose values in this epoch are a client's, though no tag shows it.
  std::vector<uint32_t> untagged;
  // Servers whose storage has a new run, rising. What they hold in this epoch is given them anew.
  std::vector<ServerId> new_runs;
  // It places the orphans whose instances in this epoch are still open. It has no runs or pins.
  std::optional<View> view;
  Refusals refusals;               // Of proposals that have waited for this seal.
  std::vector<uint32_t> renewed;   // These shards are given anew to their primaries in this epoch.
  std::vector<Early> earlies;      // Decided first, as if by a record of their own.
  std::vector<uint32_t> resigned;  // As in a HandOver, for a pod that moves shards only in seals.
};

// A group's checkpoint must fit in one write.
inline constexpr uint32_t kMaxShardsPerGroup = 1 << 20;
static_assert(kMaxShardsPerGroup <= Codec<Births>::kHasBorn);

// The pod map has announced this many rows. Each of the new ones is a shard from now on, unless a
// request has created or deleted it. It had no primary in any earlier epoch.
struct Growth {
  static constexpr size_t kFirstFields = 1;

  uint32_t shards = 0;
  bool is_beyond_doubt = false;  // The last loss cannot have taken any of the new shards.
  TENURE_FIELDS(shards, is_beyond_doubt)
};

// Values that are in force from now on, ahead of their epochs' seals. This record decides them,
// unless they were decided at once. Within an epoch the indexes rise.
struct Failovers {
  std::vector<Early> moves;
  std::vector<ServerIncarnation> incarnations;
  TENURE_FIELDS(moves, incarnations)
};

// Candidates, by index, for shards that have no sets. They become the homes too. A list for a shard
// that has yet to be added waits for it. Operators' changes were these before format 5.
struct NewLists {
  static constexpr size_t kFirstFields = 2;

  uint64_t ticket = 0;  // A version of the pod map, which puts changes of lists in order.
  Lists lists;
  // They raise versions. Only those of format 4 do.
  bool binds_primaries = false;
  TENURE_FIELDS(ticket, lists, binds_primaries)

  bool is_sound() const { return ticket > 0 && lists.is_sound(kMaxShardsPerGroup, kMaxServers); }
};

// These servers are leaving, and every shard can do without them. So that this stays true until
// the next roster, no set may come to rely on them.
struct Retirement {
  std::vector<ServerId> servers;
  TENURE_FIELDS(servers)
};

// The server leaves every set for which Table::would_evict() holds. Only format 3 wrote it.
struct Eviction {
  ServerId server;
  TENURE_FIELDS(server)
};

// An operator's word that the last loss took no change of these shards' candidates.
struct EndedDoubts {
  std::vector<uint32_t> indexes;
  TENURE_FIELDS(indexes)
};

// These servers leave the set of every shard whose tenure is this primary's, and began no later
// than `through`. A shard that has no other candidate keeps them.
struct OutOfSync {
  ServerId primary;
  Epoch through;
  std::vector<ServerId> servers;  // Rising.
  TENURE_FIELDS(primary, through, servers)

  bool is_sound() const {
    return primary.value < kMaxServers && !servers.empty() && std::ranges::is_sorted(servers) &&
           servers.back().value < kMaxServers;
  }
};

// The primaries of these shards have released or resigned them. The values are in force from now
// on, as a failover's are. Their indexes rise.
struct HandOver {
  static constexpr size_t kFirstFields = 1;

  Early moves;
  std::vector<uint32_t> resigned;  // Those of the indexes that were resigned, rising.
  TENURE_FIELDS(moves, resigned)
};

// This server has resigned the shard.
struct Resignation {
  uint32_t index = 0;
  ServerId server;
  friend auto operator<=>(Resignation, Resignation) = default;
  TENURE_FIELDS(index, server)
};

// A blank machine takes the server's place, so it leaves the candidates of these shards, which have
// sets from then on. Unlike any other change of a set, that ends no doubt.
struct Evictions {
  static constexpr size_t kFirstFields = 2;

  enum class Kind : uint8_t {
    kAsPrimary,  // What is left passes for a primary's set. No leader writes this any more.
    kLeave,      // Candidates that no primary had set remain so.
    // Likewise, but the server is no candidate, and only the versions rise. That voids every change
    // which may have been formed while its old machine ran.
    kKeepOut,
  };

  ServerId server;
  std::vector<uint32_t> indexes;
  Kind kind = Kind::kAsPrimary;
  TENURE_FIELDS(server, indexes, kind)
};

// Where these shards' copies belong, by index. Homes for a shard that has yet to be added wait for
// it. They also become its set if Table::set_follows_homes().
struct NewHomes {
  // A version of the pod map, which puts operators' changes in order. A leader's own change has 0,
  // and is never passed over.
  uint64_t ticket = 0;
  Lists lists;
  bool sets_follow = false;  // Every set does, since the pod lets no primary change one.
  TENURE_FIELDS(ticket, lists, sets_follow)

  bool is_sound() const { return lists.is_sound(kMaxShardsPerGroup, kMaxServers); }
};

// The server is the shard's whole set, which is then new and beyond doubt. The same record ends the
// shard's tenure with a hop, as a birth does: to that server if the roster has it serving.
struct Reset {
  uint32_t index = 0;
  ServerId server;
  TENURE_FIELDS(index, server)
};

// The only changes of sets that an operator can ask for.
struct OperatorSets {
  std::vector<NewSet> shrinks;  // A set that is new or in doubt stays so.
  std::vector<Reset> resets;    // Their indexes rise.
  TENURE_FIELDS(shrinks, resets)
};

// What one record of a group's log says.
using Change =
    std::variant<Seal, std::vector<Early>, Growth, Failovers, OldSets, OldMapRecord, Refusals,
                 EndedDoubts, Roster, NewLists, Retirement, Eviction, View, std::vector<OutOfSync>,
                 HandOver, Births, Deaths, ForcedSets, Evictions, std::vector<Claim>,
                 std::vector<NewSet>, NewHomes, Succession, OperatorSets>;

}  // namespace tenure::ownership

// Its lists are packed columns. It begins with a 0, where a seal of formats 1 and 2 has its epoch,
// and it must be the last thing in its bytes.
template <>
struct tenure::Codec<tenure::ownership::Seal> {
  static void put(Bytes& out, const ownership::Seal& seal);
  static void get(Reader& in, ownership::Seal& seal);
};
