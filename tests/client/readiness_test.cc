// What a client spends on being ready for its server's death.

#include <gtest/gtest.h>

#include "base/clock.h"
#include "client/client.h"
#include "client/fake_pod.h"
#include "client/primaries.h"

namespace tenure::client {
namespace {

TEST(Readiness, AClientIsConnectedToEveryServerOfAPodOf48BeforeAnyFails) {
  FakePod pod(48);
  Options options = pod.options();
  options.silence = 1h;
  const auto client = Client::open(options).value();
  EXPECT_TRUE(pod.wait_until([](const FakePod::State& state) {
    return std::ranges::count(state.servers, 0U, &FakePod::Server::pings) == 0;
  }));
}

// A slow machine only makes the pings rarer.
TEST(Readiness, AStorageDaemonPingsOnlyAFewTimesASecond) {
  FakePod pod(2);
  const Instant began = clock_now();
  const auto client = Client::open(pod.options()).value();
  const auto table = Primaries::follow(*client, {.primary = 1}).value();
  const auto pings = [](const FakePod::State& state) {
    return state.servers[0].pings + state.servers[1].pings;
  };
  size_t before = 0;
  pod.change([&](FakePod::State& state) { before = pings(state); });
  ASSERT_TRUE(pod.wait_until([&](const auto& state) { return pings(state) >= before + 12; }));
  EXPECT_GE(clock_now() - began, 500ms);
}

}  // namespace
}  // namespace tenure::client
