#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "base/label.h"
#include "base/time.h"
#include "pod/generation.h"
#include "pod/record_format.h"

namespace tenure::pod {

inline constexpr uint32_t kMaxGroupsPerServer = 4;

// What a pod is when it is formatted. The pod map may add to its servers and shards.
struct Shape {
  PodId pod;
  std::vector<RackId> racks;  // Of each server, by id.
  Labels labels;
  std::vector<CellId> cells;  // Of each server. Empty: they are dealt out rack by rack.
  uint32_t shards = 250'000;
  uint32_t replicas = 5;
  uint32_t candidates = 0;      // For each shard. 0: any server.
  uint32_t candidate_seed = 0;  // 0: they are drawn from the pod's id.
  // Whether SetCandidates is allowed. A loss then withholds every shard of its group.
  bool keeps_sets = true;
  // The last of these three that is not 0 counts.
  uint32_t groups_per_server = 1;
  uint32_t groups_per_cell = 0;
  uint32_t groups = 0;  // In the whole pod. If there are more cells than that, some have none.
  PodId ancestor;  // If it was restored: the first pod of its lineage, whose candidates it keeps.
  WallTime genesis;
  Duration epoch = 200ms;
  uint32_t format = kNewestFormat;            // That of the release which formatted the pod.
  uint32_t draw_rule = 1;                     // See ownership::Candidates.
  uint32_t ancestors_format = kNewestFormat;  // That of the first pod of its lineage. 0: unknown.
  uint16_t protocol = kFirstProtocol;         // That of the release which formatted the pod.

  PodId first_pod() const { return ancestor != PodId() ? ancestor : pod; }
};

// How a pod paces itself. Only `rollbacks`, `machine` and `generation` bear on safety.
struct Tuning {
  Duration heartbeat = 10ms;
  // Silence after which a process counts as dead.
  Duration timeout = 60ms;
  // In a pod with more cells than this, filtered watches are served through fan-out caches.
  uint32_t most_cells_without_fanout_cache = 12;
  // How long a call waits for a memory majority before it is answered UNAVAILABLE.
  Duration patience = 1s;
  // How long a memory may stay away before another of its cell replaces it.
  Duration replace_after = 60s;
  // How many of a group's disks may have been rolled back unseen, when it goes on after a power cut
  // without a member that has stayed away for that long. See consensus::Trust.
  uint32_t rollbacks = 1;
  // Whether a dead primary's shards move at once. Otherwise they move only in seals.
  bool fails_over_early = true;
  // Whether a server may be a primary only while its storage daemon calls KeepAlive on time.
  // Off unless the pod asks for it: see PodOptions::keepalive, and journal/keepalive.md.
  bool keepalive = false;
  // A view takes dead servers out of a set only if at least so many live ones stay in it. A checked
  // drain leaves each shard as many.
  uint32_t min_copies = 2;
  // A server is given no new home while so many of its homes have yet to be filled. In a removal
  // each group has an equal share of that, and at least one.
  uint32_t max_fills = 128;
  // How long a pod that is starting waits for one more daemon, before it does without the rest.
  Duration cold_start = 5s;
  // How long a server must have served without a break before shards go home to it. 0: never.
  Duration failback_after{};
  // The longest pause between two steps of the background scrub. It is shorter where the scrub
  // could not otherwise check all of a log within a round.
  Duration scrub_pause = 2s;
  Duration scrub_round = 24h * 7;
  // The least volume of records between two checkpoints.
  uint32_t checkpoint_bytes = 16 << 10;
  // The weight of proposals that a leader takes for one epoch: however late its seals are, and
  // before it has shown that it can do more. See Admission.
  size_t least_quota = 80'000;
  size_t first_quota = 360'000;
  // The number of the machine that this process runs on: see PodMap::Machine.
  uint64_t machine = 0;
  // This process's, for all of its run. See ReleaseWait.
  Generation generation;
  // Of this process, for Status. It rides in every beat, so it must be short.
  std::string_view program_version;
};

// How many cells a pod of this many servers is formatted with.
size_t cells_for(size_t servers);
// Each of those cells, as often as it has servers.
std::vector<CellId> cells_in_order(size_t servers, size_t replicas);

// Shape::groups for a new pod. 0: a group for each server.
uint32_t groups_for(uint32_t servers, uint32_t shards);

// Unless both are given.
inline constexpr int kBeatsPerTimeout = 5;
// With fewer than this, a timeout leaves no room to suspect before it condemns.
inline constexpr int kLeastBeatsPerTimeout = 3;

// For servers with machines of their own. A heartbeat or a timeout that is zero is chosen to suit
// the other.
Tuning tuning_for(uint32_t servers, Duration epoch, Duration heartbeat = {}, Duration timeout = {});

}  // namespace tenure::pod
