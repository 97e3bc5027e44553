// A list is decided between a removal's look at the groups and its map.

#include "sim/list_scripts.h"

namespace tenure::sim {
namespace {

// The parameter says whether the pod keeps sets.
class RemovalHeldByAList : public Lists, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    Plan plan = calm_plan(1, 16, 5, 16);
    plan.shape.keeps_sets = GetParam();
    start(plan);
  }
};

TEST_P(RemovalHeldByAList, WaitsUntilTheOperatorHasNamedAServerThatStays) {
  const ServerId leaver(9);
  observe();
  const auto removal = ask(kCaller, pod::Remove{{leaver}});
  while (grants_.empty() && !removal->has_value()) run_for(1us);
  pod().processes[kCaller].pause();
  run_for(200ms);
  ASSERT_EQ(decide(0, pod::Reshard{0, {{kShard, ids(9, 9)}}}).verdict, kDecided);
  pod().processes[kCaller].resume();
  ASSERT_TRUE(run_until([&] { return removal->has_value(); }));
  ASSERT_EQ((*removal)->verdict, kDecided) << (*removal)->reason;

  run_for(3s);
  ASSERT_EQ(map().standing_of(leaver), pod::Standing::kLeaving);
  finish_on_time();
  EXPECT_TRUE(harness().layout.is_removed(leaver));
  EXPECT_THAT(candidates_of(kShard), testing::Not(testing::Contains(leaver)));
}

INSTANTIATE_TEST_SUITE_P(Sets, RemovalHeldByAList, testing::Bool(),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace tenure::sim
