// Preloaded into a storage daemon. A file beside a copy's, with one of these endings, is its fault:
//
//   .hangs    Reads and syncs wait for as long as that file is there.
//   .slow     Each read of a large piece takes as many milliseconds as that file says.
//   .on-disk  What the disk really holds, and the copy's file becomes once its cache is dropped.
//   .syncs    No fault. Each sync appends the file's first two blocks: the label and the first of
//             the volume. From that record a test can tell what a power cut may keep.
//
// If SYNCED_FOLDERS names a file, each sync of a folder adds a line to it.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <chrono>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>
#include <thread>

namespace {

namespace fs = std::filesystem;
constexpr size_t kLargeBytes = 64 << 10;
constexpr size_t kRecordedBytes = 8 << 10;

std::string path_of(int file) {
  std::error_code ignored;
  return fs::read_symlink("/proc/self/fd/" + std::to_string(file), ignored);
}

void wait_while_it_hangs(int file) {
  while (fs::exists(path_of(file) + ".hangs")) {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
}

void record_sync(int file) {
  const std::string record = path_of(file) + ".syncs";
  if (!fs::exists(record)) return;
  std::string start(kRecordedBytes, '\0');
  syscall(SYS_pread64, file, start.data(), start.size(), 0);
  std::ofstream(record, std::ios::app) << start;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pread(int file, void* to, size_t size, off_t offset) {
  if (size > 0) wait_while_it_hangs(file);
  if (int ms = 0; size >= kLargeBytes && std::ifstream(path_of(file) + ".slow") >> ms) {
    std::this_thread::sleep_for(std::chrono::milliseconds(ms));
  }
  return syscall(SYS_pread64, file, to, size, offset);
}

extern "C" int fdatasync(int file) {
  wait_while_it_hangs(file);
  record_sync(file);
  return static_cast<int>(syscall(SYS_fdatasync, file));
}

extern "C" int fsync(int file) {
  const char* const record = std::getenv("SYNCED_FOLDERS");
  if (record != nullptr && fs::is_directory(path_of(file)))
    std::ofstream(record, std::ios::app) << path_of(file) << '\n';
  return static_cast<int>(syscall(SYS_fsync, file));
}

extern "C" int posix_fadvise(int file, off_t offset, off_t length, int advice) noexcept {
  const std::string on_disk = path_of(file) + ".on-disk";
  if (advice == POSIX_FADV_DONTNEED && offset == 0 && length == 0 && fs::exists(on_disk)) {
    fs::copy_file(on_disk, path_of(file), fs::copy_options::overwrite_existing);
    fs::remove(on_disk);
  }
  return 0;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
