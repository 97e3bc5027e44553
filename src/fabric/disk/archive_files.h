// The files of an archive. Each holds one chunk of one log, compressed in blocks that can be read
// apart. README.md here gives the bytes. Every call may wait for the archive, even for ever.
#pragma once

#include <map>
#include <optional>

#include "fabric/disk/image.h"
#include "fabric/disk/site.h"

namespace tenure::disk {

inline constexpr uint64_t kArchiveBlockBytes = kArchiveChunkBytes / 16;

// Where a chunk or a block starts.
struct LogOffset {
  memory::Space space;
  uint64_t offset = 0;
  friend auto operator<=>(const LogOffset&, const LogOffset&) = default;
};

// This memory's own folder in the archive. While it is there, the archive is taken to be mounted.
std::filesystem::path archive_folder(const Site& site);
std::filesystem::path chunk_path(const Site& site, LogOffset chunk);

// Fails unless the folder is there. It is created only if nothing has been archived yet: otherwise
// a missing mount would look like an archive that has lost everything.
Result<> find_archive(const Site& site, bool may_create);

// Whether it keeps a probe, and gives back something that it was given earlier.
bool is_seen_to_work(const Site& site);

// What the files that are there cover of each log, going by their names and sizes. Of those that
// were `found_before`, only the newest are measured again.
using Holdings = std::map<memory::Space, Ranges>;
Result<Holdings> list_chunks(const Site& site, Holdings found_before);

// Empty if the archive has lost or damaged it. An error means that there is no telling.
Result<std::optional<Bytes>> read_block(const Site& site, LogOffset block);

// Syncs the file and reads it back before it takes the place of any other of that chunk.
Result<> write_chunk(const Site& site, LogOffset chunk, ByteView bytes);

}  // namespace tenure::disk
