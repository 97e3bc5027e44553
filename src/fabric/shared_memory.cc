#include "fabric/shared_memory.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "base/check.h"

namespace tenure::fabric {

void SharedMemory::Unmap::operator()(void* start) const { munmap(start, bytes); }

SharedMemory SharedMemory::anonymous(size_t bytes) {
  void* start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  TENURE_CHECK(start != MAP_FAILED);
  return SharedMemory(start, bytes);
}

Result<SharedMemory> SharedMemory::map(const Descriptor& file, size_t bytes) {
  struct stat status {};
  if (fstat(file.get(), &status) != 0 || static_cast<size_t>(status.st_size) != bytes) {
    return fail("it has {} bytes, not {}", status.st_size, bytes);
  }
  void* start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (start == MAP_FAILED) return fail("{}", last_error());
  return SharedMemory(start, bytes);
}

Result<SharedMemory> SharedMemory::map(const std::filesystem::path& path, size_t bytes,
                                       IfMissing if_missing) {
  const bool create = if_missing == IfMissing::kCreate;
  const Descriptor file(
      open(path.c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW | (create ? O_CREAT : 0), 0600));
  if (!file) return fail("cannot open {}: {}", path.string(), last_error());
  if (create && lseek(file.get(), 0, SEEK_END) == 0 &&
      ftruncate(file.get(), static_cast<off_t>(bytes)) != 0) {
    return fail("cannot grow {}: {}", path.string(), last_error());
  }
  return map(file, bytes).map_error([&](const std::string& why) {
    return fmt::format("cannot map {}: {}", path.string(), why);
  });
}

}  // namespace tenure::fabric
