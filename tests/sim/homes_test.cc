// An operator changes homes, and shrinks and resets sets, while storage daemons follow the homes.

#include "sim/scripts.h"

namespace tenure::sim {
namespace {

TEST(HomesSeeds, AllPass) {
  const SweepOptions options{.first_seed = 1, .last_seed = 100, .kind = Kind::kHomes};
  const Summary summary = sweep(options);
  expect_no_failure(options, summary);
  for (const char* rare : {"homes that changed no set", "steps towards homes",
                           "sets that an operator shrank", "sets that an operator reset"})
    EXPECT_GT(summary.tally.at(rare), 10) << rare;
}

TEST(HomesSeeds, AResetPutsNoValueInForceThatNamesADrainedServer) {
  const SweepOptions options{.first_seed = 655, .last_seed = 655, .kind = Kind::kHomes};
  expect_no_failure(options, sweep(options));
}

}  // namespace
}  // namespace tenure::sim
