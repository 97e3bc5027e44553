// Why a restored pod never decides an epoch that another has: its epochs are numbered a year or
// more ahead of theirs. journal/backup.md has the reasons.
#pragma once

#include "base/result.h"
#include "server/config/pod_file.h"

namespace tenure::backup {

struct EpochBump {
  server::Lineage lineage;
  WallTime genesis;
  Epoch lost_through;  // The restored pod's first epoch is the next, which is about to tick.
};

// What is known of the pods that a restored one must stay clear of, besides the one in the backup.
struct Rivals {
  uint32_t restores = 0;        // The most that any of them counts.
  Epoch epoch;                  // One that some of them has reached.
  bool clock_is_right = false;  // So if it is before the backup, the original's was ahead.
};

Result<EpochBump> plan_epoch_bump(const server::PodFile& original, WallTime taken_at, WallTime now,
                                  Rivals rivals);

}  // namespace tenure::backup
