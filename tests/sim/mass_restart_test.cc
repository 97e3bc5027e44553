// Many processes that restart together must not cost the others their shards.

#include <gmock/gmock.h>

#include "pod/core/messages.h"
#include "sim/scripts.h"

namespace tenure::sim {
namespace {

Plan plan_on_machines(uint32_t servers) {
  Plan plan = calm_plan(1, servers, 5, servers * 4);
  plan.tuning = pod::tuning_for(servers, plan.shape.epoch);
  return plan;
}

class MassRestart : public testing::Test {
 protected:
  MassRestart() { run_for(1s); }

  void run_for(Duration length) { simulation.harness.scheduler.run_for(length); }
  // Of those that lead nothing.
  void restart(size_t count) {
    std::vector<ServerId> victims = pod.servers();
    std::erase_if(victims, [](ServerId id) { return id.value % 8 < 3; });
    victims.resize(count);
    for (const ServerId id : victims) pod.process(id).crash();
    run_for(1s);
    for (const ServerId id : victims) pod.process(id).start();
    run_for(timeout);
  }
  size_t shards_of(ServerId server) {
    size_t count = 0;
    for (GroupId group; group.value < simulation.harness.layout.groups(); ++group) {
      count += std::ranges::count(simulation.auditor.values_in_force(group),
                                  static_cast<int32_t>(server.value), &ownership::Value::primary);
    }
    return count;
  }
  void expect_failover_within(Duration limit) {
    ASSERT_GT(shards_of(kLeader), 0);
    pod.process(kLeader).crash();
    run_for(limit);
    EXPECT_EQ(shards_of(kLeader), 0);
  }

  static constexpr ServerId kLeader{0};
  Simulation simulation{plan_on_machines(128)};
  Pod& pod = simulation.pod;
  const Duration timeout = simulation.harness.plan.tuning.timeout;
};

TEST_F(MassRestart, ALeaderThatItKeepsBusyLosesNoShard) {
  restart(64);
  const size_t before = shards_of(kLeader);
  ASSERT_GT(before, 0);
  pod.process(kLeader).pause();
  run_for(timeout * 2);
  pod.process(kLeader).resume();
  run_for(1s);
  EXPECT_EQ(shards_of(kLeader), before);
}

TEST_F(MassRestart, PutsAFailoverOffForAFewTimeoutsAtMost) {
  restart(80);
  expect_failover_within(timeout * 4 + kTimeToFailOver);
}

TEST_F(MassRestart, IsSoonForgotten) {
  restart(80);
  run_for(timeout * 14);
  expect_failover_within(timeout + kTimeToFailOver);
}

TEST_F(MassRestart, OfAFewPutsNothingOff) {
  restart(16);
  expect_failover_within(timeout + kTimeToFailOver);
}

TEST_F(MassRestart, OfOneAgainAndAgainPutsNothingOff) {
  for (int turn = 0; turn < 100; ++turn) {
    pod.process(ServerId(7)).exit();
    pod.process(ServerId(7)).start();
    run_for(timeout / 8);
  }
  expect_failover_within(timeout + kTimeToFailOver);
}

TEST_F(MassRestart, TheExitOfOneThatIsDeadAlreadyMakesNobodyAskAHost) {
  Process& victim = pod.process(ServerId(7));
  victim.pause();
  run_for(1s);
  size_t requests = 0;
  auto& posting = pod.hooks.posting;
  posting = [&, checks = posting](ServerId process, ServerId memory, const memory::Request& asked) {
    const bool attaches = std::holds_alternative<memory::Attach>(asked.ops.front().verb);
    requests += attaches && process == kLeader;
    checks(process, memory, asked);
  };
  victim.exit();
  run_for(20ms);
  // It asks each of them now and then in any case.
  EXPECT_LE(requests, pod::kCellSize);
}

// At the pace of `thousand`. The first of a cell to return finds its mates gone, and doubts
// everyone.
TEST(Newcomer, TakesItsGroupsBackFromARescuerWithoutHoldingASealUp) {
  Plan plan = calm_plan(1, 64, 5, 64);
  plan.tuning = pod::tuning_for(64, plan.shape.epoch, 52ms, 260ms);
  Simulation simulation(plan);
  Harness& harness = simulation.harness;
  Pod& pod = simulation.pod;
  const auto members = harness.layout.servers_in(CellId(3));
  const GroupId group = harness.layout.groups_in(CellId(3)).front();
  harness.scheduler.run_for(1s);
  for (const ServerId id : members) pod.process(id).pause();
  harness.scheduler.run_for(2s);
  for (const ServerId id : members) {
    pod.process(id).exit();
    pod.process(id).resume();
  }

  harness.run_until(harness.epoch() + 1, 60ms);
  Process& newcomer = pod.process(members.front());
  newcomer.start();
  for (int turn = 0; turn < 20; ++turn) {
    harness.run_until(harness.epoch() + 1, 150ms);
    EXPECT_EQ(simulation.auditor.settled(group), harness.epoch());
  }
  EXPECT_EQ(newcomer.node().led_groups().size(), members.size());
}

// The fabric may lose all but the last of a burst of signals to a process that has just started.
TEST(Newcomer, IsToldOfALargePodOverAConnectionToo) {
  Simulation simulation(plan_on_machines(200));
  Pod& pod = simulation.pod;
  const ServerId newcomer(7);
  simulation.harness.scheduler.run_for(500ms);
  pod.process(newcomer).crash();
  simulation.harness.scheduler.run_for(300ms);

  std::set<ServerId> told_of;
  auto& sending = pod.hooks.sending;
  sending = [&, checks = sending](Traffic traffic, ServerId from, ServerId to, ByteView message) {
    checks(traffic, from, to, message);
    if (traffic != Traffic::kMessage || to != newcomer) return;
    const auto item = decode<pod::Item>(message);
    if (const auto* round = item ? std::get_if<pod::Round>(&*item) : nullptr) {
      for (const pod::CellRow& row : round->rows) {
        for (const auto& detail : row.details) told_of.insert(detail.server);
      }
    }
  };
  pod.process(newcomer).start();
  simulation.harness.scheduler.run_for(50ms);
  EXPECT_EQ(told_of.size(), 200);
}

}  // namespace
}  // namespace tenure::sim
