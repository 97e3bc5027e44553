#include "aged/heap.h"

#include <malloc.h>

#include <cstdlib>
#include <new>

namespace {

int64_t held_bytes = 0;

}  // namespace

int64_t tenure::heap_bytes() { return held_bytes; }

void* operator new(size_t size, const std::nothrow_t&) noexcept {
  void* block = std::malloc(size);
  held_bytes += malloc_usable_size(block);
  return block;
}

void* operator new(size_t size) {
  void* block = operator new(size, std::nothrow);
  if (block == nullptr) throw std::bad_alloc();
  return block;
}

void operator delete(void* block) noexcept {
  held_bytes -= malloc_usable_size(block);
  std::free(block);
}

void operator delete(void* block, size_t) noexcept { operator delete(block); }
