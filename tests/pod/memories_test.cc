#include "pod/core/memories.h"

#include <gtest/gtest.h>

#include "pod/shapes.h"

namespace tenure::pod {
namespace {

struct DeafNetwork : Network {
  void post(ServerId, memory::Request) override {}
  void send(ServerId, Bytes) override {}
  void signal(ServerId, Bytes) override {}
};

// A leader may write through a place that its process holds only for a rescue.
TEST(Memories, OperationsTimeOutWhenTheirPlaceIsGivenUp) {
  const Tuning tuning;
  HostClocks hosts(1s);
  Clock clock(Pace(tuning), hosts, 3, {Instant(1h), WallTime(2h)});
  DeafNetwork network;
  Memories memories(tuning, clock, hosts, network, 1);
  Lifetime caller;
  int timed_out = 0;
  memories.post(ServerId(8), Memories::kGroupLane, memory::Read{}, caller.watch(),
                [&](Answer& answer) { timed_out += !answer.status; });
  memories.leave(ServerId(8));
  for (int beat = 0; beat < 2; ++beat) memories.tend(ServerId(0));
  EXPECT_EQ(timed_out, 1);
}

}  // namespace
}  // namespace tenure::pod
