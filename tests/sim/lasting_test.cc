// Faults that last for minutes or for good, and clocks that are wrong by hours.

#include "lab/sim/trace_text.h"
#include "sim/scripts.h"

namespace tenure::sim {
namespace {

TEST(LastingFaults, CostNoPromiseAndNoTime) {
  const SweepOptions options{.first_seed = 1, .last_seed = 20, .kind = Kind::kLasting};
  expect_no_failure(options, sweep(options));
}

TEST(FaultsThatPileUp, LeaveThePodAtRest) {
  const SweepOptions options{.first_seed = 1, .last_seed = 40, .kind = Kind::kPileups};
  expect_no_failure(options, sweep(options));
}

TEST(FaultsThatPileUp, AndMisleadLeaveThePodAtRest) {
  const SweepOptions options{.first_seed = 1, .last_seed = 40, .kind = Kind::kStandoffs};
  expect_no_failure(options, sweep(options));
}

TEST(WildClocks, KeepThePromisesInAThousandStorms) {
  const SweepOptions options{.first_seed = 1, .last_seed = 1000, .kind = Kind::kClocks};
  const Summary summary = sweep(options);
  expect_no_failure(options, summary);
  EXPECT_GT(summary.tally.at("fault: skew"), 1000);
}

// The groups have resumed by the time of the pause, and the process that waited for the map lives.
TEST(MapAfterBlackout, ResumesThoughItsReconcilerChanges) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    Plan plan = lasting_plan(seed, 5);
    plan.sync_writes = true;
    plan.incidents = {{Trouble::kBlackout, Victims::kMapReplica, 1500ms},
                      {Trouble::kProcessesPause, Victims::kLeader, 1500ms}};
    const Verdict verdict = run(plan);
    ASSERT_FALSE(verdict.failure) << verdict.failure->detail;
  }
}

// The seeds above may miss any of these.
class Lasting : public testing::TestWithParam<Incident> {};

TEST_P(Lasting, IncidentIsOutlived) {
  Plan plan = lasting_plan(1, 8);
  plan.tuning.replace_after = 2s;
  plan.sync_writes = true;
  const Incident crash{Trouble::kProcessesDie, Victims::kAllButOne, 1500ms};
  plan.incidents = {GetParam(), crash};
  if (GetParam().for_good) plan.incidents.insert(plan.incidents.begin(), 2, GetParam());
  const Verdict verdict = run(plan);
  EXPECT_FALSE(verdict.failure) << verdict.failure->check << ": " << verdict.failure->detail;
  EXPECT_GT(verdict.figures.failover, 0ns);
}

INSTANTIATE_TEST_SUITE_P(Each, Lasting,
                         testing::Values(Incident{Trouble::kProcessClocksWrong, Victims::kAll, 65s},
                                         Incident{Trouble::kHostClocksWrong, Victims::kAll, 65s},
                                         Incident{Trouble::kAllClocksAhead, Victims::kAll, 5s},
                                         Incident{Trouble::kSlowDisks, Victims::kAll, 65s},
                                         Incident{Trouble::kBlackout, Victims::kMapReplica, 1s}),
                         [](const auto& info) {
                           std::string words(name(info.param.trouble));
                           std::ranges::replace(words, ' ', '_');
                           return words;
                         });

}  // namespace
}  // namespace tenure::sim
