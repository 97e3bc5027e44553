// A process that answers probes, but decides nothing, keeps no healthy one from leading.

#include "sim/cells_of_eight.h"

namespace tenure::sim {
namespace {

// Two processes of the second cell are left, and the first of them leads every group. The parameter
// is the moment of its fault.
class FailingRescuer : public CellsOfEight, public testing::WithParamInterface<int> {
 protected:
  static constexpr ServerId kRescuer{8};
  static constexpr ServerId kHealthy{9};

  FailingRescuer() : CellsOfEight(2) {
    for (Process& process : pod.processes) {
      if (process.id() != kRescuer && process.id() != kHealthy) process.crash();
    }
    run_for(1s + 1ms * GetParam());
    EXPECT_TRUE(leads_all(kRescuer));
  }

  bool leads_all(ServerId process) {
    return pod.process(process).node().led_groups().size() == harness.layout.groups();
  }

  const Duration timeout = harness.plan.tuning.timeout;
};
INSTANTIATE_TEST_SUITE_P(AtMs, FailingRescuer, testing::Range(0, 200, 23));

TEST_P(FailingRescuer, LosesItsGroupsWhenCutFromTheMemories) {
  pod.wire.cut(around({kRescuer}, {.messages = false}));
  run_for(timeout * 6);
  EXPECT_TRUE(leads_all(kHealthy));
  expect_rescue_of_first_cell();
}

TEST_P(FailingRescuer, LosesItsGroupsWhenStuck) {
  pod.process(kRescuer).hang();
  run_for(timeout * 3);
  EXPECT_TRUE(leads_all(kHealthy));
}

class LateMemories : public CellsOfEight {
 protected:
  LateMemories() : CellsOfEight(2) {}
};

TEST_F(LateMemories, GiveTheNextRankTimeToRescueTheirCell) {
  const Duration timeout = harness.plan.tuning.timeout;
  for (const ServerId id : pod.servers()) pod.wire.slow(id, timeout * 11 / 20);
  crash(cell(0));
  pod.wire.cut(around({cell(1).front()}, {.messages = false}));
  expect_rescue_of_first_cell();
}

// Every process is blind. The parameters are the cells, and a round trip in percent of the timeout.
class LeaderAmongLateMemories : public CellsOfEight,
                                public testing::WithParamInterface<std::tuple<int, int>> {
 protected:
  static constexpr ServerId kLeader{0};

  LeaderAmongLateMemories() : CellsOfEight(std::get<0>(GetParam())) {
    for (const ServerId id : pod.servers()) pod.wire.slow(id, round_trip / 2);
    run_for(1s);
  }

  void expect_lasting_successor() {
    run_for(6s);
    EXPECT_TRUE(settles(0));
    const uint64_t ballots = pod.ballots;
    run_for(3s);
    EXPECT_EQ(pod.ballots, ballots);
  }

  const Duration round_trip = harness.plan.tuning.timeout * std::get<1>(GetParam()) / 100;
};
INSTANTIATE_TEST_SUITE_P(Of, LeaderAmongLateMemories,
                         testing::Combine(testing::Values(1, 2), testing::Values(110, 135, 250)));

TEST_P(LeaderAmongLateMemories, StaysWhileItDecides) {
  run_for(2s);
  const uint64_t ballots = pod.ballots;
  expect_lasting_successor();
  EXPECT_EQ(pod.ballots, ballots);
}

TEST_P(LeaderAmongLateMemories, KeepsNobodyOutIfItDiesInEveryTakeover) {
  Process& leader = pod.process(kLeader);
  const auto restart = [&leader, this] {
    leader.crash();
    harness.scheduler.at(harness.now() + 100us, [&leader] { leader.start(); });
  };
  pod.hooks.event = [=, this, &leader, checks = pod.hooks.event](ServerId id, Event event,
                                                                 GroupId group) {
    checks(id, event, group);
    if (id != kLeader || event != Event::kBallot) return;
    harness.scheduler.at(harness.now() + round_trip * 5 / 2, [=, &leader, life = leader.life()] {
      if (leader.life() == life && leader.live()) restart();
    });
  };
  restart();
  expect_lasting_successor();
}

TEST_P(LeaderAmongLateMemories, KeepsNobodyOutIfItIsCutFromThem) {
  pod.wire.cut(around({kLeader}, {.messages = false}));
  expect_lasting_successor();
}

TEST_P(LeaderAmongLateMemories, KeepsNobodyOutIfItIsStuck) {
  pod.process(kLeader).hang();
  expect_lasting_successor();
}

}  // namespace
}  // namespace tenure::sim
