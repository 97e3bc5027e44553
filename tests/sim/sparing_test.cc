// Every command that takes a server away counts the same copies, and only those that it has heard.

#include "sim/drain_scripts.h"

namespace tenure::sim {
namespace {

using testing::HasSubstr;

// It has a timeout so long that a change is over before anybody is suspected.
class SlowDetector : public Drains {
 protected:
  void SetUp() override {
    plan_.tuning.timeout = 600ms;
    plan_.tuning.patience = 3s;
    Drains::SetUp();
    run_for(8s);
  }
  // Each in a pod of its own, and right after the fault.
  void expect_refusals(const std::vector<pod::Change>& changes, const std::function<void()>& fault,
                       const std::string& reason) {
    for (const pod::Change& change : changes) {
      SetUp();
      fault();
      const pod::Changed answer = decide(0, change);
      EXPECT_EQ(answer.verdict, kRefused) << change.index();
      EXPECT_THAT(answer.reason, HasSubstr(reason)) << change.index();
      TearDown();
    }
  }
};

TEST_F(SlowDetector, NoChangeCountsOnACopyThatFellSilentBeforeIt) {
  const auto silence_y = [&] {
    ASSERT_EQ(set({x_, y_}), SetVerdict::kDecided);
    pod().process(y_).pause();
  };
  expect_refusals({pod::Replace{x_}, pod::Remove{{x_}}, checked_drain({x_}), ok_to_stop({x_})},
                  silence_y, "shard 0 would have");
  pod().process(y_).resume();
  run_for(3s);
  EXPECT_EQ(decide(0, pod::Replace{x_}).verdict, kDecided);
}

TEST_F(SlowDetector, NorOnAVoteThatDid) {
  const std::vector<ServerId> members = harness().layout.first_memories(GroupId(0));
  const auto silence_two = [&] {
    for (const size_t place : {3, 4}) pod().memory(members[place]).pause();
  };
  expect_refusals({pod::Replace{members[2]}, checked_drain({members[2]})}, silence_two, "majority");
}

TEST_F(SlowDetector, NorOnACopyWhoseDaemonDid) {
  plan_.tuning.keepalive = true;
  const auto hang_y = [&] {
    ASSERT_EQ(set({x_, y_}), SetVerdict::kDecided);
    pod().daemon(y_).stop(Trouble::kDaemonsHang);
    run_for(5ms);
  };
  expect_refusals({pod::Replace{x_}, pod::Remove{{x_}}, checked_drain({x_}), ok_to_stop({x_})},
                  hang_y, "shard 0 would have");
  pod().daemon(y_).undo(Trouble::kDaemonsHang);
  run_for(3s);
  EXPECT_EQ(decide(0, pod::Replace{x_}).verdict, kDecided);
}

// The rival is tried at every moment of the drain.
TEST_F(Drains, NoRivalLeavesAShardOnlyTheCopyThatIsBeingDrained) {
  const auto reset = [&] {
    ASSERT_EQ(decide(1, pod::Drain{{x_}, false}).verdict, kDecided);
    ASSERT_EQ(decide(0, pod::Reshard{0, {{kShard, {y_, x_}}}}).verdict, kDecided);
    harness().run_until(harness().epoch() + 3, 0ns);
  };
  std::map<pod::Changed::Verdict, int> drains;
  for (Duration delay = 0ms; delay < 150ms; delay += 1ms) {
    reset();
    const auto drain = ask(1, checked_drain({x_}));
    run_for(delay);
    const pod::Changed list = decide(0, pod::Reshard{0, {{kShard, {x_}}}});
    ASSERT_TRUE(run_until([&] { return drain->has_value(); }));
    const bool is_drained = map().standing_of(x_) == pod::Standing::kDrained;
    ASSERT_EQ(drain->value().verdict == kDecided, is_drained) << delay / 1ms;
    ASSERT_NE(list.verdict == kDecided, is_drained) << delay / 1ms;
    ASSERT_EQ(simulation_->auditor.sets.candidates_of(kShard).size(), is_drained ? 2 : 1);
    ++drains[drain->value().verdict];
  }
  EXPECT_GT(drains[kDecided], 0);
  EXPECT_GT(drains[kRefused], 0);
}

// It bisects for the last moment of a drain at which a set is still taken.
TEST_F(Drains, OneThatASetHasOvertakenIsCalledOff) {
  int called_off = 0;
  for (Duration early = 0ms, late = 1s; late - early > 10us; TearDown()) {
    SetUp();
    ASSERT_EQ(set({y_, x_}), SetVerdict::kDecided);
    const auto drain = ask(1, checked_drain({x_}));
    const Duration delay = (early + late) / 2;
    run_for(delay);
    const bool is_set = set({x_}) == SetVerdict::kDecided;
    (is_set ? early : late) = delay;
    ASSERT_TRUE(run_until([&] { return drain->has_value(); }));
    ASSERT_NE(drain->value().verdict == kDecided, is_set) << delay / 1us;
    ASSERT_NE(map().standing_of(x_) == pod::Standing::kDrained, is_set) << delay / 1us;
    called_off += is_set && map().last_drain_of(x_) != nullptr;
  }
  EXPECT_GT(called_off, 0);
}

TEST_F(ReplacedServer, ThatALoneMemberHasDroppedWaitsForASecondCopy) {
  drop_x_and_z_from_their_shard();
  const pod::Changed answer = decide(0, pod::Replace{x_});
  EXPECT_EQ(answer.verdict, kRefused);
  EXPECT_THAT(answer.reason, HasSubstr("too few copies of shard 0"));
  ASSERT_EQ(set_as_primary({y_, z_}), SetVerdict::kDecided);
  EXPECT_EQ(decide(0, pod::Replace{x_}).verdict, kDecided);
}

TEST_F(ReplacedServer, ThatALoneMemberHasDroppedWaitsThoughItIsAHomeNoLonger) {
  drop_x_and_z_from_their_shard();
  ASSERT_EQ(decide(0, pod::Reshard{0, {{kShard, {y_, z_}}}}).verdict, kDecided);
  EXPECT_EQ(decide(0, pod::Replace{x_}).verdict, kRefused);
}

TEST_F(ReplacedServer, ThatIsTheSecondMemberOfAShortSetWaitsForAThird) {
  drop_x_and_z_from_their_shard();
  ASSERT_EQ(set_as_primary({y_, x_}), SetVerdict::kDecided);
  EXPECT_EQ(decide(0, pod::Replace{x_}).verdict, kRefused);
  ASSERT_EQ(set_as_primary({y_, x_, z_}), SetVerdict::kDecided);
  EXPECT_EQ(decide(0, pod::Replace{x_}).verdict, kDecided);
}

TEST_F(ReplacedServer, ThatALoneMemberHasDroppedGoesByForce) {
  drop_x_and_z_from_their_shard();
  EXPECT_EQ(decide(0, pod::Replace{.server = x_, .force = true}).verdict, kDecided);
}

TEST_F(ReplacedServer, ThatALoneMemberHasDroppedWaitsThoughItIsDead) {
  drop_x_and_z_from_their_shard();
  pod().process(x_).crash();
  pod().memory(x_).die(Death::kKilled);
  run_for(2s);
  EXPECT_EQ(decide(0, pod::Replace{x_}).verdict, kRefused);
  EXPECT_EQ(decide(0, pod::Replace{.server = x_, .force = true}).verdict, kDecided);
}

TEST_F(ReplacedServer, IsNotHeldUpByTheLoneMemberThatItsOwnFirstStepHasLeft) {
  ASSERT_EQ(decide(0, pod::Reshard{0, {{kShard, {y_, x_}}}}).verdict, kDecided);
  ASSERT_EQ(set_as_primary({y_, x_}), SetVerdict::kDecided);
  only_prepares_ = true;
  replace_x();
  EXPECT_EQ(decide(0, pod::Replace{x_}).verdict, kDecided);
}

TEST_F(LastCopies, AReplacementThatKeepsTheDataDoesNotPassForABlankOne) {
  ASSERT_EQ(set({y_, x_}), SetVerdict::kDecided);
  simulation_->auditor.sets.asked_to_replace(x_);
  const auto replace = [&, made_on = map().version](bool keeps_data) {
    const pod::ChangeCall call{.change = pod::Replace{.server = x_, .keeps_data = keeps_data},
                               .made_on = made_on};
    const auto answer = std::make_shared<std::optional<pod::Changed>>();
    pod().process(y_).call([&](pod::Node& node) {
      std::ignore = node.change(call, [answer](pod::Changed changed) { *answer = changed; });
    });
    EXPECT_TRUE(run_until([&] { return answer->has_value(); }));
    return answer->value_or(pod::Changed{}).verdict;
  };
  ASSERT_EQ(replace(/*keeps_data=*/true), kDecided);
  EXPECT_NE(replace(/*keeps_data=*/false), kDecided);
}

using DrainedSpare = PodMap;

TEST_F(DrainedSpare, TakesNoPlaceThatWouldGiveTheDrainedAMajority) {
  Plan plan = calm_plan(1, 4, 3, 1);
  plan.tuning.replace_after = 1s;
  start(plan);
  const auto members = [&] { return status_of(*simulation_, 1s).groups.at(0).memories; };
  const std::vector<ServerId> first = members();
  ServerId spare;
  while (std::ranges::count(first, spare)) ++spare;
  ASSERT_EQ(
      decide(0, checked_drain({std::min(first[0], spare), std::max(first[0], spare)})).verdict,
      kDecided);
  pod().memory(first[1]).die(Death::kKilled);
  run_for(5s);
  EXPECT_EQ(members(), first);
  ASSERT_EQ(decide(0, pod::Drain{{first[0]}, false}).verdict, kDecided);
  run_for(5s);
  EXPECT_THAT(members(), testing::Contains(spare));
}

TEST_F(Drains, AForcedSetHasACopyThatIsNotDrained) {
  ASSERT_EQ(set({y_, x_}), SetVerdict::kDecided);
  ASSERT_EQ(decide(0, checked_drain({x_})).verdict, kDecided);
  EXPECT_EQ(set({x_}), SetVerdict::kRefused);
  ASSERT_EQ(decide(0, pod::Drain{{x_}, false}).verdict, kDecided);
  run_for(1s);
  EXPECT_EQ(set({x_}), SetVerdict::kDecided);
}

TEST_F(LastCopies, AChangeOfASetThatOutlastsAReplacementAddsNoBlankMachine) {
  plan_.tuning.patience = 20s;
  LastCopies::SetUp();
  ASSERT_EQ(set({y_}), SetVerdict::kDecided);
  const auto verdict = std::make_shared<std::optional<SetVerdict>>();
  Cut alone{.picked = std::vector(16, false)};
  alone.picked[z_.value] = true;
  const auto cut = pod().wire.cut(alone);
  simulation_->primaries.set(pod().process(z_), std::nullopt,
                             {.shard = kShard, .version = 1, .servers = {x_}, .resets = true},
                             [verdict](pod::SetAnswer answer) { *verdict = answer.verdict; });
  ASSERT_EQ(decide(0, pod::Replace{x_}).verdict, kDecided);
  ASSERT_TRUE(run_until([&] { return map().machine_of(x_) > 0 && !map().awaits_swap(x_); }));
  run_for(500ms);
  ASSERT_FALSE(verdict->has_value());
  pod().wire.heal(cut);
  run_for(15s);
  EXPECT_EQ(*verdict, SetVerdict::kConflict);
  EXPECT_THAT(simulation_->auditor.sets.candidates_of(kShard), testing::ElementsAre(y_));
  EXPECT_EQ(set({x_}), SetVerdict::kDecided);
}

TEST_F(LastCopies, AChangeOfASetThatIsRepeatedAfterAReplacementAddsNoBlankMachine) {
  ASSERT_EQ(set({y_}), SetVerdict::kDecided);
  ASSERT_EQ(decide(0, pod::Replace{x_}).verdict, kDecided);
  ASSERT_TRUE(run_until([&] { return map().machine_of(x_) > 0 && !map().awaits_swap(x_); }));
  EXPECT_THAT(map().blank_since(map().machine_of(x_) - 1), testing::ElementsAre(x_))
      << "the old machine may run until the new one starts";
  for (const ServerId via : {y_, z_, y_}) {
    run_for(1s);
    simulation_->primaries.set(pod().process(via), std::nullopt,
                               {.shard = kShard, .version = 1, .servers = {x_}, .resets = true});
  }
  run_for(1s);
  EXPECT_EQ(simulation_->auditor.sets.set_of(kShard), (ownership::CandidateSet{2, {y_}}));
  EXPECT_EQ(set({x_}), SetVerdict::kDecided);
}

// Only datagrams get through at first, so the group hears of the machine long before it has the
// map.
TEST_F(LastCopies, AGroupThatMissedAReplacementNamesNoBlankMachine) {
  start(calm_plan(1, 24, 3, 24));
  x_ = harness().layout.servers_in(CellId(1)).back();
  y_ = harness().layout.servers_in(CellId(2)).back();
  const auto primary = [&] { return simulation_->auditor.values_in_force(GroupId(0))[0].primary; };
  ASSERT_EQ(set({x_, y_}), SetVerdict::kDecided);
  pod().process(x_).crash();
  ASSERT_TRUE(run_until([&] { return ServerId(primary()) == y_; }));

  Cut cut{.picked = std::vector<bool>(harness().layout.servers())};
  for (const ServerId id : harness().layout.servers_in(CellId(0))) cut.picked[id.value] = true;
  const auto whole = pod().wire.cut(cut);
  cut.spares_signals = true;
  const auto of_connections = pod().wire.cut(cut);
  ASSERT_TRUE(run_until([&] { return primary() == ownership::kNoPrimary; }));
  ASSERT_EQ(decide(y_.value, pod::Replace{.server = x_, .is_disk_lost = true}).verdict, kDecided);
  ASSERT_TRUE(run_until([&] { return map().machine_of(x_) > 0 && !map().awaits_swap(x_); }));

  pod().process(y_).pause();
  run_for(1s);
  pod().wire.heal(whole);
  EXPECT_FALSE(run_until([&] { return ServerId(primary()) == x_; }));
  const pod::Node& leader = pod().processes[0].node();
  ASSERT_EQ(leader.layout().map().machine_of(x_), 0);
  pod().process(y_).resume();
  EXPECT_TRUE(run_until([&] { return ServerId(primary()) == y_; }));
  pod().wire.heal(of_connections);
  run_for(2s);
  EXPECT_THAT(simulation_->auditor.sets.candidates_of(kShard), testing::ElementsAre(y_));
}

TEST_F(LastCopies, AServerThatKeepsItsDataStaysInItsSets) {
  ASSERT_EQ(set({x_, y_}), SetVerdict::kDecided);
  pod().process(y_).crash();
  run_for(1s);
  EXPECT_THAT(decide(0, pod::Replace{x_}).reason, HasSubstr("--keeps-data"));
  ASSERT_EQ(decide(0, pod::Replace{.server = x_, .keeps_data = true}).verdict, kDecided);
  run_for(3s);
  EXPECT_THAT(simulation_->auditor.sets.candidates_of(kShard), testing::ElementsAre(x_, y_));
  EXPECT_EQ(ServerId(simulation_->auditor.values_in_force(GroupId(0))[0].primary), x_);
}

TEST_F(LastCopies, AReplacementThatAValueAheadWouldHoldUpChangesNothing) {
  ASSERT_EQ(set({x_, y_}), SetVerdict::kDecided);
  const Epoch ahead = harness().epoch() + 20;
  simulation_->clients.propose(pod().processes[0], ahead, {kShard}, /*at_once=*/true, /*strays=*/0,
                               x_);
  ASSERT_TRUE(run_until([&] { return simulation_->auditor.is_decided_ahead(kShard); }));
  EXPECT_EQ(decide(0, pod::Replace{x_}).verdict, kRefused);
  EXPECT_FALSE(map().awaits_swap(x_));
  harness().run_until(ahead + 1, 0ns);
  EXPECT_EQ(decide(0, pod::Replace{x_}).verdict, kDecided);
}

TEST_F(LastCopies, NoListHasOnlyDrainedAndDeadServers) {
  ASSERT_EQ(decide(0, checked_drain({x_})).verdict, kDecided);
  pod().process(y_).crash();
  run_for(1s);
  const pod::Reshard both{0, {{kShard, {x_, y_}}}};
  EXPECT_EQ(decide(0, both).verdict, kRefused);
  ASSERT_EQ(decide(0, pod::Drain{{x_}, false}).verdict, kDecided);
  EXPECT_EQ(decide(0, both).verdict, kDecided);
}

class DrawnCopies : public LastCopies {
 protected:
  void SetUp() override {
    plan_.shape.candidates = 2;
    LastCopies::SetUp();
    const auto drawn = harness().layout.candidates().of(kShard);
    x_ = drawn[0];
    y_ = drawn[1];
    while (ServerId(caller_) == x_ || ServerId(caller_) == y_) ++caller_;
  }

  uint32_t caller_ = 0;
};

TEST_F(DrawnCopies, AreHeldToTheRulesOfASet) {
  pod().process(y_).crash();
  run_for(1s);
  EXPECT_THAT(decide(caller_, pod::Replace{x_}).reason, HasSubstr("no copy in sync"));
  EXPECT_THAT(decide(caller_, pod::Remove{{x_}}).reason, HasSubstr("no copy in sync"));
  pod().process(y_).start();
  run_for(1s);
  ASSERT_EQ(decide(caller_, pod::Replace{x_}).verdict, kDecided);
  EXPECT_THAT(simulation_->auditor.sets.candidates_of(kShard), testing::ElementsAre(y_));
  run_for(2s);
  EXPECT_EQ(status_of(*simulation_, 1s).groups.at(0).short_sets.with_one_copy, 1);
}

TEST_F(DrawnCopies, CountInWhatTheLossOfAZoneWouldStop) {
  pod::Relabel zones;
  for (const ServerId id : ids(0, 15)) {
    zones.entries.push_back({id, ZoneId(id.value + 1)});
  }
  ASSERT_EQ(decide(caller_, zones).verdict, kDecided);
  run_for(1s);
  EXPECT_TRUE(status_of(*simulation_, 1s).groups.at(0).last_zones.empty());

  pod::Relabel merger{{{y_, ZoneId(x_.value + 1)}}};
  EXPECT_THAT(decide(caller_, merger).reason, HasSubstr("every copy in one zone"));
  merger.force = true;
  ASSERT_EQ(decide(caller_, merger).verdict, kDecided);
  run_for(1s);
  const auto last = status_of(*simulation_, 1s).groups.at(0).last_zones.at(0);
  EXPECT_EQ(last.zone, ZoneId(x_.value + 1));
  EXPECT_EQ(last.shards.first, kShard);
}

}  // namespace
}  // namespace tenure::sim
