// How often a pod's lineage has been restored, in a file beside its backups. A copy of that file
// misses the restores that come after it, so the file says which one is the original. Backups may
// lie in several folders, so the user's home has a count too.
#pragma once

#include "fabric/disk/file.h"
#include "server/config/pod_file.h"

namespace tenure::backup {

class RestoreCount {
 public:
  enum class Origin { kOriginal, kCopy, kUnknown };

  // For a backup that has just been taken: makes the count beside it an original, if it is absent
  // or of unknown origin.
  static Result<> begin(const server::Path& backup, const server::PodFile& pod);
  // Waits for any other that holds it, so that two restores at once get different counts.
  static Result<std::shared_ptr<RestoreCount>> lock(const server::Path& backup,
                                                    const server::PodFile& pod);
  // Null if there is no home to write to, or if that is where the backup lies.
  static std::shared_ptr<RestoreCount> lock_users(const server::Path& backup,
                                                  const server::PodFile& pod);

  uint32_t restores() const { return restores_; }
  Origin origin() const;
  Result<> set(uint32_t restores);

 private:
  disk::File file_;
  server::Path users_note_;
  uint32_t restores_ = 0;
  std::string made_as_;  // The identity that the file had when a backup made it, or the note's.
};

}  // namespace tenure::backup
