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

// What a restored pod must stay clear of, besides the epoch that the original's clocks imply.
struct Rivals {
  Epoch saved;  // The newest in the backup.
  Epoch seen;   // The operator's word for the highest that any pod of the lineage has decided.
};

Result<EpochBump> plan_epoch_bump(const server::PodFile& original, WallTime taken_at, WallTime now,
                                  Rivals rivals);

}  // namespace tenure::backup
