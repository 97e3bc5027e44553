#include "server/daemon/heap.h"

#include <gtest/gtest.h>
#include <jemalloc/jemalloc.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

#pragma weak mallctl

namespace tenure::server {
namespace {

// Exits with 1 if a heap of 32 MiB has asked for huge pages.
[[noreturn]] void grow_a_little(uint32_t shards) {
  grow_heap_by_huge_pages(shards);
  const std::vector<std::string> blocks(256, std::string(128 << 10, 'x'));
  std::ifstream mappings("/proc/self/smaps");
  for (std::string line; std::getline(mappings, line);) {
    if (line.starts_with("VmFlags:") && line.find(" hg") != std::string::npos) std::_Exit(1);
  }
  std::_Exit(blocks.back().back() == 'x' ? 0 : 2);
}

TEST(HeapDeathTest, GrowsByHugePagesEarlyOnlyInALargePod) {
  if (&mallctl == nullptr || !std::filesystem::exists("/sys/kernel/mm/transparent_hugepage"))
    GTEST_SKIP() << "needs jemalloc and transparent huge pages";
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(grow_a_little(250'000), testing::ExitedWithCode(0), "");
  EXPECT_EXIT(grow_a_little(5'000'000), testing::ExitedWithCode(1), "");
}

}  // namespace
}  // namespace tenure::server
