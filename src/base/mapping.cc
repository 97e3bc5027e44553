#include "base/mapping.h"

#include <sys/mman.h>

namespace tenure {

Result<Mapping> Mapping::anonymous(size_t size) {
  return map(size, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
}

Result<Mapping> Mapping::of(const Descriptor& file, size_t size, uint64_t offset) {
  return map(size, MAP_SHARED, file.get(), offset);
}

Result<Mapping> Mapping::map(size_t size, int flags, int descriptor, uint64_t offset) {
  void* start =
      ::mmap(nullptr, size, PROT_READ | PROT_WRITE, flags, descriptor, static_cast<off_t>(offset));
  if (start == MAP_FAILED) return fail("cannot map {} bytes: {}", size, last_error());
  return Mapping({static_cast<char*>(start), size});
}

Mapping::~Mapping() {
  if (!bytes_.empty()) ::munmap(bytes_.data(), bytes_.size());
}

}  // namespace tenure
