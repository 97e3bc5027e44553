// A read that fails says nothing of the bytes: the whole disk may be away for a moment. Only a
// sector that has failed for Site::bad_after, on a disk that is seen to work, counts as damaged.
#pragma once

#include <optional>

#include "fabric/disk/file.h"
#include "fabric/disk/site.h"

namespace tenure::disk {

// Empty only if there is no such file.
Result<std::optional<File>> open_to_read(const Site& site, const std::filesystem::path& path);

// Part of a file, from the start of a page, as the disk has it, whatever this machine's cache
// holds, if the file system can tell the two apart.
Result<Bytes> read_past_cache(const std::filesystem::path& path, uint64_t length,
                              uint64_t page = 0);

// Whether half of a sample of its pages can be read. If not, it is more than sectors that fail:
// storage may give a probe or a label from its own cache, while all that is older is out of reach.
bool is_mostly_readable(const std::filesystem::path& path);

// Whether the storage of this directory takes a write, and gives it back.
Result<> check_storage(const std::filesystem::path& dir);

}  // namespace tenure::disk
