#pragma once

#include "client/options.h"
#include "client/reply.h"
#include "tenure.pb.h"

namespace tenure::cli {

using Pinged = client::Reply<v1::PingResponse>;

// Asks that very server, once, and for its keys and settings too.
Pinged ping_server(const std::string& address, const client::Options& options,
                   const std::string& pod_id, Duration patience);

}  // namespace tenure::cli
