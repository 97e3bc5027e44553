// A large pod has fewer groups than cells. The cells that have none still do all else.

#include "sim/pod_map_scripts.h"
#include "sim/scripts.h"

namespace tenure::sim {
namespace {

// Which cells lose all their processes. Only cells 0, 4 and 8 of the 13 have a group.
class CellsWithoutGroups : public testing::TestWithParam<std::vector<uint32_t>> {};
INSTANTIATE_TEST_SUITE_P(Dead, CellsWithoutGroups,
                         testing::Values(std::vector{2U}, std::vector{4U}, std::vector{4U, 5U, 6U},
                                         std::vector{7U, 8U, 12U}));

TEST_P(CellsWithoutGroups, JudgeAndRescueTheirNeighboursInTime) {
  Plan plan = shipped_plan(1, 104);
  plan.shape.shards = 10'000;
  plan.shape.groups = 3;
  plan.load.moves_per_epoch = 100;
  const Figures figures = time_fault(plan, 140ms, [](Pod& pod) {
    const pod::Layout& layout = pod.harness.layout;
    ASSERT_EQ(layout.cell_of(GroupId(1)), CellId(4));
    pod.process(layout.servers_in(CellId(10)).front()).crash();
    for (const uint32_t cell : GetParam()) {
      for (const ServerId id : layout.servers_in(CellId(cell))) pod.process(id).crash();
    }
  });
  EXPECT_GT(figures.failover, 0ns);
}

// Of the four cells, the first and the third have a group.
class TwoGroups : public PodMap {
 protected:
  void SetUp() override {
    Plan plan = calm_plan(1, 32, 5, 320);
    plan.shape.groups = 2;
    start(plan);
  }
  std::vector<ServerId> some_of(uint32_t cell, size_t count) {
    const auto servers = harness().layout.servers_in(CellId(cell)).first(count);
    return {servers.begin(), servers.end()};
  }
  int64_t shards_on(ServerId server) {
    int64_t shards = 0;
    for (const GroupId group : {GroupId(0), GroupId(1)}) {
      shards += std::ranges::count(simulation_->auditor.values_in_force(group), server.value,
                                   &ownership::Value::primary);
    }
    return shards;
  }
};

TEST_F(TwoGroups, OneWhoseCellIsRemovedGoesToACellThatHadNone) {
  ASSERT_EQ(decide(31, pod::Remove{some_of(2, 4)}).verdict, kDecided);
  finish_on_time();
  EXPECT_THAT(harness().layout.cell_of(GroupId(1)), testing::AnyOf(CellId(1), CellId(3)));
  EXPECT_EQ(harness().layout.cell_of(GroupId(0)), CellId(0));
}

TEST_F(TwoGroups, StayWhereTheyAreWhenOtherCellsComeAndGo) {
  const pod::PodMap before = map();
  ASSERT_EQ(decide(0, newcomers(8)).verdict, kDecided);
  finish_on_time();
  const std::vector<ServerId> leaving = some_of(1, 8);
  ASSERT_EQ(decide(0, pod::Remove{leaving}).verdict, kDecided);
  finish_on_time();
  EXPECT_EQ(moved_since(before), 0);
  for (const ServerId id : leaving) EXPECT_EQ(shards_on(id), 0);
}

TEST_F(TwoGroups, LetTheLeaderOfACellWithoutOneBeDrained) {
  const ServerId leader = some_of(3, 1).front();
  ASSERT_GT(shards_on(leader), 0);
  ASSERT_EQ(decide(0, pod::Drain{{leader}}).verdict, kDecided);
  finish_on_time();
  EXPECT_TRUE(run_until([&] { return shards_on(leader) == 0; }));
}

}  // namespace
}  // namespace tenure::sim
