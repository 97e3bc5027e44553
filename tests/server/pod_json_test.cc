#include "server/launch/pod_json.h"

#include <gtest/gtest.h>

#include <thread>

namespace tenure::server {
namespace {

TEST(PodJson, KeepsEveryOneOfManyUpdatesAtOnce) {
  constexpr int kWriters = 8;
  constexpr int kUpdatesEach = 5;
  std::string name = testing::TempDir() + "pod-json-XXXXXX";
  const Path dir = ::mkdtemp(name.data());
  const auto read = [&] { return nlohmann::ordered_json::parse(*read_text(dir / "pod.json")); };
  ASSERT_TRUE(write_pod_json(dir, {{"updates", 0}}));
  const auto count_one = [&]() -> Result<nlohmann::ordered_json> {
    return nlohmann::ordered_json{{"updates", read()["updates"].get<int>() + 1}};
  };
  std::vector<std::thread> writers;
  while (writers.size() < kWriters) {
    writers.emplace_back([&] {
      for (int update = 0; update < kUpdatesEach; ++update)
        EXPECT_TRUE(update_pod_json(dir, count_one));
    });
  }
  for (std::thread& writer : writers) writer.join();
  EXPECT_EQ(read()["updates"], kWriters * kUpdatesEach);
  std::filesystem::remove_all(dir);
}

}  // namespace
}  // namespace tenure::server
