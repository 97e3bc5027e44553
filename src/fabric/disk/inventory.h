#pragma once

#include <map>

#include "base/clock.h"
#include "fabric/disk/archive_files.h"

namespace tenure::disk {

// What an archive is known to hold, to be set against what the journal says that it should.
class Inventory {
 public:
  // Rises whenever lacking() may have changed.
  uint64_t version() const { return version_; }
  // Those of these bytes that are not there. Empty while there is no telling.
  std::optional<Ranges> lacking(memory::Space space, const Ranges& wanted) const;
  bool is_damaged(LogOffset block) const;
  const Holdings& files() const { return files_; }

  // Whether it waits for a listing.
  bool is_in_doubt() const { return in_doubt_; }
  void doubt();
  // A listing that began at an earlier version may be out of date, and is ignored.
  void take_listing(Holdings listed, uint64_t began_at_version);
  void note_copy(LogOffset chunk);
  // A read has found this block missing or damaged.
  void note_loss(LogOffset block);

 private:
  // Beyond those of the host's earlier lives, which a leader may remember.
  uint64_t version_ = (clock_now() - Instant()) / 1ns;
  bool in_doubt_ = true;
  Holdings files_;
  Holdings damaged_;  // Within those.
};

}  // namespace tenure::disk
