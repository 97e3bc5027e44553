#pragma once

#include "client/options.h"
#include "lab/bench/system.h"

namespace tenure::bench {

// A running pod, known only through its client API. The bench must be the only one that proposes
// to it, since it cannot tell another client's value from a made-up one.
Result<std::unique_ptr<System>> join_pod(client::Options options, Duration clock_error);

}  // namespace tenure::bench
