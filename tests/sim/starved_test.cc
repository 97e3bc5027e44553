// A pod must do no more work for being late, or it stays late once the CPU is back.

#include "server/colocation/tuning.h"
#include "sim/scripts.h"

namespace tenure::sim {
namespace {

// Each step of a process begins up to `lateness` after it should.
Plan small_crowd(Duration lateness) {
  Plan plan = calm_plan(1, 24, 3, 24);
  plan.tuning = server::choose_tuning(24, 1, plan.shape.epoch, 40ms, 146ms);
  plan.conditions.step_delay = lateness;
  return plan;
}

// Those of the loops. Pulses keep their pace however late a loop is, and wake nobody.
struct Requests {
  size_t all = 0;
  size_t for_liveness = 0;  // All but the reads and writes of the groups' logs.
};

Requests memory_requests_in_5_s(Duration lateness) {
  Simulation simulation(small_crowd(lateness));
  simulation.harness.scheduler.run_for(5s);
  Requests requests;
  auto& posting = simulation.pod.hooks.posting;
  posting = [&, checks = posting](ServerId process, ServerId memory,
                                  const memory::Request& request) {
    ++requests.all;
    requests.for_liveness += request.lane == memory::Lane::kBoard ||
                             std::holds_alternative<memory::Reconnect>(request.ops.front().verb);
    checks(process, memory, request);
  };
  const uint64_t ballots = simulation.pod.ballots;
  simulation.harness.scheduler.run_for(5s);
  EXPECT_EQ(simulation.pod.ballots, ballots) << lateness / 1ms << " ms late";
  return requests;
}

TEST(Starved, LoopsThatAreLateDeposeNobodyAndAskNoMoreAboutWhoLives) {
  constexpr size_t kBeatsOfAll = 24 * (5s / 40ms);
  const Requests usual = memory_requests_in_5_s(50us);
  for (const Duration lateness : {20ms, 30ms, 45ms, 100ms, 150ms, 500ms}) {
    SCOPED_TRACE(fmt::format("{} ms late", lateness / 1ms));
    const Requests late = memory_requests_in_5_s(lateness);
    EXPECT_LE(late.for_liveness, usual.for_liveness);
    EXPECT_LT(late.all, usual.all + (lateness < 100ms ? kBeatsOfAll / 10 : 0));
    EXPECT_LT(late.all, kBeatsOfAll);
  }
}

TEST(Starved, WithoutRealTimePriorityLatePulsesMoveNoShardAndAddFewRequests) {
  const auto requests_with_pulses = [](Duration lateness) {
    Plan plan = small_crowd(lateness);
    plan.conditions.pulses_wait = true;
    plan.load = {};
    Simulation simulation(plan);
    simulation.harness.scheduler.run_for(5s);
    const uint64_t before = simulation.pod.volume().requests;
    simulation.harness.scheduler.run_for(5s);
    for (const Process& process : simulation.pod.processes) {
      EXPECT_TRUE(process.node().verdicts().newest().empty()) << lateness / 1ms << " ms late";
    }
    return simulation.pod.volume().requests - before;
  };
  const uint64_t usual = requests_with_pulses(50us);
  for (const Duration lateness : {20ms, 30ms, 45ms}) {
    EXPECT_LT(requests_with_pulses(lateness), usual * 21 / 20) << lateness / 1ms << " ms late";
  }
}

// Pulses count too, and are as late as the loops.
TEST(Starved, ProcessesThatAreLateAskLittleMoreOfTheirMemoriesAndStarvedOnesLess) {
  const auto all_requests = [](Duration lateness) {
    Plan plan = small_crowd(lateness);
    plan.conditions.pulses_wait = true;
    Simulation simulation(plan);
    simulation.harness.scheduler.run_for(5s);
    const uint64_t before = simulation.pod.volume().requests;
    simulation.harness.scheduler.run_for(5s);
    return simulation.pod.volume().requests - before;
  };
  const uint64_t usual = all_requests(50us);
  for (const Duration lateness : {20ms, 30ms, 45ms}) {
    EXPECT_LT(all_requests(lateness), usual * 21 / 20) << lateness / 1ms << " ms late";
  }
  for (const Duration lateness : {100ms, 150ms, 500ms}) {
    EXPECT_LT(all_requests(lateness), usual * 9 / 10) << lateness / 1ms << " ms late";
  }
}

TEST(Starved, ACellThatIsLeftWithTwoLeadersGoesBackToOne) {
  Simulation simulation(small_crowd(50us));
  Scheduler& scheduler = simulation.harness.scheduler;
  Pod& pod = simulation.pod;
  const pod::Layout& layout = simulation.harness.layout;
  const auto members = layout.servers_in(CellId(1));
  const auto leads = [&](ServerId id) { return !pod.process(id).node().led_groups().empty(); };
  const GroupId group = layout.groups_in(CellId(1))[3];
  scheduler.run_for(1s);

  // The memory links between the halves of the cell are cut, so no one process can lead all.
  std::vector<bool> picked(24);
  for (const ServerId id : members.first(4)) picked[id.value] = true;
  const auto cut = pod.wire.cut(
      {.picked = picked, .messages = false, .only_from = {members.begin() + 4, members.end()}});
  scheduler.run_for(1s);
  ASSERT_GE(std::ranges::count_if(members, leads), 2);
  const uint64_t ballots = pod.ballots;
  scheduler.run_for(3s);
  EXPECT_EQ(pod.ballots, ballots);
  for (const GroupId each : layout.groups_in(CellId(1))) {
    EXPECT_GE(simulation.auditor.settled(each) + 1, simulation.harness.epoch()) << each.value;
  }
  pod.wire.heal(cut);
  scheduler.run_for(2s);
  EXPECT_EQ(std::ranges::count_if(members, leads), 1);

  std::set<ServerId> takers;
  pod.hooks.event = [&, checks = pod.hooks.event](ServerId process, Event event, GroupId of) {
    if (event == Event::kLeading && of == group) takers.insert(process);
    checks(process, event, of);
  };
  // And a group has been without any leader.
  pod.process(members[0]).crash();
  scheduler.run_for(1s);
  pod.process(members[0]).start();
  const auto memories = simulation.harness.layout.first_memories(group);
  for (const ServerId id : memories) pod.memory(id).die(Death::kKilled);
  scheduler.run_for(1s);
  takers.clear();
  for (const ServerId id : memories) pod.memory(id).start(Back::kIntact);
  scheduler.run_for(2s);

  ASSERT_FALSE(takers.empty());
  EXPECT_EQ(std::ranges::count_if(members, leads), 1);
  expect_progress(simulation);
}

}  // namespace
}  // namespace tenure::sim
