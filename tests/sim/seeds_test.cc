#include <gmock/gmock.h>

#include "base/planted.h"
#include "lab/sim/sweep.h"
#include "lab/sim/trace_text.h"

namespace tenure::sim {
namespace {

static_assert(!planted(Bug::kReportEarly), "an ordinary build has no planted bugs");

std::string story_of(uint64_t seed) {
  std::string story;
  run(draw_plan(seed), {[&](std::string_view line) { story.append(line) += '\n'; }, true});
  return story;
}

void expect_pass(const Verdict& verdict) {
  EXPECT_FALSE(verdict.failure) << verdict.failure->check << ": " << verdict.failure->detail
                                << "\nReplay: tenure sim --kind races --trace --seeds "
                                << verdict.seed;
}

TEST(Simulator, RecoveriesInTheMiddleOfChangesStartNoSecondHistory) {
  const Summary summary = sweep({.first_seed = 1, .last_seed = 200, .kind = Kind::kForks});
  for (const Verdict& verdict : summary.failures) {
    ADD_FAILURE() << verdict.failure->detail << "\nReplay: tenure sim --kind forks --trace --seeds "
                  << verdict.seed;
  }
  for (const char* what : {"disaster during a move", "disaster during a change of members"}) {
    EXPECT_TRUE(summary.tally.contains(what)) << what;
  }
}

TEST(Simulator, ThousandsOfSeedsKeepThePromisesAndMeetEveryFault) {
  const Summary summary = sweep({.first_seed = 1, .last_seed = 3000});
  for (const Verdict& verdict : summary.failures) expect_pass(verdict);
  ASSERT_EQ(summary.seeds, 3000);

  std::vector<std::string> expected = {"network: lost",
                                       "network: late",
                                       "network: reordered",
                                       "network: repeated",
                                       "held writes landed late",
                                       "stale writes refused",
                                       "writes torn by a crash",
                                       "writes torn by a revocation",
                                       "torn record seen",
                                       "accessors evicted",
                                       "connections broken",
                                       "windows retired",
                                       "members changed",
                                       "memory whole",
                                       "history mended",
                                       "recovered by an operator",
                                       "recovered by default",
                                       "recovery asked for a word",
                                       "vouched for by an operator",
                                       "resumed on trust",
                                       "memory back: one of several old copies",
                                       "ends with one process",
                                       "groups that end refusing",
                                       "memory started: kept",
                                       "memory started: unwitnessed",
                                       "memory started: empty",
                                       "memory started: unsynced",
                                       "memory started: old",
                                       "memory started: damaged",
                                       "decided",
                                       "undecided",
                                       "unavailable",
                                       "refused",
                                       "ends under a cut",
                                       "candidates: decided",
                                       "candidates: deposed",
                                       "candidates: conflict",
                                       "candidates: refused",
                                       "candidates: unavailable",
                                       "tenures checked against a set",
                                       "slow syncs",
                                       "fault: bad sector",
                                       "fault: failed reads",
                                       "memory back: unmounted",
                                       "epochs watched"};
  for (int fault = 0; fault <= static_cast<int>(Fault::kRecovery); ++fault) {
    expected.push_back(fmt::format("fault: {}", name(static_cast<Fault>(fault))));
  }
  for (int cue = 0; cue <= static_cast<int>(Cue::kRescue); ++cue) {
    expected.push_back(fmt::format("aimed at: {}", name(static_cast<Cue>(cue))));
  }
  for (const std::string& what : expected) {
    EXPECT_THAT(summary.tally, testing::Contains(testing::Pair(what, testing::Gt(0))));
  }
}

// Those beyond the first 3,000 that once showed a bug, in the protocol or in the checks. A seed
// keeps its world and its mix of faults, but any change to the protocol shifts the run itself. So
// where a bug can be reached by hand, a script does that too.
TEST(Simulator, SeedsThatOnceFailedPass) {
  for (const uint64_t seed :
       {3498,     4814,      5057,     5581,     5766,     6440,     9318,     9348,     13024,
        13108,    14013,     14999,    15268,    15452,    15574,    16014,    19192,    21357,
        25920,    27424,     29071,    29929,    31666,    57632,    57887,    62990,    64331,
        117157,   150428,    152899,   176326,   194594,   298363,   299386,   343115,   398829,
        1489445,  1793530,   1821839,  217226,   263919,   331737,   411013,   452672,   741645,
        961626,   2060266,   2097787,  2113204,  2125687,  2147550,  2262391,  2373184,  2402787,
        2523301,  2523820,   2744809,  2810946,  2834974,  2864839,  2879820,  2908315,  2915237,
        2935424,  2942569,   3412775,  3838652,  1889754,  4011255,  4147528,  5463409,  5553473,
        5567367,  5877426,   5926561,  6017501,  8117791,  8207758,  8616107,  8955061,  9108069,
        13031295, 13271191,  13351716, 30597605, 30634932, 30377189, 30388226, 31407880, 34797753,
        35440948, 700065948, 3932}) {
    expect_pass(run(draw_plan(seed)));
  }
}

TEST(Simulator, SeedsThatOnceFailedPassWithChanges) {
  for (const uint64_t seed :
       {3095,     8603,      9168,      9872,      3000732,   3002967,   3004194,  3007881,
        3010495,  3012496,   3012793,   3014483,   3015175,   3015547,   3016475,  3017057,
        3017103,  3018032,   3018855,   3020650,   3021569,   3021574,   3023142,  3023380,
        3025970,  3028960,   3030644,   3031776,   3037709,   3042520,   3044650,  3045411,
        3045538,  3045928,   3046355,   3046381,   3049652,   3051093,   3057391,  3058889,
        3061401,  3063415,   3064169,   3065211,   3065772,   3067564,   3067588,  3080036,
        3081836,  3085905,   3094344,   3094787,   3094799,   3095820,   3098696,  1186,
        1613,     4012810,   4039789,   4057352,   4059921,   4065303,   5021852,  5048527,
        6039207,  6039501,   6029000,   6064869,   6074518,   10017628,  11071335, 11141845,
        11321180, 13144041,  14030538,  17096391,  20792,     33023344,  37193567, 37111048,
        7200447,  700080332, 710000425, 710001328, 700083434, 941079231, 795,      1287,
        1502,     2264}) {
    expect_pass(run(with_changes(draw_plan(seed))));
  }
}

TEST(Simulator, SeedsThatOnceFailedPassWithWrongClocks) {
  for (const uint64_t seed : {32046072, 32107069, 36259518, 36103450, 36336782}) {
    expect_pass(run(SweepOptions{.kind = Kind::kClocks}.plan_for(seed)));
  }
}

TEST(Simulator, SeedsThatOnceFailedPassWithForks) {
  for (const uint64_t seed : {39, 253, 5345, 723005, 725331, 700041417, 7203392}) {
    expect_pass(run(SweepOptions{.kind = Kind::kForks}.plan_for(seed)));
  }
}

// The simulated operator did not answer for a shard that was added at a number it had answered for.
TEST(Simulator, SeedThatOnceFailedPassesWithCreatedShards) {
  expect_pass(run(SweepOptions{.kind = Kind::kShards}.plan_for(1703)));
}

// The oracle missed a decision on disks that had room again just before a reader reported it.
TEST(Simulator, SeedThatOnceFailedPassesWithFullDisks) {
  expect_pass(run(SweepOptions().plan_for(904963)));
}

// With many cells, rescuers compete for places.
TEST(Simulator, PodsOf48KeepThePromises) {
  const Summary summary = sweep({.first_seed = 1, .last_seed = 30, .servers = 48});
  for (const Verdict& verdict : summary.failures) expect_pass(verdict);
}

// Hash maps are salted with their addresses, so any dependence on their order shows here.
TEST(Simulator, OneSeedReplaysOneRun) {
  std::vector<uint64_t> digests;
  for (uint64_t seed = 1; seed <= 100; ++seed) digests.push_back(run(draw_plan(seed)).digest);
  for (uint64_t seed = 100; seed >= 1; --seed) {
    EXPECT_EQ(run(draw_plan(seed)).digest, digests[seed - 1]) << "seed " << seed;
  }
  EXPECT_EQ(std::set(digests.begin(), digests.end()).size(), digests.size());
}

TEST(Simulator, TracingChangesNothing) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    EXPECT_EQ(run(draw_plan(seed), {[](std::string_view) {}, true}).digest,
              run(draw_plan(seed)).digest);
  }
  EXPECT_THAT(story_of(3), testing::HasSubstr("the storm is over"));
  EXPECT_TRUE(story_of(3) == story_of(3));
}

}  // namespace
}  // namespace tenure::sim
