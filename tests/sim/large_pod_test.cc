#include <gtest/gtest.h>

#include "lab/sim/simulation.h"
#include "server/colocation/tuning.h"

namespace tenure::sim {
namespace {

constexpr uint32_t kCrowd = 128;

Plan crowd(uint64_t seed) {
  Plan plan = calm_plan(seed, kCrowd, 5, kCrowd);
  plan.tuning = server::choose_tuning(kCrowd, 32, plan.shape.epoch);
  return plan;
}

// That epoch and the two after it.
void expect_settled_within(Simulation& simulation, Epoch first, Duration limit) {
  Harness& harness = simulation.harness;
  for (Epoch epoch = first; epoch < first + 3; ++epoch) {
    harness.scheduler.run_for(harness.layout.tick_of(epoch) + limit - harness.wall());
    for (GroupId group; group.value < harness.layout.groups(); ++group) {
      ASSERT_EQ(simulation.auditor.settled(group), epoch) << "group " << group.value;
    }
  }
}

// When the fault begins, from a tick.
class LargePod : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(AtMs, LargePod, testing::Values(-110, -75, -25, -12, -5, -2, 1, 6));

TEST_P(LargePod, MissNoEpochWhenHalfDieWithTheFirstLeaderAndAWholeCell) {
  const Plan plan = crowd(1000 + GetParam());
  Simulation simulation(plan);
  Harness& harness = simulation.harness;
  const pod::Layout& layout = harness.layout;

  const Epoch struck(8);
  harness.scheduler.run_for(layout.tick_of(struck) + GetParam() * 1ms - harness.wall());
  std::vector<ServerId> victims = harness.rng.sample(simulation.pod.servers(), kCrowd / 2);
  victims.push_back(layout.servers_in(CellId(0)).front());
  std::ranges::copy(layout.servers_in(CellId(5)), std::back_inserter(victims));
  for (const ServerId id : victims) {
    harness.scheduler.after(1us * harness.rng.below(20'000), [&, id] {
      if (Process& process = simulation.pod.process(id); process.running()) process.crash();
    });
  }

  // A real pod needs the rest of the epoch to move the shards.
  expect_settled_within(simulation, struck, 145ms);
}

// Counts the groups that have sent that epoch to a watcher of them all.
std::shared_ptr<uint32_t> watch(Process& process, Epoch from, Epoch counted) {
  const auto groups = std::make_shared<uint32_t>();
  const auto count = [=](const pod::SharedEpochs& epochs) {
    *groups += std::ranges::count(epochs, counted, &pod::Settled::epoch);
    return true;
  };
  process.call([=](pod::Node& node) {
    ASSERT_TRUE(node.watch({.from_epoch = from}, {count, [](GroupId, Epoch) { FAIL(); }}));
  });
  return groups;
}

// A seal that is on time is of no use while the routes still name the last leader.
TEST_P(LargePod, WatchersFindTheNewLeadersInTime) {
  Simulation simulation(crowd(5000 + GetParam()));
  Harness& harness = simulation.harness;
  const pod::Layout& layout = harness.layout;
  const Epoch struck(8);
  harness.scheduler.run_for(layout.tick_of(struck - 3) - harness.wall());
  const auto stayed = watch(simulation.pod.process(ServerId(kCrowd - 1)), struck - 3, struck);

  harness.scheduler.run_for(layout.tick_of(struck) + GetParam() * 1ms - harness.wall());
  std::vector<ServerId> victims = simulation.pod.servers();
  std::erase_if(victims, [](ServerId id) { return id.value == 0 || id.value >= kCrowd - 2; });
  for (const ServerId id : harness.rng.sample(victims, kCrowd / 2)) {
    simulation.pod.process(id).crash();
  }
  harness.scheduler.run_for(50ms);
  const auto moved = watch(simulation.pod.process(ServerId(kCrowd - 2)), struck, struck);

  harness.scheduler.run_for(layout.tick_of(struck) + 145ms - harness.wall());
  EXPECT_EQ(*stayed, layout.groups());
  EXPECT_EQ(*moved, layout.groups());
}

TEST(Watcher, FindsANewLeaderSoonAfterTheSeal) {
  Simulation simulation(crowd(12));
  Harness& harness = simulation.harness;
  const pod::Layout& layout = harness.layout;
  const Epoch struck(8);
  harness.scheduler.run_for(layout.tick_of(struck) + 10ms - harness.wall());
  simulation.pod.process(layout.servers_in(CellId(5)).front()).crash();
  const auto groups = watch(simulation.pod.process(ServerId(kCrowd - 1)), struck, struck);

  harness.scheduler.run_for(90ms);
  EXPECT_EQ(*groups, layout.groups());
}

TEST_P(LargePod, MissNoEpochInASecondFaultEither) {
  Simulation simulation(crowd(2000 + GetParam()));
  Harness& harness = simulation.harness;
  const pod::Layout& layout = harness.layout;
  const auto crash = [&](std::span<const ServerId> victims) {
    for (const ServerId id : victims) {
      if (Process& process = simulation.pod.process(id); process.running()) process.crash();
    }
  };
  harness.scheduler.run_for(layout.tick_of(Epoch(5)) - harness.wall());
  crash(harness.rng.sample(simulation.pod.servers(), kCrowd / 2));
  const Epoch struck(10);
  harness.scheduler.run_for(layout.tick_of(struck) + GetParam() * 1ms - harness.wall());
  crash(harness.rng.sample(simulation.pod.servers(), kCrowd / 4));
  crash(layout.servers_in(CellId(5)));

  expect_settled_within(simulation, struck, 180ms);
}

TEST(Seal, WaitsForNoProcessThatIsLate) {
  for (const uint32_t dead_in_eight : {1, 4}) {
    Simulation simulation(crowd(11));
    Harness& harness = simulation.harness;
    const pod::Layout& layout = harness.layout;
    harness.scheduler.run_for(layout.tick_of(Epoch(5)) - harness.wall());
    for (const ServerId id : simulation.pod.servers()) {
      if (id.value % 8 >= 8 - dead_in_eight) simulation.pod.process(id).crash();
    }
    harness.scheduler.run_for(layout.tick_of(Epoch(12)) - 60ms - harness.wall());
    simulation.pod.process(layout.servers_in(CellId(3))[2]).pause();
    harness.scheduler.run_for(60ms + 10ms);
    EXPECT_EQ(simulation.auditor.settled(GroupId(0)), Epoch(12));
  }
}

TEST(Failover, MovesTheShardsOfManyWithoutWaitingToHearOfTheLastFew) {
  Simulation simulation(crowd(12));
  Harness& harness = simulation.harness;
  const pod::Layout& layout = harness.layout;
  const auto is_victim = [](int32_t id) { return id % 8 >= 4; };
  harness.scheduler.run_for(layout.tick_of(Epoch(8)) - 130ms - harness.wall());
  for (const ServerId id : simulation.pod.servers()) {
    if (is_victim(id.value)) simulation.pod.process(id).crash();
  }
  // One that starts again shows life for a moment, and so dies later than the rest.
  Process& straggler = simulation.pod.process(layout.servers_in(CellId(3))[4]);
  straggler.start();
  harness.scheduler.run_for(60ms);
  straggler.crash();
  harness.scheduler.run_for(70ms + 45ms);
  ASSERT_EQ(simulation.auditor.settled(GroupId(0)), Epoch(8));
  EXPECT_TRUE(std::ranges::none_of(simulation.auditor.values_in(GroupId(0), Epoch(8)), is_victim,
                                   &ownership::Value::primary));
}

TEST_P(LargePod, DeposeNobodyWhenTheWholeMachineStandsStill) {
  Simulation simulation(crowd(3000 + GetParam()));
  Harness& harness = simulation.harness;
  const pod::Layout& layout = harness.layout;
  harness.scheduler.run_for(layout.tick_of(Epoch(8)) + GetParam() * 1ms - harness.wall());
  const auto ballots = simulation.pod.ballots;
  for (const ServerId id : simulation.pod.servers()) {
    Process& process = simulation.pod.process(id);
    process.pause();
    // They do not all get a core at once.
    harness.scheduler.after(140ms + 1us * harness.rng.below(25'000),
                            [&process] { process.resume(); });
  }
  harness.scheduler.run_for(1s);

  EXPECT_EQ(simulation.pod.ballots, ballots);
  for (GroupId group; group.value < layout.groups(); ++group) {
    EXPECT_EQ(simulation.auditor.values_in(group, Epoch(11)).front(),
              simulation.auditor.values_in(group, Epoch(6)).front());
  }
}

TEST_P(LargePod, ReplaceADeadRescuerAtOnce) {
  Simulation simulation(crowd(4000 + GetParam()));
  Harness& harness = simulation.harness;
  const pod::Layout& layout = harness.layout;
  const CellId dead(5);
  harness.scheduler.run_for(layout.tick_of(Epoch(6)) - harness.wall());
  for (const ServerId id : layout.servers_in(dead)) simulation.pod.process(id).crash();
  harness.scheduler.run_for(layout.tick_of(Epoch(10)) + GetParam() * 1ms - harness.wall());
  simulation.pod.process(layout.servers_in(dead + 1).front()).crash();

  harness.scheduler.run_for(layout.tick_of(Epoch(10)) + 100ms - harness.wall());
  EXPECT_EQ(simulation.auditor.settled(layout.groups_in(dead).front()), Epoch(10));
}

// With no board to read, the survivor condemns nobody.
TEST(Rescuer, IsSucceededByACellMateThoughTheirOwnMemoriesHaveDied) {
  Simulation simulation(calm_plan(1, 16, 5, 16));
  Harness& harness = simulation.harness;
  Pod& pod = simulation.pod;
  const pod::Layout& layout = harness.layout;
  harness.scheduler.run_for(1s);
  for (const ServerId id : layout.servers_in(CellId(0))) pod.process(id).crash();
  harness.scheduler.run_for(1s);

  const auto home = layout.servers_in(CellId(1));
  for (const ServerId id : home) pod.memory(id).die(Death::kKilled);
  for (const ServerId id : home.first(home.size() - 1)) pod.process(id).crash();
  harness.scheduler.run_for(2s);
  for (const GroupId group : layout.groups_in(CellId(0))) {
    EXPECT_GE(simulation.auditor.settled(group) + 1, harness.epoch());
  }
}

TEST(Rescuer, IsStillFoundOnceItNoLongerLeadsItsOwnCell) {
  Simulation simulation(crowd(7));
  Harness& harness = simulation.harness;
  const pod::Layout& layout = harness.layout;
  const CellId dead(5);
  harness.scheduler.run_for(layout.tick_of(Epoch(8)) - harness.wall());
  for (const ServerId id : layout.servers_in(dead)) simulation.pod.process(id).crash();

  // Long enough for its cell-mates to take over at home, and too short for a second rescue.
  Process& rescuer = simulation.pod.process(layout.servers_in(dead + 1).front());
  harness.scheduler.run_for(layout.tick_of(Epoch(12)) - 5ms - harness.wall());
  rescuer.pause();
  harness.scheduler.run_for(65ms);
  rescuer.resume();
  harness.scheduler.run_for(1s);

  const uint32_t shard = layout.shard_at(layout.groups_in(dead).front(), 0);
  for (const ServerId caller : layout.servers_in(CellId(10))) {
    const auto answers = std::make_shared<pod::Answers>();
    simulation.pod.process(caller).call([=](pod::Node& node) {
      ASSERT_TRUE(node.read({.shards = {shard}}, [=](pod::Answers got) { *answers = got; }));
    });
    harness.scheduler.run_for(60ms);
    EXPECT_EQ(answers->outcomes, std::vector{pod::Outcome::kDecided}) << "caller " << caller.value;
  }
}

}  // namespace
}  // namespace tenure::sim
