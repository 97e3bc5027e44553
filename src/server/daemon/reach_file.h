#pragma once

#include <map>
#include <optional>

#include "base/ids.h"
#include "base/mapping.h"
#include "server/config/files.h"

namespace tenure::server {

// Hands a process's reaches (see pod::Watermarks) on to its successors. The file lies in RAM and is
// mapped, so a write can neither wait nor fail, and what a successor reads is never out of date.
class ReachFile {
 public:
  // If there is no room, it keeps nothing. It fails only if an old file can be neither kept up to
  // date nor removed.
  static Result<ReachFile> open(const Path& file, PodId pod, uint64_t machine);

  std::map<GroupId, Epoch> read() const;
  void raise(GroupId group, Epoch reach);

 private:
  struct Contents;

  std::span<Epoch> reaches() const;

  std::optional<Mapping> mapping_;
};

}  // namespace tenure::server
