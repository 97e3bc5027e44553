#pragma once

#include "server/config/server_file.h"

namespace tenure::server {

// Fails unless the server's `ram_dir` lies on a tmpfs, or would once it is made. A witness shows
// that files are current only because no image of the disks has it.
Result<> check_in_ram(const ServerFile& server);

// Makes the server's `ram_dir`, and yields it. Anybody may take that name first in /dev/shm. Then
// both daemons use a folder beside it, whose name nobody can foresee, until the machine stops.
Result<Path> claim_ram_folder(const ServerFile& server);

// Likewise for a folder that any of this user's programs may be making at the same time.
Path own_folder_for(const Path& wanted);
// Whether it has that name, or one that is used instead.
bool is_folder_for(const Path& wanted, const Path& folder);
bool is_own_folder(const Path& path);

}  // namespace tenure::server
