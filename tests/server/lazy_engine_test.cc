#include "server/api/lazy_engine.h"

#include <grpc/event_engine/event_engine.h>
#include <grpc/grpc.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <future>

namespace tenure::server {
namespace {

TEST(LazyEngine, StartsNoThreadUntilItIsGivenWork) {
  const auto threads = [] {
    return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/task"));
  };
  grpc_init();
  const auto before = threads();
  defer_event_engine();
  const auto engine = grpc_event_engine::experimental::CreateEventEngine();
  EXPECT_LE(threads(), before);

  std::promise<int> ran;
  engine->Run([&] { ran.set_value(7); });
  EXPECT_EQ(ran.get_future().get(), 7);
}

}  // namespace
}  // namespace tenure::server
