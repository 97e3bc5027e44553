// The liveness vector must get round the loss of its hubs, and stay cheap in a mass fault.

#include "lab/sim/traffic.h"
#include "sim/scripts.h"

namespace tenure::sim {
namespace {

// 24 cells in arcs of three, so the hubs are cells 0, 3, 6 and so on.
class Hubs : public testing::Test {
 protected:
  static Plan plan() {
    Plan plan = calm_plan(1, 192, 5, 192 * 8);
    plan.tuning = pod::tuning_for(192, plan.shape.epoch, 10ms, 56ms);
    plan.load = {};
    return plan;
  }

  Hubs() { harness.run_until(harness.epoch() + 1, 10ms); }
  ~Hubs() override {
    harness.scheduler.run_for(400ms);
    EXPECT_FALSE(harness.failure()) << harness.failure()->detail;
    const Figures figures = simulation.take_figures();
    EXPECT_GT(figures.failover, 0ns);
    EXPECT_EQ(figures.needless_failovers, 0);
  }

  ServerId member(uint32_t cell, size_t place) {
    return harness.layout.servers_in(CellId(cell))[place];
  }
  void crash_in_every_cell(size_t place) {
    for (uint32_t cell = 0; cell < harness.layout.cells(); ++cell) {
      if (Process& victim = pod.process(member(cell, place)); victim.running()) victim.crash();
    }
  }
  void cut_the_leaders_of_hubs(bool spares_signals = false) {
    Cut cut{.picked = std::vector<bool>(harness.layout.servers()),
            .memory = false,
            .spares_signals = spares_signals};
    for (uint32_t cell = 0; cell < harness.layout.cells(); cell += 3)
      cut.picked[member(cell, 0).value] = true;
    pod.wire.cut(cut);
  }

  Simulation simulation{plan()};
  Harness& harness = simulation.harness;
  Pod& pod = simulation.pod;
  Stopwatch& stopwatch = simulation.start_stopwatch();
};

TEST_F(Hubs, AreFoundThoughEveryLeaderHasDied) { crash_in_every_cell(0); }

TEST_F(Hubs, ThatDieWholeArePassedOver) {
  for (const uint32_t cell : {0, 3, 4}) {
    for (const ServerId id : harness.layout.servers_in(CellId(cell))) pod.process(id).crash();
  }
  crash_in_every_cell(0);
}

TEST_F(Hubs, WhoseLeadersLoseTheirMessagesArePassedOver) {
  stopwatch.hold_to(std::nullopt);
  cut_the_leaders_of_hubs();
  crash_in_every_cell(7);
  harness.scheduler.run_for(harness.plan.tuning.timeout + kTimeToFailOver);
  for (GroupId group; group.value < harness.layout.groups(); ++group) {
    for (const ownership::Value value : simulation.auditor.values_in_force(group))
      EXPECT_TRUE(pod.process(ServerId(value.primary)).running()) << "group " << group.value;
  }
}

// The same, and timed as a watcher sees it.
using WatchBehindCutLeaders = Hubs;

TEST_F(WatchBehindCutLeaders, HearsOfAFailoverInTime) {
  cut_the_leaders_of_hubs();
  crash_in_every_cell(7);
}

using DISABLED_WatchBehindLeadersWithoutConnections = Hubs;

TEST_F(DISABLED_WatchBehindLeadersWithoutConnections, HearsOfAFailoverInTime) {
  cut_the_leaders_of_hubs(/*spares_signals=*/true);
  crash_in_every_cell(7);
}

TEST(Rounds, TakeFewDatagramsForEachServerInAMassFault) {
  constexpr uint32_t kServers = 248;
  const MassFault counts = count_mass_fault(kServers, 1);
  EXPECT_LE(counts.fault.rounds, kServers * 25 / 2);
  EXPECT_LE(counts.failover, counts.timeout + kTimeToFailOver);
}

}  // namespace
}  // namespace tenure::sim
