// A recovery, or a restart of the map, where the pod is larger than those who are asked can know.

#include "pod/core/messages.h"
#include "sim/reinstalled_scripts.h"

namespace tenure::sim {
namespace {

using testing::HasSubstr;

class OldMapLeft : public Reinstalled {
 protected:
  // Server 7 is off while the pod grows, and the others stop as soon as a group has moved.
  void grow_without_one_and_stop() {
    start(calm_plan(1, 8, 5, 8));
    stop(ids(7, 7));
    ASSERT_EQ(decide(0, newcomers(5)).verdict, kDecided);
    ASSERT_TRUE(run_until([&] { return !harness().layout.groups_in(CellId(1)).empty(); }));
    moved_ = harness().layout.groups_in(CellId(1)).front();
    stop(ids(0, 6));
    stop(ids(8, 12));
  }
  // Neither without an operator's word, nor with that of one who knows that the pod has grown.
  void expect_no_fork_and_no_restart(GroupId group) {
    for (const uint32_t servers : {0, 13}) {
      const pod::Recovery refused = recover(group, servers);
      EXPECT_FALSE(refused.possible) << servers;
      EXPECT_THAT(refused.detail, HasSubstr("every server that is off"));
      const pod::Changed changed = restart_map(servers);
      EXPECT_EQ(changed.verdict, kUnavailable) << servers;
      EXPECT_THAT(changed.reason, HasSubstr("--map-is-newest"));
    }
    EXPECT_EQ(simulation_->auditor.lost_through(group), Epoch());
  }
};

TEST_F(OldMapLeft, ForksNoGroupUntilTheServersThatAreOffHaveBeenStarted) {
  grow_and_stop();
  reinstall(ids(0, 7));
  expect_no_fork_and_no_restart(moved_);
  EXPECT_THAT(recover(moved_, 13).detail,
              HasSubstr("you count 13 servers, and this pod map has 8"));

  switch_on(ids(8, 12));
  ASSERT_TRUE(run_until([&] { return pod().processes[0].node().layout().servers() == 13; }));
  ASSERT_EQ(restart_map(13).verdict, kDecided);
  EXPECT_EQ(map().servers.size(), 13);
  run_for(500ms);
  EXPECT_FALSE(recover(moved_, 13).possible);
  EXPECT_TRUE(recover(harness().layout.groups_in(CellId(0)).front(), 0).done);
}

TEST_F(OldMapLeft, IsNotBorneOutByAServerThatMissedTheChange) {
  grow_without_one_and_stop();
  // A message with the newest map must not outlive the reinstallation.
  run_for(std::max(pod().wire.clear_at() - harness().now(), 0ns) + 1us);
  switch_on(ids(7, 7));
  reinstall(ids(0, 6));
  expect_no_fork_and_no_restart(moved_);
}

// The servers are back at once, so a message on its way may still bring them the newest map.
TEST_F(OldMapLeft, ForksNoGroupThoughMessagesOutliveTheReinstallation) {
  grow_without_one_and_stop();
  switch_on(ids(7, 7));
  reinstall(ids(0, 6));
  if (pod().processes[0].node().layout().servers() < 13)
    return expect_no_fork_and_no_restart(moved_);
  for (const uint32_t servers : {0, 13}) EXPECT_FALSE(recover(moved_, servers).possible) << servers;
  EXPECT_EQ(restart_map(0).verdict, kUnavailable);
  EXPECT_EQ(simulation_->auditor.lost_through(moved_), Epoch());
}

TEST_F(OldMapLeft, IsNotBorneOutByProcessesThatWereDown) {
  start(calm_plan(1, 8, 5, 8));
  for (const ServerId id : ids(0, 6)) pod().process(id).crash();
  run_for(500ms);
  ASSERT_EQ(decide(7, newcomers(5)).verdict, kDecided);
  ASSERT_TRUE(run_until([&] { return !harness().layout.groups_in(CellId(1)).empty(); }));
  const GroupId moved = harness().layout.groups_in(CellId(1)).front();
  stop(ids(0, 12));
  for (const ServerId id : ids(0, 7)) pod().memory(id).start(Back::kEmpty);
  for (const ServerId id : ids(0, 6)) pod().process(id).start();
  run_for(1s);
  expect_no_fork_and_no_restart(moved);
}

TEST_F(OldMapLeft, IsNotBorneOutByProcessesThatWereAway) {
  start(calm_plan(1, 8, 5, 8));
  Cut cut{.picked = std::vector<bool>(13), .memory = false};
  for (const ServerId id : ids(0, 6)) cut.picked[id.value] = true;
  const auto away = pod().wire.cut(cut);
  for (const ServerId id : ids(0, 6)) pod().process(id).pause();
  run_for(2s);
  ASSERT_EQ(decide(7, newcomers(5)).verdict, kDecided);
  ASSERT_TRUE(run_until([&] { return !harness().layout.groups_in(CellId(1)).empty(); }));
  const GroupId moved = harness().layout.groups_in(CellId(1)).front();
  stop(ids(7, 12));
  for (const ServerId id : ids(0, 6)) pod().memory(id).die(Death::kKilled);
  for (const ServerId id : ids(0, 7)) pod().memory(id).start(Back::kEmpty);
  pod().wire.heal(away);
  for (const ServerId id : ids(0, 6)) pod().process(id).resume();
  run_for(1s);
  expect_no_fork_and_no_restart(moved);
}

// The one that is asked has had company all along. The third machine's process was down.
TEST_F(OldMapLeft, IsRestartedOnlyByAnOperatorWhoGivesUpTheServersThatAreGone) {
  start(calm_plan(1, 8, 5, 8));
  std::vector<ServerId> far = harness().layout.first_memories(pod::kMapGroup);
  std::erase(far, ServerId(0));
  far.resize(3);
  Cut cut{.picked = std::vector<bool>(13)};
  for (const ServerId id : ids(0, 7)) cut.picked[id.value] = !std::ranges::count(far, id);
  pod().process(far[0]).crash();
  const auto parted = pod().wire.cut(cut);
  run_for(2s);
  ASSERT_EQ(decide(far[1].value, newcomers(5)).verdict, kDecided);
  run_for(2s);
  stop({far[1], far[2]});
  stop(ids(8, 12));
  pod().memory(far[0]).die(Death::kKilled);
  for (const ServerId id : far) pod().memory(id).start(Back::kEmpty);
  pod().wire.heal(parted);
  pod().process(far[0]).start();
  run_for(1s);
  EXPECT_THAT(restart_map(0).reason, HasSubstr("Start every server that is off"));
  EXPECT_THAT(restart_map(13).reason, HasSubstr("give this map's number"));
  EXPECT_EQ(restart_map(8).verdict, kDecided);
}

TEST_F(OldMapLeft, IsNotBelievedAgainstDisksThatShowAChange) {
  Plan plan = calm_plan(1, 8, 5, 8);
  plan.sync_writes = false;
  start(plan);
  for (const ServerId id : ids(0, 6)) pod().process(id).crash();
  run_for(500ms);
  ASSERT_EQ(decide(7, newcomers(5)).verdict, kDecided);
  ASSERT_TRUE(run_until([&] { return !harness().layout.groups_in(CellId(1)).empty(); }));
  const GroupId moved = harness().layout.groups_in(CellId(1)).front();
  run_for(2s);
  stop(ids(8, 12));
  pod().process(ServerId(7)).crash();
  for (const ServerId id : ids(0, 7)) pod().memory(id).die(Death::kPowerCut);
  switch_on(ids(0, 6));
  run_for(1s);
  for (const uint32_t servers : {0, 8}) EXPECT_FALSE(recover(moved, servers).possible) << servers;
  EXPECT_EQ(simulation_->auditor.lost_through(moved), Epoch());
}

class ImagesBesideAnAbsentee : public OldMapLeft {
 protected:
  // The pod grows without one of the map's replicas, and all the others go back to before that.
  void stage(bool is_restarted, bool hears = false) {
    start(calm_plan(1, 8, 5, 8));
    const ServerId absentee = harness().layout.first_memories(pod::kMapGroup).back();
    std::vector<ServerId> others = ids(0, 7);
    std::erase(others, absentee);
    Cut cut{.picked = std::vector<bool>(13), .one_way = hears};
    cut.picked[absentee.value] = true;
    const auto away = pod().wire.cut(cut);
    pod().memory(absentee).die(Death::kPowerCut);
    ASSERT_EQ(decide(others[0].value, newcomers(5)).verdict, kDecided);
    ASSERT_TRUE(run_until([&] { return !harness().layout.groups_in(CellId(1)).empty(); }));
    moved_ = harness().layout.groups_in(CellId(1)).front();
    if (hears) {
      // The others send it no more rounds once they find it dead, which may be before the change.
      const pod::Round round{.kind = pod::Round::Kind::kGreeting, .map_version = map().version};
      pod().process(absentee).receive(others[0], encode(pod::Item(round)));
    }
    stop(others);
    stop(ids(8, 12));
    run_for(1s);
    reinstall(others);
    if (is_restarted) pod().process(absentee).crash();
    pod().wire.heal(away);
    switch_on({absentee});
    run_for(1s);
  }
};

TEST_F(ImagesBesideAnAbsentee, ThatHasRunOnForkNoGroupThatMayHaveMoved) {
  stage(/*is_restarted=*/false);
  expect_no_fork_and_no_restart(moved_);
}

TEST_F(ImagesBesideAnAbsentee, NorBesideOneThatHasRestarted) {
  stage(/*is_restarted=*/true);
  expect_no_fork_and_no_restart(moved_);
}

TEST_F(ImagesBesideAnAbsentee, NorBesideOneThatHasHeardOfTheChangeAndSoTakesNoWord) {
  stage(/*is_restarted=*/false, /*hears=*/true);
  expect_no_fork_and_no_restart(moved_);
  const ServerId absentee = harness().layout.first_memories(pod::kMapGroup).back();
  EXPECT_THAT(recover(moved_, 8, absentee.value).detail, HasSubstr("a newer pod map is known"));

  // The servers that are off are gone for good, so the operator follows that refusal.
  ASSERT_EQ(restart_map(8).verdict, kDecided);
  run_for(500ms);
  GroupId stayed;
  while (harness().layout.map().groups.at(stayed.value).goal != CellId(0)) ++stayed;
  const pod::Recovery recovery = recover(stayed, 0, absentee.value);
  EXPECT_TRUE(recovery.done) << recovery.detail;
}

TEST_F(Reinstalled, APodThatNeverGrewIsRecoveredOnTheOperatorsWord) {
  start(calm_plan(1, 5, 5, 1));
  stop(ids(0, 4));
  reinstall(ids(0, 4));
  EXPECT_THAT(recover(GroupId(0), 0).detail, HasSubstr("--map-is-newest SERVERS"));
  EXPECT_FALSE(recover(GroupId(0), 4).possible);
  EXPECT_TRUE(recover(GroupId(0), 5).done);
  simulation_->examine();
}

TEST_F(Reinstalled, OrOnNoneOnceItsMapHasBeenRestarted) {
  start(calm_plan(1, 5, 5, 1));
  stop(ids(0, 4));
  reinstall(ids(0, 4));
  EXPECT_THAT(restart_map(0).reason, HasSubstr("--map-is-newest SERVERS"));
  ASSERT_EQ(restart_map(5).verdict, kDecided);
  run_for(500ms);
  EXPECT_TRUE(recover(GroupId(0), 0).done);
  simulation_->examine();
}

TEST_F(Reinstalled, RemovedServersAreNotCounted) {
  start(calm_plan(1, 6, 5, 1));
  ASSERT_EQ(decide(0, pod::Remove{ids(5, 5)}).verdict, kDecided);
  ASSERT_TRUE(run_until([&] { return !map().is_in_flux(); }));
  run_for(500ms);
  for (const ServerId id : ids(0, 4)) pod().memory(id).die(Death::kKilled);
  for (const ServerId id : ids(0, 4)) pod().memory(id).start(Back::kEmpty);
  run_for(1s);
  EXPECT_FALSE(recover(GroupId(0), 6).possible);
  EXPECT_TRUE(recover(GroupId(0), 5).done);
}

TEST_F(Reinstalled, AServerThatAPowerCutHasKilledBarsNoRecovery) {
  Plan plan = calm_plan(1, 8, 5, 1);
  plan.sync_writes = false;
  start(plan);
  for (const ServerId id : ids(0, 7)) pod().process(id).crash();
  for (const ServerId id : ids(0, 7)) pod().memory(id).die(Death::kPowerCut);
  switch_on(ids(0, 1));
  switch_on(ids(3, 7));
  run_for(1s);
  const pod::Recovery recovery = recover(GroupId(0), 8);
  EXPECT_TRUE(recovery.done) << recovery.detail;
}

TEST_F(Reinstalled, NorDoesADeadServerInAPodOfManyCells) {
  start(calm_plan(1, 48, 5, 8));
  stop(ids(47, 47));
  for (const ServerId id : ids(0, 46)) pod().memory(id).die(Death::kKilled);
  run_for(3s);
  for (const ServerId id : ids(0, 46)) pod().memory(id).start(Back::kEmpty);
  run_for(1s);
  const pod::Recovery recovery = recover(GroupId(0), 48, /*via=*/21);
  EXPECT_TRUE(recovery.done) << recovery.detail;
}

TEST_F(Reinstalled, OneGroupAfterAnotherWaitsOnlyOnceForASilentServer) {
  start(calm_plan(1, 8, 5, 8));
  stop(ids(7, 7));
  for (const ServerId id : ids(0, 6)) pod().memory(id).die(Death::kKilled);
  for (const ServerId id : ids(0, 6)) pod().memory(id).start(Back::kEmpty);
  run_for(1s);
  ASSERT_TRUE(recover(GroupId(0), 8).done);
  const Instant asked = harness().now();
  ASSERT_TRUE(recover(GroupId(1), 8).done);
  EXPECT_LT(harness().now() - asked, harness().plan.tuning.timeout);
}

}  // namespace
}  // namespace tenure::sim
