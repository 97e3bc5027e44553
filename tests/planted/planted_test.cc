// Each guard of the design is taken out in turn, and the simulator must notice.

#include "base/planted.h"

#include <gtest/gtest.h>

#include "lab/sim/sweep.h"

namespace tenure::sim {
namespace {

constexpr uint64_t kMostSeeds = 20'000;

struct Planting {
  const char* name;
  Bug bug;
};

constexpr Planting kPlantings[] = {
    {"OverwriteOnlyCopy", Bug::kOverwriteOnlyCopy},
    {"TrustLength", Bug::kTrustLength},
    {"GrantToProcess", Bug::kGrantToProcess},
    {"IgnoreIncarnation", Bug::kIgnoreIncarnation},
    {"OneSetOfMembers", Bug::kOneSetOfMembers},
    {"KeepLoser", Bug::kKeepLoser},
    {"UnguardedTakeoverRead", Bug::kUnguardedTakeoverRead},
    {"ReportFromNeighbour", Bug::kReportFromNeighbour},
    {"SkipConfirm", Bug::kSkipConfirm},
    {"DropAccepted", Bug::kDropAccepted},
    {"WaitForAll", Bug::kWaitForAll},
    {"ReportEarly", Bug::kReportEarly},
    {"GapIsUnchanged", Bug::kGapIsUnchanged},
    {"TrustOldFiles", Bug::kTrustOldFiles},
    {"ResumeOnMajority", Bug::kResumeOnMajority},
};

class PlantedBug : public testing::TestWithParam<Planting> {};

TEST_P(PlantedBug, IsCaught) {
  planted_bug = GetParam().bug;
  const Summary summary = sweep({.first_seed = 1, .last_seed = kMostSeeds, .most_failures = 1});
  planted_bug = Bug::kNone;

  ASSERT_FALSE(summary.failures.empty()) << "it survived " << summary.seeds << " seeds";
  const Verdict& caught = summary.failures.front();
  fmt::print("{:<22} seed {:>5}  {}: {}\n", GetParam().name, caught.seed, caught.failure->check,
             caught.failure->detail);
  EXPECT_FALSE(run(draw_plan(caught.seed)).failure) << "that seed fails with the guard too";
}

INSTANTIATE_TEST_SUITE_P(Every, PlantedBug, testing::ValuesIn(kPlantings),
                         [](const auto& instance) { return instance.param.name; });

}  // namespace
}  // namespace tenure::sim
