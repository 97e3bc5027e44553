// A recovery, or a restart of the map, where the pod is larger than those who are asked can know.

#include "sim/pod_map_scripts.h"

namespace tenure::sim {
namespace {

using testing::HasSubstr;

class Reinstalled : public PodMap {
 protected:
  // A pod of eight grows by a cell, which gets groups. Then all of it loses power.
  void grow_and_stop() {
    start(calm_plan(1, 8, 5, 8));
    ASSERT_EQ(decide(0, newcomers(5)).verdict, kDecided);
    finish_on_time();
    run_for(500ms);
    moved_ = harness().layout.groups_in(CellId(1)).front();
    stop(ids(0, 12));
  }
  void stop(const std::vector<ServerId>& servers) {
    for (const ServerId id : servers) pod().process(id).crash();
    for (const ServerId id : servers) pod().memory(id).die(Death::kKilled);
  }
  void reinstall(const std::vector<ServerId>& servers) {
    for (const ServerId id : servers) {
      pod().memory(id).start(Back::kEmpty);
      pod().process(id).empty_disk();
      pod().process(id).start();
    }
    run_for(1s);
  }
  // The images lack the memories' disks.
  void put_back_images(const std::vector<ServerId>& servers, bool reboots = true) {
    for (const ServerId id : servers) {
      pod().memory(id).start(Back::kEmpty);
      pod().process(id).put_back_image(reboots);
      pod().process(id).start();
    }
    run_for(1s);
  }
  void switch_on(const std::vector<ServerId>& servers) {
    for (const ServerId id : servers) {
      pod().memory(id).start(Back::kIntact);
      pod().process(id).start();
    }
  }

  template <typename Answer, typename Ask>
  Answer await(Ask ask, uint32_t via = 0) {
    const auto answer = std::make_shared<std::optional<Answer>>();
    pod().processes[via].call([&](pod::Node& node) {
      std::ignore = ask(node, [answer](Answer given) { *answer = std::move(given); });
    });
    EXPECT_TRUE(run_until([&] { return answer->has_value(); }));
    return answer->value_or(Answer{});
  }
  pod::Recovery recover(GroupId group) {
    return await<pod::Recovery>([&](pod::Node& node, auto done) {
      return node.recover({.group = group, .confirmed = true, .known_map = known_map_}, done);
    });
  }
  pod::Changed restart_map(bool map_is_newest) {
    return await<pod::Changed>([&](pod::Node& node, auto done) {
      return node.change({pod::Drain{}, true, map_is_newest, known_map_}, done);
    });
  }

  GroupId moved_;
  uint64_t known_map_ = 0;  // To the operator.
};

TEST_F(Reinstalled, ServersForkNoGroupThatMayHaveMoved) {
  grow_and_stop();
  reinstall(ids(0, 7));
  const pod::Recovery refused = recover(moved_);
  EXPECT_FALSE(refused.possible);
  EXPECT_THAT(refused.detail, HasSubstr("Start every server that is off"));
}

TEST_F(Reinstalled, ServersLearnNothingFromOneThatMissedTheChange) {
  start(calm_plan(1, 8, 5, 8));
  stop(ids(7, 7));
  ASSERT_EQ(decide(0, newcomers(5)).verdict, kDecided);
  ASSERT_TRUE(run_until([&] { return !harness().layout.groups_in(CellId(1)).empty(); }));
  const GroupId moved = harness().layout.groups_in(CellId(1)).front();
  stop(ids(0, 6));
  stop(ids(8, 12));
  switch_on(ids(7, 7));
  reinstall(ids(0, 6));
  EXPECT_FALSE(recover(moved).possible);
}

TEST_F(Reinstalled, OldImagesOfEveryServerForkNoGroupThatMayHaveMoved) {
  grow_and_stop();
  put_back_images(ids(0, 7));
  const pod::Recovery refused = recover(moved_);
  EXPECT_FALSE(refused.possible);
  EXPECT_THAT(refused.detail, HasSubstr("old images"));
  EXPECT_THAT(restart_map(false).reason, HasSubstr("old images"));
}

TEST_F(Reinstalled, OldImagesGainNoWitnessByARestart) {
  grow_and_stop();
  put_back_images(ids(0, 7));
  for (const ServerId id : ids(0, 7)) pod().process(id).crash();
  for (const ServerId id : ids(0, 7)) pod().process(id).start();
  run_for(1s);
  EXPECT_THAT(recover(moved_).detail, HasSubstr("old images"));
}

TEST_F(Reinstalled, AnImageThatIsOlderThanItsWitnessRemembersNothing) {
  grow_and_stop();
  put_back_images(ids(0, 7), /*reboots=*/false);
  EXPECT_THAT(recover(moved_).detail, HasSubstr("reinstalled: 0, 1,"));
}

class ImagesBesideAnAbsentee : public Reinstalled {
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
    stop(others);
    stop(ids(8, 12));
    run_for(1s);
    put_back_images(others);
    if (is_restarted) pod().process(absentee).crash();
    pod().wire.heal(away);
    switch_on({absentee});
    run_for(1s);
  }
};

TEST_F(ImagesBesideAnAbsentee, AreNotBorneOutByItsDiskAlone) {
  stage(/*is_restarted=*/true);
  EXPECT_THAT(recover(moved_).detail, HasSubstr("old images"));
}

TEST_F(ImagesBesideAnAbsentee, AreNotBelievedAgainstAnOperatorWhoKnowsOfTheChange) {
  stage(/*is_restarted=*/false);
  known_map_ = pod().processes[0].node().layout().map().version + 1;
  EXPECT_THAT(recover(moved_).detail, HasSubstr("a newer one is known"));
  EXPECT_THAT(restart_map(false).reason, HasSubstr("a newer one is known"));
}

TEST_F(ImagesBesideAnAbsentee, AreNotBorneOutByOneThatHasHeardOfTheChange) {
  stage(/*is_restarted=*/false, /*hears=*/true);
  EXPECT_THAT(recover(moved_).detail, HasSubstr("may be an old one"));
}

TEST_F(Reinstalled, AnOperatorWhoKnowsOfAMapThatIsGoneGoesOnOnTheirWord) {
  start(calm_plan(1, 5, 5, 1));
  for (const ServerId id : ids(0, 2)) pod().memory(id).die(Death::kKilled);
  for (const ServerId id : ids(0, 2)) pod().memory(id).start(Back::kEmpty);
  run_for(1s);
  known_map_ = UINT64_MAX;
  EXPECT_THAT(recover(GroupId(0)).detail, HasSubstr("--restart-map"));
  EXPECT_THAT(restart_map(false).reason, HasSubstr("--map-is-newest"));
  ASSERT_EQ(restart_map(true).verdict, kDecided);
  run_for(500ms);
  EXPECT_TRUE(recover(GroupId(0)).done);
}

using DISABLED_ImagesBesideAnAbsenteeThatRuns = ImagesBesideAnAbsentee;

TEST_F(DISABLED_ImagesBesideAnAbsenteeThatRuns, ForkNoGroupThatMayHaveMoved) {
  stage(/*is_restarted=*/false);
  EXPECT_FALSE(recover(moved_).possible);
}

// After a reboot it cannot be told from one that has grown, and is put back from images.
TEST_F(Reinstalled, APodThatHasLostAllButItsProcessesFilesGoesOnOnTheOperatorsWord) {
  start(calm_plan(1, 5, 5, 1));
  stop(ids(0, 4));
  put_back_images(ids(0, 4));
  EXPECT_THAT(recover(GroupId(0)).detail, HasSubstr("--restart-map"));
  EXPECT_THAT(restart_map(false).reason, HasSubstr("--map-is-newest"));
  ASSERT_EQ(restart_map(true).verdict, kDecided);
  run_for(500ms);
  EXPECT_TRUE(recover(GroupId(0)).done);
}

TEST_F(Reinstalled, TwoDisksThatHaveLostPowerBearARollCallOut) {
  start(calm_plan(1, 5, 5, 1));
  for (const ServerId id : ids(0, 4)) pod().process(id).crash();
  for (const ServerId id : ids(0, 4)) pod().memory(id).die(Death::kPowerCut);
  switch_on(ids(3, 4));
  put_back_images(ids(0, 2));
  EXPECT_TRUE(recover(GroupId(0)).done);
}

// All the others remember, but they were down.
TEST_F(Reinstalled, NoSilentServerIsExcusedThatMayHaveChangedThePodAlone) {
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
  EXPECT_THAT(recover(moved).detail, HasSubstr("reinstalled: 7."));
}

TEST_F(Reinstalled, NoSilentServerIsExcusedByAProcessThatHasBeenAway) {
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
  EXPECT_THAT(recover(moved).detail, HasSubstr("reinstalled: 7."));
}

// The one that is asked has had company all along. The third machine's process was down.
TEST_F(Reinstalled, NoSilentServerIsExcusedThatWasCutOffWithMostOfTheMapsMemories) {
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
  const pod::Changed refused = restart_map(false);
  EXPECT_EQ(refused.verdict, kUnavailable);
  EXPECT_THAT(refused.reason, HasSubstr("Start every server that is off"));
  EXPECT_EQ(restart_map(true).verdict, kDecided);
}

TEST_F(Reinstalled, AServerThatAPowerCutHasKilledIsExcusedByTheOthersDisks) {
  Plan plan = calm_plan(1, 8, 5, 1);
  plan.sync_writes = false;
  start(plan);
  for (const ServerId id : ids(0, 7)) pod().process(id).crash();
  for (const ServerId id : ids(0, 7)) pod().memory(id).die(Death::kPowerCut);
  switch_on(ids(0, 1));
  switch_on(ids(3, 7));
  run_for(1s);
  const pod::Recovery recovery = recover(GroupId(0));
  EXPECT_TRUE(recovery.done) << recovery.detail;
}

TEST_F(Reinstalled, AServerThatHasDiedInFullViewIsExcusedInAPodOfManyCells) {
  start(calm_plan(1, 48, 5, 8));
  stop(ids(47, 47));
  for (const ServerId id : ids(0, 46)) pod().memory(id).die(Death::kKilled);
  run_for(3s);
  for (const ServerId id : ids(0, 46)) pod().memory(id).start(Back::kEmpty);
  run_for(1s);
  const pod::Recovery recovery = await<pod::Recovery>(
      [&](pod::Node& node, auto done) {
        return node.recover({GroupId(0), true}, done);
      },
      21);
  EXPECT_TRUE(recovery.done) << recovery.detail;
}

TEST_F(Reinstalled, OneGroupAfterAnotherWaitsOnlyOnceForASilentServer) {
  start(calm_plan(1, 8, 5, 8));
  stop(ids(7, 7));
  for (const ServerId id : ids(0, 6)) pod().memory(id).die(Death::kKilled);
  for (const ServerId id : ids(0, 6)) pod().memory(id).start(Back::kEmpty);
  run_for(1s);
  ASSERT_TRUE(recover(GroupId(0)).done);
  const Instant asked = harness().now();
  ASSERT_TRUE(recover(GroupId(1)).done);
  EXPECT_LT(harness().now() - asked, harness().plan.tuning.timeout);
}

TEST_F(Reinstalled, DisksThatOnlyLostPowerExcuseNobodyIfTheyShowAChange) {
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
  pod().recover(moved);
  run_for(2s);
  EXPECT_EQ(simulation_->auditor.lost_through(moved), Epoch());
}

TEST_F(Reinstalled, ServersRestartNoMapThatWouldBuryThoseWhichAreOff) {
  grow_and_stop();
  reinstall(ids(0, 7));
  const pod::Changed refused = restart_map(false);
  EXPECT_EQ(refused.verdict, kUnavailable);
  EXPECT_THAT(refused.reason, HasSubstr("Start every server that is off"));

  switch_on(ids(8, 12));
  ASSERT_TRUE(run_until([&] { return pod().processes[0].node().layout().servers() == 13; }));
  ASSERT_EQ(restart_map(true).verdict, kDecided);
  EXPECT_EQ(map().servers.size(), 13);
  run_for(500ms);
  EXPECT_FALSE(recover(moved_).possible);
  EXPECT_TRUE(recover(harness().layout.groups_in(CellId(0)).front()).done);
}

TEST_F(Reinstalled, APodThatNeverGrewGoesOnOnTheOperatorsWord) {
  start(calm_plan(1, 5, 5, 1));
  stop(ids(0, 4));
  reinstall(ids(0, 4));
  EXPECT_THAT(recover(GroupId(0)).detail, HasSubstr("--restart-map"));
  EXPECT_THAT(restart_map(false).reason, HasSubstr("--map-is-newest"));
  ASSERT_EQ(restart_map(true).verdict, kDecided);
  run_for(500ms);
  EXPECT_TRUE(recover(GroupId(0)).done);
  simulation_->examine();
}

TEST_F(Reinstalled, ServersRememberOnceTheMapsLogHasConfirmedTheirMap) {
  start(calm_plan(1, 5, 5, 1));
  for (const ServerId id : ids(0, 4)) {
    stop({id});
    reinstall({id});
    run_for(2s);
  }
  stop(ids(0, 4));
  for (const ServerId id : ids(0, 4)) pod().memory(id).start(Back::kEmpty);
  for (const ServerId id : ids(0, 4)) pod().process(id).start();
  run_for(500ms);
  EXPECT_TRUE(recover(GroupId(0)).done);
}

}  // namespace
}  // namespace tenure::sim
