#include "sim/removal_scripts.h"

namespace tenure::sim {
namespace {

TEST_F(RemovedHome, StaysUntilItsShardsSetsAreFullWithoutItAndThenLeavesThem) {
  const size_t sets = sets_with_leaver();
  ASSERT_GT(sets, 0);
  ASSERT_EQ(decide(0, pod::Remove{{kLeaver}}).verdict, kDecided);
  run_for(5s);
  EXPECT_FALSE(is_removed());
  EXPECT_EQ(sets_with_leaver(), sets);
  for (int round = 0; round < 20 && !is_removed(); ++round) {
    fill_new_homes();
    run_for(1s);
  }
  EXPECT_TRUE(is_removed());
  EXPECT_TRUE(run_until([&] { return sets_with_leaver() == 0; }));
  EXPECT_EQ(count_sets([](auto set) { return set.size() != 3; }), 0);
}

TEST_F(RemovedHome, StillWaitsForTheCopiesIfItDiesMeanwhileUntilItIsForced) {
  ASSERT_EQ(decide(0, pod::Remove{{kLeaver}}).verdict, kDecided);
  run_for(1s);
  pod().process(kLeaver).crash();
  pod().memory(kLeaver).die(Death::kKilled);
  run_for(5s);
  EXPECT_FALSE(is_removed());
  ASSERT_EQ(decide(0, pod::Remove{{kLeaver}, true}).verdict, kDecided);
  EXPECT_TRUE(run_until([&] { return is_removed() && sets_with_leaver() == 0; }));
}

TEST_F(RemovedHome, WaitsForNoCopyIfItWasDownAlreadyAndItsShardsGetNewHomesAfterwards) {
  pod().process(kLeaver).crash();
  pod().memory(kLeaver).die(Death::kKilled);
  run_for(1s);
  ASSERT_EQ(decide(0, pod::Remove{{kLeaver}}).verdict, kDecided);
  EXPECT_TRUE(run_until([&] { return is_removed() && sets_with_leaver() == 0; }));
  for (int round = 0; round < 5; ++round) {
    fill_new_homes();
    run_for(2s);
  }
  EXPECT_EQ(count_sets([](auto set) { return set.size() != 3; }), 0);
}

// Each change of homes takes a map, and here the next comes before every group has sealed by it.
TEST_F(RemovedHome, GoesThoughOtherHomesAreSetBackToBackOnSlowDisks) {
  plan_.sync_writes = true;
  start(plan_);
  for (Memory& memory : pod().memories) memory.slow_disk(50ms);
  run_for(2s);
  ASSERT_EQ(decide(0, pod::Remove{{kLeaver}, true}).verdict, kDecided);
  const Instant give_up = harness().now() + 50s;
  for (uint32_t turn = 0; !is_removed() && harness().now() < give_up; ++turn)
    decide(0, pod::Reshard{0, {{0, ids(turn % 2, turn % 2 + 2)}}});
  EXPECT_TRUE(is_removed());
}

}  // namespace
}  // namespace tenure::sim
