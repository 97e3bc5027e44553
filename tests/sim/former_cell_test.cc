// A group loses its disks, in a pod where the cell that it has left still holds its early history.

#include "pod/core/pace.h"
#include "sim/pod_map_scripts.h"

namespace tenure::sim {
namespace {

using pod::Outcome;

class FormerCell : public PodMap {
 protected:
  void SetUp() override {
    plan_.tuning.checkpoint_bytes = 64;
    // Otherwise a recovery's doubts would hold every removal up, whatever became of the history.
    plan_.shape.keeps_sets = false;
    start(plan_);
    run_for(time_before_move_);
    before_move_ = harness().epoch() - 1;
    ASSERT_EQ(decide(0, newcomers(newcomers_)).verdict, kDecided);
    finish_on_time();
    run_for(2s);
    ASSERT_EQ(harness().layout.groups_in(CellId(1)).back(), moved_);
  }
  void wipe(const std::vector<ServerId>& memories) {
    for (const ServerId id : memories) pod().memory(id).die(Death::kKilled);
    for (const ServerId id : memories) pod().memory(id).start(Back::kEmpty);
    run_for(1s);
  }

  template <typename Answer, typename Ask>
  Answer await(Ask ask) {
    const auto answer = std::make_shared<std::optional<Answer>>();
    pod().processes[12].call([&](pod::Node& node) {
      std::ignore = ask(node, [answer](Answer given) { *answer = std::move(given); });
    });
    EXPECT_TRUE(run_until([&] { return answer->has_value(); }));
    return answer->value_or(Answer{});
  }
  pod::Recovery recover() { return recover(moved_); }
  pod::Recovery recover(GroupId group) {
    return await<pod::Recovery>([&](pod::Node& node, auto done) {
      return node.recover(pod().with_word({group, true}, node), done);
    });
  }
  pod::GroupStatus status() {
    const auto all =
        await<pod::PodStatus>([](pod::Node& node, auto done) { return node.status(done); });
    return all.groups.at(moved_.value);
  }
  bool can_read(Epoch epoch) {
    const auto answers = await<pod::Answers>([&](pod::Node& node, auto done) {
      return node.read({epoch, {moved_.value}}, done);
    });
    return answers.outcomes == std::vector{Outcome::kDecided};
  }
  // The new members must have their own copies by then.
  void expect_all_from_before_move() {
    run_for(3s);
    for (const ServerId id : ids(0, 7)) pod().memory(id).die(Death::kKilled);
    run_for(1s);
    for (Epoch epoch(1); epoch <= before_move_; ++epoch)
      EXPECT_TRUE(can_read(epoch)) << epoch.value;
  }

  Plan plan_ = calm_plan(1, 8, 5, 8);
  const GroupId moved_{7};
  uint32_t newcomers_ = 5;
  Duration time_before_move_ = 4s;
  Epoch before_move_;
};

TEST_F(FormerCell, GivesARecoveryAllFromBeforeTheMove) {
  wipe(ids(8, 12));
  const pod::Recovery recovery = recover();
  EXPECT_TRUE(recovery.done) << recovery.detail;
  EXPECT_GE(recovery.known_through, before_move_);
  expect_all_from_before_move();
}

TEST_F(FormerCell, IsFoundAgainIfTheLeaderDiesBeforeItHasCopiedIt) {
  wipe(ids(8, 12));
  pod().processes[12].call([&](pod::Node& node) {
    std::ignore = node.recover(pod().with_word({moved_, true}, node), [](const auto&) {});
  });
  while (simulation_->auditor.lost_through(moved_) == Epoch() && harness().epoch() < Epoch(100)) {
    run_for(10us);
  }
  pod().processes[8].crash();
  expect_all_from_before_move();
}

TEST_F(FormerCell, BarsARecoveryWhileItIsOffAndMayHaveAllThatIsLeft) {
  wipe(ids(8, 12));
  for (const ServerId id : ids(5, 7)) pod().memory(id).die(Death::kKilled);
  run_for(1s);
  EXPECT_EQ(recover().unreadable, ids(5, 7));
  for (const ServerId id : ids(5, 7)) pod().memory(id).start(Back::kIntact);
  run_for(1s);
  EXPECT_GE(recover().known_through, before_move_);
}

TEST_F(FormerCell, TakesNothingFromWhatASurvivorHas) {
  const Epoch late = harness().epoch() - 2;
  wipe(ids(8, 11));
  EXPECT_GE(recover().known_through, late);
  expect_all_from_before_move();
}

TEST_F(FormerCell, BringsBackNoBranchThatARecoveryHasReplaced) {
  wipe(ids(8, 12));
  const pod::Recovery first = recover();
  while (harness().epoch() < first.lost_through + 5) run_for(1s);
  wipe(ids(8, 11));
  EXPECT_GT(recover().known_through, first.lost_through);
  expect_all_from_before_move();
}

TEST_F(FormerCell, MendsAHoleThatEveryMemberHas) {
  for (const ServerId id : ids(8, 12)) {
    pod().memory(id).rot({memory::Space(moved_.value), memory::Region::kLog, 2});
  }
  run_for(60s);
  expect_all_from_before_move();
}

// One memory of the new cell died early in the move, and is back as a spare.
class StaleSpare : public FormerCell {
 protected:
  void SetUp() override {
    Plan plan = calm_plan(1, 8, 5, 8);
    plan.tuning.replace_after = 2s;
    start(std::move(plan));
    ASSERT_EQ(decide(0, newcomers(6)).verdict, kDecided);
    const auto has_log = [&](ServerId id) {
      return pod().memory(id).store().size(memory::Space(moved_.value), memory::Region::kLog) > 0;
    };
    std::vector<ServerId> others = ids(8, 13);
    ASSERT_TRUE(run_until([&] { return std::ranges::any_of(others, has_log); }));
    const ServerId spare = *std::ranges::find_if(others, has_log);
    ASSERT_TRUE(run_until([&] { return std::ranges::count_if(others, has_log) > 1; }));
    std::erase(others, spare);
    pod().memory(spare).die(Death::kKilled);
    ASSERT_TRUE(run_until([&] { return harness().layout.cell_of(moved_) == CellId(1); }));
    run_for(2s);
    wipe(others);
    pod().memory(spare).start(Back::kIntact);
  }
};

TEST_F(StaleSpare, DoesNotLiftTheBarOfAFormerCellThatIsOff) {
  wipe(ids(0, 4));
  for (const ServerId id : ids(5, 7)) pod().memory(id).die(Death::kKilled);
  run_for(1s);
  const pod::Recovery recovery = recover();
  EXPECT_FALSE(recovery.done);
  EXPECT_EQ(recovery.unreadable, ids(5, 7)) << recovery.detail;
}

// The preview has read that cell, and the recovery is held to it.
TEST_F(StaleSpare, NorOfOneThatGoesOffAsTheRecoveryBegins) {
  run_for(1s);
  bool has_begun = false;
  pod().hooks.posting = [&, checks = pod().hooks.posting](ServerId from, ServerId to,
                                                          const memory::Request& request) {
    for (const memory::Op& op : request.ops) {
      const auto* grant = std::get_if<memory::Grant>(&op.verb);
      if (!grant || grant->space.value != moved_.value || std::exchange(has_begun, true)) continue;
      for (const ServerId id : ids(0, 7)) pod().memory(id).die(Death::kKilled);
    }
    checks(from, to, request);
  };
  const pod::Recovery recovery = recover();
  ASSERT_TRUE(has_begun) << recovery.detail;
  EXPECT_FALSE(recovery.done);
  EXPECT_EQ(simulation_->auditor.lost_through(moved_), Epoch());
}

TEST_F(FormerCell, BarsNoRecoveryWhileItIsOffIfTheCellHasARecentLog) {
  run_for(2s);
  wipe(ids(8, 11));
  for (const ServerId id : ids(5, 7)) pod().memory(id).die(Death::kKilled);
  run_for(1s);
  EXPECT_TRUE(recover().done);
}

// The group has been recovered, and its former cell falls silent before anything is copied.
class SilentFormerCell : public FormerCell {
 protected:
  void SetUp() override {
    FormerCell::SetUp();
    wipe(ids(8, 12));
    pod().processes[12].call([&](pod::Node& node) {
      std::ignore = node.recover(pod().with_word({moved_, true}, node), [](const auto&) {});
    });
    const Epoch limit = harness().epoch() + 50;
    while (simulation_->auditor.lost_through(moved_) == Epoch() && harness().epoch() < limit) {
      run_for(10us);
    }
    for (const ServerId id : ids(0, 7)) pod().memory(id).die(Death::kKilled);
  }
  void come_back() {
    for (const ServerId id : ids(0, 7)) pod().memory(id).start(Back::kIntact);
  }
};

TEST_F(SilentFormerCell, IsStillNeeded) {
  run_for(5s);
  EXPECT_TRUE(status().has_unread_history);
  EXPECT_THAT(status().copies_from,
              testing::AllOf(testing::SizeIs(5), testing::IsSubsetOf(ids(0, 7))));
  come_back();
  expect_all_from_before_move();
  EXPECT_FALSE(status().has_unread_history);
  EXPECT_THAT(status().copies_from, testing::IsEmpty());
}

TEST_F(SilentFormerCell, IsNeededByANewLeaderThoughAMemberIsAway) {
  run_for(1s);
  pod().processes[status().leader.value().value].crash();
  pod().memory(ServerId(8)).die(Death::kKilled);
  run_for(5s);
  ASSERT_TRUE(status().led);
  EXPECT_TRUE(status().has_unread_history);
  come_back();
  expect_all_from_before_move();
}

// The newest checkpoint then names only some of the earlier ones.
class SilentFormerCellOfLongAgo : public SilentFormerCell {
 protected:
  SilentFormerCellOfLongAgo() { time_before_move_ = 30s; }
};

TEST_F(SilentFormerCellOfLongAgo, LeavesNoEpochUnavailableOnceItIsCopied) {
  run_for(1s);
  for (Epoch epoch(1); epoch <= before_move_; ++epoch) can_read(epoch);
  come_back();
  expect_all_from_before_move();
}

// The group has been recovered, and has yet to copy an epoch that only one server has. That
// was told to leave before the loss, and now falls silent for longer than any member is waited for.
class LeavingFormerCell : public FormerCell {
 protected:
  void SetUp() override {
    FormerCell::SetUp();
    run_for(1s);
    std::vector<ServerId> former = pod::Layout::make(plan_.shape)->first_memories(moved_);
    leaving_ = {std::ranges::max(former)};
    std::erase(former, leaving_.front());
    for (const ServerId id : former) {
      pod().memory(id).rot({memory::Space(moved_.value), memory::Region::kLog, 2});
    }
    ASSERT_EQ(decide(12, pod::Remove{leaving_}).verdict, kDecided);
    wipe(ids(8, 12));
    for (const ServerId id : ids(8, 12)) pod().memory(id).set_short_of_room(true);
    run_for(pod::Pace(harness().plan.tuning).between_infos + 1s);
    for (const GroupId group : harness().layout.groups_in(CellId(1))) {
      ASSERT_TRUE(recover(group).done);
    }
    run_for(20s);
    ASSERT_EQ(map().leaving(), leaving_);
    for (const ServerId id : leaving_) fail(id);
    for (const ServerId id : ids(8, 12)) pod().memory(id).set_short_of_room(false);
    run_for(harness().plan.tuning.replace_after + 10s);
  }
  virtual void fail(ServerId id) { pod().memory(id).die(Death::kKilled); }

  std::vector<ServerId> leaving_;
};

TEST_F(LeavingFormerCell, StaysUntilItHasBeenCopied) {
  ASSERT_FALSE(can_read(Epoch(1)));
  ASSERT_EQ(map().leaving(), leaving_);
  for (const ServerId id : leaving_) pod().memory(id).start(Back::kIntact);
  EXPECT_TRUE(run_until([&] { return !map().is_in_flux(); }));
  EXPECT_TRUE(can_read(Epoch(1)));
}

TEST_F(LeavingFormerCell, StaysUnderALeaderThatHasNeverHeardIt) {
  const auto all =
      await<pod::PodStatus>([](pod::Node& node, auto done) { return node.status(done); });
  Process& leader = pod().process(all.groups.at(moved_.value).leader.value());
  leader.crash();
  run_for(1s);
  leader.start();
  run_for(harness().plan.tuning.replace_after + 10s);
  EXPECT_EQ(map().leaving(), leaving_);
}

TEST_F(LeavingFormerCell, OrIsRemovedAnewWhileItIsDown) {
  ASSERT_EQ(decide(12, pod::Drain{leaving_, false}).verdict, kDecided);
  run_for(1s);
  EXPECT_THAT(decide(12, pod::Remove{leaving_}).reason, testing::HasSubstr("--force"));
  ASSERT_EQ(decide(12, pod::Remove{.servers = leaving_, .force = true}).verdict, kDecided);
  EXPECT_TRUE(run_until([&] { return !map().is_in_flux(); }));
}

// It runs on, but its disk fails reads.
class UnreadableLeaver : public LeavingFormerCell {
 protected:
  void fail(ServerId id) override { pod().memory(id).set_unreadable(true); }
};

TEST_F(UnreadableLeaver, StaysUntilItHasBeenCopied) {
  ASSERT_EQ(map().leaving(), leaving_);
  for (const ServerId id : leaving_) pod().memory(id).set_unreadable(false);
  EXPECT_TRUE(run_until([&] { return !map().is_in_flux(); }));
  EXPECT_TRUE(can_read(Epoch(1)));
}

TEST_F(UnreadableLeaver, OrIsRemovedAnewWhileItIsDown) {
  ASSERT_EQ(decide(12, pod::Drain{leaving_, false}).verdict, kDecided);
  for (const ServerId id : leaving_) pod().memory(id).die(Death::kKilled);
  run_for(5s);
  ASSERT_EQ(decide(12, pod::Remove{.servers = leaving_, .force = true}).verdict, kDecided);
  run_for(harness().plan.tuning.replace_after);
  EXPECT_TRUE(run_until([&] { return !map().is_in_flux(); }));
}

// Likewise, but that server is the one survivor of the group's own cell.
class LeavingSurvivor : public FormerCell {
 protected:
  LeavingSurvivor() { newcomers_ = 6; }
  void SetUp() override {
    FormerCell::SetUp();
    run_for(2s);
    after_move_ = harness().epoch() - 1;
    run_for(20s);
    survivor_ = std::ranges::min(status().memories);
    std::vector<ServerId> others = ids(8, 13);
    std::erase(others, survivor_);
    ASSERT_EQ(decide(12, pod::Remove{{survivor_}}).verdict, kDecided);
    wipe(others);
    for (const ServerId id : others) pod().memory(id).set_short_of_room(true);
    run_for(pod::Pace(harness().plan.tuning).between_infos + 1s);
    for (const GroupId group : harness().layout.groups_in(CellId(1))) {
      ASSERT_TRUE(recover(group).done);
    }
    run_for(15s);
    ASSERT_TRUE(can_read(after_move_));
    ASSERT_EQ(map().leaving(), std::vector{survivor_});
    pod().memory(survivor_).die(Death::kKilled);
    for (const ServerId id : others) pod().memory(id).set_short_of_room(false);
    run_for(2 * harness().plan.tuning.replace_after + 10s);
  }
  void expect_it_to_stay_until_copied() {
    ASSERT_EQ(map().leaving(), std::vector{survivor_});
    pod().memory(survivor_).start(Back::kIntact);
    run_for(harness().plan.tuning.patience);
    EXPECT_TRUE(run_until([&] { return !map().is_in_flux(); }));
    pod().memory(survivor_).die(Death::kKilled);
    run_for(1s);
    EXPECT_TRUE(can_read(after_move_));
  }

  ServerId survivor_;
  Epoch after_move_;
};

TEST_F(LeavingSurvivor, StaysUntilItHasBeenCopied) { expect_it_to_stay_until_copied(); }

TEST_F(LeavingSurvivor, StaysUnderANewLeader) {
  Process& leader = pod().process(status().leader.value());
  leader.crash();
  run_for(1s);
  leader.start();
  run_for(harness().plan.tuning.replace_after + 10s);
  expect_it_to_stay_until_copied();
}

TEST_F(LeavingSurvivor, OrIsRemovedAnewWhileItIsDown) {
  ASSERT_EQ(decide(12, pod::Drain{{survivor_}, false}).verdict, kDecided);
  run_for(1s);
  EXPECT_THAT(decide(12, pod::Remove{{survivor_}}).reason, testing::HasSubstr("--force"));
  ASSERT_EQ(decide(12, pod::Remove{.servers = {survivor_}, .force = true}).verdict, kDecided);
  run_for(harness().plan.tuning.replace_after);
  EXPECT_TRUE(run_until([&] { return !map().is_in_flux(); }));
}

// The recovery comes after the one survivor was told to leave.
class EarlyLeaver : public FormerCell {
 protected:
  EarlyLeaver() { newcomers_ = 6; }
};

TEST_F(EarlyLeaver, StaysUntilItHasBeenCopied) {
  run_for(20s);
  const ServerId survivor = std::ranges::min(status().memories);
  std::vector<ServerId> others = ids(8, 13);
  std::erase(others, survivor);
  ASSERT_EQ(decide(12, pod::Remove{{survivor}}).verdict, kDecided);
  wipe(others);
  for (const ServerId id : others) pod().memory(id).set_short_of_room(true);
  run_for(pod::Pace(harness().plan.tuning).between_infos + 1s);
  for (const GroupId group : harness().layout.groups_in(CellId(1))) {
    ASSERT_TRUE(recover(group).done);
  }
  run_for(15s);
  ASSERT_EQ(map().leaving(), std::vector{survivor});
  pod().memory(survivor).die(Death::kKilled);
  for (const ServerId id : others) pod().memory(id).set_short_of_room(false);
  run_for(3 * harness().plan.tuning.replace_after + 10s);
  EXPECT_EQ(map().leaving(), std::vector{survivor});
  pod().memory(survivor).start(Back::kIntact);
  EXPECT_TRUE(run_until([&] { return map().standing_of(survivor) == pod::Standing::kRemoved; }));
}

TEST_F(FormerCell, NoServerGoesUntilTheRecoveredHistoryHasBeenRead) {
  wipe(ids(8, 12));
  for (const ServerId id : ids(8, 12)) pod().memory(id).set_short_of_room(true);
  run_for(pod::Pace(harness().plan.tuning).between_infos + 1s);
  for (const GroupId group : harness().layout.groups_in(CellId(1))) {
    ASSERT_TRUE(recover(group).done);
  }
  run_for(5s);
  const pod::Remove removal{ids(7, 7)};
  EXPECT_THAT(decide(12, removal).reason, testing::HasSubstr("waits for room"));
  pod().memory(ServerId(6)).die(Death::kKilled);
  run_for(2s);
  EXPECT_THAT(decide(12, pod::Replace{ServerId(6)}).reason, testing::HasSubstr("still reading"));

  pod().memory(ServerId(6)).start(Back::kIntact);
  for (const ServerId id : ids(8, 12)) pod().memory(id).set_short_of_room(false);
  run_for(3s);
  const pod::Changed removed = decide(12, removal);
  ASSERT_EQ(removed.verdict, kDecided) << removed.reason;
  EXPECT_TRUE(run_until([&] { return !map().is_in_flux(); }));
  expect_all_from_before_move();
}

TEST_F(SilentFormerCell, IsGivenUpInTheEnd) {
  run_for(harness().plan.tuning.replace_after + 5s);
  EXPECT_FALSE(status().has_unread_history);
}

}  // namespace
}  // namespace tenure::sim
