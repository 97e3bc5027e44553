#pragma once

#include <atomic>

#include "fabric/disk/site.h"
#include "server/config/server_file.h"

namespace tenure::server {

// For a memory host, before it opens its files. While it has only a first folder this waits, until
// the operator's folder lets that begin, until that is deleted, or until `stopping` is set.
Result<> await_beginning(const ServerFile& server, const disk::Site& site,
                         const std::atomic<bool>& stopping);

}  // namespace tenure::server
