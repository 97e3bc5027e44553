#pragma once

#include <sys/mman.h>

#include <cstddef>

namespace tenure {

// It is only advice, which a kernel may ignore.
inline void prefer_huge_pages(void* start, size_t size) { madvise(start, size, MADV_HUGEPAGE); }

}  // namespace tenure
