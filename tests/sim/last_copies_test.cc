// A server that is removed or replaced takes nothing with it that the pod cannot spare.

#include "sim/last_copy_scripts.h"

namespace tenure::sim {
namespace {

using testing::HasSubstr;

TEST_F(LastCopies, NoSetComesToRelyOnAServerThatIsLeaving) {
  ASSERT_EQ(set({x_, y_}), SetVerdict::kDecided);
  begin_removal_of_x();
  EXPECT_EQ(set({x_}), SetVerdict::kRefused);
  ASSERT_FALSE(is_removed(x_));
  EXPECT_EQ(set({x_, z_}, primary()), SetVerdict::kDecided);
  ASSERT_TRUE(run_until([&] { return is_removed(x_); }));
  run_for(200ms);
  EXPECT_THAT(simulation_->auditor.sets.set_of(kShard).servers, testing::ElementsAre(z_));
  EXPECT_EQ(set_as_primary({z_, y_}), SetVerdict::kDecided);
  EXPECT_EQ(set({y_}), SetVerdict::kDecided);
  EXPECT_EQ(set_as_primary({y_, x_}), SetVerdict::kRefused) << "it cannot return";
}

TEST_F(LastCopies, ARemovalWaitsWhileTheOtherCopyIsDown) {
  ASSERT_EQ(set({x_, y_}), SetVerdict::kDecided);
  begin_removal_of_x();
  pod().process(y_).crash();
  run_for(5s);
  EXPECT_FALSE(is_removed(x_));
  EXPECT_EQ(status_of(*simulation_, 1s).groups.at(0).last_copies.at_risk(), kShard);
  pod().process(y_).start();
  EXPECT_TRUE(run_until([&] { return is_removed(x_); }));
}

TEST_F(LastCopies, ARemovalThatWaitsCanBeCalledOffAndBegunAgain) {
  ASSERT_EQ(set({x_, y_}), SetVerdict::kDecided);
  begin_removal_of_x();
  pod().process(y_).crash();
  run_for(2s);
  ASSERT_FALSE(is_removed(x_));
  ASSERT_EQ(decide(0, pod::Drain{{x_}, false}).verdict, kDecided);
  run_for(1s);
  EXPECT_EQ(set({x_}), SetVerdict::kDecided);
  EXPECT_EQ(set_as_primary({x_, z_}), SetVerdict::kDecided);
  ASSERT_EQ(decide(0, pod::Remove{{x_}}).verdict, kDecided);
  ASSERT_TRUE(run_until([&] { return is_removed(x_); }));
  EXPECT_EQ(decide(0, pod::Drain{{x_}, false}).verdict, kRefused);
}

// A set that leaves the server out is refused until that epoch, even if an operator asks.
TEST_F(LastCopies, AnOperatorEndsARemovalOnceADistantValueThatNamesTheServerHasPassed) {
  ASSERT_EQ(set({x_, y_}), SetVerdict::kDecided);
  const Epoch distant = harness().epoch() + (pod::kMaxTicksAhead - 2);
  simulation_->clients.propose(pod().processes[0], distant, {kShard}, /*at_once=*/true,
                               /*strays=*/0, x_);
  ASSERT_TRUE(run_until([&] { return simulation_->auditor.is_decided_ahead(kShard); }));
  begin_removal_of_x();
  pod().process(y_).crash();
  run_for(1s);
  ASSERT_FALSE(is_removed(x_));
  EXPECT_EQ(set({z_}), SetVerdict::kRefused);

  simulation_->primaries.give_up_last_copies();
  harness().run_until(distant - 1, 0ns);
  ASSERT_FALSE(is_removed(x_));
  ASSERT_TRUE(run_until([&] { return is_removed(x_); }));
  harness().run_until(harness().epoch() + 2, 0ns);
  EXPECT_NE(ServerId(simulation_->auditor.values_in_force(GroupId(0))[0].primary), x_);
}

TEST_F(ReplacedServer, ARepeatNamesTheSameMachineUntilThatHasStarted) {
  replace_x();
  const uint64_t machine = map().machine_of(x_);
  const auto is_decided = begin_to_replace_x();
  run_for(2s);
  EXPECT_TRUE(*is_decided);
  EXPECT_EQ(map().machine_of(x_), machine);
}

TEST_F(ReplacedServer, ARepeatDismissesNoNewMachineThatServes) {
  ASSERT_EQ(decide(0, pod::Replace{x_}).verdict, kDecided);
  ASSERT_TRUE(run_until([&] { return !map().awaits_swap(x_); }));
  run_for(1s);
  EXPECT_THAT(decide(0, pod::Replace{x_}).reason, testing::HasSubstr("tenure server drain"));
  ASSERT_EQ(decide(0, pod::Drain{{x_}}).verdict, kDecided);
  EXPECT_EQ(decide(0, pod::Replace{x_}).verdict, kDecided);
}

TEST_F(LastCopies, ABlankMachinePassesForNoCopy) {
  ASSERT_EQ(set({x_, y_}), SetVerdict::kDecided);
  ASSERT_EQ(decide(0, pod::Replace{x_}).verdict, kDecided);
  EXPECT_THAT(simulation_->auditor.sets.set_of(kShard).servers, testing::ElementsAre(y_));
  run_for(2s);
  EXPECT_THAT(decide(0, pod::Remove{{y_}}).reason, HasSubstr("no copy in sync"));
}

TEST_F(LastCopies, OfTwoRemovalsAtOnceOneIsRefused) {
  ASSERT_EQ(set({x_, y_}), SetVerdict::kDecided);
  const auto first = ask(0, pod::Remove{{x_}});
  const auto second = ask(0, pod::Remove{{y_}});
  ASSERT_TRUE(run_until([&] { return *first && *second; }));
  EXPECT_EQ((*first)->verdict, kDecided);
  EXPECT_THAT((*second)->reason, HasSubstr("no copy in sync"));
}

TEST_F(LastCopies, AListThatASetOutranksHoldsNobodyBack) {
  ASSERT_EQ(decide(0, pod::Reshard{0, {{kShard, {x_}}}}).verdict, kDecided);
  ASSERT_EQ(set({y_}), SetVerdict::kDecided);
  ASSERT_EQ(decide(0, pod::Remove{{x_}}).verdict, kDecided);
  EXPECT_TRUE(run_until([&] { return is_removed(x_); }));
}

TEST_F(LastCopies, AReplacementLeavesTheMapsLogItsMajority) {
  run_for(2s);
  const std::vector<ServerId> members = status_of(*simulation_, 200ms).map.value().memories;
  const ServerId victim = members.back();
  std::vector<ServerId> dead;
  for (const ServerId id : map().map_replicas) {
    const bool is_far = harness().layout.cell_of(id) != harness().layout.cell_of(victim);
    if (is_far && std::ranges::count(members, id) && dead.size() < 2) dead.push_back(id);
  }
  ASSERT_EQ(dead.size(), 2);
  for (const ServerId id : dead) pod().memory(id).die(Death::kKilled);
  run_for(500ms);
  // Unless the log has mended itself meanwhile.
  const pod::Changed first = decide(0, pod::Replace{victim});
  if (first.verdict != kDecided) {
    EXPECT_THAT(first.reason, HasSubstr("the pod map's log would have 2 whole memories"));
    for (const ServerId id : dead) pod().memory(id).start(Back::kEmpty);
    run_for(3s);
    EXPECT_EQ(decide(0, pod::Replace{victim}).verdict, kDecided);
  }
  run_for(1s);
  EXPECT_EQ(decide(0, pod::Drain{{x_}}).verdict, kDecided);
  EXPECT_FALSE(harness().map_was_restarted);
}

TEST_F(LastCopies, AnEmptiedMemoryOfTheMapsLogShowsNoVoteUntilItHasOne) {
  run_for(2s);
  const ServerId emptied = status_of(*simulation_, 50ms).map.value().memories.back();
  pod::PodStatus status = status_of(*simulation_, 50ms);
  const Incarnation old = status.servers[emptied.value].incarnation;
  pod().memory(emptied).die(Death::kKilled);
  pod().memory(emptied).start(Back::kEmpty);
  ASSERT_TRUE(run_until([&] {
    status = status_of(*simulation_, 50ms);
    const pod::ServerStatus& server = status.servers.at(emptied.value);
    return server.memory_up && server.incarnation != old;
  }));
  const pod::MapStatus soon = status.map.value();
  EXPECT_EQ(soon.voting.size(), 4);
  EXPECT_NE(soon.trouble, "");
  run_for(5s);
  const pod::MapStatus later = status_of(*simulation_, 50ms).map.value();
  EXPECT_EQ(later.voting.size(), 5);
  EXPECT_EQ(later.trouble, "");
}

TEST_F(ReplacedServer, IsInNoSetOnceItsMachineIsBlank) {
  replace_x();
  EXPECT_EQ(set({y_, x_}, y_), SetVerdict::kRefused);
  pod().replace(x_);
  run_for(2s);
  EXPECT_THAT(simulation_->auditor.sets.set_of(kShard).servers, testing::ElementsAre(y_));
  EXPECT_EQ(set({y_, x_}, y_), SetVerdict::kConflict) << "it may be a repeat of the refused one";
  EXPECT_EQ(set({y_, x_}, y_), SetVerdict::kDecided) << "the new machine may be added";
}

TEST_F(ReplacedServer, StaysOutThoughItIsUndrainedSinceABlankMachineMustCome) {
  replace_x();
  ASSERT_EQ(decide(0, pod::Drain{{x_}, false}).verdict, kDecided);
  run_for(1s);
  EXPECT_EQ(set({y_, x_}, y_), SetVerdict::kRefused);
}

TEST_F(ReplacedServer, IsNamedByNoLeaderHoweverOftenItsOldMachineStarts) {
  replace_x();
  for (int start = 0; start < 20; ++start) {
    ASSERT_FALSE(pod().process(x_).running());
    pod().process(x_).start();
    // It beats once, and stalls before it has read the map.
    run_for(start * 100us);
    pod().process(x_).pause();
    run_for(20ms);
    EXPECT_FALSE(status_of(*simulation_, 20ms).servers.at(x_.value).process_up) << start;
    pod().process(x_).resume();
    run_for(200ms);
  }
}

TEST_F(ReplacedServer, IsReplacedThoughItsOwnProcessWasAsked) {
  const pod::ChangeCall call{.change = pod::Replace{x_}, .made_on = map().version};
  simulation_->primaries.expect_replacement(x_);
  pod().process(x_).call([&](pod::Node& node) { ASSERT_TRUE(node.change(call, [](auto) {})); });
  ASSERT_TRUE(run_until([&] { return !pod().process(x_).running(); }));
  const uint64_t machine = map().machine_of(x_);
  std::optional<pod::Changed> again;
  pod().processes[0].call([&](pod::Node& node) {
    ASSERT_TRUE(node.change(call, [&](const pod::Changed& changed) { again = changed; }));
  });
  ASSERT_TRUE(run_until([&] { return again.has_value(); }));
  EXPECT_EQ(again->verdict, kDecided) << again->reason;
  EXPECT_EQ(map().machine_of(x_), machine);
}

TEST_F(ReplacedServer, StaysOutThroughAPowerCutOfTheOldMachineUntilItIsUndrained) {
  only_prepares_ = true;
  replace_x();
  pod().memory(x_).die(Death::kPowerCut);
  pod().memory(x_).start(Back::kIntact);
  run_for(2s);
  EXPECT_EQ(set({y_, x_}, y_), SetVerdict::kRefused);
  ASSERT_EQ(decide(0, pod::Drain{{x_}, false}).verdict, kDecided);
  run_for(1s);
  EXPECT_EQ(set({y_, x_}, y_), SetVerdict::kDecided);
}

TEST_F(ReplacedServer, IsNotTakenForSwappedBecauseItWasBlankOnceAndIsBack) {
  pod().replace(x_);
  run_for(2s);
  pod().memory(x_).die(Death::kKilled);
  run_for(1s);
  replace_x();
  pod().memory(x_).start(Back::kIntact);
  run_for(2s);
  EXPECT_EQ(set({y_, x_}, y_), SetVerdict::kRefused);
}

class ReplacedUnseen : public ReplacedServer {
 protected:
  // Once the old machine, which began blank, is out of reach, every process forgets it.
  void replace_unseen_x(std::function<void()> take_away) {
    pod().replace(x_);
    run_for(2s);
    take_away();
    for (Process& process : pod().processes) {
      process.crash();
      process.start();
    }
    run_for(3s);
    replace_x();
  }
  void expect_wait_until_swap() {
    run_for(2s);
    EXPECT_EQ(set({y_, x_}, y_), SetVerdict::kRefused);
    pod().replace(x_);
    run_for(2s);
    EXPECT_EQ(set({y_, x_}, y_), SetVerdict::kConflict);
    EXPECT_EQ(set({y_, x_}, y_), SetVerdict::kDecided);
  }
};

TEST_F(ReplacedUnseen, IsNotTakenForSwappedWhenItStartsAgain) {
  replace_unseen_x([&] { pod().memory(x_).die(Death::kKilled); });
  pod().memory(x_).start(Back::kIntact);
  expect_wait_until_swap();
}

TEST_F(ReplacedUnseen, IsNotTakenForSwappedWhenItWakes) {
  replace_unseen_x([&] { pod().memory(x_).pause(); });
  pod().memory(x_).resume();
  expect_wait_until_swap();
}

TEST_F(ReplacedUnseen, IsSwappedByABlankMachine) {
  replace_unseen_x([&] { pod().memory(x_).die(Death::kKilled); });
  expect_wait_until_swap();
}

TEST_F(ReplacedServer, LeavesASetThatGainedItWhileTheMapWasDecided) {
  ASSERT_EQ(set({y_}), SetVerdict::kDecided);
  run_for(1s);
  const auto is_decided = begin_to_replace_x();
  // Long enough for the first look at the sets.
  run_for(harness().plan.tuning.heartbeat * 3 / 2);
  set({y_, x_}, y_);
  ASSERT_TRUE(run_until([&] { return *is_decided; }));
  EXPECT_THAT(simulation_->auditor.sets.set_of(kShard).servers, testing::ElementsAre(y_));
}

// A new process has heard nothing of a copy that is off, or finds its last beat on the board.
class RestartedPod : public LastCopies, public testing::WithParamInterface<int> {
 protected:
  // In the group's own cell, or in another.
  ServerId other() { return harness().layout.servers_in(CellId(GetParam() % 2))[4]; }
  void restart_all_but(std::optional<ServerId> off) {
    if (off) {
      pod().memory(*off).die(Death::kKilled);
      pod().process(*off).crash();
    }
    run_for(2s);
    for (Process& process : pod().processes) {
      if (process.running()) process.crash();
    }
    run_for(300ms);
    for (const ServerId id : pod().servers()) {
      if (id != off) pod().process(id).start();
    }
    run_for(GetParam() / 2 * 10ms);
  }
};

TEST_P(RestartedPod, TakesNoServerThatIsOffForACopy) {
  ASSERT_EQ(set({x_, other()}), SetVerdict::kDecided);
  restart_all_but(other());
  const auto replaced = ask(0, pod::Replace{x_});
  const auto removed = ask(1, pod::Remove{{x_}});
  ASSERT_TRUE(run_until([&] { return *replaced && *removed; }));
  EXPECT_THAT((*replaced)->reason, HasSubstr("no copy in sync"));
  EXPECT_THAT((*removed)->reason, HasSubstr("no copy in sync"));
  EXPECT_THAT(simulation_->auditor.sets.set_of(kShard).servers, testing::Contains(x_));
}

TEST_P(RestartedPod, WaitsToHearOfACopyThatLives) {
  ASSERT_EQ(set({x_, other()}), SetVerdict::kDecided);
  restart_all_but(std::nullopt);
  EXPECT_EQ(decide(0, pod::Replace{x_}).verdict, kDecided);
}

INSTANTIATE_TEST_SUITE_P(SoonAfter, RestartedPod, testing::Range(0, 12));

// Only servers whose memories are down can be replaced together. Their processes still run.
TEST_F(ReplacedServer, KeepsItsAddressIfAnotherReplacementLeavesItTheLastCopy) {
  ASSERT_EQ(set({x_, y_}), SetVerdict::kDecided);
  for (const ServerId id : {x_, y_}) pod().memory(id).die(Death::kKilled);
  run_for(1s);
  std::map<ServerId, pod::Changed> answers;
  for (const ServerId id : {x_, y_}) {
    simulation_->primaries.expect_replacement(id);
    pod().processes[0].call([&, id](pod::Node& node) {
      ASSERT_TRUE(node.change(
          {.change = pod::Replace{id, fmt::format("new-{}", id)}, .made_on = map().version},
          [&, id](const pod::Changed& changed) { answers[id] = changed; }));
    });
  }
  ASSERT_TRUE(run_until([&] { return answers.size() == 2; }));
  const ownership::ServerList left = simulation_->auditor.sets.set_of(kShard).servers;
  ASSERT_EQ(left.size(), 1);
  const ServerId last = *left.begin();
  const ServerId other = last == x_ ? y_ : x_;
  EXPECT_EQ(answers[last].verdict, kRefused);
  ASSERT_FALSE(map().awaits_swap(last)) << "it is judged again after its rival";
  EXPECT_EQ(map().servers[last.value].address, "");
  EXPECT_EQ(answers[other].verdict, kDecided);
  EXPECT_EQ(map().servers[other.value].address, fmt::format("new-{}", other));
}

TEST_F(LeavingPrimary, DropsItsLastPeerWhenThatDies) {
  ASSERT_EQ(set({x_, y_}), SetVerdict::kDecided);
  begin_removal_of_x();
  pod().process(y_).crash();
  run_for(2s);
  EXPECT_EQ(set({x_}, x_), SetVerdict::kDecided);
  run_for(2s);
  EXPECT_FALSE(is_removed(x_));
  EXPECT_EQ(set({x_, z_}, x_), SetVerdict::kDecided);
  EXPECT_TRUE(run_until([&] { return is_removed(x_); }));
}

TEST_F(LeavingPrimary, DropsItsLastPeerThoughThatLives) {
  ASSERT_EQ(set({x_, y_}), SetVerdict::kDecided);
  run_for(1s);
  begin_removal_of_x();
  ASSERT_EQ(set({x_}, x_), SetVerdict::kDecided);
  run_for(10s);
  EXPECT_FALSE(is_removed(x_));
  EXPECT_EQ(set_as_primary({x_, y_}), SetVerdict::kDecided);
  EXPECT_TRUE(run_until([&] { return is_removed(x_); }));
}

TEST_F(LeavingPrimary, HoldsARemovalUpThoughItHadNoSetYet) {
  ASSERT_EQ(decide(0, pod::Reshard{.candidates = {{kShard, {x_, y_}}}}).verdict, kDecided);
  run_for(1s);
  begin_removal_of_x();
  EXPECT_EQ(keep_only_x(), SetVerdict::kDecided);
  expect_removal_to_wait();
}

TEST_F(LeavingPrimary, HoldsARemovalUpThoughTheLeaderFallsAtOnce) {
  ASSERT_EQ(set({x_, y_}), SetVerdict::kDecided);
  run_for(1s);
  Process& first = leader();
  begin_removal_of_x();
  EXPECT_EQ(keep_only_x(), SetVerdict::kDecided);
  restart(first);
  expect_removal_to_wait();
}

TEST_F(LeavingPrimary, HoldsARemovalUpThoughThePodStandsStill) {
  ASSERT_EQ(set({x_, y_}), SetVerdict::kDecided);
  run_for(1s);
  begin_removal_of_x();
  EXPECT_EQ(keep_only_x(), SetVerdict::kDecided);
  for (const ServerId id : pod().servers()) pod().memory(id).pause();
  run_for(40 * harness().plan.tuning.timeout);
  for (const ServerId id : pod().servers()) pod().memory(id).resume();
  expect_removal_to_wait();
}

TEST_F(LeavingPrimary, HoldsNoRemovalUpForGoodWhileLeadersChange) {
  ASSERT_EQ(set({x_, y_}), SetVerdict::kDecided);
  run_for(1s);
  begin_removal_of_x();
  ASSERT_EQ(keep_only_x(), SetVerdict::kDecided);
  run_for(1s);
  ASSERT_EQ(set({x_, y_}, x_), SetVerdict::kDecided);
  for (int restarts = 0; restarts < 10 && !is_removed(x_); ++restarts) {
    restart(leader());
    run_for(15 * harness().plan.tuning.timeout);
  }
  EXPECT_TRUE(is_removed(x_));
}

TEST_F(LeavingPrimary, ThatFallsSilentHoldsARemovalUpOnlyUntilItIsOverruled) {
  ASSERT_EQ(set({x_, y_}), SetVerdict::kDecided);
  run_for(1s);
  begin_removal_of_x();
  ASSERT_EQ(keep_only_x(), SetVerdict::kDecided);
  expect_removal_to_wait();
  EXPECT_EQ(status_of(*simulation_, 1s).groups.at(0).last_copies.at_risk(), kShard);
  ASSERT_EQ(set({y_}), SetVerdict::kDecided);
  EXPECT_TRUE(run_until([&] { return is_removed(x_); }));
}

TEST_F(LeavingPrimary, IsNoCopyForTheSakeOfWhichAnotherServerMayGo) {
  ASSERT_EQ(decide(0, pod::Reshard{.candidates = {{kShard, {x_, y_}}}}).verdict, kDecided);
  run_for(1s);
  begin_removal_of_x();
  ASSERT_EQ(keep_only_x(), SetVerdict::kDecided);
  pod().process(z_).crash();
  run_for(500ms);
  EXPECT_THAT(decide(0, pod::Replace{z_}).reason, testing::HasSubstr("no copy in sync left"));
  pod().memory(z_).die(Death::kKilled);
  run_for(500ms);
  EXPECT_THAT(decide(0, pod::Replace{.server = z_, .force = true}).reason,
              testing::HasSubstr("undrained"));
  ASSERT_EQ(decide(0, pod::Drain{{x_}, false}).verdict, kDecided);
  EXPECT_EQ(decide(0, pod::Replace{.server = z_, .force = true}).verdict, kDecided);
}

TEST_F(LastStep, ThatIsDecidedLetsNoListRelyOnTheServerAndRefusesNoneBeforeItIsGone) {
  reach_last_step();
  const auto verdict = ask_to_keep_only_x();
  ASSERT_TRUE(run_until([&] { return verdict->has_value(); }));
  EXPECT_EQ(*verdict, SetVerdict::kUnavailable);
  ASSERT_TRUE(run_until([&] { return is_removed(x_); }));
  run_for(200ms);
  EXPECT_EQ(set({x_}, y_), SetVerdict::kRefused);
}

TEST_F(LastStep, IsRefusedByAGroupWhoseSetHasChangedSinceItsReport) {
  keep_only_x_just_before_the_last_step();
  expect_removal_to_wait();
}

TEST_F(LastStep, IsPutOffThoughTheLeaderFallsWithTheList) {
  reach_moment_before_the_last_step();
  const auto verdict = ask_to_keep_only_x();
  run_for(100us);
  ASSERT_EQ(*verdict, std::nullopt);
  restart(*leader_);
  expect_removal_to_wait();
  EXPECT_EQ(*verdict, SetVerdict::kDecided);
}

// No log can take the list meanwhile, so the primary has to go on asking.
TEST_F(LastStep, IsPutOffThoughThePodStandsStillWithTheList) {
  reach_moment_before_the_last_step();
  const auto verdict = ask_to_keep_only_x();
  for (const ServerId id : pod().servers()) pod().memory(id).pause();
  run_for(40 * harness().plan.tuning.timeout);
  ASSERT_EQ(*verdict, SetVerdict::kUnavailable);
  ask_to_keep_only_x();
  for (const ServerId id : pod().servers()) pod().memory(id).resume();
  expect_removal_to_wait();
}

TEST_F(LastStep, IsFinishedByAnotherIfItsReconcilerFalls) {
  reach_last_step();
  restart(*leader_);
  EXPECT_TRUE(run_until([&] { return is_removed(x_); }));
}

TEST_F(LastStep, IsTakenBackIfItsReconcilerFallsWithTheOtherCopy) {
  reach_last_step();
  pod().process(y_).crash();
  restart(*leader_);
  run_for(3s);
  EXPECT_EQ(set({x_}, x_), SetVerdict::kDecided);
  expect_removal_to_wait();
}

// The parameter is the list's delay, in steps that cover the whole removal.
class AnyMoment : public LastStep, public testing::WithParamInterface<int> {};

TEST_P(AnyMoment, AListStopsTheRemovalOrIsRefusedAfterIt) {
  ASSERT_EQ(set({y_, x_}), SetVerdict::kDecided);
  run_for(1s);
  Process& first = leader();
  begin_removal_of_x();
  run_for(GetParam() * 70ms);
  const Instant asked_at = harness().now();
  auto verdict = ask_to_keep_only_x();
  ASSERT_TRUE(run_until([&] { return verdict->has_value(); }));
  // Between the group's consent and the map's last step, the request is put off at once.
  if (*verdict == SetVerdict::kUnavailable) {
    ASSERT_LE(harness().now() - asked_at, 2ms);
    run_for(1ms);
    ASSERT_TRUE(is_removed(x_));
    verdict = ask_to_keep_only_x();
    ASSERT_TRUE(run_until([&] { return verdict->has_value(); }));
  }
  restart(first);
  if (*verdict == SetVerdict::kDecided) return expect_removal_to_wait();
  EXPECT_EQ(*verdict, SetVerdict::kRefused);
  EXPECT_TRUE(is_removed(x_));
}

INSTANTIATE_TEST_SUITE_P(OfARemoval, AnyMoment, testing::Range(0, 12));

TEST_F(ReplacedServer, DoesNotAnswerForAPrimaryThatDropsItToo) {
  EXPECT_EQ(ask_for_the_set_that_the_replacement_has_left(), SetVerdict::kConflict);
}

TEST_F(LastCopies, WhatAReplacementLeavesOfAListTakesALaterOne) {
  ASSERT_EQ(decide(0, pod::Reshard{0, {{kShard, {y_, x_}}}}).verdict, kDecided);
  ASSERT_EQ(decide(0, pod::Replace{x_}).verdict, kDecided);
  ASSERT_THAT(simulation_->auditor.sets.candidates_of(kShard), testing::ElementsAre(y_));
  run_for(2s);
  EXPECT_EQ(decide(0, pod::Reshard{0, {{kShard, {y_, z_}}}}).verdict, kDecided);
  EXPECT_THAT(simulation_->auditor.sets.candidates_of(kShard), testing::ElementsAre(y_, z_));
}

}  // namespace
}  // namespace tenure::sim
