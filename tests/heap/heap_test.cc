// This has a program of its own, since it changes the allocator for good.

#include "server/daemon/heap.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <thread>
#include <vector>

namespace tenure::server {
namespace {

constexpr size_t kPage = 4096;
constexpr size_t kWarm = 8 << 20;

size_t bytes_in_ram(char* first, size_t size) {
  std::vector<unsigned char> pages(size / kPage);
  EXPECT_EQ(::mincore(first, size, pages.data()), 0);
  return std::ranges::count_if(pages, [](unsigned char page) { return page & 1; }) * kPage;
}

char* allocate(size_t size) { return static_cast<char*>(std::aligned_alloc(kPage, size)); }

TEST(Heap, KeepsItsWarmPagesAndGivesBackTheRest) {
  grow_heap_by_huge_pages(0);
  keep_heap_warm(kWarm);
  char* volatile warm = allocate(kWarm / 2);
  while (bytes_in_ram(warm, kWarm / 2) < kWarm / 2) std::this_thread::yield();
  char* volatile other = allocate(kWarm * 2);
  std::memset(warm, 1, kWarm / 2);
  std::memset(other, 1, kWarm * 2);
  std::free(warm);
  std::free(other);
  trim_heap();
  EXPECT_EQ(bytes_in_ram(warm, kWarm / 2), kWarm / 2);
  EXPECT_EQ(bytes_in_ram(other + kWarm, kWarm), 0);

  // The allocator must not take the pages that were kept for zeros.
  char* volatile zeros = static_cast<char*>(std::calloc(kWarm / 2, 1));
  EXPECT_EQ(std::count(zeros, zeros + kWarm / 2, 0), kWarm / 2);
  std::free(zeros);
}

}  // namespace
}  // namespace tenure::server
