#pragma once

#include "consensus/log.h"
#include "ownership/table.h"
#include "server/backup/file.h"
#include "server/config/pod_file.h"

namespace tenure::backup {

// What a backup comes to, once all of it has been read and checked. The history stays in the file.
struct Contents {
  struct Group {
    ownership::Table table;  // After the last entry.
    consensus::Index index;  // Of the last checkpoint.
    consensus::Position end;
    uint64_t lost_bytes = 0;  // That the pod itself had lost.
  };

  static Result<Contents> read(const server::Path& path);

  server::Path path;
  server::PodFile pod;
  pod::PodMap map;
  WallTime taken_at;
  std::vector<Group> groups;
  bool has_archives = false;
};

}  // namespace tenure::backup
