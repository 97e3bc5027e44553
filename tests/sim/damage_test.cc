// Logs that are damaged on some memories while others are away, and logs that only seem so.

#include <gmock/gmock.h>

#include "sim/scripts.h"

namespace tenure::sim {
namespace {

using memory::Region;
using testing::HasSubstr;
using testing::Not;

constexpr GroupId kGroup(0);

// One group on three memories, and no scrub to mend anything by chance.
Plan small_plan(uint64_t seed, uint32_t servers) {
  Plan plan = calm_plan(seed, servers, 3, 1);
  plan.shape.epoch = 10ms;
  plan.tuning.scrub_pause = 1h;
  return plan;
}

void rot(Simulation& simulation, std::initializer_list<uint32_t> memories, uint64_t offset) {
  for (const uint32_t id : memories) simulation.pod.memories[id].rot({{}, Region::kLog, offset});
}

// Kills the leader, and acts once when its successor is about to read the log.
void at_next_load(Simulation& simulation, std::function<void()> act) {
  auto& posting = simulation.pod.hooks.posting;
  posting = [usual = posting, act = std::move(act)](ServerId process, ServerId memory,
                                                    const memory::Request& request) mutable {
    usual(process, memory, request);
    for (const memory::Op& op : request.ops) {
      const auto* read = std::get_if<memory::Read>(&op.verb);
      if (act && read && read->from.region == Region::kLog) std::exchange(act, {})();
    }
  };
  simulation.pod.processes.front().crash();
}

TEST(DeadMemory, IsReplacedThoughItAloneHasSomeOldHistory) {
  Plan plan = small_plan(1, 4);
  plan.tuning.checkpoint_bytes = 200;
  plan.tuning.replace_after = 200ms;
  Simulation simulation(plan);
  simulation.harness.scheduler.run_for(1005ms);
  rot(simulation, {0, 1}, 100);
  simulation.pod.memories[2].die(Death::kKilled);
  simulation.harness.scheduler.run_for(1s);

  const pod::GroupStatus status = status_of(simulation, 100ms).groups.at(0);
  EXPECT_THAT(status.voting, testing::ElementsAre(ServerId(0), ServerId(1), ServerId(3)));
  EXPECT_THAT(status.trouble, HasSubstr("history is lost"));

  // The next leader too knows what to fetch from it.
  simulation.pod.processes.front().crash();
  simulation.harness.scheduler.run_for(1s);
  simulation.pod.memories[2].start(Back::kIntact);
  expect_progress(simulation);
  EXPECT_TRUE(simulation.auditor.recoverability(kGroup).is_whole(simulation.pod.memories[3]));
}

// The group is overdue for good, so the processes of the other cell keep coming in turn.
TEST(LostTail, IsNotTakenOverAgainAtEachVisitOfARescuer) {
  Simulation simulation(small_plan(1, 10));
  Scheduler& scheduler = simulation.harness.scheduler;
  scheduler.run_for(205ms);
  for (const ServerId id : simulation.harness.layout.first_memories(kGroup))
    rot(simulation, {id.value}, 100);
  simulation.pod.processes.front().crash();
  scheduler.run_for(10s);
  const uint64_t ballots = simulation.pod.ballots;
  scheduler.run_for(10s);
  EXPECT_EQ(simulation.pod.ballots, ballots);
  EXPECT_TRUE(status_of(simulation, 100ms).groups.at(0).needs_recovery);
}

// The parameter says whether a memory that is away still has it.
using LostSegment = testing::TestWithParam<bool>;
INSTANTIATE_TEST_SUITE_P(, LostSegment, testing::Bool());

// The segment after it is whole, and the readers of that one must still get their values.
TEST_P(LostSegment, IsSearchedForOnceForAllWhoWaitForItsEpochs) {
  Plan plan = small_plan(1, 3);
  plan.tuning.checkpoint_bytes = 2000;
  Simulation simulation(plan);
  Scheduler& scheduler = simulation.harness.scheduler;
  scheduler.run_for(5005ms);
  rot(simulation, {0, 1}, 100);
  GetParam() ? simulation.pod.memories[2].die(Death::kKilled) : rot(simulation, {2}, 100);
  simulation.pod.processes.front().crash();
  scheduler.run_for(1s);

  size_t reads_of_hole = 0;
  auto& posting = simulation.pod.hooks.posting;
  posting = [&, usual = posting](ServerId process, ServerId memory,
                                 const memory::Request& request) {
    usual(process, memory, request);
    for (const memory::Op& op : request.ops) {
      const auto* read = std::get_if<memory::Read>(&op.verb);
      reads_of_hole += read && read->from.region == Region::kLog && read->from.offset <= 100;
    }
  };
  std::map<uint64_t, pod::Outcome> outcomes;
  const auto cost_of_reading = [&](uint64_t first, uint64_t last) {
    for (uint64_t epoch = first; epoch <= last; ++epoch) {
      simulation.clients.read(
          simulation.pod.processes.back(), Epoch(epoch), {0},
          [&, epoch](const pod::Answers& answers) { outcomes[epoch] = answers.outcomes[0]; });
    }
    scheduler.run_for(1s);
    return std::exchange(reads_of_hole, 0);
  };
  const size_t alone = cost_of_reading(20, 20);
  ASSERT_GT(alone, 0);
  ASSERT_EQ(outcomes.at(20), pod::Outcome::kUnavailable);
  EXPECT_LE(cost_of_reading(20, 300), 2 * alone);

  ASSERT_EQ(outcomes.size(), 281);
  EXPECT_EQ(outcomes.at(40), pod::Outcome::kUnavailable);
  const auto is_decided = [](const auto& one) { return one.second == pod::Outcome::kDecided; };
  const auto first_kept = std::ranges::find_if(outcomes, is_decided);
  ASSERT_NE(first_kept, outcomes.end());
  EXPECT_TRUE(std::all_of(first_kept, outcomes.end(), is_decided));
  // A lone reader, who shares no search, is told the same at the segment's end.
  const uint64_t last_lost = first_kept->first - 1;
  cost_of_reading(last_lost, last_lost);
  EXPECT_EQ(outcomes.at(last_lost), pod::Outcome::kUnavailable);
  EXPECT_FALSE(simulation.harness.failure());
}

TEST(DeadMemory, IsReplacedThoughNoLeaderLastsForTheWait) {
  Plan plan = small_plan(1, 4);
  plan.tuning.replace_after = 1s;
  Simulation simulation(plan);
  simulation.harness.scheduler.run_for(205ms);
  simulation.pod.memories[2].die(Death::kKilled);
  for (int turn = 0; turn < 8; ++turn) {
    Process& leader = *std::ranges::find_if(simulation.pod.processes, [](Process& process) {
      return std::ranges::count(process.node().led_groups(), kGroup, &pod::GroupStatus::id) > 0;
    });
    leader.pause();
    simulation.harness.scheduler.run_for(200ms);
    leader.resume();
    simulation.harness.scheduler.run_for(200ms);
  }
  EXPECT_THAT(status_of(simulation, 100ms).groups.at(0).voting,
              testing::ElementsAre(ServerId(0), ServerId(1), ServerId(3)));
  expect_progress(simulation);
}

TEST(DeadMemory, KeepsNoOtherFromItsVoteThoughItAloneHasSomeOldHistory) {
  Plan plan = small_plan(1, 5);
  plan.shape.replicas = 5;
  plan.tuning.checkpoint_bytes = 200;
  Simulation simulation(plan);
  simulation.harness.scheduler.run_for(1005ms);
  rot(simulation, {0, 1, 2, 3}, 100);
  simulation.pod.memories[4].die(Death::kKilled);
  for (const uint32_t id : {0, 1, 2, 3}) {
    simulation.pod.memories[id].die(Death::kKilled);
    simulation.pod.memories[id].start(id == 3 ? Back::kEmpty : Back::kIntact);
    simulation.harness.scheduler.run_for(500ms);
  }
  const pod::GroupStatus status = status_of(simulation, 100ms).groups.at(0);
  EXPECT_THAT(status.voting, testing::SizeIs(4));
  EXPECT_THAT(status.whole, testing::IsEmpty());
  EXPECT_THAT(status.trouble, Not(HasSubstr("history is lost")));

  simulation.pod.memories[4].start(Back::kIntact);
  expect_progress(simulation);
}

// The search for the log fails in the very step in which the memory that has it is attached again.
TEST(Takeover, GoesOnOnceTheOnlySoundLogIsBack) {
  Plan plan = small_plan(1, 3);
  plan.conditions.step_delay = 500us;
  Simulation simulation(plan);
  simulation.harness.scheduler.run_for(205ms);
  rot(simulation, {0, 2}, 20);
  simulation.pod.processes[1].crash();
  at_next_load(simulation, [&] {
    simulation.pod.memories[1].die(Death::kKilled);
    simulation.pod.memories[1].start(Back::kIntact);
  });
  expect_progress(simulation);
}

TEST(Takeover, DoesNotCallALogDamagedWhenItsReadsOnlyTimedOut) {
  std::string story;
  Simulation simulation(small_plan(1, 3), {[&](std::string_view line) { story += line; }});
  simulation.harness.scheduler.run_for(205ms);
  at_next_load(simulation, [&] {
    for (Memory& memory : simulation.pod.memories) memory.pause();
  });
  simulation.harness.scheduler.run_for(2s);

  EXPECT_THAT(story, Not(HasSubstr("damaged")));
  EXPECT_THAT(story, HasSubstr("p1 g0: refusing no memory majority"));
  for (Memory& memory : simulation.pod.memories) memory.resume();
  expect_progress(simulation);
}

TEST(Takeover, TakesNoMorePermissionsWhileTheOnlySoundLogIsAway) {
  Simulation simulation(small_plan(1, 3));
  simulation.harness.scheduler.run_for(205ms);
  rot(simulation, {0, 2}, 20);
  simulation.pod.memories[1].die(Death::kKilled);
  simulation.pod.processes.front().crash();
  simulation.harness.scheduler.run_for(2s);
  const uint64_t ballots = simulation.pod.ballots;

  EXPECT_THAT(status_of(simulation, 2s).groups.at(0).trouble,
              HasSubstr("damaged on every memory that answers"));
  EXPECT_EQ(simulation.pod.ballots, ballots);
  simulation.pod.memories[1].start(Back::kIntact);
  expect_progress(simulation);
}

}  // namespace
}  // namespace tenure::sim
