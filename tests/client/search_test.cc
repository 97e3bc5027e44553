#include "client/search.h"

#include <gtest/gtest.h>

#include <future>

#include "base/clock.h"
#include "client/fake_pod.h"

namespace tenure::client {
namespace {

TEST(Search, PrefersAServerThatIsNearTheGroup) {
  FakePod pod(12);
  pod.change([](FakePod::State& state) {
    for (auto& server : state.servers) server.near_groups = {0};
    state.servers[7].near_groups = {1};
  });
  const Options options = pod.options();
  const std::unique_ptr<Loop> loop = Loop::open().value();
  Servers servers(*loop, options, Access(), 1);
  std::optional<Search> search(std::in_place, servers,
                               Search::Plan{.near_group = 1, .start = clock_now(), .wave_gap = 15s},
                               1);
  std::promise<size_t> found;
  loop->start([&] {
    if (!search) return kNever;
    const auto server = search->found(clock_now());
    if (!server) return search->poll(clock_now());
    found.set_value(*server);
    search.reset();
    return kNever;
  });
  EXPECT_EQ(found.get_future().get(), 7);
  loop->stop([&] { servers.rest(); });
}

}  // namespace
}  // namespace tenure::client
