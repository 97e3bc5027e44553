#pragma once

#include "server/api/rpc_loop.h"

namespace tenure::server {

// Ends gRPC's threads for resolving names, which a server never does, and for timers, which the
// loop then runs up to a second late. They only end calls and connections that are overdue. Call it
// before any client is let in. journal/mass-restart.md says why threads count.
void dismiss_spare_threads(RpcLoop& loop);

}  // namespace tenure::server
