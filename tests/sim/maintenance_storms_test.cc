// The usual storms with changes, under the usual checks, and with maintenance beside them.

#include "sim/drain_scripts.h"

namespace tenure::sim {
namespace {

class MaintenanceInAStorm : public testing::TestWithParam<uint64_t> {};

// Each wait is over when the storm is, since the examination expects failovers and replacements.
TEST_P(MaintenanceInAStorm, BreaksNoPromise) {
  Simulation simulation(with_changes(draw_plan(GetParam())));
  Harness& harness = simulation.harness;
  const Duration half = harness.plan.storm.length / 2;
  const auto maintain = [&] {
    pod::Drain drain = checked_drain(harness.rng.sample(simulation.pod.servers(), 1));
    drain.keep = harness.rng.between(0ns, half);
    const pod::Change change =
        harness.rng.chance(0.5) ? pod::Change(drain) : pod::Restart{*drain.keep};
    simulation.human.change(simulation.pod.any_process(), change);
  };
  for (int count = 0; count < 6; ++count)
    harness.scheduler.after(harness.rng.between(0ns, half), maintain);
  simulation.run_storm();
  expect_progress(simulation);
}

INSTANTIATE_TEST_SUITE_P(Seeds, MaintenanceInAStorm, testing::Range<uint64_t>(1, 25),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace tenure::sim
