// A pod whose servers are all well refuses no change because some answer is slow.

#include "sim/drain_scripts.h"

namespace tenure::sim {
namespace {

using testing::HasSubstr;

// Server 0 has a memory of the map's log. Without it, that log's majority needs one of cell 1.
class SlowAnswers : public Drains {
 protected:
  static constexpr uint32_t kAsked = 1;

  void SetUp() override {
    plan_ = calm_plan(1, 10, 5, 10);
    const pod::Tuning usual = pod::tuning_for(10, plan_.shape.epoch, 20ms, timeout_);
    plan_.tuning.heartbeat = usual.heartbeat;
    plan_.tuning.timeout = usual.timeout;
    plan_.tuning.patience = usual.patience;
    plan_.tuning.replace_after = 60s;
    start(plan_);
    run_for(5s);
    ASSERT_THAT(map().map_replicas, testing::Contains(ServerId(0)));
  }
  // Each in a pod of its own, and right after the fault.
  void expect_all_decided(const std::function<void()>& fault) {
    const std::vector<ServerId> first{ServerId(0)};
    for (const pod::Change& change : std::vector<pod::Change>{
             ok_to_stop(first), checked_drain(first), pod::Replace{first[0]}, pod::Remove{first}}) {
      SetUp();
      fault();
      const pod::Changed answer = decide(kAsked, change);
      EXPECT_EQ(answer.verdict, kDecided) << change.index() << ": " << answer.reason;
      TearDown();
    }
  }
  // As while their connections are being dialled. Datagrams pass, so nobody is suspected.
  Wire::CutId cut_connections_to_cell_1() {
    Cut cut{.picked = std::vector(10, false), .memory = false, .spares_signals = true};
    cut.picked[kAsked] = true;
    cut.only_from = ids(5, 9);
    return pod().wire.cut(cut);
  }
  // A drain of server 0, which must have been answered when so much time is over.
  pod::Changed drain_within(Duration time) {
    const auto answer = std::make_shared<std::optional<pod::Changed>>();
    Process& asked = pod().processes[kAsked];
    const pod::ChangeCall call{.change = checked_drain({ServerId(0)}),
                               .made_on = map().version,
                               .deadline = asked.clocks().instant + time};
    asked.call([=](pod::Node& node) {
      ASSERT_TRUE(node.change(call, [=](const pod::Changed& changed) { *answer = changed; }));
    });
    run_for(time);
    EXPECT_TRUE(answer->has_value());
    return answer->value_or(pod::Changed{});
  }

  Duration timeout_ = 200ms;
};

TEST_F(SlowAnswers, OfAnotherCellAreAwaitedByTheMapsLog) {
  for (const Duration timeout : {200ms, 1500ms}) {
    timeout_ = timeout;
    expect_all_decided([&] {
      for (const ServerId id : ids(5, 9)) pod().wire.slow(id, 10ms);
    });
  }
}

TEST_F(SlowAnswers, OverLinksThatAreStillBeingDialledAreAwaited) {
  for (const Duration dialling : {1200ms, 4500ms}) {
    SCOPED_TRACE(dialling / 1ms);
    expect_all_decided([&] {
      const auto heal = [this, cut = cut_connections_to_cell_1()] { pod().wire.heal(cut); };
      harness().scheduler.after(dialling, heal);
    });
  }
}

TEST_F(SlowAnswers, ThatNeverComeEndInARefusalBeforeTheDeadline) {
  cut_connections_to_cell_1();
  for (const Duration time : {5s, 15s}) {
    const pod::Changed answer = drain_within(time);
    EXPECT_EQ(answer.verdict, kRefused) << answer.reason;
    EXPECT_EQ(map().standing_of(ServerId(0)), pod::Standing::kServing);
  }
}

// A harm must last for five timeouts, unless the caller's time would be over by then.
TEST_F(SlowAnswers, LeaveACallerWithLittleTimeItsReason) {
  timeout_ = 1500ms;
  SetUp();
  for (const ServerId id : ids(2, 3)) pod().memory(id).die(Death::kKilled);
  run_for(10s);
  const pod::Changed answer = drain_within(5s);
  EXPECT_EQ(answer.verdict, kRefused);
  EXPECT_THAT(answer.reason, HasSubstr("would lose their majority"));
}

}  // namespace
}  // namespace tenure::sim
