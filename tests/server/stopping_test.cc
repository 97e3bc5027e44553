#include <gtest/gtest.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cstdlib>
#include <future>
#include <thread>

#include "server/daemon/heap.h"
#include "server/daemon/log.h"

namespace tenure::server {
namespace {

// Threads take the heap's arenas in turn, and only one of those grows by huge pages.
[[noreturn]] void start_and_stop_logs() {
  grow_heap_by_huge_pages(250'000);
  for (int turn = 0; turn < 16; ++turn) {
    start_log("test", ServerId(0), /*verbose=*/false);
    if (!stop_log()) std::_Exit(1);
    spdlog::drop_all();
    std::packaged_task<void()> enter(enter_heap);
    const std::future<void> has_arena = enter.get_future();
    std::thread([enter = std::move(enter)]() mutable {
      enter();
      ::pause();
    }).detach();
    has_arena.wait();
  }
  std::_Exit(0);
}

TEST(StoppingDeathTest, TheLogEndsInAHeapThatGrowsByHugePages) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(start_and_stop_logs(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace tenure::server
