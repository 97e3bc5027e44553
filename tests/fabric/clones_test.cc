#include "fabric/carrier_test.h"

#include "base/clock.h"

namespace tenure::fabric {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::IsEmpty;

// A second machine runs from the files of server A. The server's address leads to the first.
class Clone : public CarrierTest {
 protected:
  Clone() {
    rig.start_host(kB);
    peer.context->config.on_dismissing = [this](const Dismissal& it) {
      reported.push_back(it.why);
    };
  }

  Config config_of_clone() const {
    Config config = rig.config_of(kA, Half::kProcess);
    config.listen_host = own_host(true);
    config.servers[kA.value].memory.host = config.listen_host;
    config.gauges_file.clear();
    config.rings = false;
    return config;
  }
  // Until it has been served or dismissed, or `is_enough`.
  void let_clone_call(const std::function<bool()>& is_enough = [] { return false; }) {
    const auto call = [&] {
      clone.transport.post(kB, read_info(1));
      clone.transport.send(kB, "from the clone");
      clone.transport.signal(kB, "from the clone");
    };
    EXPECT_TRUE(rig.retry_until(call, [&] {
      clone.turn(clock_now());
      return clone.context->dismissal || !clone.replies.empty() || is_enough();
    }));
    EXPECT_THAT(clone.replies, IsEmpty());
    EXPECT_THAT(peer.messages, IsEmpty());
  }

  Process& peer = rig.start_process(kB);
  Process clone{config_of_clone()};
  std::vector<std::string> reported;
};
TENURE_ON_BOTH_CARRIERS(Clone);

TEST_P(Clone, IsDismissedAndItsOriginalKeepsItsLinks) {
  Process& original = rig.start_process(kA);
  rig.connect_to_host(original, kB);
  rig.connect_to_process(original, peer);
  let_clone_call();
  ASSERT_TRUE(clone.context->dismissal);
  EXPECT_TRUE(clone.context->dismissal->is_clone);
  ASSERT_TRUE(rig.run_until([&] {
    clone.turn(clock_now());
    return !reported.empty();
  }));
  EXPECT_THAT(reported.front(), AllOf(HasSubstr("on " + own_host(true) + " "),
                                      HasSubstr("on " + rig.config.servers[0].process.host)));
  EXPECT_FALSE(original.context->dismissal);
  EXPECT_THAT(original.context->closed, IsEmpty());
  EXPECT_THAT(peer.context->closed, IsEmpty());
  EXPECT_EQ(rig.call(original, kB, memory::Attach{}).status, memory::Status::kOk);
}

TEST_P(Clone, IsDismissedByThoseWhoHaveNeverHeardFromItsOriginal) {
  rig.start_process(kA);
  let_clone_call();
  EXPECT_TRUE(clone.context->dismissal);
}

TEST_P(Clone, IsDismissedThoughItHasTheRamOfItsOriginalToo) {
  Process& original = rig.start_process(kA);
  rig.connect_to_host(original, kB);
  clone.context->start = original.context->start;
  let_clone_call();
  EXPECT_TRUE(clone.context->dismissal);
}

TEST_P(Clone, IsNotServedWhileItsOriginalIsDown) {
  const Instant until = clock_now() + 1s;
  let_clone_call([&] { return clock_now() > until; });
  EXPECT_FALSE(clone.context->dismissal);
  Process& original = rig.start_process(kA);
  let_clone_call();
  EXPECT_TRUE(clone.context->dismissal);
  EXPECT_FALSE(original.context->dismissal);
}

TEST_P(Clone, ARestartIsNoneHoweverQuick) {
  for (int start = 0; start < 20; ++start) {
    rig.stop_process(kA);
    Process& restarted = rig.start_process(kA);
    rig.connect_to_host(restarted, kB);
    rig.connect_to_process(restarted, peer);
    rig.connect_to_process(peer, restarted);
    ASSERT_FALSE(restarted.context->dismissal);
  }
  EXPECT_THAT(reported, IsEmpty());
}

// As behind a gateway that translates addresses.
TEST_P(Clone, AServerWhoseLinksComeFromAnotherAddressIsNone) {
  Config config = rig.config_of(kC, Half::kProcess);
  config.rings = false;
  Process translated(config);
  translated.context->listen_address = *SocketAddress::resolve({"127.0.0.8"}, {});
  translated.transport.post(kB, read_info(1));
  ASSERT_TRUE(rig.retry_until([&] { translated.transport.post(kB, read_info(1)); },
                              [&] {
                                translated.turn(clock_now());
                                return !translated.replies.empty() || translated.context->dismissal;
                              }));
  EXPECT_FALSE(translated.context->dismissal);
}

class OneAddress : public testing::Test {
 protected:
  // Start N began N seconds after the first.
  std::optional<Dismissal> answers(uint64_t start, Duration link_age = 1ms) {
    now_ += 1s;
    const Claimant listener{
        kA, Half::kMemory, "10.0.0.1", {.start = {start, WallTime(start * 1s)}}};
    return seen_.note(listener, now_ - link_age, now_);
  }

 private:
  StartsSeen seen_;
  Instant now_;
};

TEST_F(OneAddress, OfTwoMachinesThatTakeTurnsTheLaterIsDismissed) {
  for (const uint64_t start : {1, 2, 1}) EXPECT_FALSE(answers(start));
  const auto dismissal = answers(2);
  ASSERT_TRUE(dismissal);
  EXPECT_THAT(dismissal->why, AllOf(HasSubstr("00:00:02Z) is a clone"), HasSubstr("00:00:01Z")));
  EXPECT_FALSE(answers(1));
}

TEST_F(OneAddress, RestartsAreNoClonesThoughTheClockGoesBack) {
  for (const uint64_t start : {9, 9, 7, 8, 3, 3, 2}) EXPECT_FALSE(answers(start));
}

TEST_F(OneAddress, ADelayedAnswerOfAnEndedProgramCountsForNothing) {
  EXPECT_FALSE(answers(2));
  EXPECT_FALSE(answers(1, 5s));
  EXPECT_FALSE(answers(2));
}

}  // namespace
}  // namespace tenure::fabric
