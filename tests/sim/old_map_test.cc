// A process with an old map can be slow, and never wrong.

#include "sim/old_map_scripts.h"

namespace tenure::sim {
namespace {

using pod::Outcome;

TEST_F(OldMap, ALeaderThatLacksTheLogsMapSealsOnByTheLogsLists) {
  lead_with_a_map_that_cannot_be_found();
  const pod::Node& late = pod().processes[kLate].node();
  ASSERT_LT(late.layout().map().version, map().version);
  EXPECT_GE(simulation_->auditor.settled(harness().layout.group_of_shard(kShard)) + 1,
            harness().epoch());
  EXPECT_EQ(primary(), ownership::kNoPrimary);
  EXPECT_THAT(late.led_groups(false).at(0).trouble, testing::HasSubstr("--restart-map"));

  ASSERT_EQ(decide(kLate, pod::Drain{}).verdict, kDecided);
  run_for(1s);
  EXPECT_EQ(primary(), ownership::kNoPrimary) << "a restart of the map forgets no list";
}

TEST_F(OldMap, ALostMapLeavesNoShardWithoutAPrimary) {
  lead_with_a_map_that_cannot_be_found();
  run_for(30s);
  const pod::Layout& layout = harness().layout;
  const auto values = simulation_->auditor.values_in_force(layout.group_of_shard(kShard));
  // Every map lets the survivor have the other shards.
  for (uint32_t index = 0; index < values.size(); ++index) {
    if (index == layout.index_of_shard(kShard)) continue;
    EXPECT_EQ(values[index].primary, kLate) << index;
  }
}

TEST_F(OldMap, ALostMapsListsStillHold) {
  set_candidates(ids(1, 2));
  const Wire::CutId cut = cut_off();
  set_candidates({ServerId(1), ServerId(3), ServerId(4), ServerId(kLate)});
  lose_the_map(cut);
  EXPECT_EQ(primary(), kLate);
}

TEST_F(OldMap, ALostMapPassesNoProposalOverThatBothMapsAllow) {
  set_candidates(ids(4, kLate));
  const Wire::CutId cut = cut_off();
  set_candidates(ids(3, kLate));
  lose_the_map(cut);
  const ownership::Value value{kLate, 77};
  ASSERT_EQ(await(propose(kLate, harness().epoch() + 5, false, value)), Outcome::kDecided);
  EXPECT_EQ(decided_, value);
}

TEST_F(OldMap, ALoneLeaderReadsTheNoticesBeforeItMovesAShard) {
  Plan plan = calm_plan(1, 8, 5, 16);
  plan.tuning.heartbeat = 50ms;
  plan.tuning.timeout = 300ms;
  start(plan);
  set_candidates({ServerId(1), ServerId(kLate)});
  pod().processes[kLate].pause();
  const Wire::CutId cut = cut_off();
  set_candidates(ids(1, 2));
  run_for(1s);
  for (Process& process : pod().processes) {
    if (process.id() != ServerId(kLate)) process.crash();
  }
  run_for(100ms);
  pod().wire.heal(cut);
  pod().processes[kLate].resume();
  EXPECT_TRUE(run_until([&] { return primary() != 1; }));
  EXPECT_EQ(primary(), ownership::kNoPrimary);
  EXPECT_EQ(pod().processes[kLate].node().layout().map(), map());
}

TEST_F(OldMap, AValueAtOnceGivesNothingToADrainedServer) {
  EXPECT_EQ(propose_at_once_after(pod::Drain{ids(3, 3)}), Outcome::kDecided);
  EXPECT_NE(decided_.primary, kValue.primary);
}

TEST_F(OldMap, NorDoesItAtALeaderThatHasMissedTheDrain) {
  propose_at_once_to_a_leader_that_missed_the_drain();
  EXPECT_EQ(decided_.primary, kLate);
}

TEST_F(OldMap, AValueAtOnceGivesNothingToAFormerCandidate) {
  EXPECT_EQ(propose_at_once_after(pod::Reshard{.candidates = {{kShard, ids(0, 2)}}}),
            Outcome::kRefused);
}

TEST_F(OldMap, ANewCandidateIsNotRefused) {
  set_candidates(ids(0, 1));
  EXPECT_EQ(propose_at_once_after(pod::Reshard{.candidates = {{kShard, ids(0, 3)}}}),
            Outcome::kDecided);
  EXPECT_EQ(decided_, kValue);
}

// The map's own memories are in other cells, and the group must do without them.
TEST_F(OldMap, AMapIsInTheNoticesBeforeALogNamesIt) {
  for (Duration later = 0ms; later < 300us; later += 20us) {
    start(calm_plan(1, 24, 5, 24));
    const Wire::CutId cut = cut_off();
    const auto answer = ask(0, pod::Drain{ids(3, 3)});
    while (!*answer) run_for(10us);
    run_for(later);
    for (Process& process : pod().processes) {
      if (process.id() != ServerId(kLate)) process.crash();
    }
    for (const ServerId id : ids(8, 23)) pod().memory(id).die(Death::kKilled);
    pod().wire.heal(cut);
    run_for(1s);
    const GroupId group = harness().layout.groups_in(CellId(0)).front();
    for (const ownership::Value value : simulation_->auditor.values_in_force(group)) {
      ASSERT_EQ(value.primary, kLate) << in_us(later);
    }
  }
}

class BeyondTheMap : public OldMap {
 protected:
  using enum pod::Rejection::Kind;

  // Of a read of the first shard that the pod was not formatted with. Empty: it was taken.
  std::optional<pod::Rejection::Kind> rejection_at(uint32_t via) {
    std::optional<pod::Rejection::Kind> kind;
    bool is_over = false;
    pod().processes[via].call([&](pod::Node& node) {
      const auto accepted = node.read({.shards = {16}}, [&](auto) { is_over = true; });
      if (accepted) return;
      node.confirm(accepted.error(), [&](const pod::Rejection& why) {
        kind = why.kind;
        is_over = true;
      });
    });
    EXPECT_TRUE(run_until([&] { return is_over; }));
    return kind;
  }
};

TEST_F(BeyondTheMap, IsMalformedByTheNewestMapEvenWithMemoriesDown) {
  EXPECT_EQ(rejection_at(kLate), kInvalid);
  ASSERT_EQ(decide(0, pod::Drain{ids(3, 3)}).verdict, kDecided);
  for (const ServerId id : ids(0, 1)) pod().memory(id).die(Death::kKilled);
  run_for(300ms);
  EXPECT_EQ(rejection_at(kLate), kInvalid);
}

TEST_F(BeyondTheMap, IsNotMalformedAtAProcessThatHasMissedAChange) {
  const Wire::CutId cut = cut_off();
  ASSERT_EQ(decide(0, pod::Reshard{.shards = 20}).verdict, kDecided);
  EXPECT_EQ(rejection_at(kLate), kBeyondMap);
  pod().wire.heal(cut);
  EXPECT_EQ(rejection_at(kLate), kBeyondMap);
  run_for(300ms);
  EXPECT_EQ(rejection_at(kLate), std::nullopt);
}

}  // namespace
}  // namespace tenure::sim
