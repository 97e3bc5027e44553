// Zones that die, and groups that find better places by themselves.

#include "lab/sim/sweep.h"
#include "sim/pod_map_scripts.h"

namespace tenure::sim {
namespace {

TEST(ZoneSeeds, AllPass) {
  const SweepOptions options{.first_seed = 1, .last_seed = 100, .kind = Kind::kZones};
  for (const Verdict& verdict : sweep(options).failures) {
    ADD_FAILURE() << options.flags_for(verdict.seed) << ": " << verdict.failure->detail;
  }
}

TEST(ZoneSeeds, OneWhoseShardsAreAtHomeByTheirWeights) {
  EXPECT_FALSE(run(SweepOptions{.kind = Kind::kZones}.plan_for(201)).failure);
}

// Throughout, the simulator fails the run if a log gains a majority in one zone needlessly.
class Placement : public PodMap {
 protected:
  static constexpr Duration kReplaceAfter = 500ms;
  using Places = std::vector<std::set<ServerId>>;  // By group.

  // The last servers are the tie-breakers, one for each cell.
  static Plan plan_with_feeds(uint32_t servers) {
    Plan plan = lasting_plan(1, servers);
    for (ServerId id; id.value < servers; ++id) {
      plan.shape.labels.set(id, {ZoneId(id.value < servers / 8 * 7 ? id.value % 2 : 2)});
    }
    plan.shape = pod::Layout::make_new(plan.shape)->shape();
    plan.tuning.replace_after = kReplaceAfter;
    return plan;
  }
  void start_without_zones(uint32_t servers, uint32_t racks) {
    Plan plan = calm_plan(1, servers, 5, servers);
    for (uint32_t id = 0; id < servers; ++id) plan.shape.racks[id] = RackId(id % racks);
    plan.tuning.replace_after = kReplaceAfter;
    start(plan);
  }

  std::vector<ServerId> zone(uint32_t number) {
    std::vector<ServerId> servers = pod().servers();
    std::erase_if(servers,
                  [&](ServerId id) { return harness().layout.zone_of(id).value != number; });
    return servers;
  }
  void switch_off(const std::vector<ServerId>& servers) {
    for (const ServerId id : servers) {
      pod().process(id).crash();
      pod().memory(id).die(Death::kKilled);
    }
  }
  void switch_on(const std::vector<ServerId>& servers) {
    for (const ServerId id : servers) {
      pod().memory(id).start(Back::kEmpty);
      pod().process(id).start();
    }
  }

  Places places() {
    Places all(harness().layout.groups());
    for (GroupId group; group.value < all.size(); ++group) {
      for (const auto& member :
           simulation_->auditor.log_oracle(group).last_decided().record.after) {
        all[group.value].insert(member.memory);
      }
    }
    return all;
  }
  ptrdiff_t groups_on(ServerId memory) {
    return std::ranges::count_if(places(), [&](const auto& one) { return one.contains(memory); });
  }
  void run_on_time(Duration time) {
    for (const Instant end = harness().now() + time; harness().now() < end; run_for(20ms)) {
      ASSERT_FALSE(harness().failure());
      for (GroupId group; group.value < harness().layout.groups(); ++group) {
        ASSERT_GE(simulation_->auditor.settled(group) + 1, harness().epoch()) << group.value;
      }
    }
  }
};

TEST_F(Placement, EachZoneInTurnDiesForLongAndEpochsAndChangesGoOn) {
  start(plan_with_feeds(16));
  const Places first = places();
  for (const uint32_t lost : {0, 2, 1}) {
    switch_off(zone(lost));
    run_on_time(3s);
    const uint32_t survivor = zone((lost + 1) % 3).front().value;
    EXPECT_EQ(decide(survivor, pod::Reshard{map().shards + 1}).verdict, kDecided);
    switch_on(zone(lost));
    run_on_time(3s);
    EXPECT_EQ(places(), first);
  }
}

TEST_F(Placement, TheDeathOfAFeedFailsOverWithinTheBounds) {
  for (const uint32_t lost : {0, 1}) {
    simulation_.emplace(plan_with_feeds(48));
    simulation_->start_stopwatch();
    switch_off(zone(lost));
    run_on_time(1s);
  }
}

TEST_F(Placement, ADeadMemoryIsReplacedFromItsOwnZone) {
  start(plan_with_feeds(8));
  switch_off({ServerId(0), ServerId(1)});
  ASSERT_TRUE(run_until([&] { return groups_on(ServerId(0)) + groups_on(ServerId(1)) == 0; }));
  run_on_time(500ms);
  switch_off({ServerId(2), ServerId(4), ServerId(6)});
  run_on_time(1s);
}

TEST_F(Placement, ACellsGroupsLeaveWithItsTieBreaker) {
  start(plan_with_feeds(16));
  ASSERT_EQ(decide(0, pod::Remove{{ServerId(15)}}).verdict, kDecided);
  finish_on_time();
  switch_off(zone(0));
  run_on_time(1s);
}

TEST_F(Placement, AfterSlowRebootsOfAllEveryMemoryHasItsGroupsBack) {
  start_without_zones(8, 8);
  const Places first = places();
  for (const ServerId id : pod().servers()) {
    switch_off({id});
    ASSERT_TRUE(run_until([&] { return groups_on(id) == 0; }));
    switch_on({id});
    run_on_time(200ms);
  }
  EXPECT_TRUE(run_until([&] { return places() == first; }));
}

TEST_F(Placement, AMemoryThatKeepsDyingWaitsEverLongerForItsGroups) {
  start_without_zones(8, 8);
  const ServerId flaky(5);
  for (const int waits : {1, 4, 16}) {
    pod().memory(flaky).die(Death::kKilled);
    ASSERT_TRUE(run_until([&] { return groups_on(flaky) == 0; }));
    run_for(100ms);
    pod().memory(flaky).start(Back::kEmpty);
    const Instant back = harness().now();
    ASSERT_TRUE(run_until([&] { return groups_on(flaky) > 0; }));
    EXPECT_GE(harness().now() - back, kReplaceAfter * waits);
    ASSERT_TRUE(run_until([&] { return groups_on(flaky) == 5; }));
  }
}

TEST_F(Placement, NoGroupMovesByChoiceWhileAServerOfItsCellIsDrained) {
  start_without_zones(8, 8);
  const ServerId absent(5);
  switch_off({absent});
  ASSERT_TRUE(run_until([&] { return groups_on(absent) == 0; }));
  ASSERT_EQ(decide(0, pod::Drain{{ServerId(6)}}).verdict, kDecided);
  run_for(100ms);
  switch_on({absent});
  run_on_time(4 * kReplaceAfter);
  EXPECT_EQ(groups_on(absent), 0);
  ASSERT_EQ(decide(0, pod::Drain{{ServerId(6)}, false}).verdict, kDecided);
  EXPECT_TRUE(run_until([&] { return groups_on(absent) == 5; }));
}

// The cells are those of a stored pod: the first has both servers of the small rack.
TEST_F(Placement, GroupsThatOneRackCouldStopMoveOneAtATimeAndThenStay) {
  Plan plan = calm_plan(1, 16, 5, 16);
  for (uint32_t id = 0; id < 16; ++id) plan.shape.racks[id] = RackId(id / 7);
  plan.shape.groups_per_cell = 3;
  start(plan);
  const auto is_moving = [](pod::PodMap::Group group) { return group.home != group.goal; };
  ASSERT_TRUE(run_until([&] {
    EXPECT_LE(std::ranges::count_if(map().groups, is_moving), 1);
    return harness().layout.groups_in(CellId(1)).empty();
  }));
  run_on_time(3s);
  const Places settled = places();
  const uint64_t version = map().version;
  run_on_time(3s);
  EXPECT_EQ(places(), settled);
  EXPECT_EQ(map().version, version);
  switch_off(ids(0, 6));
  run_on_time(1s);
}

using DISABLED_MovesWithASlowBeat = Placement;

// The limit is the one that the simulator gives any pod to come to rest.
TEST_F(DISABLED_MovesWithASlowBeat, EndWithinSixtyTimeouts) {
  Plan plan = calm_plan(1, 16, 5, 16);
  for (uint32_t id = 0; id < 16; ++id) plan.shape.racks[id] = RackId(id / 7);
  plan.shape.groups_per_cell = 8;
  plan.tuning = pod::tuning_for(16, plan.shape.epoch, 50ms, 80ms);
  start(plan);
  const auto is_moving = [](pod::PodMap::Group group) { return group.home != group.goal; };
  ASSERT_TRUE(run_until([&] { return std::ranges::any_of(map().groups, is_moving); }));
  const auto groups_left = [&] { return harness().layout.groups_in(CellId(1)).size(); };
  run_for(plan.tuning.timeout * 60 + plan.shape.epoch * 10);
  EXPECT_EQ(groups_left(), 0);
  EXPECT_TRUE(run_until([&] { return groups_left() == 0; }));
}

TEST_F(Placement, APodWithoutZonesIsGivenSomeWhileItRuns) {
  start_without_zones(8, 8);
  pod::Relabel relabel;
  for (const ServerId id : ids(4, 7))
    relabel.entries.push_back({id, ZoneId(id.value == 7 ? 2 : 1)});
  ASSERT_EQ(decide(0, relabel).verdict, kDecided);
  run_on_time(5s);
  switch_off(zone(0));
  run_on_time(1s);
  EXPECT_EQ(decide(7, pod::Reshard{map().shards + 1}).verdict, kDecided);
}

class Weights : public PodMap {
 protected:
  // Server i has the weight i + 1.
  void start_weighted(uint32_t candidates) {
    Plan plan = calm_plan(1, 5, 3, 3000);
    for (const ServerId id : ids(0, 4)) plan.shape.labels.set(id, {.weight = id.value + 1});
    plan.shape.candidates = candidates;
    plan.load = {};
    plan.tuning.failback_after = 500ms;
    start(plan);
  }
  bool holds(const std::vector<int>& wanted, int within = 8) {
    std::vector<int> excess(wanted.size());
    for (GroupId group; group.value < harness().layout.groups(); ++group) {
      for (const auto value : simulation_->auditor.values_in_force(group))
        ++excess.at(value.primary);
    }
    std::ranges::transform(excess, wanted, excess.begin(), std::minus());
    return std::ranges::all_of(excess, [&](int off) { return std::abs(off) <= within; });
  }
};

TEST_F(Weights, AreHeededAtFirstInAFailoverInADrainAndOnTheWayHome) {
  start_weighted(0);
  EXPECT_TRUE(holds({200, 400, 600, 800, 1000}));
  pod().processes[4].crash();
  run_for(150ms);
  EXPECT_TRUE(holds({300, 600, 900, 1200, 0}));
  ASSERT_EQ(decide(0, pod::Drain{{ServerId(3)}}).verdict, kDecided);
  run_for(600ms);
  EXPECT_TRUE(holds({500, 1000, 1500, 0, 0}));
  pod().processes[4].start();
  ASSERT_EQ(decide(0, pod::Drain{{ServerId(3)}, false}).verdict, kDecided);
  run_for(12s);
  EXPECT_TRUE(holds({200, 400, 600, 800, 1000}));

  const auto at_rest = simulation_->auditor.values_in_force(GroupId(0));
  run_for(4s);
  EXPECT_EQ(simulation_->auditor.values_in_force(GroupId(0)), at_rest);
}

TEST_F(Weights, CanBeChanged) {
  start_weighted(0);
  EXPECT_EQ(decide(0, pod::Relabel{{{.server = ServerId(0), .weight = 0}}}).verdict, kRefused);
  ASSERT_EQ(decide(0, pod::Relabel{{{.server = ServerId(0), .weight = 6}}}).verdict, kDecided);
  run_for(8s);
  EXPECT_TRUE(holds({900, 300, 450, 600, 750}));
}

TEST_F(Weights, AreHeededByTheDrawOfCandidates) {
  start_weighted(3);
  EXPECT_TRUE(holds({200, 400, 600, 800, 1000}, /*within=*/80));
}

}  // namespace
}  // namespace tenure::sim
