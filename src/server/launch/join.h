// The files of a server that joins a pod which is running.
#pragma once

#include "pod/pod_map.h"
#include "server/config/server_file.h"
#include "server/launch/certificates.h"

namespace tenure::server {

// That no daemon would find anything of an earlier server in `folder`. A memory that `init` has
// formatted would pass for the first of its server, and vote as if nothing had been decided.
Result<> check_blank(const Path& folder);

// Makes `folder` hold all that this server of the map starts from, after the pattern of another
// server's server.toml. Its memory is blank. Files that lie in the pattern's own folder are copied,
// except its TLS certificate and key, which `authority` issues anew. Others are shared.
// Likewise, an archive in that folder becomes an empty one in this.
Result<> write_joining_server(const Path& pattern, const pod::PodMap& map, ServerId id,
                              const Path& folder, const std::optional<Authority>& authority = {});

}  // namespace tenure::server
