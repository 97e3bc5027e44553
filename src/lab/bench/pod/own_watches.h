#pragma once

#include "client/options.h"
#include "lab/bench/system.h"

namespace tenure::bench {

// As System::watch_own_shards. The options list every server, by id. These are bare streams on a
// few threads: a client of the library for each server would cost more than the pod does.
Result<std::shared_ptr<void>> start_own_watches(const client::Options& options, OwnWatchSink& sink);

}  // namespace tenure::bench
