// Pods of the real size and pace, held to the bounds of lab/sim/bounds.h. Simulated time is exact,
// so none of this depends on the machine.

#include "sim/scripts.h"

namespace tenure::sim {
namespace {

void kill(Pod& pod, const std::vector<ServerId>& victims) {
  for (const ServerId id : victims) pod.process(id).crash();
}

// How many of 48 processes die, and how long after a tick.
class ShippedPod : public testing::TestWithParam<std::tuple<uint32_t, Duration>> {};

TEST_P(ShippedPod, FailsOverInTime) {
  const auto [victims, offset] = GetParam();
  const Figures figures = time_fault(shipped_plan(victims), offset, [count = victims](Pod& pod) {
    kill(pod, pod.harness.rng.sample(pod.servers(), count));
  });
  EXPECT_GT(figures.failover, 0ns);
}

INSTANTIATE_TEST_SUITE_P(Round, ShippedPod,
                         testing::Combine(testing::Values(1, 25, 47),
                                          testing::Values(1ms, 140ms, 195ms)),
                         [](const auto& info) {
                           return fmt::format("{}DeadAt{}ms", std::get<uint32_t>(info.param),
                                              std::get<Duration>(info.param) / 1ms);
                         });

TEST(ShippedPods, OfAThousandServersFailOverInTime) {
  const Figures figures = time_fault(shipped_plan(1, 1000), 195ms, [](Pod& pod) {
    kill(pod, pod.harness.rng.sample(pod.servers(), 501));
  });
  EXPECT_GT(figures.failover, 0ns);
}

TEST(ShippedPods, OfAThousandServersWithFewGroupsFailOverInTime) {
  Plan plan = shipped_plan(1, 1000);
  plan.shape.groups = pod::groups_for(1000, plan.shape.shards);
  const Figures figures = time_fault(
      plan, 195ms, [](Pod& pod) { kill(pod, pod.harness.rng.sample(pod.servers(), 501)); });
  EXPECT_GT(figures.failover, 0ns);
}

TEST(ShippedPods, KeepTimeThroughTheirIncidents) {
  const SweepOptions options{
      .first_seed = 1, .last_seed = 24, .servers = 48, .kind = Kind::kShipped};
  expect_no_failure(options, sweep(options));
}

// In each of these, many processes come back together.
class ShippedSeed : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(ThatOnceFailed, ShippedSeed,
                         testing::Values(30080900, 30306700, 30349900, 30451400, 30562400),
                         testing::PrintToStringParamName());

TEST_P(ShippedSeed, Passes) {
  const SweepOptions options{.first_seed = GetParam(), .last_seed = GetParam()};
  expect_no_failure(options, sweep(options));
}

// The stopwatch itself: each figure must be seen to move, and each bound to fail a run.
class StopwatchTest : public testing::Test {
 protected:
  static Plan small_plan() {
    Plan plan = shipped_plan(1, 16);
    plan.shape.shards = 1600;
    plan.load.moves_per_epoch = 16;
    return plan;
  }
  std::string failed_check() const { return harness_.failure() ? harness_.failure()->check : ""; }

  Simulation simulation_{small_plan()};
  Harness& harness_ = simulation_.harness;
  Pod& pod_ = simulation_.pod;
  Stopwatch& stopwatch_ = simulation_.start_stopwatch();
};

TEST_F(StopwatchTest, FindsNothingAmissInACalm) {
  harness_.scheduler.run_for(1s);
  const Figures figures = stopwatch_.take_figures();
  EXPECT_EQ(figures.failover, 0ns);
  EXPECT_GT(figures.settle, 0ns);
  EXPECT_LT(figures.settle, 5ms);
  EXPECT_EQ(figures.needless_failovers, 0);
}

TEST_F(StopwatchTest, FailsAFailoverThatIsLate) {
  stopwatch_.hold_to(Bounds{.failover = harness_.plan.tuning.heartbeat, .settle = 1s});
  pod_.process(ServerId(3)).pause();
  harness_.scheduler.run_for(1s);
  EXPECT_EQ(failed_check(), "failover time");
}

// No fault that it knows of holds the writes back.
TEST_F(StopwatchTest, FailsAnEpochThatNeverComes) {
  pod_.hooks.posting = [&](ServerId process, auto&&...) { pod_.process(process).hold_writes(); };
  harness_.scheduler.run_for(1s);
  EXPECT_EQ(failed_check(), "settle time");
}

TEST_F(StopwatchTest, FailsAFailoverThatNoFaultExcuses) {
  simulation_.human.change(pod_.any_process(), pod::Drain{{ServerId(3)}});
  harness_.scheduler.run_for(1s);
  EXPECT_EQ(failed_check(), "needless failover");
}

TEST_F(StopwatchTest, LeavesOutAGroupOnlyWhileItLacksItsMemories) {
  const auto memories = harness_.layout.first_memories(GroupId(0));
  for (const ServerId id : std::span(memories).first(3)) pod_.memory(id).pause();
  harness_.scheduler.run_for(1s);
  for (const ServerId id : std::span(memories).first(3)) pod_.memory(id).resume();
  harness_.scheduler.run_for(2s);
  EXPECT_EQ(failed_check(), "");
}

TEST(Machines, ThatAreSharedMakeEpochsLater) {
  const auto settle_time_on = [](Cpu cpu) {
    Plan plan = shipped_plan(1, 16);
    plan.cpu = cpu;
    return time_fault(plan, 0ms, [](Pod&) {}).settle;
  };
  EXPECT_GT(settle_time_on({.servers = 16, .cores = 1}), settle_time_on({.cores = 2}) * 3 / 2);
}

}  // namespace
}  // namespace tenure::sim
