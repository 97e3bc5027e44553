#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace tenure::server {

using Path = std::filesystem::path;

enum class Readers { kAnyone, kOwner };

// Reads a small file whole. With kOwner, refuses one that others could have read.
Result<std::string> read_file(const Path& file, Readers readers = Readers::kAnyone);
// The same for one that a person may have saved. It drops a byte-order mark, and refuses UTF-16.
Result<std::string> read_text(const Path& file, Readers readers = Readers::kAnyone);
// For bytes that have been read already.
Result<std::string> as_text(std::string_view bytes, const Path& file);

// Replaces the file in one step, so that neither a reader nor a power cut finds half of it, and
// waits until it is on disk.
Result<> replace_file(const Path& file, std::string_view text, Readers readers = Readers::kAnyone);
// For a text that depends on the new file. It is given the name that this has meanwhile.
Result<> replace_file(const Path& file, const std::function<std::string(const Path&)>& text_of,
                      Readers readers);
// As the first, and makes its folder if need be.
Result<> write_file(const Path& file, std::string_view text, Readers readers = Readers::kAnyone);

// Replaces it in place, for a file that is written often and has a checksum. It needs one sync of
// data and leaves no draft for a copy of the folder to stumble on, but a power cut may tear it. If
// it fails, it deletes the file, so that the old contents do not pass for the newest.
Result<> overwrite_file(const Path& file, std::string_view text);

// Makes the folder and those above it, if need be, so that they outlast a power cut.
Result<> make_folder(const Path& folder);
// Makes none above it.
Result<> make_one_folder(const Path& folder);
// As make_folder(), and shuts other users out. Refuses one that another user made, as any can in
// /dev/shm.
Result<> make_private_folder(const Path& folder);

}  // namespace tenure::server
