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
  PacketScheduler scheduler{Pace(tuning), clock, ServerId(1)};
  Memories memories(tuning, clock, hosts, network, scheduler, 1);
  Lifetime caller;
  int timed_out = 0;
  memories.post(ServerId(8), Memories::kGroupLane, memory::Read{}, caller.watch(),
                [&](Answer& answer) { timed_out += !answer.status; });
  memories.leave(ServerId(8));
  for (int beat = 0; beat < 2; ++beat) memories.tend(ServerId(0));
  EXPECT_EQ(timed_out, 1);
}

// One host, which answers at once unless the request is to be lost.
class Attaches : public testing::Test, DeafNetwork {
 protected:
  void post(ServerId, memory::Request request) override { posted.push_back(std::move(request)); }

  // Returns how many attaches were sent. The host loses those for which `loses` holds, by number.
  int run_for(Duration length, const std::function<bool(int)>& loses) {
    int attaches = 0;
    for (const Instant end = now.instant + length; now.instant < end;) {
      now = {now.instant + tuning.heartbeat, now.wall + tuning.heartbeat};
      clock.begin_step(now);
      scheduler.beat(0);
      memories.tend(ServerId(0));
      memories.flush();
      for (const memory::Request& request : std::exchange(posted, {})) {
        const memory::Op& op = request.ops.front();
        if (std::holds_alternative<memory::Attach>(op.verb) && loses(++attaches)) continue;
        memory::Reply reply;
        memory::Completion& completion = reply.completions.emplace_back();
        completion.id = op.id;
        completion.status = memory::Status::kOk;
        completion.data = encode(memory::HostInfo{});
        memories.on_reply(ServerId(0), std::move(reply));
      }
    }
    return attaches;
  }

  const Tuning tuning;
  Now now{Instant(1h), WallTime(2h)};
  HostClocks hosts{1s};
  Clock clock{Pace(tuning), hosts, 3, now};
  PacketScheduler scheduler{Pace(tuning), clock, ServerId(1)};
  Memories memories{tuning, clock, hosts, *this, scheduler, 1};
  std::vector<memory::Request> posted;
};

TEST_F(Attaches, OneThatIsLostCostsOneMore) {
  const int calm = run_for(10s, [](int) { return false; });
  ASSERT_EQ(memories.contact(ServerId(0)), Contact::kPrompt);
  EXPECT_LE(run_for(10s, [](int number) { return number % 2 == 1; }), 2 * calm);
}

}  // namespace
}  // namespace tenure::pod
