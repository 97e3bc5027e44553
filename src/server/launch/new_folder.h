// The folder that a new pod is written to.
#pragma once

#include "base/descriptor.h"
#include "server/config/files.h"

namespace tenure::server {

// It was empty when it was locked, so of two that would make a pod in one place, the second finds
// it taken.
class NewFolder {
 public:
  // Makes it if it is absent. Fails unless it is known to be empty.
  static Result<NewFolder> take(const Path& wanted);

  // Absolute, and through no link.
  const Path& path() const { return path_; }
  // After a failure: removes a pod's files, and the folder if that was made for them and has no
  // more.
  void vacate() const;

 private:
  Path path_;
  bool existed_ = false;
  Descriptor lock_;
};

// Leaves whatever else is there.
void remove_files_of_pod(const Path& folder);

}  // namespace tenure::server
