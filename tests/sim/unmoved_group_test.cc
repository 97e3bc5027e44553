// A group loses its disks, and the pod map changes before the recovery, while most memories of the
// other cell are off. That cell can hold more of the log only if the group has moved since.

#include "sim/pod_map_scripts.h"

namespace tenure::sim {
namespace {

class OtherCellIsOff : public PodMap {
 protected:
  void lose_disks_of(GroupId group, size_t how_many) {
    const consensus::Members members =
        simulation_->auditor.log_oracle(group).last_decided().record.after;
    for (size_t i = 0; i < how_many; ++i) pod().memory(members[i].memory).die(Death::kKilled);
    for (size_t i = 0; i < how_many; ++i) pod().memory(members[i].memory).start(Back::kEmpty);
    run_for(1s);
  }
  void change_map_and_switch_off(CellId cell) {
    ASSERT_EQ(decide(0, pod::Drain{{ServerId(0)}}).verdict, kDecided);
    run_for(1s);
    for (const ServerId id : harness().layout.servers_in(cell).last(3)) {
      pod().memory(id).die(Death::kKilled);
    }
    run_for(1s);
  }
  void expect_recovery(GroupId group) {
    const auto recovers = [&] {
      pod().recover(group);
      run_for(1s);
      return simulation_->auditor.lost_through(group) != Epoch();
    };
    EXPECT_TRUE(recovers() || recovers());
  }
};

TEST_F(OtherCellIsOff, AndBarsNoRecoveryOfAGroupThatHasNeverMoved) {
  start(calm_plan(1, 16, 5, 16));
  const GroupId group = harness().layout.groups_in(CellId(0)).front();
  lose_disks_of(group, 3);
  change_map_and_switch_off(CellId(1));
  expect_recovery(group);
}

TEST_F(OtherCellIsOff, NorOfOneThatHasMovedAndHasALogFromAfterThat) {
  start(calm_plan(1, 8, 5, 8));
  ASSERT_EQ(decide(0, newcomers(5)).verdict, kDecided);
  finish_on_time();
  run_for(2s);
  const GroupId group = harness().layout.groups_in(CellId(1)).back();
  lose_disks_of(group, 3);
  change_map_and_switch_off(CellId(0));
  expect_recovery(group);
}

}  // namespace
}  // namespace tenure::sim
