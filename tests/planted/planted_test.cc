// Each guard of the design is taken out in turn, and the simulator must notice.

#include "base/planted.h"

#include <gtest/gtest.h>

#include "lab/sim/sweep.h"

namespace tenure::sim {
namespace {

SweepOptions search_among(Kind kind) {
  SweepOptions options{.first_seed = 1, .last_seed = 20'000, .most_failures = 1, .kind = kind};
  if (kind == Kind::kRaces || kind == Kind::kClocks || kind == Kind::kShards ||
      kind == Kind::kExcusals || kind == Kind::kUpgrades || kind == Kind::kHomes)
    return options;
  // These are dear, so few are begun in vain.
  options.last_seed = 100;
  options.threads = 2;
  if (kind == Kind::kShipped) options.servers = 48;
  return options;
}

struct Planting {
  const char* name;
  Bug bug;
  Kind kind = Kind::kRaces;
  // It has caught the bug before, so trying it first saves a dear search. 0: none.
  uint64_t likely_seed = 0;
  bool needs_changes = false;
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
    {"ReadNewestRecord", Bug::kReadNewestRecord},
    {"SkipConfirm", Bug::kSkipConfirm},
    {"DropAccepted", Bug::kDropAccepted},
    {"WaitForAll", Bug::kWaitForAll},
    {"ReportEarly", Bug::kReportEarly},
    {"GapIsUnchanged", Bug::kGapIsUnchanged},
    {"TrustOldFiles", Bug::kTrustOldFiles},
    {"KeysComeRound", Bug::kKeysComeRound},
    {"ResumeOnMajority", Bug::kResumeOnMajority},
    {"SealByOwnClock", Bug::kSealByOwnClock, Kind::kClocks},
    {"WaitForClocks", Bug::kWaitForClocks, Kind::kLasting, 14},
    {"WaitForAllHeirs", Bug::kWaitForAllHeirs, Kind::kLasting, 13},
    {"MapKeepsItsDead", Bug::kMapKeepsItsDead, Kind::kLasting, 9},
    {"LateFailover", Bug::kLateFailover, Kind::kShipped, 1},
    {"IgnoreRestart", Bug::kIgnoreRestart},
    {"DaemonNeverLate", Bug::kDaemonNeverLate, Kind::kDaemons, 1},
    {"IgnoreDaemonRestart", Bug::kIgnoreDaemonRestart, Kind::kDaemons, 31},
    {"CachedNewest", Bug::kCachedNewest},
    {"FollowAcrossFork", Bug::kFollowAcrossFork},
    {"BeginAtNewest", Bug::kBeginAtNewest},
    {"BeginAtFailover", Bug::kBeginAtFailover},
    {"OldRunWatchesOn", Bug::kOldRunWatchesOn},
    {"OldRunKeepsTenure", Bug::kOldRunKeepsTenure},
    {"OldRunChangesSets", Bug::kOldRunChangesSets},
    {"NoFence", Bug::kNoFence, Kind::kUpgrades},
    {"ForgetRuns", Bug::kForgetRuns},
    {"AnyRunResumes", Bug::kAnyRunResumes},
    {"ServeResumesPastGap", Bug::kServeResumesPastGap},
    {"ServeHidesRenewal", Bug::kServeHidesRenewal},
    {"ServeDropsUnseen", Bug::kServeDropsUnseen},
    {"ServeHidesOperator", Bug::kServeHidesOperator},
    {"ServeTellsLaterSet", Bug::kServeTellsLaterSet, Kind::kShards, 6471},
    {"ExcuseKeepsVersion", Bug::kExcuseKeepsVersion, Kind::kExcusals},
    {"ExcuseForUnaware", Bug::kExcuseForUnaware, Kind::kExcusals},
    {"ExcuseTooMany", Bug::kExcuseTooMany, Kind::kExcusals},
    {"ExcuseInDoubt", Bug::kExcuseInDoubt, Kind::kExcusals},
    {"ExcuseDespitePromise", Bug::kExcuseDespitePromise, Kind::kExcusals},
    {"ExcuseUntold", Bug::kExcuseUntold, Kind::kExcusals},
    {"ResignerIsTaker", Bug::kResignerIsTaker, Kind::kExcusals, 43},
    {"ResignerIsHome", Bug::kResignerIsHome, Kind::kExcusals, 201},
    {"ResignationsNeverLapse", Bug::kResignationsNeverLapse, Kind::kExcusals, 761},
    {"ResignationOutlastsSet", Bug::kResignationOutlastsSet, Kind::kExcusals},
    {"ResignationIsSentOnce", Bug::kResignationIsSentOnce, Kind::kExcusals},
    {"ForgetResigners", Bug::kForgetResigners, Kind::kExcusals},
    {"ForgetFailovers", Bug::kForgetFailovers},
    {"ViewIgnoresSets", Bug::kViewIgnoresSets},
    {"ViewIgnoresAtOnce", Bug::kViewIgnoresAtOnce},
    {"HopKeepsToken", Bug::kHopKeepsToken},
    {"WaitingTenureGoesOn", Bug::kWaitingTenureGoesOn, Kind::kClocks},
    {"ForgetEndedTenures", Bug::kForgetEndedTenures, Kind::kClocks},
    {"WaitingTenureGoesOnInRaces", Bug::kWaitingTenureGoesOn, Kind::kRaces, 1088},
    {"ForgetEndedTenuresInRaces", Bug::kForgetEndedTenures, Kind::kRaces, 1088},
    {"SetWithoutTenure", Bug::kSetWithoutTenure},
    {"SetInOldTenure", Bug::kSetInOldTenure},
    {"SetAnyVersion", Bug::kSetAnyVersion},
    {"SetDespitePromise", Bug::kSetDespitePromise},
    {"LossNamesShardsWithoutSets", Bug::kLossNamesShardsWithoutSets},
    {"SetDespitePassedOver", Bug::kSetDespitePassedOver},
    {"AtOnceIgnoresSet", Bug::kAtOnceIgnoresSet},
    {"ListKeepsVersion", Bug::kListKeepsVersion, Kind::kRaces, 0, true},
    {"HomesChangeSet", Bug::kHomesChangeSet, Kind::kHomes},
    {"HomesUntold", Bug::kHomesUntold, Kind::kHomes},
    {"ForgetHomes", Bug::kForgetHomes, Kind::kHomes},
    {"OperatorAddsCopy", Bug::kOperatorAddsCopy, Kind::kHomes},
    {"ShrinkEndsNew", Bug::kShrinkEndsNew, Kind::kHomes},
    {"ShrinkBecomesReset", Bug::kShrinkBecomesReset, Kind::kHomes},
    {"ResetKeepsTenure", Bug::kResetKeepsTenure, Kind::kHomes},
    {"OvertakenResetConflicts", Bug::kOvertakenResetConflicts, Kind::kHomes},
    {"RemoveBesideLoneCopy", Bug::kRemoveBesideLoneCopy, Kind::kHomes, 223},
    {"DrainedIsLastResort", Bug::kDrainedIsLastResort, Kind::kRaces, 0, true},
    {"ForgetSets", Bug::kForgetSets},
    {"ClientsValuesGoHome", Bug::kClientsValuesGoHome, Kind::kLasting, 3},
    {"GoHomeAtOnce", Bug::kGoHomeAtOnce, Kind::kLasting, 4},
    {"TakeOverOnMajority", Bug::kTakeOverOnMajority},
    {"DecideOnMajority", Bug::kDecideOnMajority},
    {"VouchIsInherited", Bug::kVouchIsInherited, Kind::kRaces, 916},
    {"NoWaitForAbsent", Bug::kNoWaitForAbsent},
    {"ForkOnQuorum", Bug::kForkOnQuorum},
    {"CountUnreadHeirs", Bug::kCountUnreadHeirs},
    {"ForkKeepsLoser", Bug::kForkKeepsLoser},
    {"IgnoreWatermark", Bug::kIgnoreWatermark, Kind::kRollbacks},
    {"IgnorePeersWatermarks", Bug::kIgnorePeersWatermarks, Kind::kRollbacks},
    {"NoInquiry", Bug::kNoInquiry, Kind::kRollbacks},
    {"BothRivalsCreate", Bug::kBothRivalsCreate, Kind::kShards},
    {"DeathForgetsRequest", Bug::kDeathForgetsRequest, Kind::kShards},
    {"DeleteAnyBirth", Bug::kDeleteAnyBirth, Kind::kShards},
    {"DeleteDespitePromise", Bug::kDeleteDespitePromise, Kind::kShards},
    {"ViewFillsVacantRow", Bug::kViewFillsVacantRow, Kind::kShards},
    {"ProposalOutlivesShard", Bug::kProposalOutlivesShard, Kind::kShards},
};

Summary search(const SweepOptions& options, uint64_t likely_seed) {
  if (likely_seed == 0) return sweep(options);
  SweepOptions one = options;
  one.first_seed = one.last_seed = likely_seed;
  const Summary summary = sweep(one);
  return summary.failures.empty() ? sweep(options) : summary;
}

class PlantedBug : public testing::TestWithParam<Planting> {};

TEST_P(PlantedBug, IsCaught) {
  SweepOptions options = search_among(GetParam().kind);
  options.changes = GetParam().needs_changes;
  planted_bug = GetParam().bug;
  const Summary summary = search(options, GetParam().likely_seed);
  planted_bug = Bug::kNone;

  ASSERT_FALSE(summary.failures.empty()) << "it survived " << summary.seeds << " seeds";
  const Verdict& caught = summary.failures.front();
  fmt::print("{:<22} seed {:>5}  {}: {}\n", GetParam().name, caught.seed, caught.failure->check,
             caught.failure->detail);
  EXPECT_FALSE(run(options.plan_for(caught.seed)).failure) << "that seed fails with the guard too";
}

INSTANTIATE_TEST_SUITE_P(Every, PlantedBug, testing::ValuesIn(kPlantings),
                         [](const auto& instance) { return instance.param.name; });

}  // namespace
}  // namespace tenure::sim
