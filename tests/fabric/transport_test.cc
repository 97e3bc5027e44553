#include "fabric/carrier_test.h"

#include "base/clock.h"

namespace tenure::fabric {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

using TransportTest = CarrierTest;
TENURE_ON_BOTH_CARRIERS(TransportTest);

TEST_P(TransportTest, UsesTheCarrierAskedFor) {
  rig.start_host(kB);
  Process& a = rig.start_process(kA);
  rig.connect_to_host(a, kB);
  EXPECT_EQ(a.context->gauges->links.get(), 1);
  EXPECT_EQ(a.context->gauges->ring_links.get(), GetParam() == Carrier::kRings);
}

TEST_P(TransportTest, FallsBackToTcpIfOnlyOneEndHasRings) {
  rig.start_host(kB);
  rig.config.rings = !rig.config.rings;
  Process& a = rig.start_process(kA);
  rig.connect_to_host(a, kB);
  EXPECT_EQ(a.context->gauges->ring_links.get(), 0);
}

TEST_P(TransportTest, WritesAndReadsTheLargestOperation) {
  rig.start_host(kB);
  Process& a = rig.start_process(kA);
  rig.connect_to_host(a, kB);
  Random random(1);
  const Bytes data = random_bytes(random, memory::kMaxOpBytes);

  EXPECT_EQ(rig.call(a, kB, grant(1)).status, memory::Status::kOk);
  EXPECT_EQ(rig.call(a, kB, record(1, data)).status, memory::Status::kOk);
  EXPECT_TRUE(rig.call(a, kB, memory::Read{kBuffer, memory::kMaxOpBytes}).data == data);
}

TEST_P(TransportTest, KeepsMessagesOfAllSizesWholeAndInOrder) {
  Process& a = rig.start_process(kA);
  Process& b = rig.start_process(kB);
  rig.connect_to_process(a, b);

  Random random(2);
  for (int round = 0; round < 50; ++round) {
    std::deque<Bytes> sent;
    for (uint64_t count = random.below(40); count > 0; --count) {
      sent.push_back(random_bytes(random, random.below(uint64_t{1} << random.below(19))));
      a.transport.send(kB, sent.back());
    }
    ASSERT_TRUE(rig.run_until([&] { return b.messages.size() == sent.size(); }));
    ASSERT_TRUE(std::exchange(b.messages, {}) == sent);
  }
  EXPECT_EQ(b.last_sender, kA);
}

TEST_P(TransportTest, MessagesThatWereLeftAreFoundInOrderEvenIfTheyFillTheRing) {
  Process& a = rig.start_process(kA);
  Process& b = rig.start_process(kB);
  rig.connect_to_process(a, b);

  a.transport.leave(kB, "left");
  ASSERT_TRUE(rig.run_until([&] {
    b.transport.glance();
    return !b.messages.empty();
  }));
  EXPECT_THAT(std::exchange(b.messages, {}), ElementsAre("left"));

  // Nobody glances now, so the sender has to ring after all.
  std::deque<Bytes> sent;
  for (char letter = 'a'; letter <= 'z'; ++letter)
    a.transport.leave(kB, sent.emplace_back(30'000, letter));
  ASSERT_TRUE(rig.run_until([&] { return b.messages.size() == sent.size(); }));
  EXPECT_TRUE(b.messages == sent);
}

TEST_P(TransportTest, AProcessReachesItself) {
  Process& a = rig.start_process(kA);
  rig.connect_to_process(a, a);
  a.transport.signal(kA, "signal");
  ASSERT_TRUE(rig.run_until([&] { return !a.messages.empty(); }));
  EXPECT_THAT(a.messages, ElementsAre("signal"));
}

TEST_P(TransportTest, TheFirstSignalToEachLifeOfAProcessArrives) {
  Process& a = rig.start_process(kA);
  for (int life = 0; life < 3; ++life) {
    rig.stop_process(kB);
    Process& b = rig.start_process(kB);
    const Bytes signal(pod::kMaxSignalBytes, static_cast<char>('0' + life));
    a.transport.signal(kB, signal);
    ASSERT_TRUE(rig.run_until([&] { return !b.messages.empty(); }));
    EXPECT_THAT(b.messages, ElementsAre(signal));
    EXPECT_EQ(b.context->gauges->links.get(), 0);
  }
}

TEST_P(TransportTest, NothingCompletesSoonerThanItsCost) {
  rig.config.memory_cost = 5ms;
  rig.config.message_cost = 8ms;
  rig.start_host(kB);
  Process& a = rig.start_process(kA);
  Process& b = rig.start_process(kB);
  rig.connect_to_host(a, kB);
  rig.connect_to_process(a, b);

  Instant start = clock_now();
  rig.call(a, kB, memory::Attach{});
  EXPECT_GE(clock_now() - start, 5ms);
  for (const auto way : {&Transport::send, &Transport::signal}) {
    start = clock_now();
    (a.transport.*way)(kB, "late");
    ASSERT_TRUE(rig.run_until([&] { return !std::exchange(b.messages, {}).empty(); }));
    EXPECT_GE(clock_now() - start, 8ms);
  }
  EXPECT_GE(a.context->gauges->memory_op.quantile(0), 4900us);
  EXPECT_GE(b.context->gauges->message.quantile(0), 7800us);
}

TEST_P(TransportTest, FindsAHostThatStartsLateAndAgainAfterEachDeath) {
  Process& a = rig.start_process(kA);
  for (int life = 1; life <= 3; ++life) {
    a.transport.post(kB, read_info(1));
    rig.start_host(kB);
    rig.connect_to_host(a, kB);
    rig.kill_host(kB);
    ASSERT_TRUE(rig.run_until([&] { return a.context->gauges->links.get() == 0; }));
    EXPECT_EQ(rig.host_gauges(kB)->starts.get(), life);
  }
}

TEST_P(TransportTest, APausedHostServesNothingAndItsBacklogIsBounded) {
  rig.start_host(kB);
  Process& a = rig.start_process(kA);
  rig.connect_to_host(a, kB);
  rig.pause_host(kB);

  constexpr size_t kMegabytes = 100;
  for (size_t i = 0; i < kMegabytes; ++i) {
    a.transport.post(kB, request_of(i, record(1, Bytes(1 << 20, 'x'))));
    a.turn(kLongAgo);
  }
  EXPECT_TRUE(a.replies.empty());
  // The kernel holds a few more.
  EXPECT_GT(a.context->gauges->frames_dropped.get(), kMegabytes - 2 * (Backlog::kMaxBytes >> 20));

  rig.resume_host(kB);
  rig.connect_to_host(a, kB);
}

TEST_P(TransportTest, WhatWaitedLongForAPausedHostIsNotServed) {
  rig.start_host(kB);
  Process& a = rig.start_process(kA);
  rig.connect_to_host(a, kB);
  rig.pause_host(kB);
  a.transport.post(kB, request_of(1, grant(5)));
  const Instant stale = clock_now() + 2 * kStaleAfter;
  ASSERT_TRUE(rig.run_until([&] { return clock_now() > stale; }));

  rig.resume_host(kB);
  EXPECT_EQ(rig.call(a, kB, grant(1)).status, memory::Status::kOk);
  EXPECT_TRUE(a.replies.empty());
}

TEST_P(TransportTest, AReplyNeverReachesALaterLifeOfTheProcess) {
  rig.start_host(kB);
  Process* a = &rig.start_process(kA);
  rig.connect_to_host(*a, kB);
  rig.faults().add_lateness(kA, Half::kProcess, 300ms);
  a->transport.post(kB, request_of(1, grant(1)));
  a->turn(kLongAgo);
  rig.stop_process(kA);

  a = &rig.start_process(kA);
  ASSERT_TRUE(rig.retry_until([&] { a->transport.post(kB, read_info(2)); },
                              [&] { return !a->replies.empty(); }));
  EXPECT_EQ(a->replies.front().completions.at(0).id, memory::OpId(2));
}

TEST_P(TransportTest, LooksUpNames) {
  // A name cannot stand for this run's own address, so the kernel picks a port that is free.
  SocketAddress address =
      *SocketAddress::resolve({"localhost", 0}, SocketAddress::Lookup::kMayBlock);
  getsockname(listen_on(address)->get(), address.get(), &address.size);
  rig.config.servers[kB.value].memory = {"localhost", Endpoint::parse(address.text())->port};
  rig.start_host(kB);

  Process& a = rig.start_process(kA);
  rig.connect_to_host(a, kB);
  EXPECT_EQ(a.context->gauges->ring_links.get(), GetParam() == Carrier::kRings);
}

TEST_P(TransportTest, AServerThatThePodLacksIsSilent) {
  Process& a = rig.start_process(kA);
  a.transport.post(ServerId(3), read_info(1));
  a.transport.send(ServerId(4), "lost");
  a.transport.signal(ServerId(~0U), "lost");
  EXPECT_EQ(a.context->gauges->bytes_sent.get(), 0);
}

// Under ASan this finds whatever of the old address's dialer is left in the loop.
TEST_P(TransportTest, AServerMayMoveWhileItIsBeingDialed) {
  const ServerEndpoints real = rig.config.servers[kB.value];
  Process& a = rig.start_process(kA);
  Process& b = rig.start_process(kB);
  a.transport.set_endpoints(kB, rig.config.servers[kC.value]);
  a.transport.send(kB, "lost");
  a.transport.set_endpoints(kB, real);

  const Instant redialed = clock_now() + 50ms;
  ASSERT_TRUE(rig.run_until([&] { return clock_now() > redialed; }));
  rig.connect_to_process(a, b);
}

TEST_P(TransportTest, APortInUseIsAClearError) {
  rig.start_process(kA);
  const auto context = Context::open(rig.config, Half::kProcess).value();
  EXPECT_THAT(Transport(*context).listen().error(),
              HasSubstr(rig.config.servers[0].process.text() + ": Address already in use"));
}

}  // namespace
}  // namespace tenure::fabric
