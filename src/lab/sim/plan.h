// What a seed draws before its run begins. Each seed leaves most features out and turns a few up,
// which reaches further than always mixing everything (swarm testing).
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "pod/settings.h"

namespace tenure::sim {

enum class Fault : uint8_t {
  kKillProcess,
  kPauseProcess,
  kHoldWrites,  // Its next writes stay in the fabric while it is paused, and land late.
  kKillMemory,
  kStopMemory,  // Cleanly, with its machine: the witness is lost and the files are sound.
  kPauseMemory,
  kTearWrite,  // A host dies part of the way through a write.
  kPowerCut,   // Of some servers.
  kBlackout,   // Of every server.
  kKillCell,   // Its processes, so that a rescuer must come. Then often the rescuer too.
  kMassacre,   // All processes die but one.
  kFullDisk,
  kStallDisk,  // Part of the way through a write, whose writer is often paused as well.
  kRot,
  kCut,
  kSlow,
  kSkew,
  kHangHost,  // Its card serves reads and writes, but no permission changes.
  kRecovery,  // An operator confirms `tenure recover` or vouches, whether or not it is needed.
};

// A moment of the protocol at which a fault can be aimed.
enum class Cue : uint8_t {
  kBallot,
  kGrant,
  kTakeoverRead,
  kRewrite,  // The first record that a process posts under a new ballot.
  kRecord,
  kChange,  // A record that changes the members.
  kRefill,  // A write to a memory that has no vote.
  kDecided,
  kRescue,  // Attaching to a memory of another cell.
};

// What a host finds on its disk when it starts again.
enum class Back : uint8_t {
  kIntact,
  kEmpty,
  kOld,
  kCorrupt,
  kUnmounted,  // Empty for now. The disk is set aside, and is the old copy from then on.
};

// What goes wrong in an incident.
enum class Trouble : uint8_t {
  kProcessesDie,
  kProcessesExit,  // So that their kernels know.
  kMemoriesDie,
  kServersDie,
  kProcessesPause,
  kMachineStalls,  // With every process and memory host on it.
  kMessagesCut,
  kMemoriesCut,
  kAllCut,
  kPairsCut,  // From two other servers only, so that reaching is not transitive.
  kSlowLinks,
  kJitter,
  kLoss,
  kSlowDisks,
  kOverload,  // Every machine is short of CPU.
  kProcessClocksWrong,
  kHostClocksWrong,  // Of a minority of any group's memories.
  kAllClocksAhead,
  kBlackout,  // Every machine loses power, and the victims never start again.
  kDaemonsHang,
  kDaemonsExit,  // And a new run of each begins when it is over.
  kDaemonsLeave,
};

// A fault of a pileup. It is never undone.
enum class Burden : uint8_t {
  kProcessesDie,
  kServersDie,
  kMemoriesDie,
  kDisksEmptied,
  kHostsHang,
  kDisksFill,
  kDisksHang,
  kDisksUnreadable,
  kDisksSlow,
  kLinksSlow,
  kPodGrows,
  kMessagesCut,
  kMemoriesCut,
  kAllCut,
  kPairsCut,
  // The rest leave a process that seems fit and is not, or a judge that is misled.
  kCrashLoop,  // Processes die in each takeover before they seal, and are back in a moment.
  kLoopsStick,
  kRescuerFails,      // A cell's processes die, and whoever comes for them then loses the memories.
  kDatagramsBlocked,  // Between all cells.
  kCellsParted,       // Likewise all messages.
  kNetworkSlow,
  kCellGoesDark,
  kRackReturns,  // A third of the servers are cut off, and this one is undone.
};

enum class Victims : uint8_t {
  kOne,
  kLeader,
  kMapReplica,
  kRack,
  kCell,
  kMajority,
  kAllButOne,
  kAll
};

// What a seed is spent on.
enum class Kind : uint8_t {
  kRaces,      // A tiny pod at a frantic pace, in a storm of faults.
  kClocks,     // The same, with many clocks wrong by hours.
  kShipped,    // A pod of the real size and pace, which must keep time through a few incidents.
  kLasting,    // A small pod at the real pace, with incidents that last for minutes or for good.
  kDaemons,    // A pod with `keepalive`: mostly a storm, and one seed in 20 is timed.
  kForks,      // A storm with changes and with disasters. No seed is of this kind by itself.
  kPileups,    // A small pod at the real pace, with several faults that all stay. Likewise.
  kRollbacks,  // A tiny pod whose memories are all put back from old copies. Likewise.
  kZones,      // A storm in a pod with zones and weights, half of them with changes. Likewise.
  kShards,     // A storm of any of those kinds, while shards are created and deleted. Likewise.
  kStandoffs,  // A pileup in up to five cells, of the faults that mislead. Likewise.
  kExcusals,   // A storm of any kind, in a pod whose daemons keep their sets. Likewise.
  kHomes,      // The same, while an operator changes homes, and the daemons follow them.
  kUpgrades,   // A storm of any kind, while an operator switches the pod between releases.
  kReplicas,   // A storm that also strikes storage daemons, which run the replica library.
};

inline constexpr Kind kKinds[] = {
    Kind::kRaces,     Kind::kClocks,   Kind::kShipped,   Kind::kLasting,  Kind::kDaemons,
    Kind::kForks,     Kind::kPileups,  Kind::kRollbacks, Kind::kZones,    Kind::kShards,
    Kind::kStandoffs, Kind::kExcusals, Kind::kHomes,     Kind::kUpgrades, Kind::kReplicas};
inline constexpr size_t kKindsOfBurden = static_cast<size_t>(Burden::kRackReturns) + 1;
inline constexpr size_t kPlainBurdens = static_cast<size_t>(Burden::kCrashLoop);
inline constexpr size_t kKindsOfTrouble = static_cast<size_t>(Trouble::kDaemonsLeave) + 1;
inline constexpr size_t kKindsOfFault = static_cast<size_t>(Fault::kRecovery) + 1;
inline constexpr size_t kKindsOfCue = static_cast<size_t>(Cue::kRescue) + 1;
inline constexpr size_t kKindsOfBack = static_cast<size_t>(Back::kUnmounted) + 1;

// How the fabric and the machines behave. Only the usual delays outlast the storm.
struct Conditions {
  Duration memory_delay = 2us;  // Each of these is the most; the least is half.
  Duration message_delay = 20us;
  Duration permission_delay = 10us;
  std::optional<Duration> attach_delay;  // Left out: as a permission change.
  Duration step_delay = 50us;            // From an event until its process runs.
  bool pulses_wait = false;  // Whether they lack real-time priority, and are as late as steps.
  Duration piece_delay{};    // Between the pieces of one write.
  uint32_t piece_bytes = 4096;
  uint32_t keys_per_window = 256;  // Far fewer, so that they run out in a short run.
  double loss = 0;
  double repeats = 0;
  double stragglers = 0;    // Late by up to a few timeouts.
  bool overtaking = false;  // Whether stragglers are passed by what was sent after them.
};

struct Storm {
  Duration length{};
  Duration mean_gap{};        // Between faults at random.
  std::vector<Fault> faults;  // A fault may be listed twice, to make it likelier.
  std::vector<Back> backs;
  std::vector<Cue> cues;
  double cue_chance = 0;  // That a cue draws a fault.
  uint32_t most_aimed = 0;
  uint32_t most_wipes = 0;  // Faults that cost a memory some of its contents.
  uint32_t processes_left_dead = 0;
  uint32_t memories_left_dead = 0;
  uint32_t changes = 0;    // Of the pod, by an operator.
  uint32_t switches = 0;   // Of releases. See Upgrades.
  uint32_t disasters = 0;  // At most. See Disasters.
  // Once the pod has come to rest, a cut begins that never heals. Only if nothing is left dead.
  bool lasting_cut = false;
  bool wild_clocks = false;    // A skew is of many clocks, and by hours.
  int clock_errors_times = 1;  // Or by that many times as much.
  // By server: how long each sync of its memory takes for as long as the storm lasts.
  std::map<ServerId, Duration> slow_disks;
  // The chance that a fault is joined by reads that fail: for a while, or of a sector for good.
  double failed_reads = 0;
};

struct Incident {
  Trouble trouble;
  Victims victims;
  Duration length;
  bool for_good = false;  // It is not undone after that time, but the next incident may begin.
  std::vector<Incident> meanwhile;  // Each lengthens it.
};

// The machines, and what work costs there. The costs are rough: see journal/timed-simulation.md.
struct Cpu {
  uint32_t servers = 1;  // To a machine.
  uint32_t cores = 0;    // Of each. 0: work takes no time.
  Duration waking = 20us;
  Duration item = 2us;  // For each message, request or reply, sent or received.
  Duration byte = 4ns;
};

struct Load {
  uint32_t calls_per_epoch = 0;
  double at_once_share = 0;
  uint32_t watchers = 0;
  bool server_watchers = false;  // Every server follows its own shards.
  bool runs = false;  // One server's storage keeps restarting, and each run follows its shards.
  uint32_t sets_per_timeout = 0;  // Changes of a shard's candidates by its primary.
  uint32_t moves_per_epoch = 0;   // Besides those calls, in batches.
  bool out_of_sync = false;       // Primaries also drop servers from all their sets at once.
  bool hand_overs = false;        // Most daemons want to be asked before a planned move.
  bool serves = false;            // In a pod without `keepalive`, two servers' daemons call Serve.
  // The share of daemons' runs that say that they keep their sets. Unless it is 0, every server has
  // a daemon.
  double keepers = 0;
  bool resigns = false;  // Disks fail under the daemons that call Serve, which resign those shards.
  uint32_t shard_calls_per_timeout = 0;  // To create or delete one.
  // An operator's changes of homes during the storm. Unless it is 0, daemons follow the homes.
  uint32_t rehomings = 0;
};

struct Plan {
  uint64_t seed = 0;
  pod::Shape shape;
  pod::Tuning tuning;
  bool sync_writes = false;  // durability = "disk".
  Conditions conditions;
  Storm storm;
  Load load;
  Kind kind = Kind::kRaces;
  Cpu cpu;
  uint32_t works_at_once = 1;       // As in pod::Cores. The simulator still does them in turn.
  std::vector<Incident> incidents;  // In place of the storm, in a run that is timed.
  std::vector<Burden> burdens;      // In place of either, in a pileup.
};

// A pod with no faults and no load, for tests that bring their own.
Plan calm_plan(uint64_t seed, uint32_t servers, uint32_t replicas, uint32_t shards);
// With `servers` left out, the seed chooses that too.
Plan draw_plan(uint64_t seed, std::optional<uint32_t> servers = {});

// The same, with an operator who changes the pod during the storm.
Plan with_changes(Plan plan);
// With changes, and with recoveries in the middle of them.
Plan with_disasters(Plan plan);
// With shards that are created and deleted. The seed adds changes, disasters or daemons to some.
Plan with_turnover(Plan plan);
Plan with_excusals(Plan plan);
Plan with_homes(Plan plan);
Plan with_upgrades(Plan plan);
// With a Rollback in place of the storm.
Plan with_rollback(Plan plan);
// The same, with wild clocks among the faults.
Plan with_wild_clocks(Plan plan);

// The same, with storage daemons that fail too.
Plan with_daemons(Plan plan);
Plan with_zones(Plan plan);

// 250,000 shards and 200 ms epochs, with the tuning that such a pod is given and 1% of the shards
// moved in every epoch. It has no incidents. With `cpu` left out, each server has its own machine.
Plan shipped_plan(uint64_t seed, uint32_t servers = 48, std::optional<Cpu> cpu = {});
Plan draw_shipped_plan(uint64_t seed, std::optional<uint32_t> servers = {});
// The same pace, with few shards and no cost for work, so that minutes are cheap.
Plan lasting_plan(uint64_t seed, uint32_t servers);
Plan draw_lasting_plan(uint64_t seed, std::optional<uint32_t> servers = {});
// Two to four faults that stay, often in a pod with a history that takes a while to copy.
Plan draw_pileup_plan(uint64_t seed, std::optional<uint32_t> servers = {});
// One to three faults that stay, most of which mislead. No client moves a shard.
Plan draw_standoff_plan(uint64_t seed, std::optional<uint32_t> servers = {});
// As such a pod with `keepalive`, in which the daemons' incidents mingle with the others.
Plan draw_timed_daemons_plan(uint64_t seed, std::optional<uint32_t> servers = {});

}  // namespace tenure::sim
