// A process that answers probes, but decides nothing, keeps no healthy one from leading.

#include "sim/cells_of_eight.h"

namespace tenure::sim {
namespace {

// Two processes of the second cell are left, and the first of them leads every group. The parameter
// is the moment of its fault.
class FailingRescuer : public CellsOfEight, public testing::WithParamInterface<int> {
 protected:
  static constexpr ServerId kRescuer{8};
  static constexpr ServerId kHealthy{9};

  FailingRescuer() : CellsOfEight(2) {
    for (Process& process : pod.processes) {
      if (process.id() != kRescuer && process.id() != kHealthy) process.crash();
    }
    run_for(1s + 1ms * GetParam());
    EXPECT_TRUE(leads_all(kRescuer));
  }

  bool leads_all(ServerId process) {
    return pod.process(process).node().led_groups().size() == harness.layout.groups();
  }

  const Duration timeout = harness.plan.tuning.timeout;
};
INSTANTIATE_TEST_SUITE_P(AtMs, FailingRescuer, testing::Range(0, 200, 23));

TEST_P(FailingRescuer, LosesItsGroupsWhenCutFromTheMemories) {
  pod.wire.cut(around({kRescuer}, {.messages = false}));
  run_for(timeout * 6);
  EXPECT_TRUE(leads_all(kHealthy));
  expect_rescue_of_first_cell();
}

TEST_P(FailingRescuer, LosesItsGroupsWhenStuck) {
  pod.process(kRescuer).hang();
  run_for(timeout * 3);
  EXPECT_TRUE(leads_all(kHealthy));
}

class LateMemories : public CellsOfEight {
 protected:
  LateMemories() : CellsOfEight(2) {}
};

TEST_F(LateMemories, GiveTheNextRankTimeToRescueTheirCell) {
  const Duration timeout = harness.plan.tuning.timeout;
  for (const ServerId id : pod.servers()) pod.wire.slow(id, timeout * 11 / 20);
  crash(cell(0));
  pod.wire.cut(around({cell(1).front()}, {.messages = false}));
  expect_rescue_of_first_cell();
}

}  // namespace
}  // namespace tenure::sim
