#include "volume_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <stdexcept>
#include <utility>

namespace block {
namespace {

constexpr off_t kDataStart = 4096;  // The label lies before it.

// The disk is sound, but it is full, a quota is used up, or the file would be too large for it.
bool is_lack_of_room(int error) { return error == ENOSPC || error == EDQUOT || error == EFBIG; }

}  // namespace

std::optional<VolumeFile> VolumeFile::open(const std::filesystem::path& path) {
  const int descriptor = ::open(path.c_str(), O_RDWR | O_CLOEXEC);
  if (descriptor < 0 && errno == ENOENT) return std::nullopt;
  VolumeFile file(path, descriptor);
  file.check(descriptor >= 0 && fsync(descriptor) == 0);
  // After a sync that failed, Linux keeps the pages that never reached the disk, and calls them
  // clean. They would pass every comparison, until the day that they leave the cache.
  errno = posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
  file.check(errno == 0);
  return file;
}

VolumeFile VolumeFile::create(const std::filesystem::path& path, uint64_t bytes) {
  VolumeFile file(path, ::open(path.c_str(), O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  file.check(file.file_ >= 0 || is_lack_of_room(errno));
  file.make_room(bytes);
  return file;
}

VolumeFile& VolumeFile::operator=(VolumeFile&& other) noexcept {
  std::swap(path_, other.path_);
  std::swap(file_, other.file_);
  return *this;
}

VolumeFile::~VolumeFile() {
  if (file_ >= 0) close(file_);
}

uint64_t VolumeFile::bytes() const {
  const off_t size = lseek(file_, 0, SEEK_END);
  check(size >= 0);
  return std::max<off_t>(size - kDataStart, 0);
}

void VolumeFile::make_room(uint64_t bytes) {
  const off_t size = file_ < 0 ? 0 : lseek(file_, 0, SEEK_END);
  errno = file_ < 0 ? ENOSPC : posix_fallocate(file_, 0, kDataStart + bytes);
  if (!is_lack_of_room(errno)) return check(errno == 0);
  check(file_ < 0 || ftruncate(file_, size) == 0);  // It may have taken all the room that was left.
  throw std::runtime_error("the disk has no room for " + path_.string());
}

Label VolumeFile::read_label() const {
  Label label;
  check(pread(file_, &label, sizeof label, 0) >= 0);
  return label;
}

std::string VolumeFile::read(uint64_t offset, uint32_t length) const {
  std::string data(length, '\0');
  check(pread(file_, data.data(), length, kDataStart + offset) == length);
  return data;
}

void VolumeFile::write_label(const Label& label) {
  check(pwrite(file_, &label, sizeof label, 0) == sizeof label);
}

void VolumeFile::write(uint64_t offset, std::string_view data) {
  check(pwrite(file_, data.data(), data.size(), kDataStart + offset) == std::ssize(data));
}

void VolumeFile::sync() { check(fdatasync(file_) == 0); }

void VolumeFile::rename(const std::filesystem::path& path) {
  check(std::rename(path_.c_str(), path.c_str()) == 0);
  path_ = path;
  sync_folder();
}

std::filesystem::path VolumeFile::link_beside(const std::string& ending) const {
  for (int number = 1;; ++number) {
    const std::string name = path_.string() + ending + std::to_string(number);
    if (link(path_.c_str(), name.c_str()) == 0) {
      sync_folder();
      return name;
    }
    check(errno == EEXIST);
  }
}

void VolumeFile::remove() {
  check(unlink(path_.c_str()) == 0);
  sync_folder();
}

void VolumeFile::sync_folder() const {
  const int folder = ::open(path_.parent_path().c_str(), O_RDONLY | O_CLOEXEC);
  check(fsync(folder) == 0 && close(folder) == 0);
}

void VolumeFile::check(bool succeeded) const {
  if (succeeded) return;
  std::perror(path_.c_str());
  std::_Exit(1);
}

}  // namespace block
