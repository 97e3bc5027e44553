// Making a new pod: the one act that turns blank memories into members of groups.
#pragma once

#include "fabric/disk/site.h"
#include "pod/format.h"
#include "server/config/server_file.h"

namespace tenure::server {

// What a pod that is restored starts from.
struct Past {
  pod::PodMap map;
  pod::LastRecord last_record;
  // Into the memories' empty folders, which are listed by server. Yields for each what its journal
  // must say of those logs. Old history goes to a memory's archive, if it has one.
  std::function<Result<std::vector<Bytes>>(const pod::Layout&, std::span<const disk::Site>)>
      write_logs;
  // Then its machines' disks may be too small for all of it.
  bool has_archives = false;
};

// Gives a plan its id, and a pace if it has none. Fails if it makes no pod.
Result<pod::Layout> settle_plan(PodFile& pod, const Past* past);

// Writes each server's server.toml into `folders[id]`, from `common` with the id and the cell
// filled in, and formats its memory. Servers that will run from these very folders also get their
// witnesses. The others get first folders, which have yet to begin.
Result<> format_servers(const pod::Layout& layout, const ServerFile& common,
                        const std::vector<Path>& folders, bool run_here, const Past* past);

// Makes `out` hold a folder for each server, to be copied to its machine, and what clients need.
// A failure leaves nothing behind.
Result<PodFile> init_pod(PodFile plan, const Path& out, const Past* past = nullptr);

}  // namespace tenure::server
