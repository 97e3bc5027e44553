// What can be done with a memory's files from outside its host.
#pragma once

#include <map>
#include <memory>

#include "base/result.h"
#include "fabric/disk/site.h"
#include "memory/origin.h"

namespace tenure::disk {

// The regions of a host that is stopped, paused or killed, as its next start would find them.
// Reading them changes no file, and leaves out what is in the archive.
struct OfflineRegions {
  struct Space {
    memory::Key highest_key;
    ByteView buffer0;
    ByteView buffer1;
    ByteView log;
  };

  memory::Origin origin{};
  std::map<memory::Space, Space> spaces;
  std::shared_ptr<const void> storage;  // What the views point into.
};

Result<OfflineRegions> read_offline_regions(const Site& site);

// Does to a dead host's files what a power cut may: removes the witness, and loses a random part of
// what was not synced. Fails if the host is still there.
Result<> cut_power(const Site& site, uint64_t seed);

// The bytes in a memory's logs, without their holes. Of a running host it lags by a moment.
uint64_t history_bytes(const std::filesystem::path& dir);

}  // namespace tenure::disk
