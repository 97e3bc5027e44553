#pragma once

#include "server/config/server_file.h"

namespace tenure::server {

// Makes the server's `ram_dir`, and yields it. Anybody may take that name first in /dev/shm. Then
// both daemons use a folder beside it, whose name nobody can foresee, until the machine stops.
Result<Path> claim_ram_folder(const ServerFile& server);

}  // namespace tenure::server
