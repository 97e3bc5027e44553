// Files of a fixed size that several programs map. They start as zeros.
#pragma once

#include <filesystem>

#include "base/mapping.h"

namespace tenure::fabric {

enum class IfMissing { kFail, kCreate };

// These fail if the file has another size.
Result<Mapping> map_whole(const Descriptor& file, size_t bytes);
// This also fails unless there is room for all but the last `unused` bytes, since to touch a page
// for which there is none would kill the program.
Result<Mapping> map_whole(const std::filesystem::path& path, size_t bytes, IfMissing if_missing,
                          size_t unused = 0);

}  // namespace tenure::fabric
