// The heir of a hub that has no group greets every partner's cell and passes all news on, while it
// also judges its own cell. Its asks must not have to wait.

#include "sim/cells_of_eight.h"

namespace tenure::sim {
namespace {

class HeirOfAHub : public CellsOfEight {
 protected:
  static constexpr uint32_t kCells = 64;
  static constexpr uint32_t kCellsInArc = 8;

  static Plan crowded() {
    Plan plan = calm_plan(1, kCells * kServersInCell, 5, kCells * kServersInCell * 4);
    plan.tuning = {.heartbeat = 50ms, .timeout = 250ms};
    plan.shape.groups = 3;
    plan.load = {};
    return plan;
  }
  HeirOfAHub() : CellsOfEight(crowded()) { run_for(2s); }

  // The leader of every cell, and so of every hub, and two more of each.
  Servers victims() const {
    Servers victims = pod.servers();
    std::erase_if(victims, [](ServerId id) { return id.value % kServersInCell % 3 != 0; });
    return victims;
  }
  void expect_prompt_failover() {
    ASSERT_TRUE(has_dead_primary(0));
    run_for(harness.plan.tuning.timeout + harness.plan.tuning.heartbeat);
    for (uint32_t id = 0; id < kCells; ++id) EXPECT_FALSE(has_dead_primary(id)) << "cell " << id;
  }
};

TEST_F(HeirOfAHub, PassesVerdictsOnAtOnce) {
  crash(victims());
  expect_prompt_failover();
}

TEST_F(HeirOfAHub, DoesSoThoughTheWatchedMemoryHasDiedToo) {
  crash(victims());
  for (uint32_t id = 0; id < kCells; id += kCellsInArc)
    pod.memory(cell(id).front()).die(Death::kPowerCut);
  expect_prompt_failover();
}

}  // namespace
}  // namespace tenure::sim
