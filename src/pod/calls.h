// What clients ask of a process and what they get back: proto/tenure.proto in plain structs.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/codec.h"
#include "consensus/record.h"
#include "memory/verbs.h"
#include "ownership/follower.h"
#include "ownership/set_request.h"
#include "ownership/shard_request.h"
#include "ownership/short_sets.h"
#include "pod/health.h"

namespace tenure::pod {

inline constexpr size_t kMaxCallEntries = 1 << 20;
// Whoever hands calls to a Node shares fewer than these out among its callers.
inline constexpr size_t kMaxOpenCalls = 1 << 16;
inline constexpr size_t kMaxWatches = 1 << 14;
// A watch of records has a topic for each group, and so may one that resumes.
inline constexpr size_t kMaxTopics = 1 << 17;

// Work and room are reckoned in entries. A query, and a list of candidates, weigh as much as these.
inline constexpr size_t kWeightOfQuery = 16;
inline constexpr size_t kWeightOfList = 4;
// A proposal for an epoch that is more ticks away than this is refused.
inline constexpr uint64_t kMaxTicksAhead = 64;
// A log that is ahead of time settles one epoch in the time of so many.
inline constexpr int kSlowdownWhileAhead = 2;
// Nothing waits longer for a slow disk. One that has hung is as good as none.
inline constexpr Duration kLongestDelay = 1min;

using CallId = Strong<struct CallTag, uint64_t>;

class CallIds {
 public:
  CallId next() { return ++last_; }

 private:
  CallId last_;
};

inline constexpr char kBusyMessage[] =
    "the pod has more work than it can do on time; send less, or retry after a pause";

// Why a call was turned away whole. Nothing has changed.
struct Rejection {
  // A run that is kForgotten has to begin its watch again, and cannot resume it.
  // A call that is kBeyondMap names what this process's map lacks, and a newer one may have.
  // Only one that is kCrowdedOut had begun, and may yet take effect: it had to give way to another.
  // One that is kUnheard names a shard that only its group could know of, and that does not answer.
  enum class Kind { kInvalid, kOverloaded, kForgotten, kBeyondMap, kCrowdedOut, kUnheard };
  Kind kind;
  std::string message;
  Duration retry_after{};  // Not zero: calls like it will be refused for about this long.
};

inline constexpr Duration kLeastTtl = 10ms;
inline constexpr Duration kMostTtl = 60s;

// A run of a server's storage, as one of its two calls has shown it.
struct DaemonRun {
  enum class Call : uint8_t { kWatch, kKeepAlive };
  Call call{};
  uint64_t life = 0;
  friend auto operator<=>(const DaemonRun&, const DaemonRun&) = default;
  TENURE_FIELDS(call, life)
};

struct KeepAliveCall {
  Duration ttl{};
  ServerId server;
  uint64_t life = 0;
  bool leaving = false;
  uint64_t first_stamp = 0;  // When the run was first answered, by this machine's clock. 0: never.
  Duration age{};            // For how long it has waited since it arrived.
  // By half of its time the next call is handed over, or else this one again.
  bool is_followed_up = false;
  bool keeps_sets = false;  // As in the Hello of a Serve call.
};

// A caller that has asked for little of late is no part of any flood, and is let past one. But many
// such may add up to a flood, so each role has a reserve of its own.
enum class Modesty : uint8_t { kNone, kOfReader, kOfWriter, kOfAdmin };

struct ProposeCall {
  Epoch epoch;
  std::vector<uint32_t> shards;
  std::vector<int32_t> primaries;
  std::vector<uint32_t> tags;
  bool at_once = false;
  std::vector<Epoch> lost_through;  // Empty, or by entry: as in the CandidatesAnswer of its shard.
  Instant deadline = kNever;  // Entries still open then are UNAVAILABLE. The pod has its own too.
  Modesty modesty = Modesty::kNone;
  std::vector<Epoch> born;  // Empty, or by entry: which shard of that number is meant.

  Epoch known_loss(size_t entry) const {
    return lost_through.empty() ? Epoch() : lost_through[entry];
  }
};

struct ReadCall {
  Epoch epoch;  // 0: each shard's newest settled epoch.
  std::vector<uint32_t> shards;
  Instant deadline = kNever;
  bool early = false;  // With epoch 0: where a shard has a Failover for a later epoch, the last.
  Modesty modesty = Modesty::kNone;
};

// Numbered as in the client API.
enum class Outcome : uint8_t { kDecided = 1, kUndecided, kUnavailable, kRefused };

struct Answers {
  std::vector<Outcome> outcomes;
  std::vector<uint64_t> epochs;
  std::vector<int32_t> primaries;
  std::vector<uint32_t> tags;
  bool overloaded = false;  // Some are UNAVAILABLE because their leaders are busy.
};

struct GetCandidatesCall {
  std::vector<uint32_t> shards;
  Instant deadline = kNever;
  Modesty modesty = Modesty::kNone;
};

// With version 0 the servers are the shard's first homes.
struct CandidatesAnswer : ownership::CandidateSet {
  Epoch lost_through;      // Not 0: the group's last loss, which may have taken changes of the set.
  bool in_doubt = false;   // Nobody has set or confirmed the candidates since that loss.
  Epoch born;              // 0 unless a request created the shard.
  bool is_new = false;     // No primary has made the set, though its version is above 0.
  bool is_vacant = false;  // No shard has this number.
  ownership::ServerList homes;  // Where its copies belong. A change of them raises no version.
  bool may_be_reset = false;    // See ownership/set_request.h. The events of Serve do not say this.
  TENURE_FIELDS(version, servers, lost_through, in_doubt, born, is_new, is_vacant, homes,
                may_be_reset)
};

// Empty for a shard whose group is unavailable.
using CandidateSets = std::vector<std::optional<CandidatesAnswer>>;

struct SetCandidatesCall {
  struct Entry {
    uint32_t shard = 0;
    Epoch epoch;
    uint64_t version = 0;
    ownership::ServerList servers;
    Epoch lost_through;      // As in the CandidatesAnswer that the primary has acted on.
    bool unchanged = false;  // These three are as in ownership::SetRequest.
    bool resets = false;
    std::optional<Epoch> born;
  };

  std::optional<ServerId> primary;  // Empty: an operator shrinks or resets the sets.
  std::vector<Entry> entries;
  Instant deadline = kNever;
  Modesty modesty = Modesty::kNone;
  // Of the primary's run. Without it only the tenure is checked, so the API demands it of clients.
  std::optional<uint64_t> life;
  // If given, the entries drop just these servers, from all of the primary's sets that have others.
  // A group then needs only one small request and record. An entry that does more is refused.
  std::vector<ServerId> out_of_sync;
  bool is_interim = false;  // The primary has no process, so its run is judged by each group's log.
  std::optional<uint64_t> checked_on;  // As in a ChangeSetsRequest.
  // No write waits for these changes, so a leader that is busy answers kUnavailable at once.
  bool can_wait = false;
};

struct SetAnswer {
  ownership::SetVerdict verdict = ownership::SetVerdict::kUnavailable;
  uint64_t version = 0;  // Of the shard's set, unless it is unavailable.
  // With a conflict of a primary's request: the set that the shard had then, in that tenure.
  std::optional<CandidatesAnswer> set;
  TENURE_FIELDS(verdict, version, set)
};

using SetAnswers = std::vector<SetAnswer>;

// Its fields are as in ownership::ShardRequest.
struct ShardCall {
  ownership::ShardRequest::Kind kind{};
  std::optional<uint32_t> shard;
  ownership::RequestId request;
  ownership::ServerList servers;
  Epoch lost_through;
  std::optional<Epoch> born;
  bool allows_one_zone = false;
  Instant deadline = kNever;
  Modesty modesty = Modesty::kNone;
  Epoch not_before;
};

struct ShardAnswer {
  ownership::ShardVerdict verdict;
  uint32_t rows = 0;  // Of the group's table.
  // The rest says how things stand afterwards, if the verdict is about a row.
  uint32_t shard = 0;
  bool exists = false;
  ownership::Value value;  // In force.
  Epoch token;
  CandidatesAnswer set;
  TENURE_FIELDS(verdict, rows, shard, exists, value, token, set)
};

// A group's shards, as its leader counts them.
struct ShardCounts {
  uint32_t rows = 0;
  uint32_t shards = 0;   // The rows that are not vacant.
  uint64_t created = 0;  // These two are since it took over.
  uint64_t deleted = 0;
  Epoch
      numbers_lost_through;  // Not 0: that loss may have taken shards, so it gives no free number.
  Epoch last_birth;
  TENURE_FIELDS(rows, shards, created, deleted, numbers_lost_through, last_birth)
};

struct RebalanceCall {
  bool confirmed = false;         // False: only report what would move.
  std::optional<uint32_t> shard;  // Only this one.
};

// What going home would change, in one group or in all that answered.
struct Imbalance {
  struct Share {
    ServerId server;
    uint32_t now = 0;  // Shards whose primary it is.
    uint32_t after = 0;
    TENURE_FIELDS(server, now, after)
  };

  uint64_t shards_to_move = 0;
  std::vector<Share> shares;  // For the pod, by server.
  std::vector<GroupId> unheard;
  uint64_t moves_made = 0;  // Planned moves that have stopped waiting, under the present ballots.
  TENURE_FIELDS(shards_to_move, shares, unheard, moves_made)
};

struct WatchCall {
  Epoch from_epoch;             // 0: each group's newest settled epoch.
  std::vector<GroupId> groups;  // Empty: all.
  std::optional<int32_t> primary;
  // For a watcher that resumes. If not empty, one for each of `groups`, in place of from_epoch: the
  // last epoch that it has. It is sent only the changes since, or, for 0, as if from_epoch were 0.
  std::vector<Epoch> resume_after;
  bool fold = false;  // Whether the watcher understands Settled::unchanged.
  // Whether it is sent each Failover that has not settled, once it has an epoch of that group.
  bool early = false;
  // Of the run that acts as `primary`. No other run is told of an epoch that this one is.
  std::optional<uint64_t> life;
  bool skips = false;  // Whether the watcher understands Settled::skipped.
};

// A watch of the records themselves, for whoever folds them with an ownership::Follower.
struct FollowCall {
  std::vector<GroupId> groups;  // Empty: all.
  // Empty, or one for each of `groups`. A group with the default begins with its newest rows.
  std::vector<ownership::Cursor> cursors;
};

struct Settled {
  GroupId group;
  Epoch epoch;
  std::vector<uint32_t> shards;
  std::vector<int32_t> primaries;
  std::vector<uint32_t> tags;
  // Further groups that have settled this epoch, with nothing to list.
  std::vector<GroupId> unchanged;
  // Those of `shards` that stay with their primary, in a new tenure. They rise.
  std::vector<uint32_t> renewed;
  uint64_t skipped = 0;          // So many epochs just before this one have no change either.
  std::vector<uint32_t> vacant;  // Those of `shards` that are numbers without a shard. They rise.
};

// These shards' instances of `epoch` are decided and in force, ahead of its tick.
struct Failover {
  GroupId group;
  Epoch epoch;
  uint32_t number = 0;  // Among those of its group that are beyond the last settled epoch.
  std::vector<uint32_t> shards;
  std::vector<int32_t> primaries;
  std::vector<uint32_t> tags;
  std::vector<uint32_t> vacant;  // As in a Settled.
};

// Every watch that is to hear the same is handed the same one.
using SharedSettled = std::shared_ptr<const Settled>;
using SharedEpochs = std::vector<SharedSettled>;
using SharedFailover = std::shared_ptr<const Failover>;
using SharedFailovers = std::vector<SharedFailover>;
// Each is an encoded ownership::Records.
using SharedRecords = std::vector<std::shared_ptr<const Bytes>>;

struct WatchSink {
  // Returns false if the watcher's queue is now full. Then nothing more is fetched for it until
  // Node::resume, though what was already on its way is still delivered.
  std::function<bool(SharedEpochs)> settled;
  // The watch has reached epochs that were lost for good, and is over.
  std::function<void(GroupId group, Epoch first_lost)> lost;
  // Only for a watch that is early. It returns as `settled` does.
  std::function<bool(SharedFailovers)> failovers;
  // Only for a watch that has a life. A newer run has begun, and this watch is over.
  std::function<void(Rejection)> superseded;
  // Optional, and alike for all watches: whether the thread that serves them has yet to take much
  // of what they were given. Meanwhile only coming epochs are fetched, and no onlooker begins.
  std::function<bool()> is_behind;
  // Only for a FollowCall, which gets nothing else. It returns as `settled` does. A group's records
  // come after each seal and each failover. Rows take their place after a loss, or if the cursor is
  // too far behind.
  std::function<bool(SharedRecords)> records;
  // Only for the process's own watch for a Serve stream, which then gets no values: a share of a
  // page of tenures. It is empty if some group's first listing has nothing for this server.
  std::function<void(GroupId group, ByteView share, Epoch unsettled)> tenures;
};

// How many shards a server is the primary of, failovers included.
struct Holding {
  ServerId server;
  uint32_t shards = 0;
  TENURE_FIELDS(server, shards)
};

// A server in a shard's set or list.
struct Listing {
  ServerId server;
  uint32_t shard = 0;
  TENURE_FIELDS(server, shard)
};

struct RecoverCall {
  GroupId group;
  bool confirmed = false;      // False: only report what recovery would do.
  bool without_vouch = false;  // The operator cannot say that the heirs' disks are no old copies.
  Epoch after_epoch;           // One that the caller has seen settled, in any group.
  bool clocks_are_right = false;    // So epochs that settled before their ticks are no bar.
  Bytes preview;                    // The one that is confirmed, from a Recovery.
  bool without_unreadable = false;  // What memories that answer cannot read now is given up.
  // An operator's word that the pod map is the newest, for when its log has no quorum: the number
  // of servers that the pod has. 0: no word.
  uint32_t servers_in_newest_map = 0;
  bool unseen = false;  // Its answer is shown to nobody, and is held to what was.
  // Two more words of the operator's: the lost epochs went beyond neither the clocks nor
  // `after_epoch`, and no server can begin from its first folder any more.
  bool answers_for_clocks = false;
  bool none_may_begin = false;
  // It does as the first of those, where a process can tell that the clocks are not behind now.
  bool clocks_were_never_ahead = false;
  std::optional<WallTime> given_at;  // Set by the process that takes the call.
  // So are these: the map that it checked, and why that may be an old one.
  std::optional<uint64_t> map_version;
  std::string doubt_about_map;
  Bytes last_shown;  // And the last preview that it passed on.
  TENURE_FIELDS(group, confirmed, without_vouch, after_epoch, clocks_are_right, preview,
                without_unreadable, given_at, map_version, doubt_about_map, last_shown,
                servers_in_newest_map, unseen, answers_for_clocks, none_may_begin,
                clocks_were_never_ahead)
};

// An operator's word that these memories hold all that they ever acknowledged.
struct VouchCall {
  consensus::Members memories;
};

struct Recovery {
  bool possible = false;
  bool done = false;
  Epoch known_through;  // Epochs after this one, up to lost_through, stay unavailable for ever.
  Epoch lost_through;
  std::string detail;                    // What each memory holds, or why recovery is not possible.
  std::vector<ServerId> awaiting_vouch;  // As in GroupStatus.
  Bytes preview;                         // Names this loss, for a confirmation.
  std::vector<ServerId> unreadable;      // Memories that cannot be read now, and may hold more.
  std::vector<consensus::Marks> also_lost;  // Earlier epochs that no disk gives.
  Epoch unread_through;  // Up to here, only the disks' own word says that the others are there.
  TENURE_FIELDS(possible, done, known_through, lost_through, detail, awaiting_vouch, preview,
                unreadable, also_lost, unread_through)
};

struct LogCall {
  GroupId group;
  consensus::Position from;  // 0, or the `next` of an earlier piece.
};

// A part of a group's decided log, for a backup.
struct LogPiece {
  // The `tenure` of another release reads it before an upgrade, so it only gains fields.
  Bytes entries;  // None if the history from here to `next` is lost.
  consensus::Position next;
  consensus::Position end;  // Beyond every record that had been reported when the call began.
  std::vector<consensus::Fork> forks;
  // Full disks kept its leader from making sure of `end`. It tries harder when asked from there.
  bool may_end_early = false;
  // Most members lack that history, but one that does not answer may have it.
  bool may_be_elsewhere = false;
  consensus::Position last_checkpoint;
  TENURE_FIELDS(entries, next, end, forks, may_end_early, may_be_elsewhere, last_checkpoint)
};

}  // namespace tenure::pod
