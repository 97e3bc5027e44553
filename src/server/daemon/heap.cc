#include "server/daemon/heap.h"

#include <cstddef>

// This is jemalloc's. It is weak because the sanitizers bring allocators of their own.
extern "C" [[gnu::weak]] int mallctl(const char* name, void*, size_t*, void*, size_t) noexcept;

namespace tenure::server {

// The number is MALLCTL_ARENAS_ALL.
void trim_heap() {
  if (&mallctl != nullptr) mallctl("arena.4096.purge", nullptr, nullptr, nullptr, 0);
}

}  // namespace tenure::server
