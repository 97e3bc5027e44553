// A server dies in the cell that groups are moving to, and that has no spare.

#include "sim/pod_map_scripts.h"
#include "sim/scripts.h"

namespace tenure::sim {
namespace {

using testing::HasSubstr;

// Cells of servers 0-5, 6-11 and 12-16.
class DeathInMove : public PodMap {
 protected:
  static constexpr ServerId kDead{16};

  void stall_move(pod::Change change) {
    Plan plan = calm_plan(1, 17, 5, 17);
    plan.tuning.replace_after = 1s;
    start(plan);
    pod().memory(kDead).set_hung(true);
    ASSERT_EQ(decide(6, std::move(change)).verdict, kDecided);
    kill(kDead);
    run_for(4s);
    ASSERT_TRUE(map().is_moving());
  }
  void kill(ServerId id) {
    pod().process(id).crash();
    pod().memory(id).die(Death::kKilled);
  }
  std::vector<ServerId> members_of(GroupId group) {
    std::vector<ServerId> ids;
    for (const auto& member : simulation_->auditor.log_oracle(group).last_decided().record.after) {
      ids.push_back(member.memory);
    }
    return ids;
  }
};

TEST_F(DeathInMove, TheDeadServerIsRemovedAndTheGroupsGoElsewhere) {
  for (const uint32_t first_to_leave : {0, 4}) {
    stall_move(pod::Remove{ids(first_to_leave, 5)});
    EXPECT_THAT(decide(6, pod::Remove{ids(11, 11)}).reason, HasSubstr("still moving"));
    ASSERT_EQ(decide(6, pod::Remove{{kDead}}).verdict, kDecided);
    finish_on_time();
    EXPECT_EQ(harness().layout.groups_in(CellId(1)).size(), 17);
    EXPECT_TRUE(harness().layout.is_removed(kDead) && harness().layout.is_removed(ServerId(5)));
    simulation_->examine();
    TearDown();
  }
}

TEST_F(DeathInMove, TheGroupsGoBackIfTheirOldCellHasRoom) {
  stall_move(pod::Remove{ids(4, 5)});
  ASSERT_EQ(decide(6, pod::Drain{ids(4, 5), false}).verdict, kDecided);
  const auto at_home = harness().layout.groups_in(CellId(0));
  const std::vector moving(at_home.begin(), at_home.end());
  ASSERT_EQ(decide(6, pod::Remove{{kDead}}).verdict, kDecided);
  finish_on_time();
  EXPECT_THAT(harness().layout.groups_in(CellId(0)), testing::IsSupersetOf(moving));
  simulation_->examine();
}

TEST_F(DeathInMove, AGroupThatIsHeldUpStillReplacesItsDead) {
  stall_move(pod::Remove{ids(4, 5)});
  kill(ServerId(12));
  run_for(4s);
  for (const GroupId group : harness().layout.groups_in(CellId(0))) {
    EXPECT_THAT(members_of(group), testing::Not(testing::Contains(ServerId(12))));
  }
}

TEST_F(DeathInMove, WithNoWayBackTheRemovalIsRefusedAndABlankMachineEndsTheMove) {
  stall_move(pod::Remove{ids(0, 5)});
  const auto is_held_up = [&](GroupId group) {
    return map().groups[group.value].goal != CellId(0);
  };
  const GroupId group = *std::ranges::find_if(harness().layout.groups_in(CellId(0)), is_held_up);
  int killed = 0;
  for (const ServerId id : ids(0, 5)) {
    if (!std::ranges::count(members_of(group), id) && killed++ < 2) kill(id);
  }
  run_for(3s);
  EXPECT_THAT(decide(6, pod::Remove{{kDead}}).reason, HasSubstr("tenure server replace"));
  ASSERT_EQ(decide(6, pod::Replace{kDead}).verdict, kDecided);
  if (!pod().memory(kDead).running()) pod().replace(kDead);
  EXPECT_TRUE(run_until([&] { return !map().is_moving(); }));
}

}  // namespace
}  // namespace tenure::sim
