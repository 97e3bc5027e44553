// What `tenure up` shows.
#pragma once

#include "cli/local/interrupt.h"
#include "server/launch/local_pod.h"

namespace tenure::cli {

// Says what has been started, and what to try next.
void introduce(const server::LocalPod& pod, bool detached);

// Shows epochs as they settle, until the interrupt comes or no program of the pod is left.
Result<> show_epochs(server::LocalPod& pod, const Interrupt& interrupt);

}  // namespace tenure::cli
