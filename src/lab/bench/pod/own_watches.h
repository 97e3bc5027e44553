#pragma once

#include "client/options.h"
#include "lab/bench/system.h"

namespace tenure::bench {

// Call it before anything has used gRPC. Otherwise one thread at a time reads for all the clients
// in the program, and behind a thousand streams the others take their servers for dead.
void give_each_client_a_poller();

// As System::watch_own_shards. The options list every server, by id. These are bare streams on a
// few threads: a client of the library for each server would cost more than the pod does.
std::shared_ptr<void> start_own_watches(const client::Options& options, OwnWatchSink& sink);

}  // namespace tenure::bench
