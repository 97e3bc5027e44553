// A backup's file: a pod's description, each group's log, and the pod map. It holds no secret.
// docs/formats.md gives the bytes.
#pragma once

#include "fabric/disk/file.h"
#include "pod/calls.h"
#include "pod/pod_map.h"
#include "server/backup/holdings.h"
#include "server/config/files.h"

namespace tenure::backup {

// Comes first.
struct Opening {
  std::string pod_toml;
  TENURE_FIELDS(pod_toml)
};

// Decided entries. Those of a group come in order, with a gap where its history was lost.
struct Stretch {
  GroupId group;
  consensus::Position position;
  std::vector<consensus::Fork> forks;
  Bytes entries;
  TENURE_FIELDS(group, position, forks, entries)
};

// Comes last, so a file that is cut short shows it.
struct Closing {
  static constexpr size_t kFirstFields = 7;

  pod::PodMap map;
  WallTime taken_at;  // By the pod's clock.
  // Some memory had moved history to an archive.
  bool has_archives = false;
  // After a restore, an operator must accept fewer copies for a removal anew.
  // What the map has gained goes last, so that older backups are still read. Its stamps, its
  // tickets, its moves, its last switch, its words about lost disks and an announced restart are
  // left out, since they concern only the original's programs.
  TENURE_FIELDS(map.version, map.shards, map.servers, map.groups, map.map_replicas, map.old_lists,
                taken_at, map.format, has_archives, map.has_lists, map.labels, map.swaps,
                map.machines, map.leaving_alive, map.drains, map.drain_owners, map.blank_machines,
                map.new_drains, map.leaving_with_copies)
};
static_assert(std::tuple_size_v<decltype(pod::PodMap().fields())> == 25,
              "A restore forgets a new field of the pod map, unless Closing lists it.");

// How far a backup has a group's log.
struct LogEnd {
  consensus::Position position;
  std::vector<consensus::Fork> forks;
  TENURE_FIELDS(position, forks)
};

// Comes second in an incremental backup, whose stretches go on from those of its base, or fill
// its gaps.
struct Base {
  std::string name;  // Of a file in the same folder, which may be incremental too.
  uint64_t bytes = 0;
  uint64_t checksum = 0;     // Of its last part, which covers all before.
  std::vector<LogEnd> ends;  // By group.
  TENURE_FIELDS(name, bytes, checksum, ends)
};

using Part = std::variant<Opening, Stretch, Closing, Base>;

// What some backups hold, and whose they are.
struct Inventory {
  void add(const Part& part);
  // Whether the other has nothing that this one lacks.
  bool includes(const Inventory& other) const;

  std::optional<PodId> pod;
  Holdings logs;
  uint64_t map_version = 0;
};

// The file appears under its name only once it is complete and on disk.
class Writer {
 public:
  static Result<std::unique_ptr<Writer>> open(server::Path path, Inventory of_base = {});
  ~Writer();

  Result<> append(const Part& part);
  // A file that has its name is replaced only if this backup is known to hold all that it does, and
  // all that those do which go on from it. Otherwise that file gets another name, which is yielded.
  // It fails if its own base has been replaced since it was opened, or if another backup in its
  // folder takes longer than `patience` to finish.
  Result<std::optional<server::Path>> finish(Duration patience = 30s);
  // With its bases.
  const Inventory& inventory() const { return inventory_; }
  uint64_t bytes() const { return bytes_; }

 private:
  Writer(server::Path path, disk::File file) : path_(std::move(path)), file_(std::move(file)) {}

  server::Path path_;
  disk::File file_;
  Inventory inventory_;
  bool has_base_ = false;
  uint64_t bytes_ = 0;
  uint64_t checksum_ = 0;
};

// Visits every part, each only once its checksum has passed. Stops at the first failure.
// An incremental backup and its bases are read as the one full backup that they come to.
Result<> read_parts(const server::Path& path, const std::function<Result<>(Part&)>& visit);

// What lets a backup at `path` go on from the one at `base`, which must be of this pod. It checks
// the whole chain, since the new backup is worth nothing without it.
Result<std::pair<Base, Inventory>> read_base(const server::Path& base, const server::Path& path,
                                             PodId pod);

}  // namespace tenure::backup
