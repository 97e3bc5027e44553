#pragma once

#include "server/config/server_file.h"

namespace tenure::server {

// Fails if this server's daemons would listen where no other server can call them. It may wait for
// the name server. An own name that cannot be resolved passes, and the fabric reports it.
Result<> check_own_address(const Config& config);

}  // namespace tenure::server
