// Memory hosts' clocks that leap, or that are wrong while other memories are down.

#include <gtest/gtest.h>

#include <cmath>
#include <set>

#include "sim/scripts.h"

namespace tenure::sim {
namespace {

// One group, of whose five memories only 0 to 2 are up.
class BareMajority : public testing::Test {
 protected:
  static Plan plan() {
    Plan plan = calm_plan(1, 5, 5, 1);
    plan.load = {};
    return plan;
  }

  BareMajority() {
    run_for(1s);
    for (const uint32_t id : {3, 4}) pod.memories[id].die(Death::kKilled);
    run_for(5s);
  }
  void TearDown() override { EXPECT_LE(in_ms(simulation.auditor.earliest_seal()), 0); }
  void run_for(Duration length) { simulation.harness.scheduler.run_for(length); }
  uint64_t epochs_behind() {
    return simulation.harness.epoch() - simulation.auditor.settled(GroupId(0));
  }

  std::optional<pod::Outcome> outcome;
  Simulation simulation{plan()};
  Pod& pod = simulation.pod;
};

TEST_F(BareMajority, KeepsTimeThoughOneClockIsSetBack) {
  pod.memories[2].skew(-1h);
  run_for(60s);
  EXPECT_LE(epochs_behind(), 1);
}

TEST_F(BareMajority, KeepsTimeThoughTwoClocksAreSetAhead) {
  for (const uint32_t id : {0, 1}) pod.memories[id].skew(1h);
  run_for(60s);
  EXPECT_LE(epochs_behind(), 1);
}

// No new leader can tell that from two clocks that are ahead.
TEST_F(BareMajority, SaysWhatItHasLostInAnOutageAndStillTakesMoves) {
  pod.memories[2].skew(-1h);
  for (Process& process : pod.processes) process.crash();
  run_for(4s);
  for (Process& process : pod.processes) process.start();
  run_for(60s);
  const Duration lag = status_of(simulation, 500ms).groups.at(0).log_behind;
  EXPECT_NEAR(in_seconds(lag), 4.5, 0.5);

  pod.processes.back().call([&](pod::Node& node) {
    ASSERT_TRUE(node.propose({simulation.harness.epoch() + 1, {0}, {1}, {0}},
                             [&](const pod::Answers& answers) { outcome = answers.outcomes[0]; }));
  });
  run_for(lag + 1s);
  EXPECT_EQ(outcome, pod::Outcome::kDecided);

  pod.memories[2].skew(0s);
  run_for(3s);
  EXPECT_LE(epochs_behind(), 1);
}

TEST_F(BareMajority, ExcusesTablesForASlowClockAndNotForAnOutage) {
  pod.memories[0].skew(-700ms);
  pod.memories[2].die(Death::kKilled);
  for (Process& process : pod.processes) process.crash();
  for (Process& process : pod.processes) process.start();
  run_for(6s);
  Process& watching = pod.processes.back();
  watching.call([&](pod::Node& node) {
    ASSERT_TRUE(node.watch({.from_epoch = simulation.auditor.settled(GroupId(0))},
                           {[](const pod::SharedEpochs&) { return true; }}));
  });
  pod.memories[2].start(Back{});

  Duration most{};
  for (int look = 0; look < 30'000; ++look, run_for(100us)) {
    for (const auto& [group, lag] : watching.node().readiness().behind) most = std::max(most, lag);
  }
  EXPECT_GE(in_ms(most), 690);
  EXPECT_LE(in_ms(most), 700 + 200 + 10);
}

// The asker's cell has a tick 5 ms before the group does. The parameter is `at_once`.
using FurthestEpoch = testing::TestWithParam<bool>;

TEST_P(FurthestEpoch, TakesAProposalThatComesAMomentEarlyByItsGroupsClocks) {
  Plan plan = calm_plan(1, 16, 5, 16);
  plan.load = {};
  Simulation simulation(plan);
  Harness& harness = simulation.harness;
  for (uint32_t id = 8; id < 16; ++id) simulation.pod.memories[id].skew(5ms);
  harness.run_until(Epoch(20), 198ms);
  const Epoch epoch = Epoch(21) + pod::kMaxTicksAhead;
  simulation.clients.answer_checker().proposed({epoch, 0}, {3, 7}, GetParam());
  std::optional<pod::Outcome> outcome;
  simulation.pod.processes.back().call([&](pod::Node& node) {
    pod::ProposeCall call{epoch, {0}, {3}, {7}};
    call.at_once = GetParam();
    ASSERT_TRUE(node.propose(call, [&](const auto& answers) { outcome = answers.outcomes[0]; }));
  });
  harness.run_until(GetParam() ? Epoch(21) : epoch, 100ms);
  EXPECT_EQ(outcome, pod::Outcome::kDecided);
  EXPECT_FALSE(harness.failure()) << harness.failure()->detail;
}

INSTANTIATE_TEST_SUITE_P(AtOnce, FurthestEpoch, testing::Bool());

// A proposal through the last process, which is made 60 ticks ahead.
class LongWait : public testing::Test {
 protected:
  static Plan plan() {
    Plan plan = calm_plan(1, 5, 5, 1);
    plan.load = {};
    return plan;
  }

  LongWait() { run_for(1s); }
  void run_for(Duration length) { simulation.harness.scheduler.run_for(length); }
  void propose() {
    const Epoch epoch = simulation.harness.epoch() + 60;
    simulation.clients.answer_checker().proposed({epoch, 0}, {3, 7}, false);
    simulation.pod.processes.back().call([this, epoch](pod::Node& node) {
      ASSERT_TRUE(node.propose({epoch, {0}, {3}, {7}}, [&](const pod::Answers& answers) {
        outcome = answers.outcomes[0];
      }));
    });
  }

  std::optional<pod::Outcome> outcome;
  Simulation simulation{plan()};
};

TEST_F(LongWait, OutlastsTimeoutsThatRanSlowWhenItBegan) {
  for (int stall = 0; stall < 6; ++stall) {
    simulation.pod.processes[3].pause();
    run_for(plan().tuning.timeout * 2);
    simulation.pod.processes[3].resume();
    run_for(plan().tuning.timeout / 2);
  }
  propose();
  run_for(13s);
  EXPECT_EQ(outcome, pod::Outcome::kDecided);
}

TEST_F(LongWait, OutlastsAStepBackOfTheClocks) {
  propose();
  run_for(100ms);
  for (Memory& memory : simulation.pod.memories) memory.skew(-1h);
  run_for(26s);
  EXPECT_EQ(outcome, pod::Outcome::kDecided);
}

// The parameter: the number of servers, of which all but eight are in a cell too small for a group.
class SmallCell : public testing::TestWithParam<uint32_t> {
 protected:
  static Plan plan() {
    Plan plan = calm_plan(1, GetParam(), 7, 8);
    plan.load = {};
    return plan;
  }

  double error_ms_after(Duration length) {
    simulation.harness.scheduler.run_for(length);
    return in_ms(pod.processes.back().node().readiness().time -
                 pod.processes.front().node().readiness().time);
  }

  Simulation simulation{plan()};
  Pod& pod = simulation.pod;
};

TEST_P(SmallCell, GoesByNoClockOfItsOwn) {
  pod.processes.back().skew(-3s);
  for (uint32_t id = 8; id < std::min(GetParam(), 10U); ++id) pod.memories[id].skew(-3s);
  pod.processes.back().crash();
  pod.processes.back().start();
  EXPECT_NEAR(error_ms_after(1s), 0, 50);
}

TEST_P(SmallCell, FollowsAStepOfThePodsClocks) {
  EXPECT_NEAR(error_ms_after(5s), 0, 50);
  for (Memory& memory : pod.memories) memory.skew(10s);
  EXPECT_NEAR(error_ms_after(1s), 0, 50);
}

INSTANTIATE_TEST_SUITE_P(Servers, SmallCell, testing::Values(9, 10, 11));

// The clocks of the last process's cell go 20 s ahead. It watches a server's shards.
class CellAhead : public testing::Test {
 protected:
  static Plan plan(bool has_fanout_caches) {
    Plan plan = calm_plan(1, 24, 5, 48);
    plan.load = {};
    if (has_fanout_caches) plan.tuning.most_cells_without_fanout_cache = 1;
    return plan;
  }

  explicit CellAhead(bool has_fanout_caches = false) : simulation(plan(has_fanout_caches)) {
    run_for(1s);
    process.call([](pod::Node& node) {
      ASSERT_TRUE(node.watch({.primary = 3}, {[](const pod::SharedEpochs&) { return true; }}));
    });
    const pod::Layout& layout = process.node().layout();
    for (const ServerId id : layout.servers_in(layout.cell_of(process.id())))
      simulation.pod.memories[id.value].skew(20s);
    run_for(3s);
  }
  void run_for(Duration length) { simulation.harness.scheduler.run_for(length); }
  // By how much its pings tell a table to expect the first group's epochs late.
  Duration lag_told() const {
    for (const auto& [group, lag] : process.node().readiness().behind) {
      if (group == GroupId(0)) return lag;
    }
    return 0s;
  }

  std::optional<pod::Outcome> outcome;
  Simulation simulation;
  Process& process = simulation.pod.processes.back();
};

TEST_F(CellAhead, TellsTablesThatOtherCellsAreNotLate) {
  EXPECT_NEAR(in_seconds(lag_told()), 20, 0.5);
}

TEST_F(CellAhead, ExcusesNoLatenessByATimeThatItHasLeft) {
  for (Memory& memory : simulation.pod.memories) memory.skew(0s);
  const auto lead = [&] {
    return process.node().readiness().time - simulation.pod.processes[0].node().readiness().time;
  };
  for (int look = 0; look < 500; ++look, run_for(10ms))
    ASSERT_LT(in_seconds(lag_told()), in_seconds(lead()) + 0.5);
  EXPECT_NEAR(in_seconds(lead()), 0, 0.5);
}

TEST_F(CellAhead, WaitsForTheTickOfAnotherCell) {
  const Epoch epoch = simulation.auditor.settled(GroupId(0)) + 20;
  simulation.clients.answer_checker().proposed({epoch, 0}, {3, 7}, false);
  process.call([&](pod::Node& node) {
    ASSERT_TRUE(node.propose({epoch, {0}, {3}, {7}},
                             [&](const pod::Answers& answers) { outcome = answers.outcomes[0]; }));
  });
  run_for(5s);
  EXPECT_EQ(outcome, pod::Outcome::kDecided);
}

// The parameter is the cell. The first has the reconciler, which also hears other cells' hosts.
using ProcessesOfCellAhead = testing::TestWithParam<uint32_t>;

TEST_P(ProcessesOfCellAhead, KeepOneTime) {
  Plan plan = calm_plan(1, 24, 5, 48);
  plan.load = {};
  Simulation simulation(plan);
  Scheduler& scheduler = simulation.harness.scheduler;
  const auto ahead = simulation.harness.layout.servers_in(CellId(GetParam()));
  const ServerId right = simulation.harness.layout.servers_in(CellId(1)).front();
  const auto time_at = [&](ServerId id) {
    return simulation.pod.process(id).node().readiness().time;
  };
  scheduler.run_for(1s);
  simulation.pod.process(ahead.back()).call([](pod::Node& node) {
    ASSERT_TRUE(node.watch({.primary = 3}, {[](const pod::SharedEpochs&) { return true; }}));
  });
  for (const ServerId id : ahead) simulation.pod.memory(id).skew(20s);
  scheduler.run_for(3s);
  std::set<long> seconds_ahead;
  for (int look = 0; look < 1000; ++look, scheduler.run_for(10ms)) {
    for (const ServerId id : ahead)
      seconds_ahead.insert(std::lround(in_seconds(time_at(id) - time_at(right))));
  }
  EXPECT_EQ(seconds_ahead, std::set{20L});
}

INSTANTIATE_TEST_SUITE_P(Cells, ProcessesOfCellAhead, testing::Values(0, 2));

class CachesInCellAhead : public CellAhead {
 protected:
  CachesInCellAhead() : CellAhead(true) {}
};

TEST_F(CachesInCellAhead, TellTablesThatOtherCellsAreNotLate) {
  EXPECT_NEAR(in_seconds(lag_told()), 20, 0.5);
}

TEST_F(CachesInCellAhead, ExcuseNoLatenessInACellThatIsRight) {
  Process& other = simulation.pod.processes[8];
  other.call([](pod::Node& node) {
    ASSERT_TRUE(node.watch({.primary = 3}, {[](const pod::SharedEpochs&) { return true; }}));
  });
  run_for(3s);
  EXPECT_TRUE(other.node().readiness().behind.empty());
}

TEST_F(CachesInCellAhead, ExcuseNoLatenessOnceTheOtherCellsHaveCaughtUp) {
  const pod::Layout& layout = process.node().layout();
  for (ServerId id; id.value < layout.servers(); ++id) {
    if (layout.cell_of(id) != layout.cell_of(process.id()))
      simulation.pod.memories[id.value].skew(20s);
  }
  run_for(3s);
  EXPECT_EQ(lag_told(), 0s);
}

// The parameter: whether the watch goes through fan-out caches.
using CellBehind = testing::TestWithParam<bool>;

TEST_P(CellBehind, TellsTablesHowFarOtherCellsHaveCome) {
  Plan plan = calm_plan(1, 24, 5, 48);
  plan.load = {};
  if (GetParam()) plan.tuning.most_cells_without_fanout_cache = 1;
  Simulation simulation(plan);
  Process& process = simulation.pod.processes.back();
  simulation.harness.scheduler.run_for(30s);
  process.call([](pod::Node& node) {
    ASSERT_TRUE(node.watch({.primary = 3}, {[](const pod::SharedEpochs&) { return true; }}));
  });
  simulation.harness.scheduler.run_for(1100ms);
  EXPECT_TRUE(process.node().readiness().ahead.empty());

  const pod::Layout& layout = process.node().layout();
  for (const ServerId id : layout.servers_in(layout.cell_of(process.id())))
    simulation.pod.memories[id.value].skew(-20s);
  simulation.harness.scheduler.run_for(3s);
  const auto ahead = process.node().readiness().ahead;
  const auto told = std::ranges::find(ahead, GroupId(0), &std::pair<GroupId, Epoch>::first);
  ASSERT_NE(told, ahead.end());
  EXPECT_LE(told->second, simulation.auditor.settled(GroupId(0)));
  EXPECT_GE(told->second + 1, simulation.auditor.settled(GroupId(0)));
}

INSTANTIATE_TEST_SUITE_P(FanoutCaches, CellBehind, testing::Bool());

// Group 0 comes out of an outage with three memories, one of whose clocks is behind. So it stays as
// far behind the pod's time as the outage was long.
class HeldBackGroup : public testing::Test {
 protected:
  static Plan plan() {
    Plan plan = calm_plan(1, 10, 5, 10);
    plan.load = {};
    return plan;
  }

  void TearDown() override { EXPECT_LE(in_ms(simulation.auditor.earliest_seal()), 0); }
  void run_for(Duration length) { simulation.harness.scheduler.run_for(length); }
  void hold_back(Duration outage) {
    run_for(1s);
    for (const uint32_t id : {3, 4}) simulation.pod.memories[id].die(Death::kKilled);
    simulation.pod.memories[2].skew(-1h);
    for (Process& each : simulation.pod.processes) each.crash();
    run_for(outage);
    for (Process& each : simulation.pod.processes) each.start();
    run_for(5s);
  }
  void propose(uint64_t ticks_ahead, bool at_once, uint32_t shard = 0) {
    pod::ProposeCall call{simulation.harness.epoch() + ticks_ahead, {shard}, {1}, {7}};
    call.at_once = at_once;
    simulation.clients.answer_checker().proposed({call.epoch, shard}, {1, 7}, at_once);
    process.call([this, call](pod::Node& node) {
      ASSERT_TRUE(node.propose(call, [this](const pod::Answers& answers) {
        outcome = answers.outcomes[0];
        has_won = answers.tags[0] == 7;
      }));
    });
  }
  pod::ShardAnswer ask(const pod::ShardCall& call) {
    const auto told = std::make_shared<pod::ShardAnswer>();
    simulation.provisioner.ask(process, call, [told](const auto& answer) { *told = answer; });
    run_for(500ms);
    return *told;
  }

  std::optional<pod::Outcome> outcome;
  bool has_won = false;
  Simulation simulation{plan()};
  Process& process = simulation.pod.processes.back();
};

TEST_F(HeldBackGroup, TakesAMoveForThePodsComingEpoch) {
  hold_back(30s);
  propose(1, /*at_once=*/false);
  run_for(60s);
  EXPECT_EQ(outcome, pod::Outcome::kDecided);
  EXPECT_TRUE(has_won);
}

TEST_F(HeldBackGroup, TakesAFarProposalAtOnceAsSoonAsItIsNearByItsOwnTime) {
  hold_back(3s);
  propose(62, /*at_once=*/true);
  run_for(2s);
  EXPECT_EQ(outcome, std::nullopt);
  run_for(2s);
  EXPECT_EQ(outcome, pod::Outcome::kDecided);
  EXPECT_TRUE(has_won);
}

TEST_F(HeldBackGroup, KeepsNoProposalForLongerThanACallWaits) {
  hold_back(80s);
  propose(1, /*at_once=*/true);
  run_for(100ms);
  EXPECT_EQ(outcome, pod::Outcome::kUnavailable);
}

TEST_F(HeldBackGroup, LetsNoKeptProposalWinForAnotherShardOfItsNumber) {
  using Action = ownership::ShardRequest::Kind;
  hold_back(10s);
  const uint32_t shard = simulation.harness.layout.groups() * 10;
  const Epoch born = ask({Action::kCreate, shard, ownership::RequestId(1)}).set.born;
  propose(62, /*at_once=*/true, shard);
  ASSERT_FALSE(ask({.kind = Action::kDelete, .shard = shard, .born = born}).exists);
  ASSERT_TRUE(ask({Action::kCreate, shard, ownership::RequestId(2)}).exists);
  run_for(30s);
  EXPECT_EQ(outcome, pod::Outcome::kDecided);
  EXPECT_FALSE(has_won);
}

// The parameter: whether the watch goes through fan-out caches.
class Leap : public testing::TestWithParam<bool> {};

TEST_P(Leap, CostsAWatchThatSkipsAFewMessages) {
  Plan plan = calm_plan(1, 16, 5, 32);
  plan.load = {};
  if (GetParam()) plan.tuning.most_cells_without_fanout_cache = 1;
  std::vector<Epoch> reached(16);
  size_t messages = 0;
  Simulation simulation(plan);
  Scheduler& scheduler = simulation.harness.scheduler;
  const auto take = [&](const pod::SharedEpochs& epochs) {
    for (const pod::SharedSettled& one : epochs) {
      const Epoch before = std::exchange(reached[one->group.value], one->epoch);
      EXPECT_TRUE(before == Epoch(0) || one->epoch == before + 1 + one->skipped);
    }
    return (messages += epochs.size()) < 20'000;
  };
  scheduler.run_for(1s);
  simulation.pod.processes.back().call(
      [&](pod::Node& node) { ASSERT_TRUE(node.watch({.primary = 3, .skips = true}, {take})); });
  scheduler.run_for(1s);
  for (Memory& memory : simulation.pod.memories) memory.skew(24h * 30);
  scheduler.run_for(100ms);
  for (Memory& memory : simulation.pod.memories) memory.skew(0s);
  scheduler.run_for(3s);

  for (GroupId group; group.value < reached.size(); ++group) {
    ASSERT_GT(simulation.auditor.settled(group), Epoch(1'000'000));
    EXPECT_GE(reached[group.value] + 1, simulation.auditor.settled(group));
  }
}

INSTANTIATE_TEST_SUITE_P(FanoutCaches, Leap, testing::Bool());

}  // namespace
}  // namespace tenure::sim
