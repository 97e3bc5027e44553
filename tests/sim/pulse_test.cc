// What a cell makes of a loop that is stuck, of a process that stalls, and of few memories.

#include "pod/core/pace.h"
#include "pod/liveness/pulser.h"
#include "sim/cells_of_eight.h"

namespace tenure::sim {
namespace {

class Pulses : public CellsOfEight {
 protected:
  size_t shards_of(ServerId server) {
    size_t shards = 0;
    for (GroupId group; group.value < harness.layout.groups(); ++group) {
      for (const ownership::Value value : simulation.auditor.values_in_force(group)) {
        shards += value.primary == static_cast<int32_t>(server.value);
      }
    }
    return shards;
  }
  bool leads(ServerId server) const { return !pod.process(server).node().led_groups().empty(); }

  const pod::Pace pace{harness.plan.tuning};
  const ServerId leader = cell(0)[0];
  const size_t share = shards_of(leader);
};

TEST_F(Pulses, ALeaderWhoseLoopIsStuckIsReplacedSoonAndKeepsItsShards) {
  ASSERT_TRUE(leads(leader));
  pod.process(leader).hang();
  run_for(pace.stuck + pace.beat * 4);
  EXPECT_TRUE(leads(cell(0)[1]));
  run_for(pace.hung / 2);
  EXPECT_TRUE(settles(0));
  pod.process(leader).unhang();
  run_for(2s);
  EXPECT_EQ(shards_of(leader), share);
}

TEST_F(Pulses, TheOnlyLoopThatIsNotStuckLeadsEveryGroupLongBeforeTheOthersStopPulsing) {
  const ServerId survivor = cell(1)[2];
  for (const ServerId id : pod.servers()) {
    if (id != survivor) pod.process(id).hang();
  }
  run_for(pace.rest + pace.stuck + pace.timeout * 2);
  EXPECT_EQ(pod.process(survivor).node().led_groups().size(), harness.layout.groups());
  EXPECT_EQ(shards_of(leader), share);
}

class DISABLED_LoopsThatKeepSticking : public CellsOfEight {
 protected:
  DISABLED_LoopsThatKeepSticking() : CellsOfEight(with_long_timeout(plan(24))) {}
  static Plan with_long_timeout(Plan chosen) {
    chosen.tuning.timeout = 300ms;
    return chosen;
  }

  const pod::Pace pace{harness.plan.tuning};
};

TEST_F(DISABLED_LoopsThatKeepSticking, LeaveEveryGroupToTheLastAsSoonAsAtFirst) {
  for (uint32_t round = 0; round < 12; ++round) {
    const ServerId survivor = cell(round % 3)[7 - round / 3];
    for (const ServerId id : pod.servers()) {
      if (id != survivor) pod.process(id).hang();
    }
    run_for(pace.rest + pace.stuck + pace.timeout * 2);
    ASSERT_EQ(pod.process(survivor).node().led_groups().size(), harness.layout.groups()) << round;
    run_for(1s);
    for (const ServerId id : pod.servers()) {
      if (id != survivor) pod.process(id).unhang();
    }
    run_for(4s);
  }
}

TEST_F(Pulses, EarlierHangsOfAStuckLoopOrOfItsRescuerDelayNoRescue) {
  const ServerId survivor = cell(1)[2];
  pod.process(survivor).hang();
  run_for(pace.hung);
  pod.process(leader).hang();
  run_for(pace.hung * 3 / 4);
  for (const ServerId id : {survivor, leader}) pod.process(id).unhang();
  run_for(pace.timeout * 4);

  for (const ServerId id : pod.servers()) {
    if (id != survivor) pod.process(id).hang();
  }
  run_for(pace.rest + pace.stuck + pace.timeout * 2);
  EXPECT_EQ(pod.process(survivor).node().led_groups().size(), harness.layout.groups());
}

TEST_F(Pulses, ALoopThatStaysStuckCostsItsServerItsShards) {
  for (const ServerId victim : {leader, cell(1)[5]}) {
    pod.process(victim).hang();
    run_for(pace.hung - pace.beat);
    EXPECT_GT(shards_of(victim), 0);
    run_for(pace.rest + pace.timeout + 50ms);
    EXPECT_EQ(shards_of(victim), 0);
  }
}

TEST_F(Pulses, LoopsThatAreOftenLateCostNoShardAndDelayNoVerdict) {
  const ServerId victim = cell(0)[7];
  for (int round = 0; round < 10; ++round) {
    for (const ServerId id : cell(0)) pod.process(id).hang();
    run_for(pace.timeout * 2);
    for (const ServerId id : cell(0)) pod.process(id).unhang();
    run_for(pace.beat);
  }
  for (const ServerId id : cell(0)) EXPECT_EQ(shards_of(id), share);
  pod.process(victim).crash();
  run_for(pace.timeout + 20ms);
  EXPECT_EQ(shards_of(victim), 0);
}

TEST_F(Pulses, AStallOfOnlyThePulseThreadCostsNoShard) {
  for (const ServerId victim : {cell(0)[5], leader}) {
    pod.process(victim).stall_pulses(pace.timeout * 3);
    run_for(2s);
    EXPECT_EQ(shards_of(victim), share);
  }
}

TEST_F(Pulses, OneThatLandsLateRevivesNobody) {
  const ServerId victim = cell(0)[7];
  pod::Pulser::Turn held_up;
  pod.process(victim).call([&](pod::Node& node) { held_up = node.pulser().step(kLongAgo); });
  const uint64_t life = pod.process(victim).life();
  run_for(pace.beat * 3);
  pod.process(victim).crash();
  run_for(pace.timeout * 2);
  for (auto& [memory, request] : held_up.requests) {
    pod.carry_request(victim, life, memory, std::move(request));
  }
  run_for(pace.timeout * 3);
  const auto verdicts = pod.process(leader).node().verdicts().newest();
  ASSERT_EQ(verdicts.size(), 1);
  EXPECT_FALSE(verdicts.front().ended);
}

TEST_F(Pulses, AStallOfEveryMachineAccusesNobody) {
  const uint64_t ballots = pod.ballots;
  for (const Duration stall : {40ms, 300ms, 3000ms}) {
    for (Process& process : pod.processes) process.pause();
    run_for(stall);
    for (Process& process : pod.processes) {
      process.resume();
      run_for(500us);
    }
    run_for(1s);
  }
  for (const ServerId id : pod.servers()) EXPECT_EQ(shards_of(id), share);
  EXPECT_EQ(pod.ballots, ballots);
}

TEST_F(Pulses, ARescuerJudgesOnTimeWhicheverMemoriesAreDown) {
  for (size_t first = 0; first < kServersInCell; first += 2) {
    const Servers memories = {cell(0)[first], cell(0)[first + 1]};
    for (const ServerId id : memories) pod.memory(id).die(Death::kKilled);
    run_for(300ms);
    crash(cell(0));
    run_for(pace.timeout + 15ms);
    for (const ServerId id : cell(0)) {
      const auto deaths = pod.process(cell(1)[0]).node().verdicts().newest();
      EXPECT_EQ(std::ranges::count(deaths, id, &pod::Death::server), first / 2 + 1);
    }
    EXPECT_FALSE(has_dead_primary(0));
    for (const ServerId id : memories) pod.memory(id).start(Back::kIntact);
    for (const ServerId id : cell(0)) pod.process(id).start();
    run_for(2s);
  }
}

TEST_F(Pulses, AnExitMakesItsCellAskOneHost) {
  const ServerId victim = cell(0)[7];
  std::map<ServerId, int> questions;
  pod.hooks.posting = [&, checks = pod.hooks.posting](ServerId process, ServerId memory,
                                                      const memory::Request& request) {
    for (const memory::Op& op : request.ops) {
      if (std::holds_alternative<memory::Attach>(op.verb)) ++questions[memory];
    }
    checks(process, memory, request);
  };
  pod.process(victim).exit();
  run_for(pace.beat);
  EXPECT_EQ(shards_of(victim), 0);
  EXPECT_EQ(questions, (std::map<ServerId, int>{{victim, 7}}));
}

}  // namespace
}  // namespace tenure::sim
