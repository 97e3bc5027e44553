// How backups that run at once keep out of each other's way.
#pragma once

#include "base/time.h"
#include "fabric/disk/file.h"
#include "server/config/files.h"

namespace tenure::backup {

// The file in which a backup is written until it is whole. It deletes those in the same folder that
// killed backups have left.
Result<disk::File> open_draft(const server::Path& path);
bool is_draft(const server::Path& file);

// It locks a file of its own, since a user's script may hold a lock on the folder itself.
class FolderLock {
 public:
  static Result<std::unique_ptr<FolderLock>> take(const server::Path& folder, Duration patience);
  explicit FolderLock(disk::File file) : file_(std::move(file)) {}
  ~FolderLock();

 private:
  disk::File file_;
};

}  // namespace tenure::backup
