// Random standoffs must notice when a guard against a misleading fault is taken out.

#include <gtest/gtest.h>

#include <set>

#include "base/planted.h"
#include "lab/sim/simulation.h"

namespace tenure::sim {
namespace {

// Such runs are dear, so it runs only the seeds that draw these faults and no others.
void expect_standoffs_to_catch(Bug bug, const std::set<Burden>& burdens) {
  for (uint64_t seed = 1; seed <= 10'000; ++seed) {
    const Plan plan = draw_standoff_plan(seed);
    if (std::set(plan.burdens.begin(), plan.burdens.end()) != burdens) continue;
    planted_bug = bug;
    const std::optional<Failure> failure = run(plan).failure;
    planted_bug = Bug::kNone;
    if (!failure) continue;
    fmt::print("seed {}  {}: {}\n", seed, failure->check, failure->detail);
    EXPECT_FALSE(run(plan).failure) << "that seed fails with the guard too";
    return;
  }
  ADD_FAILURE() << "it survived";
}

TEST(PlantedStandoff, AnyRescuerKeepsCell) {
  expect_standoffs_to_catch(Bug::kAnyRescuerKeepsCell, {Burden::kRescuerFails});
}

TEST(PlantedStandoff, AnyClaimIsProgress) {
  expect_standoffs_to_catch(Bug::kAnyClaimIsProgress, {Burden::kCrashLoop});
}

TEST(PlantedStandoff, OnlookerKeepsPlace) {
  expect_standoffs_to_catch(Bug::kOnlookerKeepsPlace, {Burden::kCellsParted, Burden::kLoopsStick});
}

TEST(PlantedStandoff, SlowJudgeIsBlind) {
  expect_standoffs_to_catch(Bug::kSlowJudgeIsBlind, {Burden::kNetworkSlow, Burden::kCellGoesDark});
}

TEST(PlantedStandoff, VerdictOutlastsCut) {
  expect_standoffs_to_catch(Bug::kVerdictOutlastsCut, {Burden::kRackReturns});
}

}  // namespace
}  // namespace tenure::sim
