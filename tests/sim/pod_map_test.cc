// The pod map and the changes that it serves, under the same checks as any other run.

#include <gmock/gmock.h>

#include <numeric>

#include "lab/sim/sweep.h"
#include "sim/pod_map_scripts.h"

namespace tenure::sim {
namespace {

using testing::HasSubstr;

TEST_F(PodMap, CostsOneLookASecondAtEachOfItsMemoriesWhileNothingChanges) {
  start(calm_plan(1, 48, 5, 480));
  observe();
  run_for(3s);
  EXPECT_EQ(grants_.size(), 0);
  EXPECT_LE(reads_, 3 * map().map_replicas.size() * 3);  // Of its two buffers and its host's state.
}

TEST_F(PodMap, IsReachedThroughOwnersWhileTheyLive) {
  start(calm_plan(1, 48, 5, 480));
  observe();
  EXPECT_EQ(decide(47, pod::Drain{ids(3, 3)}).verdict, kDecided);
  ASSERT_EQ(grants_.size(), 5);
  for (const Grant& grant : grants_) EXPECT_EQ(grant.relay, grant.memory);
  EXPECT_TRUE(attached_to_.empty());
}

TEST_F(PodMap, DecidesWith36Of48DeadAndAttachesOnlyWhereNoNeighbourLives) {
  int without_attaching = 0;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    start(calm_plan(seed, 48, 5, 48));
    for (const ServerId id : harness().rng.sample(pod().servers(), 36)) pod().process(id).crash();
    attached_to_.clear();
    observe();
    EXPECT_EQ(decide(pod().any_process().id().value, pod::Drain{ids(3, 3)}).verdict, kDecided);
    finish_on_time();
    for (const CellId cell : attached_to_) {
      for (const ServerId id : harness().layout.servers_in(cell))
        EXPECT_FALSE(pod().process(id).running());
    }
    without_attaching += attached_to_.empty();
    TearDown();
  }
  EXPECT_GT(without_attaching, 0);
}

TEST_F(PodMap, DecidesWithOneProcessAlive) {
  start(calm_plan(1, 48, 5, 48));
  for (Process& process : pod().processes) process.crash();
  pod().processes[29].start();
  EXPECT_EQ(decide(29, pod::Drain{ids(3, 3)}).verdict, kDecided);
}

TEST_F(PodMap, StaysRightWhenProposersShareRelaysThatDieRepeatAndReorder) {
  int shared = 0;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Plan plan = calm_plan(seed, 24, 5, 24);
    plan.conditions = {.repeats = 0.2, .stragglers = 0.05, .overtaking = true};
    start(plan);
    grants_.clear();
    observe();
    pod().wire.set_stormy(true);
    const auto first = ask(22, pod::Drain{ids(1, 1)});
    const auto second = ask(23, pod::Drain{ids(2, 2)});
    ASSERT_TRUE(run_until([&] { return !grants_.empty(); }));
    if (grants_.front().relay.value < 22) pod().process(grants_.front().relay).crash();
    run_for(1s);
    pod().wire.set_stormy(false);

    ASSERT_TRUE(run_until([&] { return *first && *second; }));
    run_for(200ms);
    EXPECT_EQ(map().standing_of(ServerId(1)), pod::Standing::kDrained);
    EXPECT_EQ(map().standing_of(ServerId(2)), pod::Standing::kDrained);
    EXPECT_EQ(map().version, 2);
    shared += std::ranges::any_of(grants_, [&](const Grant& a) {
      return std::ranges::any_of(grants_, [&](const Grant& b) {
        return a.relay == b.relay && a.memory == b.memory && a.proposer != b.proposer;
      });
    });
    TearDown();
  }
  EXPECT_GT(shared, 10);
}

TEST_F(PodMap, GrowingFrom48To56AndBackMovesSixGroupsEachWay) {
  start(calm_plan(1, 48, 5, 480));
  simulation_->clients.start_load();
  const pod::PodMap formatted = map();
  ASSERT_EQ(decide(5, newcomers(8)).verdict, kDecided);
  finish_on_time();
  EXPECT_EQ(moved_since(formatted), 6);
  EXPECT_EQ(harness().layout.groups_in(CellId(6)).size(), 6);

  const pod::PodMap grown = map();
  ASSERT_EQ(decide(5, pod::Remove{ids(48, 55)}).verdict, kDecided);
  finish_on_time();
  EXPECT_EQ(moved_since(grown), 6);
  EXPECT_EQ(pod().servers().size(), 48);
  simulation_->examine();
}

// Until then a takeover may need the old members, which the new cell cannot reach.
TEST_F(PodMap, AGroupLeavesItsCellOnlyOnceARecordFollowsItsLastChangeOfMembers) {
  Plan plan = calm_plan(1, 16, 3, 16);
  plan.shape.epoch = 10ms;
  start(plan);
  std::vector<ServerId> stopped;
  pod().hooks.event = [&, checks = pod().hooks.event](ServerId process, Event event,
                                                      GroupId group) {
    checks(process, event, group);
    if (event != Event::kMembersChanged || group != GroupId(15) || !stopped.empty()) return;
    const auto members = simulation_->auditor.log_oracle(group).last_decided().record.after;
    if (std::ranges::any_of(members, [](auto member) { return member.memory.value >= 8; })) return;
    for (const consensus::Member& member : members) stopped.push_back(member.memory);
    for (const ServerId id : stopped) pod().memory(id).die(Death::kShutDown);
  };
  ASSERT_EQ(decide(0, pod::Remove{ids(8, 15)}).verdict, kDecided);
  ASSERT_TRUE(run_until([&] { return !stopped.empty(); }));
  run_for(1s);
  EXPECT_EQ(map().groups[15].home, CellId(1));
  for (const ServerId id : stopped) pod().memory(id).start(Back::kIntact);
  simulation_->examine();
  EXPECT_EQ(pod().servers().size(), 8);
}

// Were the others then lost, its last record would name members that nobody can ask any more.
TEST_F(PodMap, AGroupDoesNotLeaveItsCellWhileAMemberLagsBehindTheMove) {
  Plan plan = calm_plan(1, 16, 3, 16);
  plan.shape.epoch = 10ms;
  start(plan);
  const GroupId group(15);
  const auto arrived = [&] {
    std::vector<ServerId> members;
    for (const auto& member : simulation_->auditor.log_oracle(group).last_decided().record.after) {
      if (member.memory.value < 8) members.push_back(member.memory);
    }
    return members;
  };
  ASSERT_EQ(decide(0, pod::Remove{ids(8, 15)}).verdict, kDecided);
  ASSERT_TRUE(run_until([&] { return arrived().size() == 2; }));
  Memory& laggard = pod().memory(arrived().front());
  laggard.set_disk(memory::Access::kBusy);
  ASSERT_TRUE(run_until([&] { return arrived().size() == 3; }));
  run_for(120ms);
  EXPECT_EQ(map().groups[group.value].home, CellId(1));
  laggard.set_disk(memory::Access::kDone);
  simulation_->examine();
  EXPECT_EQ(pod().servers().size(), 8);
}

TEST_F(PodMap, ARollingRestartOfAll48LeavesNoShardWithoutALivePrimary) {
  Plan plan = calm_plan(1, 48, 5, 480);
  plan.shape.candidates = 3;
  plan.shape.epoch = 50ms;
  start(plan);
  std::vector<uint32_t> shards(480);
  std::iota(shards.begin(), shards.end(), 0);
  for (const ServerId victim : pod().servers()) {
    const uint32_t other = (victim.value + 1) % 48;
    ASSERT_EQ(decide(other, pod::Drain{{victim}}).verdict, kDecided);
    run_for(2 * plan.shape.epoch);
    EXPECT_TRUE(pod().process(victim).node().led_groups().empty());

    const Epoch first = harness().epoch();
    pod().process(victim).crash();
    run_for(2 * plan.shape.epoch);
    int epochs_read = 0;
    for (Epoch epoch = first; epoch < first + 2; ++epoch) {
      simulation_->clients.read(
          pod().processes[other], epoch, shards, [&](const pod::Answers& answers) {
            ++epochs_read;
            EXPECT_THAT(answers.primaries,
                        testing::Each(testing::AllOf(testing::Ge(0), testing::Ne(victim.value))));
          });
    }
    ASSERT_TRUE(run_until([&] { return epochs_read == 2; }));
    pod().process(victim).start();
    ASSERT_EQ(decide(other, pod::Drain{{victim}, false}).verdict, kDecided);
    finish_on_time();
  }
}

TEST_F(PodMap, AChangeFinishesWhoeverDiesHalfWay) {
  for (int death_ms = 0; death_ms < 600; death_ms += 40) {
    start(calm_plan(death_ms, 16, 5, 32));
    const auto cell = harness().layout.servers_in(CellId(1));
    ask(0, pod::Remove{{cell.begin(), cell.end()}});
    ASSERT_TRUE(run_until([&] { return map().version > 0; }));
    run_for(death_ms * 1ms);
    // It ran the change, and is the reconciler and a leader too.
    pod().processes[0].crash();
    finish_on_time();
    EXPECT_EQ(pod().servers().size(), 8);
    simulation_->examine();
    TearDown();
  }
}

TEST_F(PodMap, TheLastProcessSettlesOnAndIsRemovedOnlyOnceAnotherRuns) {
  start(calm_plan(1, 8, 5, 16));
  const ServerId leaver(7);
  ASSERT_EQ(decide(leaver.value, pod::Remove{{leaver}}).verdict, kDecided);
  for (const ServerId id : ids(0, 6)) pod().process(id).crash();
  run_for(5s);
  EXPECT_EQ(map().standing_of(leaver), pod::Standing::kLeaving);
  for (GroupId group; group.value < harness().layout.groups(); ++group) {
    EXPECT_GE(simulation_->auditor.settled(group) + 1, harness().epoch());
  }

  pod().processes[3].start();
  EXPECT_TRUE(run_until([&] { return harness().layout.is_removed(leaver); }));
  simulation_->examine();
}

// The groups of cell 1 are bound for all the others. The cut comes at each step of their way.
TEST_F(PodMap, GroupsSettleAndMoveOnWhileMessagesBetweenTheirCellsAreCut) {
  for (const auto& cut_cells : std::vector<std::vector<uint32_t>>{{0}, {1}, {2}, {1, 3}}) {
    for (uint32_t arrived = 0; arrived <= 10; ++arrived) {
      SCOPED_TRACE(fmt::format("cells {}, after {}", fmt::join(cut_cells, " "), arrived));
      start(calm_plan(arrived, 32, 5, 64));
      const auto leaving = harness().layout.servers_in(CellId(1));
      const GroupId group = harness().layout.groups_in(CellId(1)).front();
      uint32_t changes = 0;
      pod().hooks.event = [&, checks = pod().hooks.event](ServerId process, Event event,
                                                          GroupId of) {
        changes += event == Event::kMembersChanged && of == group;
        checks(process, event, of);
      };
      ask(0, pod::Remove{{leaving.begin(), leaving.end()}});
      ASSERT_TRUE(run_until([&] { return map().version > 0 && changes >= arrived / 2; }));

      Cut cut{.picked = std::vector(32, false), .memory = false, .one_way = arrived % 2 == 1};
      for (const uint32_t cell : cut_cells) {
        for (const ServerId id : harness().layout.servers_in(CellId(cell)))
          cut.picked[id.value] = true;
      }
      pod().wire.cut(cut);
      finish_on_time();
      EXPECT_EQ(pod().servers().size(), 24);
      TearDown();
    }
  }
}

TEST_F(PodMap, AProcessThatStartsAloneFindsGroupsThatHaveMoved) {
  start(calm_plan(1, 8, 5, 16));
  ASSERT_EQ(decide(0, newcomers(8)).verdict, kDecided);
  finish_on_time();
  run_for(100ms);
  for (Process& process : pod().processes) process.crash();
  for (const ServerId map_replica : map().map_replicas) {
    if (map_replica.value < 3) pod().memory(map_replica).die(Death::kKilled);
  }
  pod().processes[7].start();
  ASSERT_TRUE(run_until([&] {
    const pod::Layout& known = pod().processes[7].node().layout();
    return known.cells() > 1 && known.groups_in(CellId(1)).size() == 4;
  }));
  const Epoch epoch = harness().epoch() + 1;
  for (const GroupId group : harness().layout.groups_in(CellId(1))) {
    EXPECT_TRUE(run_until([&] { return simulation_->auditor.settled(group) >= epoch; }));
  }
}

TEST_F(PodMap, RefusesWhatWouldCostAGroupItsMajority) {
  start(calm_plan(1, 6, 5, 6));
  EXPECT_THAT(decide(0, pod::Remove{ids(4, 5)}).reason, HasSubstr("would lose its majority"));
  for (const ServerId id : ids(1, 2)) pod().memory(id).die(Death::kKilled);
  run_for(500ms);
  EXPECT_THAT(decide(0, pod::Remove{ids(5, 5)}).reason, HasSubstr("3 working memories"));
  const pod::Changed replaced = decide(0, pod::Replace{ServerId(3)});
  EXPECT_EQ(replaced.verdict, kRefused);
  EXPECT_THAT(replaced.reason, HasSubstr("would have 2 whole memories"));
  EXPECT_EQ(map().version, 0);
  EXPECT_EQ(decide(0, pod::Replace{ServerId(1)}).verdict, kDecided);
}

TEST_F(PodMap, KeepsItsMajorityWhileItsMemoriesAreWipedOneAfterAnother) {
  start(calm_plan(1, 16, 5, 16));
  for (const ServerId map_replica : std::vector(map().map_replicas)) {
    pod().replace(map_replica);
    run_for(1s);
  }
  EXPECT_EQ(decide(0, pod::Drain{ids(3, 3)}).verdict, kDecided);
  EXPECT_FALSE(harness().tally().contains("pod map restarted"));
}

TEST(Changes, HoldUnderRandomFaults) {
  const Summary summary = sweep({.first_seed = 1, .last_seed = 500, .changes = true});
  for (const Verdict& verdict : summary.failures) {
    ADD_FAILURE() << "seed " << verdict.seed << ": " << verdict.failure->detail;
  }
  for (const char* event :
       {"add: decided", "remove: decided", "remove: refused", "drain: decided", "replace: decided",
        "reshard: decided", "whoever ran a change died", "pod map restarted"}) {
    EXPECT_TRUE(summary.tally.contains(event)) << event;
  }
}

}  // namespace
}  // namespace tenure::sim
