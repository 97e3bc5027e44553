// What was measured of a link, a disk or a process counts only for a while.

#include <gtest/gtest.h>

#include "pod/core/messages.h"
#include "sim/scripts.h"

namespace tenure::sim {
namespace {

class StaleMeasures : public testing::Test {
 protected:
  static constexpr ServerId kVictim{7};

  static Plan plan() {
    Plan plan = calm_plan(1, 8, 5, 64);
    plan.shape.candidates = 1;
    plan.shape.epoch = 5ms;
    plan.sync_writes = true;
    plan.load = {};
    return plan;
  }
  static Cut around_victim(bool messages) {
    Cut cut{.picked = std::vector(8, false), .messages = messages};
    cut.picked[kVictim.value] = true;
    return cut;
  }

  StaleMeasures() { run_for(1s); }
  void run_for(Duration length) { simulation.harness.scheduler.run_for(length); }
  // Whether the leader of group 0 tells the process that asks to wait for a disk.
  bool puts_off_a_read() {
    is_put_off = false;
    pod.hooks.sending = [this](Traffic, ServerId, ServerId, ByteView message) {
      const auto item = decode<pod::Item>(message);
      const auto* response = item ? std::get_if<pod::Response>(&*item) : nullptr;
      is_put_off |= response && std::holds_alternative<pod::Delayed>(response->reply);
    };
    pod.process(kVictim).call(
        [](pod::Node& node) { ASSERT_TRUE(node.read({.shards = {0}}, [](const auto&) {})); });
    run_for(1s);
    return is_put_off;
  }
  Memory& member(size_t place) {
    return pod.memory(simulation.harness.layout.first_memories(GroupId(0))[place]);
  }
  // The victim dies in the midst of that cut.
  bool is_named_after(const Cut& cut) {
    const Wire::CutId id = pod.wire.cut(cut);
    run_for(1s);
    pod.process(kVictim).crash();
    run_for(4s);
    pod.wire.heal(id);
    for (int look = 0; look < 2000; ++look, run_for(1ms)) {
      for (GroupId group; group.value < simulation.harness.layout.groups(); ++group) {
        if (std::ranges::count(simulation.auditor.values_in_force(group),
                               static_cast<int32_t>(kVictim.value), &ownership::Value::primary)) {
          return true;
        }
      }
    }
    return false;
  }

  bool is_put_off = false;
  Simulation simulation{plan()};
  Pod& pod = simulation.pod;
};

TEST_F(StaleMeasures, ASlowReadDoesNotSlowAProcessForGood) {
  pod.memory(kVictim).die(Death::kKilled);
  pod.wire.slow(kVictim, 50ms);
  run_for(1s);
  pod.wire.cut(around_victim(/*messages=*/false));
  pod.wire.slow(kVictim, 0ns);
  run_for(2s);
  // On a clock that is not slowed, it asks for a place in every other beat.
  int attaches = 0;
  pod.hooks.posting = [&](ServerId process, ServerId memory, const memory::Request& request) {
    attaches += process == kVictim && memory == kVictim &&
                std::holds_alternative<memory::Attach>(request.ops.front().verb);
  };
  run_for(simulation.harness.plan.tuning.heartbeat * 100);
  EXPECT_GE(attaches, 49);
}

TEST_F(StaleMeasures, AnOldBeatRevivesNobody) {
  EXPECT_FALSE(is_named_after(around_victim(/*messages=*/true)));
}

TEST_F(StaleMeasures, AnOldSignThatAnotherHasKeptRevivesNobody) {
  Cut cut = around_victim(/*messages=*/true);
  cut.picked[6] = true;
  pod.wire.cut({.picked = cut.picked, .messages = false});
  EXPECT_FALSE(is_named_after(cut));
}

TEST_F(StaleMeasures, ASlowDiskThatHasDiedPutsNoCallOff) {
  for (const size_t place : {0, 1, 2}) member(place).slow_disk(200ms);
  run_for(3s);
  ASSERT_TRUE(puts_off_a_read());
  member(0).die(Death::kKilled);
  for (const size_t place : {1, 2}) member(place).slow_disk(0ns);
  run_for(3s);
  EXPECT_FALSE(puts_off_a_read());
}

TEST_F(StaleMeasures, ADiskThatHasHungPutsNoCallOff) {
  member(0).slow_disk(1h);
  run_for(3s);
  EXPECT_FALSE(puts_off_a_read());
}

// Its syncs are short of the minute after which no call waits for them anyway.
TEST_F(StaleMeasures, ADiskPutsNoCallOffWhileItCountsAsHung) {
  member(0).slow_disk(50s);
  run_for(6s);
  EXPECT_FALSE(puts_off_a_read());
}

TEST_F(StaleMeasures, DisksThatProveSlowAndNotHungPutCallsOff) {
  for (const size_t place : {0, 1, 2}) member(place).slow_disk(4s);
  run_for(15s);
  EXPECT_TRUE(puts_off_a_read());
}

TEST(CallersDeadline, IsKeptThoughTheProcessHasStalledMeanwhile) {
  Simulation simulation(calm_plan(1, 5, 5, 5));
  Scheduler& scheduler = simulation.harness.scheduler;
  Process& process = simulation.pod.processes[2];
  scheduler.run_for(1s);
  bool is_answered = false;
  simulation.clients.answer_checker().proposed({simulation.harness.epoch() + 40, 0}, {3, 7}, false);
  process.call([&](pod::Node& node) {
    pod::ProposeCall call{simulation.harness.epoch() + 40, {0}, {3}, {7}};
    call.deadline = process.clocks().instant + 2s;
    ASSERT_TRUE(node.propose(call, [&](const pod::Answers&) { is_answered = true; }));
  });
  scheduler.run_for(100ms);
  process.pause();
  scheduler.run_for(400ms);
  process.resume();
  scheduler.run_for(1400ms);
  EXPECT_FALSE(is_answered);
  scheduler.run_for(101ms);
  EXPECT_TRUE(is_answered);
}

// The process stalls for less than the timeout, just before the deadline.
TEST(CallersDeadline, IsKeptThroughAShortStallIfTheTickIsBeyondIt) {
  Plan plan = calm_plan(1, 5, 5, 5);
  plan.tuning = pod::tuning_for(5, plan.shape.epoch, 20ms, 200ms);
  Simulation simulation(plan);
  Scheduler& scheduler = simulation.harness.scheduler;
  Process& process = simulation.pod.processes[2];
  scheduler.run_for(1s);
  bool is_answered = false;
  simulation.clients.answer_checker().proposed({simulation.harness.epoch() + 40, 0}, {3, 7}, false);
  process.call([&](pod::Node& node) {
    pod::ProposeCall call{simulation.harness.epoch() + 40, {0}, {3}, {7}};
    call.deadline = process.clocks().instant + 500ms;
    ASSERT_TRUE(node.propose(call, [&](const pod::Answers&) { is_answered = true; }));
  });
  scheduler.run_for(310ms);
  process.pause();
  scheduler.run_for(190ms);
  EXPECT_TRUE(is_answered);
}

// The process gets 10 ms in every 400.
void starve(Scheduler& scheduler, Process& process, Duration length) {
  for (; length > 0ns; length -= 400ms) {
    scheduler.run_for(10ms);
    process.pause();
    scheduler.run_for(390ms);
    process.resume();
  }
}

// The parameter: whether it is a proposal for a coming tick, and not a read.
using CallWithNoDeadline = testing::TestWithParam<bool>;

// The process gets a moment in every two timeouts, so its clock for timeouts all but stands still.
TEST_P(CallWithNoDeadline, EndsThoughItsProcessKeepsBeingLate) {
  Plan plan = calm_plan(1, 16, 5, 16);
  plan.tuning = pod::tuning_for(16, plan.shape.epoch, 20ms, 200ms);
  plan.load = {};
  Simulation simulation(plan);
  Scheduler& scheduler = simulation.harness.scheduler;
  Process& process = simulation.pod.processes.back();
  scheduler.run_for(1s);
  for (uint32_t id = 0; id < 8; ++id) simulation.pod.memories[id].pause();
  std::vector<pod::Outcome> outcomes;
  const auto done = [&](const pod::Answers& answers) { outcomes = answers.outcomes; };
  const Epoch epoch = simulation.harness.epoch() + 5;
  for (const uint32_t shard : {0, 15})
    simulation.clients.answer_checker().proposed({epoch, shard}, {3, 7}, false);
  process.call([&](pod::Node& node) {
    ASSERT_TRUE(GetParam() ? node.propose({epoch, {0, 15}, {3, 3}, {7, 7}}, done)
                           : node.read({.shards = {0, 15}}, done));
  });
  starve(scheduler, process, 8s);
  EXPECT_EQ(outcomes, std::vector({pod::Outcome::kUnavailable, pod::Outcome::kDecided}));
}

INSTANTIATE_TEST_SUITE_P(ForATick, CallWithNoDeadline, testing::Bool());

TEST(LateProcess, LetsACallWithNoDeadlineWaitForSlowDisks) {
  Plan plan = calm_plan(1, 16, 5, 16);
  plan.tuning = pod::tuning_for(16, plan.shape.epoch, 20ms, 400ms);
  plan.load = {};
  plan.sync_writes = true;
  Simulation simulation(plan);
  Scheduler& scheduler = simulation.harness.scheduler;
  Process& process = simulation.pod.processes.back();
  scheduler.run_for(1s);
  for (uint32_t id = 0; id < 8; ++id) simulation.pod.memories[id].slow_disk(8s);
  scheduler.run_for(30s);
  starve(scheduler, process, 8s);
  std::vector<pod::Outcome> outcomes;
  const auto done = [&](const pod::Answers& answers) { outcomes = answers.outcomes; };
  const Epoch epoch = simulation.harness.epoch() + 5;
  simulation.clients.answer_checker().proposed({epoch, 0}, {3, 7}, false);
  process.call([&](pod::Node& node) { ASSERT_TRUE(node.propose({epoch, {0}, {3}, {7}}, done)); });
  starve(scheduler, process, 60s);
  EXPECT_EQ(outcomes, std::vector({pod::Outcome::kDecided}));
}

TEST(LateProcess, AnswersAStatusThoughNobodyElseDoes) {
  Plan plan = calm_plan(1, 7, 3, 7);
  plan.tuning = pod::tuning_for(7, plan.shape.epoch, 10ms, 400ms);
  plan.load = {};
  Simulation simulation(plan);
  Scheduler& scheduler = simulation.harness.scheduler;
  Process& process = simulation.pod.processes.back();
  scheduler.run_for(1s);
  starve(scheduler, process, 8s);
  for (uint32_t id = 0; id < 4; ++id) simulation.pod.memories[id].pause();
  for (uint32_t id = 0; id < 6; ++id) simulation.pod.processes[id].crash();
  bool is_answered = false;
  process.call([&](pod::Node& node) {
    ASSERT_TRUE(node.status([&](const pod::PodStatus&) { is_answered = true; }));
  });
  starve(scheduler, process, 10s);
  EXPECT_TRUE(is_answered);
}

TEST(CallersDeadline, LeavesAProposalATickThatComesJustBeforeIt) {
  Plan plan = calm_plan(1, 5, 5, 5);
  plan.tuning = pod::tuning_for(5, plan.shape.epoch, 10ms, 400ms);
  plan.load = {};
  Simulation simulation(plan);
  Process& process = simulation.pod.processes[2];
  simulation.harness.run_until(Epoch(5), 0ms);
  std::vector<pod::Outcome> outcomes;
  simulation.clients.answer_checker().proposed({Epoch(7), 0}, {3, 7}, false);
  process.call([&](pod::Node& node) {
    pod::ProposeCall call{Epoch(7), {0}, {3}, {7}};
    call.deadline = process.clocks().instant + plan.shape.epoch * 2 + 40ms;
    ASSERT_TRUE(node.propose(call, [&](const pod::Answers& all) { outcomes = all.outcomes; }));
  });
  simulation.harness.scheduler.run_for(1s);
  EXPECT_EQ(outcomes, std::vector({pod::Outcome::kDecided}));
}

TEST(StallAcrossADeadline, LeavesACallTheAnswersOfItsHealthyGroups) {
  Plan plan = calm_plan(1, 16, 5, 16);
  plan.tuning = pod::tuning_for(16, plan.shape.epoch, 20ms, 200ms);
  Simulation simulation(plan);
  Scheduler& scheduler = simulation.harness.scheduler;
  Process& process = simulation.pod.processes.back();
  scheduler.run_for(1s);
  for (uint32_t id = 0; id < 8; ++id) simulation.pod.memories[id].pause();
  bool is_answered = false;
  process.call([&](pod::Node& node) {
    pod::ReadCall call{.shards = {0, 15}};
    call.deadline = process.clocks().instant + 500ms;
    ASSERT_TRUE(node.read(call, [&](const pod::Answers&) { is_answered = true; }));
  });
  scheduler.run_for(310ms);
  process.pause();
  scheduler.run_for(190ms);
  EXPECT_TRUE(is_answered);
}

}  // namespace
}  // namespace tenure::sim
