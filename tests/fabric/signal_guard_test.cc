#include "fabric/signal/signal_guard.h"

#include <gmock/gmock.h>

#include <set>

namespace tenure::fabric {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr ServerId kSender{0}, kReceiver{1};

class SignalGuardTest : public testing::Test {
 protected:
  std::unique_ptr<SignalGuard> start(ServerId self, PodId pod = PodId(1)) {
    return std::make_unique<SignalGuard>(SecretKey::of_pod(pod, Bytes(32, 's')), self, 3,
                                         now += 1ms);
  }

  Bytes wrap(Bytes payload) { return sender->wrap(kReceiver, {now += 1ms, {}, payload}); }

  // Carries a datagram and all that follows from it, and returns the signals that arrive.
  std::vector<Bytes> carry(const Bytes& datagram, ServerId to = kReceiver) {
    recording.emplace(datagram, to);
    const auto verdict = (to == kReceiver ? receiver : sender)->unwrap(datagram, now);
    std::vector<Bytes> arrived;
    if (const auto* arrival = std::get_if<Arrival>(&verdict)) {
      arrived.push_back(arrival->frame.payload);
    } else if (const auto* answer = std::get_if<SignalGuard::Answer>(&verdict)) {
      for (const Bytes& next : answer->datagrams) {
        std::ranges::move(carry(next, answer->to), std::back_inserter(arrived));
      }
    }
    return arrived;
  }

  std::vector<Bytes> replay_all() {
    std::vector<Bytes> arrived;
    for (const auto& [datagram, to] : std::set(recording)) {
      std::ranges::move(carry(datagram, to), std::back_inserter(arrived));
    }
    return arrived;
  }

  bool forged(SignalGuard& guard, ByteView datagram) {
    return std::holds_alternative<SignalGuard::Forged>(guard.unwrap(datagram, now));
  }

  Instant now{100s};
  std::unique_ptr<SignalGuard> sender = start(kSender);
  std::unique_ptr<SignalGuard> receiver = start(kReceiver);
  std::set<std::pair<Bytes, ServerId>> recording;
};

TEST_F(SignalGuardTest, SignalsSentBeforeTheCookieCameArriveOnce) {
  const Bytes first = wrap("first");
  const Bytes second = wrap("second");
  EXPECT_THAT(carry(first), ElementsAre("first", "second"));
  EXPECT_THAT(carry(second), IsEmpty());

  recording.clear();
  EXPECT_THAT(carry(wrap("third")), ElementsAre("third"));
  EXPECT_EQ(recording.size(), 1);
}

TEST_F(SignalGuardTest, NewsOfEveryServerArrivesWholeThoughItIsTheFirst) {
  const Bytes first = wrap("first");
  for (int more = 0; more < 22; ++more) wrap("more");
  EXPECT_EQ(carry(first).size(), 23);
}

TEST_F(SignalGuardTest, NothingCanBeReplayedWhoeverRestarts) {
  for (const ServerId restarts : {kReceiver, kSender, kSender, kReceiver, kReceiver}) {
    for (const char* signal : {"first", "second"}) {
      EXPECT_THAT(carry(wrap(signal)), ElementsAre(signal));
      EXPECT_THAT(replay_all(), IsEmpty());
    }
    (restarts == kSender ? sender : receiver) = start(restarts);
    now += kStaleAfter;
    EXPECT_THAT(replay_all(), IsEmpty());
  }
}

// The sender cannot tell whether the last life got it, and the new life has not.
TEST_F(SignalGuardTest, AReceiverThatRestartsAtOnceCanGetOnlyTheNewestSignalAndOnlyOnce) {
  carry(wrap("older"));
  carry(wrap("newest"));
  receiver = start(kReceiver);
  EXPECT_THAT(replay_all(), testing::IsSubsetOf({"newest"}));
  EXPECT_THAT(replay_all(), IsEmpty());
}

TEST_F(SignalGuardTest, ASignalThatLayInABufferIsDropped) {
  carry(wrap("first"));
  const Bytes late = wrap("late");
  now += 2 * kStaleAfter;
  EXPECT_THAT(carry(late), IsEmpty());
  EXPECT_THAT(carry(wrap("fresh")), ElementsAre("fresh"));
}

TEST_F(SignalGuardTest, NoBitCanBeChangedAndNoByteLeftOut) {
  carry(wrap("first"));
  const Bytes datagram = wrap("second");
  for (size_t bit = 0; bit < 8 * datagram.size(); ++bit) {
    Bytes changed = datagram;
    changed[bit / 8] ^= static_cast<char>(1 << bit % 8);
    EXPECT_TRUE(forged(*receiver, changed));
    EXPECT_TRUE(forged(*receiver, datagram.substr(0, bit / 8)));
  }
  EXPECT_THAT(carry(datagram), ElementsAre("second"));
}

TEST_F(SignalGuardTest, ASignalIsGoodForOneServerOfOnePod) {
  EXPECT_TRUE(forged(*start(ServerId(2)), wrap("elsewhere")));
  EXPECT_TRUE(forged(*start(kReceiver, PodId(2)), wrap("elsewhere")));
}

}  // namespace
}  // namespace tenure::fabric
