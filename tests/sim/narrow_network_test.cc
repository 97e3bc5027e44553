// A large pod on a network that loses whatever is sent beyond its capacity. Pulses count too.

#include "sim/cells_of_eight.h"

namespace tenure::sim {
namespace {

class NarrowNetwork : public CellsOfEight {
 protected:
  static constexpr uint32_t kCells = 16;
  static constexpr Duration kPeriod = 20ms;

  NarrowNetwork() : CellsOfEight(kCells) {}

  double packets_in(Duration length) {
    const auto sent = [&] { return pod.volume().requests + pod.volume().messages; };
    const uint64_t before = sent();
    run_for(length);
    return static_cast<double>(sent() - before);
  }
  void lose(double share) {
    for (const Process& process : pod.processes) pod.wire.degrade(process.id(), {.loss = share});
  }
  void expect_prompt_failover(ServerId victim, uint32_t in_cell) {
    crash({victim});
    ASSERT_TRUE(has_dead_primary(in_cell));
    run_for(usual_bounds(harness.plan).failover);
    EXPECT_FALSE(has_dead_primary(in_cell));
  }
};

TEST_F(NarrowNetwork, ClearsAfterAnOutageWithRoomForTwiceTheCalmTraffic) {
  const double capacity = 2 * packets_in(kPeriod * 20) / 20;
  lose(1);
  run_for(1s);
  for (const Instant end = harness.now() + 5s; harness.now() < end;)
    lose(1 - capacity / std::max(packets_in(kPeriod), capacity));
  ASSERT_LE(packets_in(kPeriod), capacity);
  for (uint32_t id = 0; id < kCells; ++id) EXPECT_TRUE(settles(id)) << "cell " << id;
  expect_prompt_failover(cell(5).back(), 1);
}

// The first cell is the hub through which the second hears of deaths.
TEST_F(NarrowNetwork, AHubDoesNotTakeItsDeadMemoriesForCongestion) {
  for (const ServerId id : cell(0)) pod.memory(id).die(Death::kKilled);
  run_for(3s);
  expect_prompt_failover(cell(5).back(), 1);
}

}  // namespace
}  // namespace tenure::sim
