// Memories that hang are named and replaced, though no change of leader asks them for a grant.

#include <gmock/gmock.h>

#include "sim/scripts.h"

namespace tenure::sim {
namespace {

using testing::Contains;
using testing::Not;
using testing::SizeIs;

enum class Hung { kHost, kDisk };

class HungMemories : public testing::TestWithParam<Hung> {
 protected:
  static constexpr Duration kWait = 10s;

  HungMemories() { run_for(3s); }

  static Plan plan() {
    Plan plan = calm_plan(1, /*servers=*/16, /*replicas=*/5, /*shards=*/16);
    plan.sync_writes = true;
    plan.tuning.replace_after = kWait;
    return plan;
  }

  void hang(ServerId id) {
    Memory& memory = simulation.pod.memory(id);
    GetParam() == Hung::kHost ? memory.set_hung(true) : memory.slow_disk(1h);
  }
  void run_for(Duration time) { simulation.harness.scheduler.run_for(time); }
  pod::PodStatus status() { return status_of(simulation, 1s); }

  void TearDown() override {
    if (const auto& failure = simulation.harness.failure()) FAIL() << failure->detail;
  }

  Simulation simulation{plan()};
};
INSTANTIATE_TEST_SUITE_P(Each, HungMemories, testing::Values(Hung::kHost, Hung::kDisk));

TEST_P(HungMemories, CountAsNoVote) {
  const ServerId hung = status().map.value().memories.front();
  hang(hung);
  run_for(kWait - 3s);
  const pod::PodStatus seen = status();
  EXPECT_THAT(seen.map.value().voting, Not(Contains(hung)));
  for (const pod::GroupStatus& group : seen.groups) EXPECT_THAT(group.voting, Not(Contains(hung)));
  for (const pod::ServerStatus& server : seen.servers) {
    EXPECT_EQ(server.memory_hangs, server.id == hung);
  }
}

TEST_P(HungMemories, DoNotPileUpInAGroup) {
  for (int round = 0; round < 3; ++round) {
    const ServerId hung = status().groups.at(0).memories.at(round);
    hang(hung);
    run_for(kWait * 3);
    ASSERT_THAT(status().groups.at(0).whole, testing::AllOf(SizeIs(5), Not(Contains(hung))));
  }
}

TEST_P(HungMemories, DoNotPileUpInThePodMap) {
  for (int round = 0; round < 3; ++round) {
    const ServerId hung = status().map.value().memories.at(round);
    hang(hung);
    run_for(kWait * 3);
    ASSERT_THAT(status().map.value().voting, testing::AllOf(SizeIs(5), Not(Contains(hung))));
  }
}

TEST_P(HungMemories, AreNotChosenAsSpares) {
  const std::vector<ServerId> members = status().groups.at(0).memories;
  const pod::Layout& layout = simulation.harness.layout;
  std::vector<ServerId> spares;
  for (const ServerId id : layout.servers_in(layout.cell_of(members.front()))) {
    if (!std::ranges::count(members, id)) spares.push_back(id);
  }
  ASSERT_THAT(spares, SizeIs(3));
  hang(spares[0]);
  hang(spares[1]);
  simulation.pod.memory(members.front()).die(Death::kKilled);
  run_for(kWait * 3);
  EXPECT_THAT(status().groups.at(0).whole, testing::AllOf(SizeIs(5), Contains(spares[2])));
}

using HungDisk = HungMemories;
INSTANTIATE_TEST_SUITE_P(Each, HungDisk, testing::Values(Hung::kDisk));

TEST_P(HungDisk, HoldsUpNoRecovery) {
  constexpr GroupId kGroup(0);
  const std::vector<ServerId> members = status().groups.at(0).memories;
  hang(members[4]);
  for (const ServerId id : std::span(members).first(3)) {
    simulation.pod.memory(id).die(Death::kPowerCut);
    simulation.pod.memory(id).start(Back::kEmpty);
  }
  run_for(kWait);
  ASSERT_TRUE(status().groups.at(0).needs_recovery);
  simulation.pod.recover(kGroup);
  run_for(kWait * 2);
  EXPECT_GE(simulation.auditor.settled(kGroup) + 2, simulation.harness.epoch());
}

}  // namespace
}  // namespace tenure::sim
