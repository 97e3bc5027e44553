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
    plan_.tuning.heartbeat = 20ms;
    plan_.tuning.timeout = 1500ms;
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
};

TEST_F(SlowAnswers, OfAnotherCellAreAwaitedByTheMapsLog) {
  expect_all_decided([&] {
    for (const ServerId id : ids(5, 9)) pod().wire.slow(id, 10ms);
  });
}

TEST_F(SlowAnswers, OverLinksThatAreStillBeingDialledAreAwaited) {
  for (const Duration dialling : {1200ms, 3500ms, 6000ms}) {
    SCOPED_TRACE(dialling / 1ms);
    expect_all_decided([&] {
      harness().scheduler.after(
          dialling, [this, cut = cut_connections_to_cell_1()] { pod().wire.heal(cut); });
    });
  }
}

TEST_F(SlowAnswers, OfMemoriesThatStallForLessThanTheTimeoutAreAwaited) {
  expect_all_decided([&] {
    for (const ServerId id : ids(2, 4)) {
      pod().memory(id).pause();
      harness().scheduler.after(1400ms, [this, id] { pod().memory(id).resume(); });
    }
  });
}

TEST_F(SlowAnswers, OfLeadersThatStallForLessThanTheTimeoutAreAwaited) {
  expect_all_decided([&] {
    for (const ServerId id : ids(5, 9)) {
      pod().process(id).pause();
      harness().scheduler.after(1400ms, [this, id] { pod().process(id).resume(); });
    }
  });
}

TEST_F(SlowAnswers, ThatNeverComeEndInARefusalBeforeTheDeadline) {
  cut_connections_to_cell_1();
  const auto answer = std::make_shared<std::optional<pod::Changed>>();
  Process& asked = pod().processes[kAsked];
  asked.call([&, answer](pod::Node& node) {
    const pod::ChangeCall call{.change = checked_drain({ServerId(0)}),
                               .made_on = map().version,
                               .deadline = asked.clocks().instant + 15s};
    ASSERT_TRUE(node.change(call, [answer](const pod::Changed& changed) { *answer = changed; }));
  });
  run_for(14s);
  ASSERT_TRUE(answer->has_value());
  EXPECT_EQ(answer->value().verdict, kRefused);
  EXPECT_THAT(answer->value().reason, HasSubstr("no process that reaches its memories answers"));
  EXPECT_EQ(map().standing_of(ServerId(0)), pod::Standing::kServing);
}

}  // namespace
}  // namespace tenure::sim
