#pragma once

#include <fcntl.h>

#include <filesystem>
#include <utility>

#include "base/bytes.h"
#include "base/descriptor.h"
#include "base/result.h"
#include "fabric/disk/sync_timer.h"

// Leaves the function with the error, if the result is one.
#define TENURE_DISK_TRY(result)                                                         \
  do {                                                                                  \
    if (auto tried = (result); !tried) return tl::unexpected(std::move(tried.error())); \
  } while (false)

namespace tenure::disk {

// The kernel reads and writes no less at a time, so a bad sector spoils this much.
inline constexpr uint64_t kPageBytes = 4096;
constexpr uint64_t page_of(uint64_t offset) { return offset - offset % kPageBytes; }

// An open file or directory. Its errors name its path.
class File {
 public:
  // `flags` as for open(2). What it creates is for its owner alone. Anything but a plain file or a
  // directory is an error.
  static Result<File> open(std::filesystem::path path, int flags);

  const Descriptor& descriptor() const { return descriptor_; }
  const std::filesystem::path& path() const { return path_; }
  uint64_t size() const;
  // What it takes on disk, which leaves out its holes.
  uint64_t allocated_bytes() const;
  // Whether its path is known to lead to another file, or to none.
  bool has_lost_its_name() const;

  // Yields fewer bytes where the file ends.
  Result<Bytes> read(uint64_t offset, uint64_t length) const;
  // From now on, a page that fails many tries is zeros, and no error.
  void skip_bad_sectors() { skips_bad_sectors_ = true; }
  Result<> write(uint64_t offset, ByteView bytes) const;
  Result<> resize(uint64_t size) const;
  Result<> sync_data() const;
  Result<> sync_data(SyncTimer& timer) const {
    return timer.run([this] { return sync_data(); });
  }
  Result<> rename(std::filesystem::path to);
  // Until it is closed. Waits a moment, since a host that was killed may not be quite gone.
  Result<> lock() const;

  // The error of a system call on this file that has just failed.
  tl::unexpected<std::string> error(std::string_view doing) const;

 private:
  Descriptor descriptor_;
  std::filesystem::path path_;
  bool skips_bad_sectors_ = false;
};

// Makes the names in a directory survive a power cut.
Result<> sync_directory(const std::filesystem::path& dir);
inline Result<> sync_directory(const std::filesystem::path& dir, SyncTimer& timer) {
  return timer.run([&] { return sync_directory(dir); });
}
// Creates it and those above it if they are missing, durably and for their owner alone.
Result<> make_directory(const std::filesystem::path& dir);
// Creates it if it is missing, durably. The lock lasts until the file is closed.
Result<File> lock_directory(const std::filesystem::path& dir);

}  // namespace tenure::disk
