// What a process concludes about another cell before it has read that board.

#include "sim/scripts.h"

namespace tenure::sim {
namespace {

// Each lives for 0.3 timeouts in every 0.7, so some always answer probes and keep a rank.
TEST(CrashLoop, OfAWholeCellPutsItsRescueOffForAFewTimeoutsOnly) {
  Plan plan = calm_plan(1, 16, 5, 160);
  plan.tuning = pod::tuning_for(16, plan.shape.epoch, 10ms, 1s);
  plan.load = {};
  Simulation simulation(plan);
  Harness& harness = simulation.harness;
  harness.scheduler.run_for(4s);
  const auto answered = std::make_shared<int>();
  for (int turn = 0; turn < 250; ++turn) {
    for (const ServerId id : harness.layout.servers_in(CellId(0))) {
      Process& process = simulation.pod.process(id);
      const bool lives = (turn + id.value) % 7 >= 4;
      if (lives != process.running()) lives ? process.start() : process.exit();
    }
    harness.scheduler.run_for(100ms);
    if (turn < 80 || turn >= 240) continue;
    ASSERT_GE(simulation.auditor.settled(GroupId(0)) + 10, harness.epoch()) << turn;
    simulation.clients.read(
        simulation.pod.processes.back(), Epoch(0), {0},
        [=](const auto& answers) { *answered += answers.outcomes[0] == pod::Outcome::kDecided; });
  }
  EXPECT_EQ(*answered, 160);
}

TEST(CutFromACell, ALeaderDoesNotBuryItAgainAndAgainWhileItsFollowersHearIt) {
  Simulation simulation(calm_plan(1, 16, 5, 160));
  Scheduler& scheduler = simulation.harness.scheduler;
  scheduler.run_for(2s);
  Cut cut{.picked = std::vector<bool>(16), .only_from = {ServerId(8)}};
  std::fill_n(cut.picked.begin(), 8, true);
  simulation.pod.wire.cut(cut);
  scheduler.run_for(3s);
  const WallTime settled = simulation.harness.wall();
  scheduler.run_for(8s);
  for (const pod::Death& verdict : status_of(simulation, 1s).verdicts)
    EXPECT_LT(verdict.time, settled);
}

}  // namespace
}  // namespace tenure::sim
