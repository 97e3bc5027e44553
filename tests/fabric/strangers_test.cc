// Nobody gets in who does not belong, and nothing that they send does harm.
#include <poll.h>

#include "base/check.h"
#include "fabric/carrier_test.h"

namespace tenure::fabric {
namespace {

class StrangersTest : public CarrierTest {
 protected:
  void SetUp() override {
    rig.start_host(kB);
    member = &rig.start_process(kA);
    rig.connect_to_host(*member, kB);
  }

  // A process with this configuration asks for everything.
  void expect_refused(const Config& config) {
    rig.config = config;
    Process& stranger = rig.start_process(kC);
    const GaugeFile host = rig.host_gauges(kB);
    const uint64_t served = host->requests_served.get();
    const auto ask = [&] {
      memory::Request request = request_of(1, memory::Attach{});
      request.ops.push_back({{}, grant(9)});
      request.ops.push_back({{}, record(9, "stranger")});
      request.ops.push_back({{}, memory::Read{kBuffer, 100}});
      stranger.transport.post(kB, request);
    };
    ASSERT_TRUE(rig.retry_until(ask, [&] { return host->strangers_refused.get() > 0; }));

    EXPECT_EQ(host->requests_served.get(), served);
    EXPECT_EQ(host->max_remote_accessors.get(), 1);
    EXPECT_EQ(rig.call(*member, kB, grant(1)).status, memory::Status::kOk);
    EXPECT_EQ(rig.call(*member, kB, memory::Read{kBuffer, 100}).data, Bytes(100, '\0'));
    EXPECT_TRUE(stranger.replies.empty());
  }

  Descriptor connect_to_host() {
    const Endpoint& endpoint = rig.config.servers[kB.value].memory;
    Descriptor socket =
        start_connecting(GetParam() == Carrier::kRings
                             ? *SocketAddress::of_rings(rig.config, endpoint)
                             : *SocketAddress::resolve(endpoint, SocketAddress::Lookup::kNever));
    await(socket, POLLOUT);
    return socket;
  }

  static void await(const Descriptor& socket, short what) {
    pollfd wanted{socket.get(), what, 0};
    TENURE_CHECK(poll(&wanted, 1, 60'000) == 1);
  }

  Process* member = nullptr;
};
TENURE_ON_BOTH_CARRIERS(StrangersTest);

TEST_P(StrangersTest, WithoutTheSecret) {
  Config config = rig.config;
  config.secret.back() ^= 1;
  expect_refused(config);
}

TEST_P(StrangersTest, FromAnotherPodEvenWithTheSameSecret) {
  Config config = rig.config;
  ++config.pod;
  expect_refused(config);
}

TEST_P(StrangersTest, CannotSendMessagesOrSignals) {
  rig.config.secret.back() ^= 1;
  Process& stranger = rig.start_process(kC);
  const Counter& refused = member->context->gauges->strangers_refused;
  stranger.transport.signal(kA, "forged");
  ASSERT_TRUE(rig.run_until([&] { return refused.get() == 1; }));
  ASSERT_TRUE(rig.retry_until([&] { stranger.transport.send(kA, "forged"); },
                              [&] { return refused.get() > 1; }));
  EXPECT_TRUE(member->messages.empty());
}

TEST_P(StrangersTest, CannotPoseAsAHost) {
  rig.config.secret.back() ^= 1;
  rig.start_host(kC);
  ASSERT_TRUE(
      rig.retry_until([&] { member->transport.post(kC, read_info(1)); },
                      [&] { return member->context->gauges->strangers_refused.get() > 0; }));
  EXPECT_TRUE(member->replies.empty());
  EXPECT_EQ(rig.host_gauges(kC)->requests_served.get(), 0);
}

TEST_P(StrangersTest, RandomBytesAreRefused) {
  Random random(1);
  constexpr uint64_t kTries = 50;
  for (uint64_t i = 0; i < kTries; ++i) {
    const Descriptor socket = connect_to_host();
    // With descriptors too, which the host must not keep.
    const std::array junk{socket.get(), STDERR_FILENO, STDERR_FILENO, STDERR_FILENO};
    send_with(socket, random_bytes(random, Handshake::kHelloBytes + random.below(2000)),
              std::span(junk).first(GetParam() == Carrier::kRings ? random.below(5) : 0));
    await(socket, POLLRDHUP);
  }
  EXPECT_EQ(rig.host_gauges(kB)->strangers_refused.get(), kTries);
  EXPECT_EQ(rig.call(*member, kB, grant(1)).status, memory::Status::kOk);
}

TEST_P(StrangersTest, SilentConnectionsArePushedOutAndKeepNobodyOut) {
  std::vector<Descriptor> silent(2 * Listener::kMaxGreeting);
  for (Descriptor& socket : silent) socket = connect_to_host();
  for (size_t i = 0; i < Listener::kMaxGreeting - rig.config.servers.size(); ++i) {
    await(silent[i], POLLRDHUP);
  }

  EXPECT_EQ(rig.call(*member, kB, grant(1)).status, memory::Status::kOk);
  rig.connect_to_host(rig.start_process(kC), kB);
  EXPECT_EQ(rig.host_gauges(kB)->links.get(), 2);
}

TEST_P(StrangersTest, ACrowdPushesOutNobodyFromElsewhere) {
  if (GetParam() == Carrier::kRings) return;  // Only the daemons' user reaches those.
  const auto resolve = [](const Endpoint& endpoint) {
    return *SocketAddress::resolve(endpoint, SocketAddress::Lookup::kNever);
  };
  const SocketAddress from = resolve({"127.0.0.77", 0});
  const SocketAddress to = resolve(rig.config.servers[kB.value].memory);
  const Descriptor slow(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  ASSERT_EQ(bind(slow.get(), from.get(), from.size), 0);
  ASSERT_EQ(connect(slow.get(), to.get(), to.size), 0);
  std::vector<Descriptor> crowd(2 * Listener::kMaxGreeting);
  for (Descriptor& socket : crowd) socket = connect_to_host();
  await(crowd.front(), POLLRDHUP);

  pollfd hung_up{slow.get(), POLLRDHUP, 0};
  EXPECT_EQ(poll(&hung_up, 1, 0), 0);
}

TEST(Secret, MustBeLongEnough) {
  const Config config{.servers = {{}}, .secret = "short"};
  EXPECT_THAT(Context::open(config, Half::kMemory).error(), testing::HasSubstr("needs 32"));
}

}  // namespace
}  // namespace tenure::fabric
