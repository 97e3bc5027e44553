// The most that a server sends, as docs/failover.md states it, and what a judge that is held to it
// may conclude.

#include "sim/lossy_pod.h"

namespace tenure::sim {
namespace {

using PacketBounds = LossyPod;

TEST_F(PacketBounds, InACalm) {
  const PacketCount::Packets mean = packets_in(1s);
  EXPECT_LE(mean.all(), 12 * beats_in(1s) * kServers);
  EXPECT_GT(mean.acks, mean.frames / 2);
  EXPECT_EQ(mean.dials, 0);
}

TEST_F(PacketBounds, WhateverShareOfPacketsIsLost) {
  uint64_t dials = 0;
  for (const double loss : {0.05, 0.2, 1.0, 0.5, 0.8, 0.1, 0.0}) {
    lose(loss);
    const PacketCount::Packets sent = packets_in(1s);
    EXPECT_LE(sent.all(), 40 * beats_in(1s) * kServers) << "at a loss of " << loss;
    dials += sent.dials;
  }
  EXPECT_GT(dials, 0);
}

TEST_F(PacketBounds, OfTheAsksOfAProcessThatHearsNobody) {
  const ServerId lonely = cell(1).back();
  int64_t asks = 0;
  const Hooks checks = pod.hooks;
  pod.hooks.sending = [&](Traffic, ServerId from, ServerId, ByteView message) {
    asks += from == lonely && items_in<pod::WatermarkRequest>(message).empty();
  };
  pod.hooks.posting = [&](ServerId from, ServerId memory, const memory::Request& request) {
    asks += from == lonely && memory != lonely && request.wants_reply &&
            request.lane == memory::Lane::kBoard;
    checks.posting(from, memory, request);
  };
  pod.wire.cut(around({lonely}, {}));
  run_for(5s);
  pod.hooks = checks;
  EXPECT_LE(asks, 288 + 2 * beats_in(5s));
}

TEST_F(PacketBounds, CondemnNobodyWhoWasNotAsked) { EXPECT_EQ(unasked_verdicts(), 0); }

}  // namespace
}  // namespace tenure::sim
