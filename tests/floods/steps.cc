#include "floods/steps.h"

#include <cstddef>

namespace {

constexpr size_t kBytesInStep = 16;
uint64_t bytes_written = 0;

}  // namespace

uint64_t tenure::blocks_run = 0;

uint64_t tenure::steps_so_far() { return blocks_run + bytes_written / kBytesInStep; }

// The compiler and the linker have chosen these names.
// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" {

void* __real_memset(void* to, int byte, size_t size);
void* __real_memmove(void* to, const void* from, size_t size);

void __sanitizer_cov_trace_pc() { ++tenure::blocks_run; }

void* __wrap_memset(void* to, int byte, size_t size) {
  bytes_written += size;
  return __real_memset(to, byte, size);
}

void* __wrap_memmove(void* to, const void* from, size_t size) {
  bytes_written += size;
  return __real_memmove(to, from, size);
}

void* __wrap_memcpy(void* to, const void* from, size_t size) {
  return __wrap_memmove(to, from, size);
}
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)
