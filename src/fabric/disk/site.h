#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "base/ids.h"
#include "fabric/disk/sync_timer.h"
#include "memory/verbs.h"

namespace tenure::disk {

// Whose memory it is, and where it lies.
struct Site {
  PodId pod;
  ServerId server;
  std::filesystem::path dir;
  // A file in RAM-backed storage, such as /dev/shm, and never inside `dir`.
  std::filesystem::path witness;
  // Every sync of its files goes through this.
  std::shared_ptr<SyncTimer> syncs = std::make_shared<SyncTimer>();
  // Where closed history goes. Empty: nowhere.
  std::filesystem::path archive;
  // This much of the end of each log is not closed.
  uint64_t keep_bytes = 0;
  // Its changes are seldom, and are synced as soon as they are saved, whatever the durability.
  std::optional<memory::Space> lasting_space;
  // Its memory was formatted elsewhere, so any number of copies of that may exist.
  bool must_have_begun = false;
  // How long a sector must fail before it counts as damaged, as bad_sectors.h has it.
  Duration bad_after = 10s;
  // Set once a start has come to that: what cannot be read then reads as zeros.
  bool skips_bad_sectors = false;
};

}  // namespace tenure::disk
