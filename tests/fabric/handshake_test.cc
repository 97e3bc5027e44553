#include "fabric/link/handshake.h"

#include <gmock/gmock.h>

namespace tenure::fabric {
namespace {

using testing::HasSubstr;

constexpr Handshake::Terms kTerms{PodId(0xabc), ServerId(2), Half::kMemory, Carrier::kTcp};
constexpr uint32_t kServers = 5;

SecretKey pod_key(char secret = 's') { return SecretKey::of_pod(kTerms.pod, Bytes(32, secret)); }

struct End {
  // A byte at a time, until it fails.
  void hear(ByteView bytes) {
    for (const char& byte : bytes) {
      if (!error.empty() || handshake.wanted() == 0) return;
      heard += byte;
      if (const Result<> fed = handshake.feed({&byte, 1}); !fed) error = fed.error();
    }
  }
  bool convinced() const { return error.empty() && handshake.wanted() == 0; }

  Handshake handshake;
  std::string error;
  Bytes heard;
};

struct Meeting {
  End dialer{Handshake::as_dialer(pod_key(), kTerms, ServerId(1))};
  End listener{Handshake::as_listener(pod_key(), kTerms, kServers)};

  // `tamper` gets what the dialer says.
  void hold(const std::function<void(Bytes&)>& tamper = [](Bytes&) {}) {
    for (int round = 0; round < 2; ++round) {
      Bytes said = dialer.handshake.take_output();
      if (!said.empty()) tamper(said);
      listener.hear(said);
      dialer.hear(listener.handshake.take_output());
    }
  }
};

TEST(Handshake, GivesEachDirectionOfEachLinkAKeyOfItsOwn) {
  Meeting first;
  Meeting second;
  first.hold();
  second.hold();
  ASSERT_TRUE(first.dialer.convinced() && first.listener.convinced());
  EXPECT_EQ(first.listener.handshake.peer(), ServerId(1));
  EXPECT_EQ(first.dialer.handshake.peer(), ServerId(2));

  const Tag tag = first.dialer.handshake.sending_key().sign("x");
  EXPECT_EQ(tag, first.listener.handshake.receiving_key().sign("x"));
  EXPECT_NE(tag, first.listener.handshake.sending_key().sign("x"));
  EXPECT_NE(tag, second.dialer.handshake.sending_key().sign("x"));
}

TEST(Handshake, BothEndsSayWhatIsWrong) {
  const auto expect = [](const SecretKey& key, Handshake::Terms terms, const char* error) {
    Meeting meeting{.dialer = {Handshake::as_dialer(key, terms, ServerId(1))}};
    meeting.hold();
    EXPECT_THAT(meeting.dialer.error, HasSubstr(error));
    EXPECT_THAT(meeting.listener.error, HasSubstr(error));
  };
  const auto [pod, server, half, carrier, protocol] = kTerms;
  expect(pod_key('t'), kTerms, "secret");
  expect(pod_key(), {PodId(0xdef), server, half, carrier}, "belongs to pod");
  expect(pod_key(), {pod, ServerId(3), half, carrier}, "memory of server 3");
  expect(pod_key(), {pod, server, Half::kProcess, carrier}, "process of server 2");
  expect(pod_key(), {pod, server, half, Carrier::kRings}, "between rings and TCP");
}

TEST(Handshake, RefusesAnotherVersion) {
  Meeting meeting;
  meeting.hold([](Bytes& hello) { hello.replace(4, 2, {'\x09', '\0'}); });
  EXPECT_THAT(meeting.listener.error,
              HasSubstr("wire version 9, not " + std::to_string(kHostProtocol)));
}

TEST(Handshake, AProcessTakesItsOwnProtocolAndCallsBackOfAnyRelease) {
  const auto errors_of = [](uint16_t protocol) {
    Handshake::Terms terms{kTerms.pod, kTerms.listener, Half::kProcess, Carrier::kTcp, protocol};
    const Handshake dialer = Handshake::as_dialer(pod_key(), terms, ServerId(1));
    terms.protocol = kWireVersion;
    Meeting meeting{{dialer}, {Handshake::as_listener(pod_key(), terms, kServers)}};
    meeting.hold();
    return std::pair(meeting.dialer.error, meeting.listener.error);
  };
  const std::pair<std::string, std::string> none;
  EXPECT_EQ(errors_of(kWireVersion), none);
  EXPECT_EQ(errors_of(kHostProtocol), none);
  EXPECT_THAT(errors_of(kWireVersion + 1).first, HasSubstr("another protocol"));
  EXPECT_THAT(errors_of(kWireVersion + 1).second, HasSubstr("another protocol"));
}

TEST(Handshake, RefusesAServerThatThePodLacks) {
  Meeting meeting{.dialer = {Handshake::as_dialer(pod_key(), kTerms, ServerId(kServers))}};
  meeting.hold();
  EXPECT_THAT(meeting.listener.error, HasSubstr("calls itself server 5"));
}

TEST(Handshake, NoBitCanBeChangedOnTheWay) {
  for (const size_t part : {Handshake::kHelloBytes, kTagBytes}) {
    for (size_t bit = 0; bit < 8 * part; ++bit) {
      Meeting meeting;
      meeting.hold([&](Bytes& said) {
        if (said.size() == part) said[bit / 8] ^= static_cast<char>(1 << bit % 8);
      });
      EXPECT_FALSE(meeting.listener.convinced()) << part << " " << bit;
    }
  }
}

TEST(Handshake, ARecordingConvincesNeitherEnd) {
  Meeting recorded;
  recorded.hold();
  Meeting replay;
  replay.listener.hear(recorded.listener.heard);
  replay.dialer.hear(recorded.dialer.heard);
  EXPECT_THAT(replay.listener.error, HasSubstr("secret"));
  EXPECT_THAT(replay.dialer.error, HasSubstr("secret"));
}

TEST(Handshake, AnEchoConvincesNobody) {
  Meeting meeting;
  meeting.listener.hear(meeting.dialer.handshake.take_output());
  meeting.listener.hear(meeting.listener.handshake.take_output().substr(Handshake::kHelloBytes));
  EXPECT_THAT(meeting.listener.error, HasSubstr("secret"));
}

}  // namespace
}  // namespace tenure::fabric
