// A congested network looks like the death of everyone else. What the processes send then must not
// keep it congested.

#include "sim/cells_of_eight.h"

namespace tenure::sim {
namespace {

class DarkNetwork : public CellsOfEight {
 protected:
  static constexpr uint32_t kCells = 40;

  DarkNetwork() : CellsOfEight(kCells) {}
};

TEST_F(DarkNetwork, AProcessThatHearsNobodySendsLittle) {
  const ServerId lonely(9);
  pod.wire.cut(around({lonely}, {}));
  run_for(3s);

  int64_t datagrams = 0;
  std::set<ServerId> dialled;
  const Hooks checks = pod.hooks;
  pod.hooks.sending = [&](Traffic traffic, ServerId from, ServerId, ByteView) {
    datagrams += from == lonely && traffic == Traffic::kSignal;
  };
  pod.hooks.posting = [&](ServerId from, ServerId memory, const memory::Request& request) {
    if (from == lonely) dialled.insert(memory);
    checks.posting(from, memory, request);
  };
  run_for(1s);
  pod.hooks = checks;
  EXPECT_LT(datagrams, 12 * (1s / harness.plan.tuning.heartbeat));
  EXPECT_GT(dialled.size(), kServersInCell);
  EXPECT_LE(dialled.size(), 7 * kServersInCell);
}

TEST_F(DarkNetwork, TheLastProcessFindsTheOnlyCellWhoseMemoriesAnswer) {
  Servers reached = cell(0);
  reached.push_back(cell(kCells - 1).front());
  for (Process& process : pod.processes) {
    if (process.id() != reached.back()) process.crash();
  }
  pod.wire.cut(around(reached, {}));
  run_for(20s);
  EXPECT_TRUE(settles(0));
}

class DISABLED_CongestedNetwork : public DarkNetwork {};

// The network loses whatever is sent beyond twice the calm pod's traffic.
TEST_F(DISABLED_CongestedNetwork, ClearsAfterAnOutage) {
  constexpr Duration kPeriod = 20ms;
  double packets = 0;
  const Hooks checks = pod.hooks;
  pod.hooks.sending = [&](auto&&...) { ++packets; };
  pod.hooks.posting = [&](ServerId from, ServerId memory, const memory::Request& request) {
    ++packets;
    checks.posting(from, memory, request);
  };
  const auto lose = [&](double share) {
    for (const Process& process : pod.processes) pod.wire.degrade(process.id(), {.loss = share});
  };
  run_for(kPeriod * 20);
  const double capacity = 2 * packets / 20;

  lose(1);
  run_for(1s);
  for (const Instant end = harness.now() + 5s; harness.now() < end;) {
    packets = 0;
    run_for(kPeriod);
    lose(1 - capacity / std::max(packets, capacity));
  }
  pod.hooks = checks;
  EXPECT_LE(packets, capacity);
  uint32_t settling = 0;
  for (uint32_t id = 0; id < kCells; ++id) settling += settles(id) ? 1 : 0;
  EXPECT_EQ(settling, kCells);
}

}  // namespace
}  // namespace tenure::sim
