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

size_t memory_requests_in_5_s(Duration lateness) {
  Simulation simulation(small_crowd(lateness));
  simulation.harness.scheduler.run_for(5s);
  size_t requests = 0;
  auto& posting = simulation.pod.hooks.posting;
  posting = [&, checks = posting](ServerId process, ServerId memory, const auto& request) {
    ++requests;
    checks(process, memory, request);
  };
  simulation.harness.scheduler.run_for(5s);
  return requests;
}

// A beat that has been missed is looked for once more, and that is all.
TEST(Starved, ProcessesThatAreLateAskLittleMoreOfTheirMemoriesAndStarvedOnesLess) {
  const size_t usual = memory_requests_in_5_s(50us);
  for (const Duration lateness : {20ms, 30ms, 45ms}) {
    EXPECT_LT(memory_requests_in_5_s(lateness), usual * 21 / 20) << lateness / 1ms << " ms late";
  }
  for (const Duration lateness : {100ms, 150ms, 500ms}) {
    EXPECT_LT(memory_requests_in_5_s(lateness), usual * 9 / 10) << lateness / 1ms << " ms late";
  }
}

TEST(Starved, ProcessesThatAreLateAskLessOfTheirMemories) {
  EXPECT_LT(memory_requests_in_5_s(30ms), memory_requests_in_5_s(50us) * 9 / 10);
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
