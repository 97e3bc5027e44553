// The one check of what a pod can spare. Every change that takes servers away, or that changes
// where they lie, is held to it. docs/maintenance.md has its rules as a table.
#pragma once

#include "consensus/membership.h"
#include "pod/change_calls.h"
#include "pod/layout.h"
#include "pod/status.h"

namespace tenure::pod {

// The servers that a change takes away. A forced drain names none, since it is not checked.
struct Withdrawal {
  // A server that is removed stays until others have taken its place in every log.
  enum class Kind : uint8_t { kStop, kRemoval, kReplacement };

  std::vector<ServerId> servers;
  Kind kind{};
  bool gives_up_memories = false;
  bool force = false;  // It overrules the checks of the logs for a memory that is down.
  bool gives_up_copies = false;
  // What must hold before the change begins. A removal then waits until the pod map's terms hold.
  ownership::Keep keep = ownership::Keep::kWritable;
};

Withdrawal withdrawal_in(const Change& change);

// The servers that an operator may stop at any moment, so that no check may count on them.
std::vector<ServerId> out_of_service(const PodMap& map);

// Whether every group has said that its shards keep enough copies without those servers' disks.
Result<> check_copies_spared(const Layout& layout, const Withdrawal& taken,
                             const PodStatus& status);

// Whether every group keeps its history, its votes and its zones, every shard a copy in sync, and
// every drain what it has counted on. `after` has the change's cells, zones and goals. The status
// must have been asked about the change, and must count only what a RollCall has heard. The map's
// own log is left to check_map_log().
Result<> check_spared(const Layout& layout, const PodMap& after, const Change& change,
                      const PodStatus& status);

}  // namespace tenure::pod
