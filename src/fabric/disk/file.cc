#include "fabric/disk/file.h"

#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <system_error>
#include <thread>

#include "base/time.h"

namespace tenure::disk {
namespace {

constexpr Duration kLockPause = 2ms;
constexpr int kLockAttempts = 500;
// A path that flaps fails a read now and then, and a bad sector each time.
constexpr int kTriesBeforeSkip = 16;

struct stat status_of(const Descriptor& file) {
  struct stat status {};
  ::fstat(file.get(), &status);
  return status;
}

}  // namespace

Result<> make_directory(const std::filesystem::path& dir) {
  std::error_code ignored;
  if (dir.empty() || std::filesystem::exists(dir, ignored)) return {};
  TENURE_DISK_TRY(make_directory(dir.parent_path()));
  if (::mkdir(dir.c_str(), 0700) != 0 && errno != EEXIST) {
    return fail("cannot create {}: {}", dir.string(), last_error());
  }
  return sync_directory(dir / "..");
}

Result<File> File::open(std::filesystem::path path, int flags) {
  File file;
  file.path_ = std::move(path);
  // Without O_NONBLOCK, a pipe in a file's place would hang the host.
  file.descriptor_ = Descriptor(::open(file.path_.c_str(), flags | O_CLOEXEC | O_NONBLOCK, 0600));
  if (!file.descriptor_) return file.error("open");
  const mode_t mode = status_of(file.descriptor_).st_mode;
  if (!S_ISREG(mode) && !(flags & O_DIRECTORY)) {
    return fail("{} is not a plain file; remove it", file.path_.string());
  }
  return file;
}

uint64_t File::size() const { return status_of(descriptor_).st_size; }

uint64_t File::allocated_bytes() const { return status_of(descriptor_).st_blocks * S_BLKSIZE; }

bool File::has_lost_its_name() const {
  struct stat named {};
  if (::stat(path_.c_str(), &named) != 0) return errno == ENOENT || errno == ENOTDIR;
  struct stat own {};
  return ::fstat(descriptor_.get(), &own) == 0 &&
         (own.st_dev != named.st_dev || own.st_ino != named.st_ino);
}

Result<Bytes> File::read(uint64_t offset, uint64_t length) const {
  Bytes bytes(length, '\0');
  uint64_t done = 0;
  for (int failures = 0; done < length;) {
    const uint64_t at = offset + done;
    const uint64_t wanted =
        skips_bad_sectors_ ? std::min(length - done, page_of(at) + kPageBytes - at) : length - done;
    const ssize_t count = ::pread(descriptor_.get(), bytes.data() + done, wanted, at);
    if (count == 0) break;
    if (count > 0) {
      done += count;
      failures = 0;
    } else if (errno != EINTR) {
      if (!skips_bad_sectors_) return error("read");
      if (++failures % kTriesBeforeSkip == 0) done += wanted;
    }
  }
  bytes.resize(done);
  return bytes;
}

Result<> File::write(uint64_t offset, ByteView bytes) const {
  for (uint64_t done = 0; done < bytes.size();) {
    const ssize_t count =
        ::pwrite(descriptor_.get(), bytes.data() + done, bytes.size() - done, offset + done);
    if (count < 0 && errno != EINTR) return error("write");
    if (count > 0) done += count;
  }
  return {};
}

Result<> File::resize(uint64_t size) const {
  if (::ftruncate(descriptor_.get(), size) != 0) return error("resize");
  return {};
}

Result<> File::sync_data() const {
  if (::fdatasync(descriptor_.get()) != 0) return error("sync");
  return {};
}

Result<> File::rename(std::filesystem::path to) {
  if (::rename(path_.c_str(), to.c_str()) != 0) return error("rename");
  path_ = std::move(to);
  return {};
}

Result<> File::lock() const {
  for (int attempt = 0; attempt < kLockAttempts; ++attempt) {
    if (::flock(descriptor_.get(), LOCK_EX | LOCK_NB) == 0) return {};
    if (errno != EWOULDBLOCK) return error("lock");
    std::this_thread::sleep_for(kLockPause);
  }
  return fail("{} is in use by a running memory host; stop that one first", path_.string());
}

tl::unexpected<std::string> File::error(std::string_view doing) const {
  const std::string reason = last_error();
  return fail("cannot {} {}: {}", doing, path_.string(), reason);
}

Result<> sync_directory(const std::filesystem::path& dir) {
  const Result<File> file = File::open(dir, O_RDONLY | O_DIRECTORY);
  if (!file) return tl::unexpected(file.error());
  if (::fsync(file->descriptor().get()) != 0) return file->error("sync");
  return {};
}

Result<File> lock_directory(const std::filesystem::path& dir) {
  TENURE_DISK_TRY(make_directory(dir));
  Result<File> file = File::open(dir, O_RDONLY | O_DIRECTORY);
  if (file) TENURE_DISK_TRY(file->lock());
  return file;
}

}  // namespace tenure::disk
