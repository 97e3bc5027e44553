// Servers whose drains were decided can all be stopped, and a reboot moves no history.

#include "sim/drain_scripts.h"

namespace tenure::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

class DrainedPod : public Drains {
 protected:
  pod::PodStatus status() { return status_of(*simulation_, 500ms); }
  std::vector<ServerId> members_of_group() { return status().groups.at(0).memories; }
  std::vector<std::vector<ServerId>> members_of_all_logs() {
    const pod::PodStatus now = status();
    std::vector<std::vector<ServerId>> members = {now.map.value().memories, map().map_replicas};
    for (const pod::GroupStatus& group : now.groups) members.push_back(group.memories);
    return members;
  }
  std::string refusal_of(pod::Change change) {
    const uint64_t version = map().version;
    const pod::Changed changed = decide(pod().processes.size() - 1, std::move(change));
    EXPECT_EQ(changed.verdict, kRefused);
    EXPECT_EQ(map().version, version);
    return changed.reason;
  }
  void boot(ServerId id) {
    pod().memory(id).start(Back::kIntact);
    pod().process(id).start();
  }
  // Returns a server that is a member of the map's log, and of groups.
  ServerId start_with_quick_replacement() {
    plan_.tuning.replace_after = 500ms;
    start(plan_);
    run_for(2s);
    return status().map.value().memories.at(1);
  }
};

TEST_F(DrainedPod, RefusesTheMemberThatWouldBeOneTooManyUntilAnotherIsBack) {
  const std::vector<ServerId> members = members_of_group();
  stop(members[0]);
  run_for(1s);
  ASSERT_EQ(decide(15, checked_drain({members[1]})).verdict, kDecided);
  for (const pod::Drain& drain : {ok_to_stop({members[2]}), checked_drain({members[2]})}) {
    EXPECT_THAT(
        refusal_of(drain),
        testing::AllOf(HasSubstr("majority"), HasSubstr(fmt::format("{} is down", members[0])),
                       HasSubstr(fmt::format("{} is drained", members[1]))));
  }
  boot(members[0]);
  EXPECT_EQ(decide(15, checked_drain({members[2]})).verdict, kDecided);
}

TEST_F(DrainedPod, AsksWithoutChangingAnything) {
  const pod::PodMap before = map();
  EXPECT_EQ(decide(0, ok_to_stop({x_, y_})).verdict, kDecided);
  EXPECT_THAT(refusal_of(ok_to_stop(members_of_group())), HasSubstr("majority"));
  EXPECT_THAT(refusal_of(ok_to_stop({ServerId(16)})), HasSubstr("there is no server 16"));
  EXPECT_EQ(map(), before);
}

TEST_F(DrainedPod, KeepsAMajorityOfTheMapsOwnLog) {
  start(calm_plan(1, 48, 5, 48));
  run_for(2s);
  std::vector<ServerId> members = status().map.value().memories;
  members.resize(3);
  EXPECT_THAT(refusal_of(checked_drain(members)), HasSubstr("the pod map's log"));
  EXPECT_EQ(drain_as_rivals(members).size(), 2);
}

TEST_F(DrainedPod, KeepsTheLastProcess) {
  for (const ServerId id : ids(0, 14)) pod().process(id).crash();
  run_for(3s);
  EXPECT_THAT(refusal_of(checked_drain(ids(15, 15))), HasSubstr("no process would be left"));
}

TEST_F(DrainedPod, KeepsALastCopyUnlessItIsForced) {
  ASSERT_EQ(set({x_, y_}), SetVerdict::kDecided);
  pod().process(y_).crash();
  run_for(200ms);
  EXPECT_THAT(refusal_of(checked_drain({x_})), HasSubstr("shard 0 would have too few copies"));
  ASSERT_EQ(decide(0, pod::Drain{{x_}}).verdict, kDecided);
  EXPECT_THAT(refusal_of(checked_drain({x_})), HasSubstr("shard 0")) << "it was never checked";
  EXPECT_THAT(refusal_of(ok_to_stop({x_})), HasSubstr("shard 0"));
  pod().process(y_).start();
  EXPECT_EQ(decide(0, ok_to_stop({x_})).verdict, kDecided);
  ASSERT_EQ(decide(0, checked_drain({x_})).verdict, kDecided);
  pod().process(y_).crash();
  run_for(200ms);
  EXPECT_EQ(decide(0, checked_drain({x_})).verdict, kDecided) << "a repeat is not refused";
}

TEST_F(DrainedPod, LeavesEachShardTheCopiesThatAWriteNeeds) {
  plan_.tuning.min_copies = 2;
  start(plan_);
  ASSERT_EQ(set_as_primary({x_, y_, z_}), SetVerdict::kDecided);
  EXPECT_THAT(refusal_of(ok_to_stop({x_, y_})), HasSubstr("shard 0 would have too few copies"));
  const std::vector<ServerId> drained = drain_as_rivals({x_, y_});
  ASSERT_EQ(drained.size(), 1);
  EXPECT_THAT(refusal_of(checked_drain({z_})), HasSubstr("`min_copies`"));
  ASSERT_EQ(decide(0, pod::Drain{drained, false}).verdict, kDecided);
  EXPECT_EQ(decide(0, checked_drain({z_})).verdict, kDecided);
}

TEST_F(DrainedPod, GivesUpNoServerThatADrainMayCountOnUntilThatIsDrainedToo) {
  ASSERT_EQ(set({x_, y_}), SetVerdict::kDecided);
  ASSERT_EQ(decide(0, checked_drain({y_})).verdict, kDecided);
  const auto advice = HasSubstr(fmt::format("`tenure server drain {}`", x_));
  EXPECT_THAT(refusal_of(pod::Replace{x_}), advice);
  EXPECT_THAT(refusal_of(pod::Remove{{x_}}), advice);
  ASSERT_EQ(set_as_primary({x_, y_, z_}), SetVerdict::kDecided);
  ASSERT_EQ(decide(0, checked_drain({x_})).verdict, kDecided);
  ASSERT_EQ(decide(0, pod::Remove{{x_}}).verdict, kDecided);
  run_for(5s);
  EXPECT_FALSE(is_removed(x_)) << "only one other copy is in service";
  ASSERT_EQ(decide(0, pod::Drain{{y_}, false}).verdict, kDecided);
  EXPECT_TRUE(run_until([&] { return is_removed(x_); }));
}

TEST_F(DrainedPod, GivesTheLastTwoCopiesToOnlyOneOfTwoRivals) {
  EXPECT_EQ(drain_both_copies_as_rivals(), 1);
}

TEST_F(DrainedPod, SurvivesTheStopOfAllThatRivalsHaveDrainedWhileALeaderDies) {
  for (uint64_t seed = 1; seed <= 12 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Plan plan = calm_plan(seed, 16, 5, 32);
    plan.shape.candidates = 2;
    plan.tuning.min_copies = 1;
    start(plan);
    Rng& rng = harness().rng;
    harness().scheduler.after(rng.across(10us, 20ms), [&] {
      pod().processes[0].crash();
      pod().processes[0].start();
    });
    const std::vector<ServerId> drained = drain_as_rivals(rng.sample(ids(1, 14), 8));
    EXPECT_THAT(drained, Not(IsEmpty()));
    for (const ServerId id : drained) stop(id);
    run_for(3s);
    const pod::PodStatus after = status();
    EXPECT_TRUE(after.map.value().has_quorum);
    for (const pod::GroupStatus& group : after.groups) {
      EXPECT_GE(simulation_->auditor.settled(group.id) + 1, harness().epoch());
      EXPECT_EQ(group.shards_without_primary, 0);
    }
    ASSERT_FALSE(harness().failure()) << harness().failure()->detail;
  }
}

TEST_F(DrainedPod, KeepsAMemorysPlacesThroughALongReboot) {
  const ServerId id = start_with_quick_replacement();
  const auto before = members_of_all_logs();
  ASSERT_EQ(decide(15, checked_drain({id})).verdict, kDecided);
  stop(id);
  run_for(5s);
  ASSERT_EQ(decide(15, pod::Drain{.servers = {id}, .drained = false, .keep = 1h}).verdict,
            kDecided);
  run_for(3s);
  boot(id);
  run_for(2s);
  ASSERT_EQ(decide(15, pod::Drain{{id}, false}).verdict, kDecided);
  run_for(2s);
  EXPECT_EQ(members_of_all_logs(), before);

  stop(id);
  run_for(8s);
  EXPECT_THAT(members_of_all_logs(), Not(Contains(Contains(id)))) << "the undrain has ended that";
}

TEST_F(DrainedPod, GivesAMemoryTheUsualTimeToReturnAfterItsUndrain) {
  const ServerId id = start_with_quick_replacement();
  const auto before = members_of_all_logs();
  ASSERT_EQ(decide(15, checked_drain({id})).verdict, kDecided);
  stop(id);
  run_for(3s);
  ASSERT_EQ(decide(15, pod::Drain{{id}, false}).verdict, kDecided);
  run_for(200ms);
  boot(id);
  run_for(3s);
  EXPECT_EQ(members_of_all_logs(), before);
}

TEST_F(DrainedPod, ReplacesAMemoryThatOverstaysItsDrain) {
  const ServerId id = start_with_quick_replacement();
  const auto before = members_of_all_logs();
  ASSERT_EQ(decide(15, pod::Drain{.servers = {id}, .keep = 5s}).verdict, kDecided);
  stop(id);
  run_for(4s);
  EXPECT_EQ(members_of_all_logs(), before);
  run_for(8s);
  EXPECT_THAT(members_of_all_logs(), Not(Contains(Contains(id))));
}

TEST_F(DrainedPod, CountsASetAsShortUntilItsServerIsBackOrAnotherHasItsPlace) {
  const auto short_sets = [&] { return status().groups.at(0).short_sets; };
  ASSERT_EQ(decide(0, pod::Reshard{0, {{kShard, {x_, y_}}}}).verdict, kDecided);
  EXPECT_EQ(short_sets().all.count, 0);
  pod().process(y_).crash();
  run_for(200ms);
  EXPECT_EQ(short_sets().with_one_copy, 1) << "though nobody has dropped it";
  ASSERT_EQ(set({x_}), SetVerdict::kDecided);
  pod().process(y_).start();
  run_for(200ms);
  EXPECT_EQ(short_sets().absentees.at(0).server, y_);
  ASSERT_EQ(set_as_primary({x_, y_, z_}), SetVerdict::kDecided);
  ASSERT_EQ(set({x_, z_}), SetVerdict::kDecided);
  EXPECT_EQ(short_sets().all.count, 0);
  EXPECT_THAT(short_sets().absentees, IsEmpty());
}

}  // namespace
}  // namespace tenure::sim
