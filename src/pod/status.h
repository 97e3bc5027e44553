// What a process tells of the pod, of its groups and of itself.
#pragma once

#include "pod/calls.h"

namespace tenure::pod {

// What a leader has done for primaries since it took over.
struct TenureCounts {
  uint64_t out_of_sync = 0;  // Calls that dropped servers from many sets, in their short form.
  uint64_t handed_over = 0;  // Shards that their primaries had released.
  uint64_t overdue = 0;      // Planned moves that went ahead without a release.
  TENURE_FIELDS(out_of_sync, handed_over, overdue)
};

// What a group has yet to do about the copies on servers that are leaving or removed.
struct CopyMoves {
  uint32_t homes_to_replace = 0;   // Shards that have such a server among their homes.
  uint32_t sets_with_removed = 0;  // Not counting those that have no other member.
  // Shards whose members are all removed, as after a recovery that has brought an old set back.
  ownership::Tally without_members;
  friend bool operator==(const CopyMoves&, const CopyMoves&) = default;
  TENURE_FIELDS(homes_to_replace, sets_with_removed, without_members)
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
  uint64_t shards_failed_over = 0;  // By this leader since it took over, in views and in seals.
  TenureCounts tenures;
  ownership::LastCopies last_copies;  // Of the servers that were asked about, or that are leaving.
  // These two take a pass over the shards, so they are counted only on request.
  std::vector<Holding> holdings;
  uint32_t shards_without_primary = 0;
  // The newest epoch that its log shows to have ticked. Empty until its memories have been read.
  std::optional<Epoch> shown_settled;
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
  bool has_lost_history = false;  // Some member goes without what it has looked for in vain.
  ownership::Tally merged_zones;  // By the labels that were asked about.
  // These two are counted with the holdings.
  ownership::ShortSets short_sets;
  std::vector<ownership::ZoneTally> last_zones;
  std::vector<ServerId> awaited_in_restart;  // On request: those whose shards wait for them.
  ShardCounts counts;
  std::optional<CopyMoves> copy_moves;  // Empty until its leader has looked, by its present map.
  TENURE_FIELDS(id, leader, ballot, memories, voting, whole, filled, settled_epoch, settle_time,
                trouble, needs_recovery, map_version, needs_old_members, sealed, log_ahead,
                awaiting_vouch, resumed_on_trust, shards_failed_over, tenures, last_copies,
                holdings, shards_without_primary, shown_settled, has_retired, led, highest_listed,
                log_behind, withheld, drained_named_ahead, has_unread_history, leaders_time,
                ticks_time, copies_from, has_lost_history, merged_zones, short_sets, last_zones,
                awaited_in_restart, counts, copy_moves)
};

struct ServerStatus {
  // When the server was last heard, by the clock of the process that reports on its cell.
  struct Hearing {
    uint32_t witness = 0;  // That process's incarnation. 0: none has answered.
    // These count from wherever that clock began.
    Duration now{};
    Duration process{};
    Duration memory{};
    TENURE_FIELDS(witness, now, process, memory)
  };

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
  Hearing heard;

  bool memory_works() const { return memory_up && !disk_failing && !memory_hangs; }
  TENURE_FIELDS(id, process_up, memory_up, incarnation, disk_failing, remote_accessors,
                process_skew, memory_skew, disk, longest_stall, lacks_real_time, daemon,
                process_version, memory_version, memory_hangs, heard)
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
  std::vector<GroupId> unanswered;  // No process has answered for these in time.
};

// A tenure that has gone without a takeover for longer than this is reported.
inline constexpr Duration kLateTakeover = 5s;

// The tenures that this server's storage daemon holds on Serve, and does not serve.
struct Unserved {
  struct Tally {
    uint32_t count = 0;
    uint32_t example = 0;  // A shard, unless the count is 0.
  };

  Tally not_taken_over;  // For longer than kLateTakeover.
  Tally resigned;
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
  Unserved unserved;
};

}  // namespace tenure::pod
