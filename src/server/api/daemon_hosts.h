// The storage daemon of a clone, or of a machine that has been replaced, has the pod's token and
// the server's id, and old data. So only the server's own machine may speak for its storage.
#pragma once

#include "fabric/socket.h"
#include "server/config/server_file.h"

namespace tenure::server {

// Fails, with what to do, unless the caller is this machine or one of the `daemon_hosts`.
Result<> check_daemon_host(const fabric::SocketAddress& caller, const ServerFile& server);

// For a call that the daemon of `claimant` makes to another server's process, which has this file.
// Fails unless the caller is `home`, the claimant's machine, or one of these `daemon_hosts`.
Result<> check_interim_host(const fabric::SocketAddress& caller, ServerId claimant,
                            const fabric::SocketAddress& home, const ServerFile& server);

}  // namespace tenure::server
