// Where the daemons' programs are, and which of them run.
#pragma once

#include <sys/types.h>

#include <vector>

#include "base/ids.h"
#include "server/config/files.h"

namespace tenure::server {

// Beside this program, or else where this program was built.
Result<Path> daemon_path(Half half);

struct FoundDaemon {
  Half half;
  Path config;  // Canonical.
  pid_t pid;
};

// Every daemon on this machine whose configuration lies under `dir`, whoever started it.
std::vector<FoundDaemon> find_daemons(const Path& dir);

}  // namespace tenure::server
