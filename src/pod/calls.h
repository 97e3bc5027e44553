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

// With version 0 the servers are an operator's list, or are drawn.
struct CandidatesAnswer : ownership::CandidateSet {
  Epoch lost_through;      // Not 0: the group's last loss, which may have taken changes of the set.
  bool in_doubt = false;   // Nobody has set or confirmed the candidates since that loss.
  Epoch born;              // 0 unless a request created the shard.
  bool is_new = false;     // A request created it, and the set is the one that it was born with.
  bool is_vacant = false;  // No shard has this number.
  TENURE_FIELDS(version, servers, lost_through, in_doubt, born, is_new, is_vacant)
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
    bool unchanged = false;  // As in ownership::SetRequest.
  };

  std::optional<ServerId> primary;  // Empty: an operator overrules the primaries.
  std::vector<Entry> entries;
  Instant deadline = kNever;
  Modesty modesty = Modesty::kNone;
  // Of the primary's run. Without it only the tenure is checked, so the API demands it of clients.
  std::optional<uint64_t> life;
  // If given, the entries drop just these servers, from all of the primary's sets that have others.
  // A group then needs only one small request and record. An entry that does more is refused.
  std::vector<ServerId> out_of_sync;
};

struct SetAnswer {
  ownership::SetVerdict verdict = ownership::SetVerdict::kUnavailable;
  uint64_t version = 0;  // Of the shard's set, unless it is unavailable.
  TENURE_FIELDS(verdict, version)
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
  Instant deadline = kNever;
  Modesty modesty = Modesty::kNone;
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
  TENURE_FIELDS(rows, shards, created, deleted, numbers_lost_through)
};

struct RebalanceCall {
  bool confirmed = false;  // False: only report what would move.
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
  TENURE_FIELDS(shards_to_move, shares, unheard)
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
  uint64_t skipped = 0;  // So many epochs just before this one have no change either.
};

// These shards' instances of `epoch` are decided and in force, ahead of its tick.
struct Failover {
  GroupId group;
  Epoch epoch;
  uint32_t number = 0;  // Among those of its group that are beyond the last settled epoch.
  std::vector<uint32_t> shards;
  std::vector<int32_t> primaries;
  std::vector<uint32_t> tags;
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

// What a leader has done for primaries since it took over.
struct TenureCounts {
  uint64_t out_of_sync = 0;  // Calls that dropped servers from many sets, in their short form.
  uint64_t handed_over = 0;  // Shards that their primaries had released.
  uint64_t overdue = 0;      // Planned moves that went ahead without a release.
  TENURE_FIELDS(out_of_sync, handed_over, overdue)
};

struct GroupStatus {
  GroupId id;
  std::optional<ServerId> leader;
  uint64_t ballot = 0;
  std::vector<ServerId> memories;
  std::vector<ServerId> voting;  // Those of `memories` that answer and have their vote.
  std::vector<ServerId> whole;   // Those of `voting` that hold all of the history.
  std::vector<ServerId> filled;  // Likewise, or all that is left of it if some is lost.
  Epoch settled_epoch;
  Duration settle_time{};  // From that epoch's tick until the leader had decided its seal.
  std::string trouble;     // Why the group refuses or is degraded. Empty if all is well.
  // It has lost a majority of its votes and will not resume until an operator recovers it.
  bool needs_recovery = false;
  uint64_t map_version = 0;  // Of the pod map by which its leader sealed that epoch.
  // Its members have lately changed, so those who were left out cannot be let go yet.
  bool needs_old_members = false;
  bool sealed = false;   // Whether settled_epoch has values, and was not written off.
  Duration log_ahead{};  // By how much the tick of settled_epoch is still to come.
  // It refuses, and would resume if an operator vouched for the disks of these servers.
  std::vector<ServerId> awaiting_vouch;
  // It lately went on after a power cut without one of its memories. See consensus::Trust.
  bool resumed_on_trust = false;
  uint64_t shards_failed_over = 0;  // Ahead of their ticks, by this leader since it took over.
  TenureCounts tenures;
  // A shard that would have no live copy in sync without the servers that are to go.
  std::optional<uint32_t> stranded;
  // These two take a pass over the shards, so they are counted only on request.
  std::vector<Holding> holdings;
  uint32_t shards_without_primary = 0;
  // The newest epoch that its log shows to have ticked. Empty until its memories have been read.
  std::optional<Epoch> shown_settled;
  // A shard that has no set, and would have no candidate without the servers that are to go.
  std::optional<uint32_t> without_candidates;
  bool has_retired = false;  // Some servers, which only the next map removes or releases.
  // It comes from a leader that has finished its takeover, and has memories that vote.
  bool led = false;
  std::optional<Listing> highest_listed;  // On request: the highest id in any set or list.
  Duration log_behind{};             // By how much a clock that is behind makes its epochs late.
  std::optional<uint32_t> withheld;  // On request: one that has had no primary since a loss.
  std::vector<ServerId> drained_named_ahead;  // On request: by a decision for a coming epoch.
  // Most members have yet to copy the history that a recovery has kept, or that lies in cells which
  // it has left. Until they have read it, any memory may have the last sound copy of some epoch.
  bool has_unread_history = false;
  // When it answered: its leader's idea of the pod's time, and the time by which its epochs tick.
  std::optional<WallTime> leaders_time;
  std::optional<WallTime> ticks_time;
  // Memories of cells that it has left, which may have history that most members still lack.
  std::vector<ServerId> copies_from;
  // `stranded` has another copy, whose server is doubtful. It will soon be heard or found dead.
  bool awaits_news_of_copy = false;
  bool has_lost_history = false;  // Some member goes without what it has looked for in vain.
  ownership::Tally unserved;      // Shards that could have no primary if the servers were stopped.
  ownership::ShortSets short_sets;           // Counted with the holdings.
  std::vector<ServerId> awaited_in_restart;  // On request: those whose shards wait for them.
  ShardCounts counts;
  TENURE_FIELDS(id, leader, ballot, memories, voting, whole, filled, settled_epoch, settle_time,
                trouble, needs_recovery, map_version, needs_old_members, sealed, log_ahead,
                awaiting_vouch, resumed_on_trust, shards_failed_over, tenures, stranded, holdings,
                shards_without_primary, shown_settled, without_candidates, has_retired, led,
                highest_listed, log_behind, withheld, drained_named_ahead, has_unread_history,
                leaders_time, ticks_time, copies_from, awaits_news_of_copy, has_lost_history,
                unserved, short_sets, awaited_in_restart, counts)
};

struct ServerStatus {
  ServerId id;
  bool process_up = false;
  bool memory_up = false;
  bool disk_failing = false;
  std::vector<ServerId> remote_accessors;
  // Of their wall clocks, against the time of the cell.
  Duration process_skew{};
  Duration memory_skew{};
  Incarnation incarnation;  // Of its memory.
  memory::DiskState disk;
  Duration longest_stall{};      // Between two pulses of its process, in the last day or two.
  bool lacks_real_time = false;  // Its pulse thread has ordinary priority.
  // Only in a pod with `keepalive`, and while the process is up.
  std::optional<DaemonSign> daemon;
  std::string process_version;
  std::string memory_version;
  bool memory_hangs = false;  // Its host or its disk.

  bool memory_works() const { return memory_up && !disk_failing && !memory_hangs; }
  TENURE_FIELDS(id, process_up, memory_up, incarnation, disk_failing, remote_accessors,
                process_skew, memory_skew, disk, longest_stall, lacks_real_time, daemon,
                process_version, memory_version, memory_hangs)
};

// Of the pod map's own log.
struct MapStatus {
  std::vector<ServerId> memories;
  std::vector<ServerId> voting;  // Those of `memories` that answer and have their vote.
  std::vector<ServerId> spares;  // Working memories that could take the place of one.
  bool has_quorum = false;       // Without one the pod cannot be changed.
  bool needs_restart = false;    // Nor will it have one again, until an operator restarts the log.
  std::string trouble;           // Empty if all is well.
  std::vector<ServerId> awaiting_vouch;  // It would resume if an operator vouched for these.
  // `voting`, with the incarnations that were seen. Whoever asked uses them up.
  consensus::Members voters;
  friend bool operator==(const MapStatus&, const MapStatus&) = default;
  TENURE_FIELDS(memories, voting, spares, has_quorum, needs_restart, trouble, awaiting_vouch,
                voters)
};

struct PodStatus {
  std::vector<ServerStatus> servers;
  std::vector<GroupStatus> groups;
  std::optional<MapStatus> map;  // Empty if the reconciler is new, or did not answer.
  WallTime time;                 // By the memories' clocks.
  std::vector<Death> verdicts;   // The newest that this process knows of, the oldest first.
  // By how much each group's two times are ahead of `time`, if it told them.
  struct Skew {
    Duration of_leader{};
    Duration of_ticks{};
  };
  std::map<GroupId, Skew> skews;
};

struct Readiness {
  bool ready = false;                   // It reaches enough of its cell's memories to lead.
  std::vector<GroupId> near_groups;     // Those of its cell whose leaders it can ask.
  std::vector<GroupId> rescued_groups;  // Those of other cells that it leads.
  WallTime time;                        // By the memory hosts' clocks.
  Duration uptime{};                    // At that time.
  // Groups whose logs are ahead of that time, and the newest epoch that watches here have met.
  std::vector<std::pair<GroupId, Epoch>> ahead;
  // Of those that are watched here, the ones that a wrong clock holds back, and by how much.
  std::vector<std::pair<GroupId, Duration>> behind;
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
  std::optional<WallTime> given_at;  // Set by the process that takes the call.
  // So are these: the map that it checked, and why that may be an old one.
  std::optional<uint64_t> map_version;
  std::string doubt_about_map;
  Epoch last_shown;  // And the known_through of the last preview that it passed on,
  std::vector<consensus::Marks> last_shown_lost{consensus::kAllMarks};  // and its also_lost.
  TENURE_FIELDS(group, confirmed, without_vouch, after_epoch, clocks_are_right, preview,
                without_unreadable, given_at, map_version, doubt_about_map, last_shown,
                servers_in_newest_map, last_shown_lost)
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
  Bytes entries;  // None if the history from here to `next` is lost.
  consensus::Position next;
  consensus::Position end;  // Beyond every record that had been reported when the call began.
  std::vector<consensus::Fork> forks;
  // Full disks kept its leader from making sure of `end`. It tries harder when asked from there.
  bool may_end_early = false;
  TENURE_FIELDS(entries, next, end, forks, may_end_early)
};

struct Drain {
  // It is long enough for a reboot with a firmware update, and a forgotten server is still
  // replaced.
  static constexpr Duration kUsualKeep = 15min;
  static constexpr Duration kLongestKeep = 24h * 7;
  // Whether the drain is refused unless its servers may be stopped. With kOnly nothing changes.
  enum class Check : uint8_t { kNone, kFirst, kOnly };

  std::vector<ServerId> servers;
  bool drained = true;
  Check check = Check::kNone;
  // How long their memories keep their places if they are away. If it is empty, a new drain takes
  // kUsualKeep, and a repeat changes nothing. An undrain can only shorten that time, and leaves
  // Tuning::replace_after of it.
  std::optional<Duration> keep;
  WallTime at;  // Set by the process that takes the call.
};

struct Add {
  struct Newcomer {
    RackId rack;
    std::string address;  // One that is in the map already is not added again.
    Label label;
  };
  std::vector<Newcomer> newcomers;
};

struct Remove {
  std::vector<ServerId> servers;
  bool force = false;  // Even if one that is down may have history that a group lacks.
};

// Another machine, with an empty memory, is about to take this server's id and its place.
struct Replace {
  ServerId server;
  std::string address;  // Empty: the same.
  bool force = false;   // Even if it may have a shard's last copy in sync.
  // Takes it out of the sets, but names no new machine, and leaves its address.
  bool only_prepares = false;
};

struct Reshard {
  uint32_t shards = 0;          // In all. 0: as many as there are.
  ownership::Lists candidates;  // By shard.
  // If given, the input is only checked, as if the pod had at least this many shards already.
  std::optional<uint32_t> only_check_from;
};

// Announces that the pod's daemons are about to be restarted.
struct Restart {
  static constexpr Duration kLongest = 10min;

  Duration length{};  // 0: the restart is over.
  WallTime at;        // Set by the process that takes the call.
};

// Changes what is given, and leaves the rest. No drawn candidate changes with it.
struct Relabel {
  struct Entry {
    ServerId server;
    std::optional<ZoneId> zone;
    std::optional<uint32_t> weight;
  };
  std::vector<Entry> entries;
};

using Change = std::variant<Drain, Add, Remove, Replace, Reshard, Restart, Relabel>;

struct ChangeCall {
  struct Arrival {
    Instant at;
    uint64_t map_version = 0;  // That this process had then.
  };

  Change change;
  bool restart_map = false;            // If the map's log has lost a majority of its votes.
  uint32_t servers_in_newest_map = 0;  // A restart needs it. As in RecoverCall.
  std::optional<uint64_t> made_on;     // A version of the map from before the call's first try.
  std::optional<Arrival> arrival;      // Of this try. Empty: just now.
  Instant deadline = kNever;
};

struct Changed {
  // Numbered as in the client API. A change that was unavailable may yet be decided.
  enum class Verdict : uint8_t { kDecided = 1, kRefused, kUnavailable };
  Verdict verdict;
  std::string reason;
  // If decided: a map in which the change has begun.
  uint64_t map_version = 0;
  Bytes map;  // An encoded PodMap.
  // If unavailable: this try did nothing, since its subject had been changed by `map_version`.
  bool overtaken = false;
};

}  // namespace tenure::pod
