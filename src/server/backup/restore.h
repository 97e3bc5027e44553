// Making a new pod out of a backup. It has another id and other secrets, so no program or disk of
// the original can take part in it.
#pragma once

#include "server/backup/contents.h"
#include "server/backup/epoch_bump.h"
#include "server/launch/format.h"

namespace tenure::backup {

// What to format. Its servers have the addresses of the original's.
struct Restoration {
  server::PodFile plan;
  server::Past past;  // Refers to the contents.
  Epoch lost_through;
};

// `after` is an operator's word for the highest epoch that the pod, or any that was restored from
// it, has decided. Nothing on one machine can show that.
Result<Restoration> prepare_restore(const Contents& contents, Epoch after);

}  // namespace tenure::backup
