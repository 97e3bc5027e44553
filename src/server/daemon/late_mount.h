// A memory host never starts on the folder that lies beneath its disk's mount point. That folder is
// empty or has an old copy, and a memory that is started there costs the real one its vote.
//
// A host notes beside server.toml on which mount point its memory lies, and later starts wait until
// something is mounted there. A new disk on that mount point ends the wait as well. A host that
// has no note, since it could not write one or has never seen its disk, goes by /etc/fstab alike.
#pragma once

#include <atomic>

#include "server/config/server_file.h"

namespace tenure::server {

// For a memory host, before it looks into its folder. Returns false if `stopping` is set first.
bool await_mount(const Config& config, const std::atomic<bool>& stopping);

}  // namespace tenure::server
