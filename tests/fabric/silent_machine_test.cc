// A machine that dies says nothing: its packets just stop. So they do at a socket that demands a
// higher time to live than any has, and unlike a packet filter that needs no privilege.
#include <netinet/in.h>

#include "base/clock.h"
#include "fabric/carrier_test.h"

namespace tenure::fabric {
namespace {

// This program's TCP sockets whose own end is the endpoint: the listening one and those accepted.
std::vector<int> sockets_at(const Endpoint& endpoint) {
  std::vector<int> sockets;
  for (int descriptor = 0; descriptor < 1024; ++descriptor) {
    SocketAddress address;
    if (getsockname(descriptor, address.get(), &address.size) == 0 &&
        address.text() == endpoint.text()) {
      sockets.push_back(descriptor);
    }
  }
  return sockets;
}

void let_through(const Endpoint& endpoint, bool packets) {
  const int least_ttl = packets ? 0 : 255;
  for (const int socket : sockets_at(endpoint)) {
    ASSERT_EQ(setsockopt(socket, IPPROTO_IP, IP_MINTTL, &least_ttl, sizeof least_ttl), 0);
  }
}

TEST(SilentMachine, ItsLinkIsGivenUpAndItsBacklogNeverArrives) {
  Rig rig(2, Carrier::kTcp);
  Process& a = rig.start_process(kA);
  Process& b = rig.start_process(kB);
  rig.connect_to_process(a, b);
  const Endpoint& endpoint = rig.config.servers[kB.value].process;
  const Gauges& gauges = *a.context->gauges;

  let_through(endpoint, false);
  ASSERT_TRUE(rig.retry_until([&] { a.transport.send(kB, "lost"); },
                              [&] { return gauges.links.get() == 0; }));
  // By then the kernel's own next try would be a second or more away.
  const Instant back = clock_now() + 1100ms;
  ASSERT_TRUE(rig.retry_until([&] { a.transport.send(kB, "waiting"); },
                              [&] { return clock_now() > back; }));

  let_through(endpoint, true);
  ASSERT_TRUE(
      rig.retry_until([&] { a.transport.send(kB, "fresh"); }, [&] { return !b.messages.empty(); }));
  RecordProperty("ms_until_in_use", static_cast<int>((clock_now() - back) / 1ms));
  EXPECT_THAT(b.messages, testing::Not(testing::Contains("lost")));
  EXPECT_EQ(gauges.links_opened.get(), 2);
}

}  // namespace
}  // namespace tenure::fabric
