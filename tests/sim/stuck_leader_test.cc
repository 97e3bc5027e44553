// A leader that cannot commit must give way to a cell-mate that can.

#include <gtest/gtest.h>

#include "pod/liveness/beat.h"
#include "sim/scripts.h"

namespace tenure::sim {
namespace {

// The leader loses its links to two of the five memories. Of the other three, one has a bad disk.
// Processes 1 and 2 reach all four sound memories throughout.
void expect_another_to_take_over(absl::FunctionRef<void(Memory&)> spoil) {
  Plan plan = calm_plan(1, 5, 5, 5);
  plan.sync_writes = true;
  Simulation simulation(plan);
  Harness& harness = simulation.harness;
  harness.scheduler.run_for(1s);
  spoil(simulation.pod.memories[2]);
  harness.scheduler.run_for(1s);
  ASSERT_GE(simulation.auditor.settled(GroupId(0)).value + 1, harness.epoch().value);

  simulation.pod.wire.cut({.picked = {true, false, false, false, false},
                           .messages = false,
                           .only_from = {ServerId(3), ServerId(4)}});
  harness.scheduler.run_for(5min);
  EXPECT_GE(simulation.auditor.settled(GroupId(0)).value + 2, harness.epoch().value);
}

TEST(LeaderThatCannotCommit, GivesWayIfItsMajorityHasAFullDisk) {
  expect_another_to_take_over([](Memory& memory) { memory.set_disk(memory::Access::kFailed); });
}

TEST(LeaderThatCannotCommit, GivesWayIfItsMajorityHasAHungDisk) {
  expect_another_to_take_over([](Memory& memory) { memory.slow_disk(1h); });
}

// Eight servers, one bad disk, and processes that lose their links to some of the members.
class CutBesideBadDisk : public testing::TestWithParam<bool> {
 protected:
  CutBesideBadDisk() {
    pod.hooks.event = [this, next = pod.hooks.event](ServerId process, Event event, GroupId group) {
      ballots += event == Event::kBallot && group.value < harness.layout.groups();
      next(process, event, group);
    };
    harness.scheduler.run_for(1s);
    Memory& bad = pod.memory(members[0]);
    GetParam() ? bad.slow_disk(1h) : bad.set_disk(memory::Access::kFailed);
    harness.scheduler.run_for(1s);
  }

  static Plan plan() {
    Plan plan = calm_plan(1, 8, 5, 8);
    plan.sync_writes = true;
    plan.tuning.replace_after = 1h;
    return plan;
  }

  void cut(uint32_t process, std::vector<ServerId> from) {
    std::vector<bool> picked(8);
    picked[process] = true;
    pod.wire.cut({.picked = picked, .messages = false, .only_from = std::move(from)});
  }
  void expect_rest() {
    harness.scheduler.run_for(20s);
    ballots = 0;
    harness.scheduler.run_for(20s);
    EXPECT_EQ(ballots, 0);
  }
  bool is_on_time() { return simulation.auditor.settled(GroupId(0)) + 2 >= harness.epoch(); }

  Simulation simulation{plan()};
  Harness& harness = simulation.harness;
  Pod& pod = simulation.pod;
  const std::vector<ServerId> members = harness.layout.first_memories(GroupId(0));
  int ballots = 0;
};
INSTANTIATE_TEST_SUITE_P(Hangs, CutBesideBadDisk, testing::Bool());

TEST_P(CutBesideBadDisk, TheGroupPassesOverThoseThatCouldDoNoBetter) {
  cut(0, {members[3], members[4]});
  cut(1, {members[3], members[4]});
  cut(2, {members[0], members[3], members[4]});
  expect_rest();
  EXPECT_TRUE(is_on_time());
}

TEST_P(CutBesideBadDisk, ASlowFollowerStillTakesOver) {
  for (const ServerId member : std::span(members).subspan(1)) pod.wire.slow(member, 28ms);
  harness.scheduler.run_for(10s);
  const ServerId leader = status_of(simulation, 1s).groups.at(0).leader.value();
  cut(leader.value, {members[leader == members[3] ? 2 : 3], members[leader == members[4] ? 2 : 4]});
  expect_rest();
  EXPECT_TRUE(is_on_time());
}

TEST_P(CutBesideBadDisk, LeadersComeToRestIfNobodyCanCommit) {
  pod.memory(members[3]).die(Death::kKilled);
  pod.memory(members[4]).die(Death::kKilled);
  harness.scheduler.run_for(20s);
  const pod::PodStatus before = status_of(simulation, 1s);
  harness.scheduler.run_for(20s);
  EXPECT_EQ(status_of(simulation, 1s).groups.at(0).leader, before.groups.at(0).leader);
  EXPECT_EQ(status_of(simulation, 1s).groups.at(0).ballot, before.groups.at(0).ballot);

  pod.memory(members[3]).start(Back::kIntact);
  expect_rest();
  EXPECT_TRUE(is_on_time());
}

}  // namespace
}  // namespace tenure::sim
