// A recovery does only what its operator can have seen.

#include "sim/loss_scripts.h"

namespace tenure::sim {
namespace {

using testing::IsSubstring;

class Preview : public LossScript {
 protected:
  static Plan plan() {
    Plan plan = calm_plan(1, 3, 3, 1);
    plan.shape.epoch = 50ms;
    plan.tuning.checkpoint_bytes = 200;
    return plan;
  }
  explicit Preview(Plan given = plan()) : LossScript(std::move(given)) {
    scheduler.run_for(3005ms);
    // The log must end with a seal. A checkpoint that rots there would take no epoch with it.
    const auto size = [&] { return pod.memories[2].store().size({}, memory::Region::kLog); };
    for (uint64_t before = 0; size() - before > 100;) {
      before = size();
      scheduler.run_for(50ms);
    }
  }

  void rot_end_of_log() {
    const uint64_t size = pod.memories[2].store().size({}, memory::Region::kLog);
    for (uint64_t at = size - 200; at < size; ++at)
      pod.memories[2].rot({{}, memory::Region::kLog, at});
  }
  void begin(pod::RecoverCall call) {
    answer = {};
    pod.processes.back().call([this, call](pod::Node& node) {
      std::ignore = node.recover(pod.with_word(call, node), [this](auto given) { answer = given; });
    });
  }
  pod::Recovery ask(pod::RecoverCall call = {}) {
    begin(std::move(call));
    scheduler.run_for(500ms);
    return answer;
  }

  pod::Recovery answer;
};

TEST_F(Preview, ShowsWhatTheRecoveryThenKeeps) {
  wipe({0, 1});
  const Epoch before = ask().known_through;
  rot_end_of_log();
  const pod::Recovery shown = ask();
  ASSERT_TRUE(shown.possible) << shown.detail;
  const pod::Recovery done = ask({.confirmed = true});
  ASSERT_TRUE(done.done) << done.detail;
  EXPECT_LT(done.known_through, before);
  EXPECT_EQ(done.known_through, shown.known_through);
}

TEST_F(Preview, BindsAConfirmationThatDoesNotNameIt) {
  wipe({0, 1});
  ASSERT_TRUE(ask().possible);
  rot_end_of_log();
  EXPECT_FALSE(ask({.confirmed = true}).done);
  EXPECT_PRED_FORMAT2(IsSubstring, "less can be read now", answer.detail);
  ASSERT_TRUE(ask().possible);
  EXPECT_TRUE(ask({.confirmed = true}).done) << answer.detail;
}

TEST_F(Preview, AlsoIfTheProcessThatReadTheDisksHasDied) {
  wipe({0, 1});
  ASSERT_TRUE(ask().possible);
  for (const uint32_t id : {0, 1}) pod.processes[id].crash();
  rot_end_of_log();
  scheduler.run_for(2s);
  for (const uint32_t id : {0, 1}) pod.processes[id].start();
  scheduler.run_for(2s);
  EXPECT_FALSE(ask({.confirmed = true}).done);
  EXPECT_PRED_FORMAT2(IsSubstring, "less can be read now", answer.detail);
  ASSERT_TRUE(ask().possible);
  EXPECT_TRUE(ask({.confirmed = true}).done) << answer.detail;
}

TEST_F(Preview, AConfirmationThatWaitedForAFrozenProcessIsOld) {
  pod.processes.back().pause();
  begin({.confirmed = true});
  scheduler.run_for(5s);
  wipe({0, 1});
  pod.processes.back().resume();
  scheduler.run_for(5s);
  EXPECT_EQ(simulation.auditor.lost_through(GroupId(0)), Epoch(0));
  EXPECT_PRED_FORMAT2(IsSubstring, "names no preview", answer.detail);
  EXPECT_TRUE(ask({.confirmed = true}).done) << answer.detail;
}

class FrozenConfirmation : public Preview {
 protected:
  // The group is recovered through another process, and loses these disks a while later.
  void expect_no_consent(Duration later, std::initializer_list<uint32_t> lost) {
    wipe({0, 1});
    const auto cut = pod.wire.cut({.picked = {false, false, true}});
    begin({.confirmed = true});
    scheduler.run_for(1ms);
    pod.processes.back().pause();
    pod.wire.heal(cut);
    const auto lost_through = [&] { return simulation.auditor.lost_through(GroupId(0)); };
    for (int tries = 0; tries < 100 && lost_through() == Epoch(0); ++tries) {
      pod.processes.front().call([this](pod::Node& node) {
        std::ignore = node.recover(pod.with_word({.confirmed = true}, node), [](auto) {});
      });
      scheduler.run_for(100ms);
    }
    const Epoch first_loss = lost_through();
    ASSERT_GT(first_loss, Epoch(0));
    scheduler.run_for(later);
    wipe(lost);
    pod.processes.back().resume();
    scheduler.run_for(5s);
    EXPECT_EQ(lost_through(), first_loss);
    EXPECT_TRUE(ask({.confirmed = true}).done) << answer.detail;
  }
};

TEST_F(FrozenConfirmation, IsNoConsentToALaterLoss) { expect_no_consent(5s, {0, 1}); }
TEST_F(FrozenConfirmation, NorToOneThatLeavesNoRecord) { expect_no_consent(5s, {0, 1, 2}); }
TEST_F(FrozenConfirmation, NorToOneThatFollowsAtOnce) { expect_no_consent(0s, {0, 1}); }

TEST_F(Preview, IsNoConsentToALaterLoss) {
  // With no record left, only the incarnations tell one loss from the next.
  for (const auto& lost : {std::initializer_list<uint32_t>{0, 1}, {0, 1, 2}}) {
    wipe(lost);
    const pod::RecoverCall confirmation{.confirmed = true, .preview = ask().preview};
    ASSERT_TRUE(ask(confirmation).done) << answer.detail;
    scheduler.run_for(5s);
    wipe(lost);
    EXPECT_FALSE(ask(confirmation).done);
    EXPECT_PRED_FORMAT2(IsSubstring, "no longer the one that was shown", answer.detail);
    ASSERT_TRUE(ask({.confirmed = true, .preview = ask().preview}).done) << answer.detail;
    scheduler.run_for(5s);
  }
}

TEST_F(Preview, IsNoConsentToAGreaterLoss) {
  wipe({0, 1});
  const Bytes preview = ask().preview;
  rot_end_of_log();
  ASSERT_TRUE(ask().possible);
  EXPECT_FALSE(ask({.confirmed = true, .preview = preview}).done);
  EXPECT_FALSE(ask({.confirmed = true, .preview = "nonsense"}).done);
}

TEST_F(Preview, IsNoConsentToTheLossOfEarlierEpochs) {
  wipe({0, 1});
  const pod::Recovery first = ask();
  EXPECT_TRUE(first.also_lost.empty());
  pod.memories[2].rot({{}, memory::Region::kLog, 300});
  EXPECT_FALSE(ask({.confirmed = true, .preview = first.preview}).done);
  EXPECT_FALSE(ask({.confirmed = true}).done);

  const pod::Recovery second = ask();
  EXPECT_EQ(second.known_through, first.known_through);
  ASSERT_EQ(second.also_lost.size(), 1U);
  const pod::RecoverCall confirmation{.confirmed = true, .preview = second.preview};
  ASSERT_TRUE(ask(confirmation).done) << answer.detail;
  EXPECT_EQ(answer.also_lost, second.also_lost);
}

TEST_F(Preview, NamesADiskThatCannotBeReadAndAWayOn) {
  wipe({0, 1});
  pod.memories[2].set_unreadable(true);
  EXPECT_FALSE(ask({.confirmed = true}).done);
  EXPECT_FALSE(ask().possible);
  EXPECT_EQ(answer.unreadable, std::vector{ServerId(2)});
  EXPECT_PRED_FORMAT2(IsSubstring, "--without-unreadable", answer.detail);

  const pod::Recovery shown = ask({.without_unreadable = true});
  ASSERT_TRUE(ask({.confirmed = true, .preview = shown.preview, .without_unreadable = true}).done);
  EXPECT_EQ(answer.known_through, shown.known_through);
  scheduler.run_for(5s);
  EXPECT_GT(simulation.auditor.settled(GroupId(0)), shown.lost_through + 10);
}

class SlowPreview : public Preview {
 protected:
  static Plan slow_plan() {
    Plan slow = plan();
    slow.conditions.memory_delay = 16ms;
    slow.tuning.patience = 150ms;
    return slow;
  }
  SlowPreview() : Preview(slow_plan()) {}
};

TEST_F(SlowPreview, AnswersALaterCallAndTheRecoveryOutlastsItsOwn) {
  const Epoch settled = simulation.auditor.settled(GroupId(0));
  wipe({0, 1});
  pod.memories[2].lengthen_log({{}, memory::Region::kLog, 24 << 20});
  scheduler.run_for(500ms);
  begin({});
  scheduler.run_for(20s);
  EXPECT_PRED_FORMAT2(IsSubstring, "still being read", answer.detail);
  const pod::Recovery shown = ask();
  ASSERT_TRUE(shown.possible) << shown.detail;
  EXPECT_GE(shown.known_through + 2, settled);
  ask({.confirmed = true, .preview = shown.preview});
  scheduler.run_for(10s);
  EXPECT_GT(simulation.auditor.settled(GroupId(0)), shown.lost_through + 10);
}

}  // namespace
}  // namespace tenure::sim
