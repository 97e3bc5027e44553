#pragma once

#include <atomic>

#include "fabric/disk/site.h"
#include "server/config/server_file.h"

namespace tenure::server {

// For a memory host, before it opens its files. While it has only a first folder this waits, until
// the operator's folder lets that begin, until that is deleted, or until `stopping` is set.
Result<> await_beginning(const ServerFile& server, const disk::Site& site,
                         const std::atomic<bool>& stopping);
// Once its files have opened. The operator's folder then lets this server begin no more, so a host
// that cannot start must not call this.
void note_start(const ServerFile& server, const disk::Site& site);

}  // namespace tenure::server
