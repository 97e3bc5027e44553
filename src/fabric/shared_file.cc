#include "fabric/shared_file.h"

#include <fcntl.h>
#include <sys/stat.h>

namespace tenure::fabric {

Result<Mapping> map_whole(const Descriptor& file, size_t bytes) {
  struct stat status {};
  if (fstat(file.get(), &status) != 0 || static_cast<size_t>(status.st_size) != bytes) {
    return fail("it has {} bytes, not {}", status.st_size, bytes);
  }
  return Mapping::of(file, bytes);
}

Result<Mapping> map_whole(const std::filesystem::path& path, size_t bytes, IfMissing if_missing,
                          size_t unused) {
  const bool create = if_missing == IfMissing::kCreate;
  const Descriptor file(
      open(path.c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW | (create ? O_CREAT : 0), 0600));
  if (!file) return fail("cannot open {}: {}", path.string(), last_error());
  if (create && lseek(file.get(), 0, SEEK_END) == 0 &&
      ftruncate(file.get(), static_cast<off_t>(bytes)) != 0) {
    return fail("cannot grow {}: {}", path.string(), last_error());
  }
  Result<Mapping> mapping = map_whole(file, bytes);
  if (!mapping) return fail("cannot use {}: {}", path.string(), mapping.error());
  if (fallocate(file.get(), 0, 0, static_cast<off_t>(bytes - unused)) != 0 && errno != EOPNOTSUPP) {
    return fail("there is no room for {}: {}", path.string(), last_error());
  }
  return mapping;
}

}  // namespace tenure::fabric
