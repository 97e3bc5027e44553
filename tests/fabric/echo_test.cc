#include "fabric/signal/echo.h"

#include <gtest/gtest.h>

namespace tenure::fabric {
namespace {

class Echoes : public testing::Test {
 protected:
  Bytes reply_to_probe(Instant sent) {
    return probed.reply(probed.verify(prober.probe(ServerId(1), sent)).value(), "alive");
  }
  static bool accepts(Echo& echo, ByteView reply, Instant at, const Directory& directory = {}) {
    const auto header = echo.verify(reply);
    const auto arrival = header ? echo.accept(*header, reply, at, directory) : std::nullopt;
    return arrival && arrival->from == ServerId(1) && arrival->frame.payload == "alive";
  }

  const SecretKey key = SecretKey::of_pod(PodId(7), Bytes(32, 's'));
  const Instant now{1h};
  Echo prober{key, ServerId(0), 0, 11};
  Echo probed{key, ServerId(1), 0, 22};
};

TEST_F(Echoes, AReplyCountsOnceAndOnlyForTheStartThatAsked) {
  const Bytes reply = reply_to_probe(now);
  EXPECT_TRUE(accepts(prober, reply, now));
  EXPECT_FALSE(accepts(prober, reply, now));
  Echo restarted(key, ServerId(0), 0, 12);
  EXPECT_FALSE(accepts(restarted, reply, now));
  EXPECT_TRUE(accepts(prober, reply_to_probe(now + 1ms), now + 1ms));
}

TEST_F(Echoes, AStaleReplyOrOneOfAReplacedMachineDoesNotCount) {
  EXPECT_FALSE(accepts(prober, reply_to_probe(now), now + 2s));
  EXPECT_FALSE(
      accepts(prober, reply_to_probe(now), now, {2, {{.server = ServerId(1), .machine = 2}}}));
}

TEST_F(Echoes, NoByteCanBeChangedAndNoProbeReflected) {
  const Bytes probe = prober.probe(ServerId(1), now);
  for (size_t i = 0; i < probe.size(); ++i) {
    Bytes changed = probe;
    changed[i] ^= 1;
    EXPECT_FALSE(probed.verify(changed)) << "byte " << i;
    EXPECT_FALSE(probed.verify(ByteView(probe).substr(0, i)));
  }
  EXPECT_FALSE(prober.verify(probe));
  EXPECT_LE(reply_to_probe(now).size(), probe.size());
}

}  // namespace
}  // namespace tenure::fabric
