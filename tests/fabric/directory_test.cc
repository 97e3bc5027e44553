#include "fabric/carrier_test.h"

#include "base/clock.h"

namespace tenure::fabric {
namespace {

// Server A has an old machine, which goes by the first map, and may get a successor.
class ReplacedMachine : public CarrierTest {
 protected:
  ReplacedMachine() { rig.start_host(kB); }

  static Directory giving_a(const ServerEndpoints& place, uint64_t version, uint64_t machine = 0) {
    return {version, {{kA, place.process.text(), machine}}};
  }
  // Programs that start from now on have the map of the replacement. Older releases named no
  // machine.
  void replace(uint64_t machine = 0) {
    rig.config.servers[kA.value] = new_place;
    rig.config.directory = giving_a(new_place, 5, machine);
    rig.config.machine = machine;
    peer.transport.set_endpoints(kA, new_place);
    peer.transport.set_directory(rig.config.directory);
  }
  void replace_in_place() {
    rig.config.directory = {5, {{.server = kA, .machine = 6}}};
    peer.transport.set_directory(rig.config.directory);
  }
  bool old_one_tries_until(const std::function<void()>& attempt,
                           const std::function<bool()>& done) {
    return rig.retry_until(attempt, [&] {
      old.turn(clock_now());
      return done();
    });
  }
  bool host_serves_old_one() {
    EXPECT_TRUE(
        old_one_tries_until([&] { old.transport.post(kB, read_info(1)); },
                            [&] { return old.context->dismissal || !old.replies.empty(); }));
    return !old.replies.empty();
  }

  const ServerEndpoints old_place = rig.config.servers[kA.value];
  const ServerEndpoints new_place = rig.config.servers[kC.value];
  Process old{[&] {
    Config config = rig.config_of(kA, Half::kProcess);
    config.gauges_file.clear();
    return config;
  }()};
  Process& peer = rig.start_process(kB);
};
TENURE_ON_BOTH_CARRIERS(ReplacedMachine);

TEST_P(ReplacedMachine, IsDismissedByAHostAndLeavesItsSuccessorTheLink) {
  replace();
  Process& successor = rig.start_process(kA);
  rig.connect_to_host(successor, kB);
  EXPECT_FALSE(host_serves_old_one());
  EXPECT_EQ(rig.call(successor, kB, memory::Attach{}).status, memory::Status::kOk);
  EXPECT_FALSE(successor.context->dismissal);
}

TEST_P(ReplacedMachine, LosesTheLinkThatItHadThoughNoSuccessorRuns) {
  rig.connect_to_host(peer, kB);
  ASSERT_TRUE(host_serves_old_one());
  replace();
  rig.call(peer, kB, memory::Attach{});
  // It keeps asking, since a link that is idle would be closed in any case.
  const auto is_served = [&] { return old.replies.back().completions.at(0).id == memory::OpId(2); };
  EXPECT_TRUE(old_one_tries_until([&] { old.transport.post(kB, read_info(2)); },
                                  [&] { return old.context->dismissal || is_served(); }));
  EXPECT_FALSE(is_served());
}

TEST_P(ReplacedMachine, LosesTheLinkThatItHadToAProcess) {
  ASSERT_TRUE(old_one_tries_until([&] { old.transport.send(kB, "before"); },
                                  [&] { return !peer.messages.empty(); }));
  replace();
  const auto is_heard = [&] { return peer.messages.back() == "after"; };
  EXPECT_TRUE(old_one_tries_until([&] { old.transport.send(kB, "after"); },
                                  [&] { return old.context->dismissal || is_heard(); }));
  EXPECT_FALSE(is_heard());
}

TEST_P(ReplacedMachine, IsDismissedByAProcess) {
  replace();
  ASSERT_TRUE(old_one_tries_until([&] { old.transport.send(kB, "hello"); },
                                  [&] { return old.context->dismissal.has_value(); }));
  EXPECT_THAT(peer.messages, testing::IsEmpty());
}

TEST_P(ReplacedMachine, SignalsInVainThoughItHadACookie) {
  ASSERT_TRUE(old_one_tries_until([&] { old.transport.signal(kB, "before"); },
                                  [&] { return !peer.messages.empty(); }));
  replace(6);
  old.transport.signal(kB, "after");
  Process& successor = rig.start_process(kA);
  ASSERT_TRUE(rig.retry_until([&] { successor.transport.signal(kB, "new"); },
                              [&] { return peer.messages.back() == "new"; }));
  EXPECT_THAT(peer.messages, testing::Not(testing::Contains("after")));
}

TEST_P(ReplacedMachine, ComesBackWithItsOldMapIfItIsGivenItsPlaceAgain) {
  replace();
  rig.connect_to_host(peer, kB);
  peer.transport.set_directory(giving_a(old_place, 6));
  rig.call(peer, kB, memory::Attach{});
  EXPECT_TRUE(host_serves_old_one());
}

TEST_P(ReplacedMachine, IsDismissedAtItsOwnAddressThoughNoSuccessorHasEverRun) {
  ASSERT_TRUE(host_serves_old_one());
  old.replies.clear();
  replace_in_place();
  rig.connect_to_host(peer, kB);
  EXPECT_FALSE(host_serves_old_one());
  EXPECT_THAT(old.context->dismissal->why, testing::AllOf(testing::HasSubstr("(machine 0,"),
                                                          testing::HasSubstr("machine 6 at")));
}

TEST_P(ReplacedMachine, IsDismissedThoughAllHaveRestarted) {
  replace_in_place();
  rig.kill_host(kB);
  rig.start_host(kB);
  rig.connect_to_host(rig.start_process(kC), kB);
  EXPECT_FALSE(host_serves_old_one());
}

TEST_P(ReplacedMachine, ASuccessorAtTheSameAddressIsServedAndMayRestart) {
  rig.connect_to_host(rig.start_process(kC), kB);
  rig.config.directory = {5, {{.server = kC, .machine = 6}}};
  rig.config.machine = 6;
  peer.transport.set_directory(rig.config.directory);
  for (int start = 0; start < 2; ++start) {
    rig.stop_process(kC);
    Process& successor = rig.start_process(kC);
    rig.connect_to_host(successor, kB);
    rig.connect_to_process(successor, peer);
    EXPECT_FALSE(successor.context->dismissal);
  }
}

TEST_P(ReplacedMachine, SignalsInVainAtItsOwnAddress) {
  ASSERT_TRUE(old_one_tries_until([&] { old.transport.signal(kB, "before"); },
                                  [&] { return !peer.messages.empty(); }));
  replace_in_place();
  Process& other = rig.start_process(kC);
  for (const char* word : {"1", "2", "3"}) {
    old.transport.signal(kB, "after");
    ASSERT_TRUE(old_one_tries_until([&] { other.transport.signal(kB, word); },
                                    [&] { return std::ranges::count(peer.messages, word) > 0; }));
  }
  EXPECT_THAT(peer.messages, testing::Not(testing::Contains("after")));
}

TEST_P(ReplacedMachine, TakesNoMessageThatIsMeantForItsSuccessor) {
  replace_in_place();
  ASSERT_TRUE(old_one_tries_until([&] { peer.transport.send(kA, "for the successor"); },
                                  [&] { return old.context->dismissal.has_value(); }));
  EXPECT_THAT(old.messages, testing::IsEmpty());
}

TEST_P(ReplacedMachine, ItsMemoryHostServesNothingAndStops) {
  rig.start_host(kA);
  rig.connect_to_host(peer, kA);
  std::vector<std::string> reported;
  peer.context->config.on_dismissing = [&](const Dismissal& it) { reported.push_back(it.why); };
  replace_in_place();
  ASSERT_TRUE(rig.retry_until([&] { peer.transport.post(kA, read_info(1)); },
                              [&] { return !reported.empty() || !peer.replies.empty(); }));
  ASSERT_THAT(peer.replies, testing::IsEmpty());
  EXPECT_THAT(reported.front(), testing::HasSubstr("the memory host on"));
  EXPECT_EQ(rig.await_death(kA), 0);

  rig.config.machine = 6;
  rig.start_host(kA);
  rig.connect_to_host(peer, kA);
}

TEST_P(ReplacedMachine, ARemovedOneIsDismissedToo) {
  peer.transport.set_directory({5, {{kA}}});
  rig.connect_to_host(peer, kB);
  EXPECT_FALSE(host_serves_old_one());
}

TEST_P(ReplacedMachine, ARemovedOneSignalsInVain) {
  peer.transport.set_directory({5, {{kA}}});
  Process& other = rig.start_process(kC);
  for (const char* word : {"1", "2", "3", "4", "5", "6", "7", "8"}) {
    old.transport.signal(kB, "old");
    ASSERT_TRUE(old_one_tries_until([&] { other.transport.signal(kB, word); },
                                    [&] { return std::ranges::count(peer.messages, word) > 0; }));
  }
  EXPECT_THAT(peer.messages, testing::Not(testing::Contains("old")));
}

TEST_P(ReplacedMachine, AnOldMapAloneIsNoBar) {
  peer.transport.set_directory({5, {{kC}}});
  rig.connect_to_host(peer, kB);
  EXPECT_TRUE(host_serves_old_one());
}

TEST_P(ReplacedMachine, ASuccessorIsHeardByThoseWhoHaveYetToLearnOfIt) {
  peer.transport.set_directory(giving_a(old_place, 4));
  rig.connect_to_host(peer, kB);
  rig.config.servers[kA.value] = new_place;
  rig.config.directory = giving_a(new_place, 5);
  Process& successor = rig.start_process(kA);
  rig.connect_to_process(successor, peer);
  rig.connect_to_host(successor, kB);
}

}  // namespace
}  // namespace tenure::fabric
