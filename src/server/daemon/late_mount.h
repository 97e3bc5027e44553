// A memory host never starts on the folder that lies beneath its disk's mount point. That folder is
// empty or has an old copy, and a memory that is started there costs the real one its vote.
//
// A host notes beside server.toml on which mount point its memory lies, and later starts wait until
// something is mounted there. A new disk on that mount point ends the wait as well.
#pragma once

#include <atomic>

#include "server/config/server_file.h"

namespace tenure::server {

// For a memory host, before it looks into its folder. Returns false if `stopping` is set first.
bool await_mount(const Config& config, const std::atomic<bool>& stopping);

}  // namespace tenure::server
