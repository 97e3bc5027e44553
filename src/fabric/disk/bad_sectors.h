// A read that fails says nothing of the bytes: the whole disk may be away for a moment. Only a
// sector that has failed for Site::bad_after, on a disk that is seen to work, counts as damaged.
#pragma once

#include <optional>

#include "fabric/disk/file.h"
#include "fabric/disk/site.h"

namespace tenure::disk {

// Empty only if there is no such file.
Result<std::optional<File>> open_to_read(const Site& site, const std::filesystem::path& path);

// The start of a file as the disk has it, whatever this machine's cache holds, if the file system
// can tell the two apart.
Result<Bytes> read_past_cache(const std::filesystem::path& path, uint64_t length);

// Whether the storage of this directory takes a write, and gives it back.
Result<> check_storage(const std::filesystem::path& dir);

}  // namespace tenure::disk
