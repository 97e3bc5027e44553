#include "pod/liveness/gossip.h"

#include "pod/passing_time.h"

namespace tenure::pod {
namespace {

// Server 0 leads its cell in a pod of 1,000, and so has 13 neighbours and 7 cell-mates to tell.
class GossipTest : public PassingTime, private Network {
 protected:
  static constexpr size_t kListeners = 20;

  GossipTest() {
    gossip.advance(true);
    pass(1s);
    told.clear();
    datagrams = 0;
  }

  void suspect(ServerId server) { membership.take({server, {clock.time(), 7}, Health::kSuspect}); }
  // Until nothing is left to send.
  void finish() {
    for (Instant due; (due = gossip.advance(true)) != kNever;) pass(due - clock.now());
  }

  const Layout large = Layout::make(shape_of(1000)).value();
  const Tuning tuning{.heartbeat = pace.beat, .timeout = pace.timeout};
  const Context context{large, tuning, clock, self, 1};
  Membership membership{large, pace, clock, self, 1};
  Routes routes{large, membership};
  Prober prober{large, pace, clock, self};
  Ring ring{large, membership, prober, context.home};
  Gossip gossip{context, membership, routes, *this, prober, ring};
  std::map<ServerId, std::map<ServerId, Report>> told;  // By listener, and by whom it is about.
  std::map<ServerId, std::vector<Route>> routes_told;
  size_t datagrams = 0;

 private:
  void post(ServerId, memory::Request) override {}
  void send(ServerId, Bytes) override {}
  void signal(ServerId process, Bytes message) override {
    ++datagrams;
    const Signal sent = std::get<Signal>(decode<Item>(message).value());
    for (const Report& report : sent.reports) told[process][report.server] = report;
    routes_told[process] = sent.routes;
  }
};

TEST_F(GossipTest, TheFirstNewsAfterACalmGoesToAllAtOnce) {
  suspect(ServerId(999));
  EXPECT_EQ(gossip.advance(true), kNever);
  EXPECT_EQ(told.size(), kListeners);
}

TEST_F(GossipTest, AStreamOfNewsGoesToOneScaleAtATimeAndAllOfItReachesAll) {
  constexpr uint32_t kSuspects = 100;
  for (uint32_t i = 0; i < kSuspects; ++i) {
    suspect(ServerId(999 - i));
    gossip.advance(true);
    pass(pace.beat / 10);
  }
  // Ten beats, and one that the calm had saved up. Whole waves would take 48 in each.
  EXPECT_LT(datagrams, 11 * 32);
  finish();
  EXPECT_EQ(told.size(), kListeners);
  for (const auto& [listener, reports] : told) EXPECT_EQ(reports.size(), kSuspects);
}

// It changes nothing in the process's own view, in which it was never in doubt.
TEST_F(GossipTest, ItsOwnSignIsNewsOnceItHasOutlivedAVictim) {
  membership.take({ServerId(999), {clock.time() - pace.timeout, 7}, Health::kSilent});
  finish();
  membership.issue();
  finish();
  ASSERT_EQ(told.size(), kListeners);
  for (auto& [listener, reports] : told) EXPECT_EQ(reports[self].sign, membership.own());
}

// Its cell has started afresh, and so counts the versions of its routes from the beginning.
TEST_F(GossipTest, OneThatRepliesWithAnOlderRouteIsToldOfTheNewer) {
  const ServerId restarted(999);
  const GroupId group(7);
  routes.take({group, 2, consensus::make_ballot(4, restarted)});
  gossip.advance(false);
  pass(pace.timeout);
  gossip.take(restarted, {.kind = Signal::Kind::kReply,
                          .routes = {{group, 1, consensus::make_ballot(5, ServerId(998))}}});
  gossip.advance(false);
  ASSERT_EQ(routes_told[restarted].size(), 1);
  EXPECT_EQ(routes_told[restarted].front().version, 2);
}

TEST_F(GossipTest, ARunIsToldAtOnceOfAnObituaryFromTheFutureThatHidesIt) {
  const ServerId restarted(999);
  membership.take({restarted, {clock.time() + 1h, 7}, Health::kExited});
  gossip.advance(false);
  ASSERT_TRUE(gossip.has_recent_changes());
  gossip.take(ServerId(1), {.reports = {{restarted, {clock.time(), 8}}}});
  gossip.advance(false);
  EXPECT_EQ(told[restarted][restarted].health, Health::kExited);
}

TEST_F(GossipTest, OneThatRepliesWhileItIsTakenForDeadIsToldSo) {
  const ServerId restarted(999);
  membership.take({restarted, {clock.time() + 1h, 7}, Health::kExited});
  gossip.take(restarted,
              {.kind = Signal::Kind::kReply, .reports = {{restarted, {clock.time(), 8}}}});
  gossip.advance(false);
  EXPECT_EQ(told[restarted][restarted].health, Health::kExited);
}

}  // namespace
}  // namespace tenure::pod
