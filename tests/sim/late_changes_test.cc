// A try of a change lies in a process that has stalled, while its caller goes on elsewhere.

#include "sim/pod_map_scripts.h"

namespace tenure::sim {
namespace {

class LateChanges : public PodMap {
 protected:
  static constexpr ServerId kServer{3};
  static constexpr uint32_t kStalled = 7;

  void SetUp() override { start(calm_plan(1, 8, 5, 8)); }

  pod::ChangeCall made_now(pod::Change change, Instant deadline = kNever) {
    return {.change = std::move(change), .made_on = map().version, .deadline = deadline};
  }
  Process& stalled() { return pod().processes[kStalled]; }
  void hand_over(pod::ChangeCall call) {
    answer_.reset();
    stalled().call([this, call = std::move(call)](pod::Node& node) {
      call_ = node.change(call, [this](pod::Changed changed) { answer_ = changed; }).value();
    });
  }
  void stall_with(pod::ChangeCall call) {
    hand_over(std::move(call));
    while (!call_) run_for(1us);
    stalled().pause();
    run_for(200ms);
  }
  pod::Changed wake() {
    stalled().resume();
    return answer();
  }
  pod::Changed answer() {
    EXPECT_TRUE(run_until([&] { return answer_.has_value(); }));
    run_for(500ms);
    return answer_.value_or(pod::Changed{});
  }
  void drain_and_undrain() {
    ASSERT_EQ(decide(0, pod::Drain{{kServer}}).verdict, kDecided);
    ASSERT_EQ(decide(0, pod::Drain{{kServer}, false}).verdict, kDecided);
  }
  bool is_drained() { return map().standing_of(kServer) == pod::Standing::kDrained; }

  std::optional<pod::CallId> call_;
  std::optional<pod::Changed> answer_;
};

TEST_F(LateChanges, UndoNoLaterChangeOfAServer) {
  stall_with(made_now(pod::Drain{{kServer}}));
  drain_and_undrain();
  const pod::Changed late = wake();
  EXPECT_FALSE(is_drained());
  EXPECT_EQ(late.verdict, kUnavailable);
  EXPECT_TRUE(late.overtaken);
  EXPECT_EQ(decide(kStalled, pod::Drain{{kServer}}).verdict, kDecided) << "as it advises";
}

TEST_F(LateChanges, UndoNoLaterChangeOfAShardThoughTheyWereNeverRepeated) {
  const pod::Reshard late{0, {{5, {ServerId(1)}}}};
  simulation_->primaries.expect_lists(late.candidates);
  stall_with(made_now(late));
  ASSERT_EQ(decide(0, pod::Reshard{0, {{5, {ServerId(2)}}}}).verdict, kDecided);
  wake();
  EXPECT_THAT(simulation_->auditor.sets.candidates_of(5), testing::ElementsAre(ServerId(2)));
}

TEST_F(LateChanges, FinishTheListsThatTheirFirstTryHasBegun) {
  const pod::Reshard lists{0, {{4, {ServerId(1)}}, {5, {ServerId(2)}}}};
  simulation_->primaries.expect_lists(lists.candidates);
  const pod::ChangeCall call{.change = lists, .made_on = map().version};
  hand_over(call);
  while (map().version == call.made_on) run_for(1us);
  stalled().crash();
  ASSERT_FALSE(answer_);
  stalled().start();
  run_for(1s);
  hand_over(call);
  EXPECT_EQ(answer().verdict, kDecided);
  EXPECT_THAT(simulation_->auditor.sets.candidates_of(5), testing::ElementsAre(ServerId(2)));

  ASSERT_EQ(decide(0, pod::Reshard{0, {{5, {ServerId(3)}}}}).verdict, kDecided);
  hand_over(call);
  EXPECT_TRUE(answer().overtaken);
  EXPECT_THAT(answer().reason, testing::HasSubstr("some of the lists"));
}

TEST_F(LateChanges, AreKnownByTheMapThatTheyNameHoweverLateTheyArrive) {
  const uint64_t made_on = map().version;
  drain_and_undrain();
  run_for(500ms);
  hand_over({.change = pod::Drain{{kServer}}, .made_on = made_on});
  EXPECT_TRUE(answer().overtaken);
  EXPECT_FALSE(is_drained());
}

TEST_F(LateChanges, EachNewAddressNamesAnotherMachineAndItsLateTryNamesNone) {
  pod().memory(kServer).die(Death::kKilled);
  run_for(500ms);
  for (int replacement = 0; replacement < 2; ++replacement) {
    const uint64_t made_on = map().version;
    for (int attempt = 0; attempt < 2; ++attempt) {
      const pod::Replace replace{kServer, fmt::format("new-{}", replacement)};
      hand_over({.change = replace, .made_on = made_on});
      const pod::Changed changed = answer();
      EXPECT_EQ(changed.verdict, kDecided);
      // The first replacement takes a version to bar the server from sets.
      EXPECT_EQ(changed.map_version, made_on + 2 - replacement);
      EXPECT_EQ(map().machine_of(kServer), changed.map_version + 1);
    }
  }
}

TEST_F(LateChanges, UndoNothingThoughTheyLayUnread) {
  const pod::ChangeCall call = made_now(pod::Drain{{kServer}});
  stalled().pause();
  run_for(200ms);
  drain_and_undrain();
  stalled().resume();
  run_for(1ms);
  hand_over(call);
  EXPECT_TRUE(answer().overtaken);
  EXPECT_FALSE(is_drained());
  EXPECT_EQ(decide(kStalled, pod::Drain{{kServer}}).verdict, kDecided) << "as it advises";
}

TEST_F(LateChanges, CannotNameAMapThatIsYetToCome) {
  for (const uint64_t made_on : {map().version + 1, UINT64_MAX}) {
    hand_over({.change = pod::Drain{{kServer}}, .made_on = made_on});
    EXPECT_EQ(answer().verdict, kRefused);
    EXPECT_THAT(answer().reason, testing::HasSubstr("`map_version` of a Ping"));
    EXPECT_FALSE(is_drained());
  }
  hand_over(made_now(pod::Drain{{kServer}}));
  EXPECT_EQ(answer().verdict, kDecided) << "as it advises";
}

TEST_F(LateChanges, DoNothingAfterTheirDeadline) {
  stall_with(made_now(pod::Drain{{kServer}}, stalled().clocks().instant + 100ms));
  EXPECT_EQ(wake().verdict, kUnavailable);
  EXPECT_FALSE(is_drained());
}

TEST_F(LateChanges, DoNothingOnceCancelled) {
  stall_with(made_now(pod::Drain{{kServer}}));
  stalled().call([this](pod::Node& node) { node.cancel(*call_); });
  wake();
  EXPECT_FALSE(is_drained());
}

TEST_F(LateChanges, AreNotHinderedByChangesOfOtherThings) {
  stall_with(made_now(pod::Drain{{kServer}}));
  ASSERT_EQ(decide(0, pod::Drain{{ServerId(4)}}).verdict, kDecided);
  EXPECT_EQ(wake().verdict, kDecided);
  EXPECT_TRUE(is_drained());
}

TEST_F(LateChanges, AreToldFromOnesThatComeToAProcessWithAnOldMap) {
  const uint64_t old_version = map().version;
  ASSERT_EQ(decide(0, pod::Drain{{kServer}}).verdict, kDecided);
  ASSERT_EQ(stalled().node().layout().map().version, old_version);
  hand_over(made_now(pod::Drain{{kServer}, false}));
  EXPECT_EQ(answer().verdict, kDecided);
  EXPECT_FALSE(is_drained());
}

}  // namespace
}  // namespace tenure::sim
