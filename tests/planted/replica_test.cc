// Each guard of the replica library is taken out in turn. The simulator's oracle must notice, or
// else a script, if random seeds seldom bring the run about.
#include <gtest/gtest.h>

#include "base/check.h"
#include "lab/sim/sweep.h"
#include "replica/stage/scripts.h"

namespace tenure::replica {
namespace {

struct ReplicaPlanting {
  const char* name;
  Bug bug;
  const char* check = "data";
};

// The first few dozen seeds catch each of these.
constexpr ReplicaPlanting kReplicaPlantings[] = {
    {"CopyObeysOldToken", Bug::kCopyObeysOldToken},
    {"SessionOutlastsRun", Bug::kSessionOutlastsRun},
    {"TrustRestartedCopy", Bug::kTrustRestartedCopy},
    {"FirstRecentMemberWins", Bug::kFirstRecentMemberWins},
    {"RestartedMembersSuffice", Bug::kRestartedMembersSuffice},
    {"SearchAsksOnlyHomes", Bug::kSearchAsksOnlyHomes},
    {"NewestMustBeMember", Bug::kNewestMustBeMember, "stall"},
    {"BlankSetBeginsEmpty", Bug::kBlankSetBeginsEmpty},
    {"AcknowledgeOnOneCopy", Bug::kAcknowledgeOnOneCopy},
    {"ReadsShowLoneWrite", Bug::kReadsShowLoneWrite},
    {"DeletedShardsDataStays", Bug::kDeletedShardsDataStays},
    {"CallPassesToNextShard", Bug::kCallPassesToNextShard},
    {"RejoinUnfilled", Bug::kRejoinUnfilled},
    {"EraseWithoutPrimarysWord", Bug::kEraseWithoutPrimarysWord},
};

class PlantedReplicaBug : public testing::TestWithParam<ReplicaPlanting> {};

TEST_P(PlantedReplicaBug, IsCaught) {
  const sim::SweepOptions options{.kind = sim::Kind::kReplicas};
  for (uint64_t seed = 1; seed <= 1000; ++seed) {
    planted_bug = GetParam().bug;
    const sim::Verdict verdict = sim::run(options.plan_for(seed));
    planted_bug = Bug::kNone;
    if (!verdict.failure || verdict.failure->check != GetParam().check) continue;
    fmt::print("{:<26} seed {:>4}  {:.200}\n", GetParam().name, seed, verdict.failure->detail);
    EXPECT_FALSE(sim::run(options.plan_for(seed)).failure) << "that seed fails with the guard too";
    return;
  }
  FAIL() << "it survived every seed";
}

INSTANTIATE_TEST_SUITE_P(Every, PlantedReplicaBug, testing::ValuesIn(kReplicaPlantings),
                         [](const auto& instance) { return instance.param.name; });

class PlantedReplicaScript : public testing::TestWithParam<Script> {};

TEST_P(PlantedReplicaScript, Fails) {
  const ThrowOnFailedCheck throwing;
  planted_bug = GetParam().bug;
  EXPECT_FALSE(GetParam().keeps_promise());
  planted_bug = Bug::kNone;
}

INSTANTIATE_TEST_SUITE_P(Every, PlantedReplicaScript,
                         testing::ValuesIn(scripts().begin(), scripts().end()),
                         [](const auto& instance) { return instance.param.name; });

}  // namespace
}  // namespace tenure::replica
