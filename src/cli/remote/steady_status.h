#pragma once

#include "client/client.h"

namespace tenure::cli {

// A status to give advice on. It lets a takeover finish first, and a process that has just started
// learn who is alive, since either looks like an emergency for a moment.
client::Reply<v1::StatusResponse> steady_status(client::Client& client);

}  // namespace tenure::cli
