// REFUSED promises that a proposal never wins, also if it is the repeat of an earlier try.

#include "sim/refusal_scripts.h"

namespace tenure::sim {
namespace {

using pod::Outcome;

TEST_F(Refusals, ARepeatOfWhatHasWonIsDecidedAfterADrainOrNewCandidates) {
  const Epoch epoch = harness().epoch() + 30;
  ASSERT_EQ(await(propose(1, epoch, true)), Outcome::kDecided);
  ASSERT_EQ(decide(0, pod::Drain{ids(3, 3)}).verdict, kDecided);
  run_for(300ms);
  EXPECT_EQ(await(propose(2, epoch, true)), Outcome::kDecided);
  set_candidates(ids(0, 1));
  EXPECT_EQ(await(propose(2, epoch, true)), Outcome::kDecided);
  EXPECT_EQ(decided_, kValue);
  EXPECT_LT(harness().epoch(), epoch) << "it had no need to wait for the tick";
}

TEST_F(Refusals, ARepeatOfWhatTheLeaderHoldsWaitsForTheDecision) {
  EXPECT_EQ(repeat_while_it_is_no_candidate(), Outcome::kDecided);
}

TEST_F(Refusals, AFormerCandidateIsRefusedOnceAnotherValueIsDecided) {
  set_candidates(ids(0, 1));
  for (const bool at_once : {false, true}) {
    const Epoch epoch = harness().epoch() + 10;
    EXPECT_EQ(await(propose(2, epoch, at_once)), Outcome::kRefused);
    EXPECT_GE(harness().epoch(), epoch);
  }
}

TEST_F(Refusals, AProcessWhoseClockIsALittleBehindDoesNotCallAHeldProposalTooFar) {
  Process& behind = pod().processes[5];
  behind.crash();
  pod().skew(behind.id(), -2ms);
  behind.start();
  run_for(1s);
  const Epoch now = harness().epoch() + 1;
  run_for(harness().layout.tick_of(now) + 500us - harness().wall());
  const Answer first = propose(1, now + pod::kMaxTicksAhead, false);
  EXPECT_EQ(await(propose(5, now + pod::kMaxTicksAhead, false)), Outcome::kDecided);
  EXPECT_EQ(await(first), Outcome::kDecided);
  EXPECT_EQ(decided_, kValue);
}

TEST_F(Refusals, ALateCopyOfAQueryDoesNotMakeARefusedProposalWin) {
  std::vector<std::pair<ServerId, Bytes>> sent;
  pod().hooks.sending = [&](Traffic traffic, ServerId from, ServerId to, ByteView message) {
    if (traffic == Traffic::kMessage && from == ServerId(5)) sent.emplace_back(to, message);
  };
  const Epoch epoch = harness().epoch() + pod::kMaxTicksAhead + 2;
  ASSERT_EQ(await(propose(5, epoch, true)), Outcome::kRefused);
  pod().hooks.sending = [](auto&&...) {};
  ASSERT_FALSE(sent.empty());
  run_for(harness().plan.shape.epoch * 3);
  for (const auto& [to, message] : sent) pod().process(to).receive(ServerId(5), message);
  run_for(100ms);
  EXPECT_EQ(await(propose(1, epoch, true, {4, 78})), Outcome::kDecided);
  EXPECT_EQ(decided_.tag, 78);
}

TEST_F(Refusals, AFarProposalStaysRefusedWhenItsEpochIsNearAndUnderAnotherLeader) {
  const Epoch epoch = harness().epoch() + pod::kMaxTicksAhead + 3;
  ASSERT_EQ(await(propose(5, epoch, true)), Outcome::kRefused);
  pod().processes[0].crash();
  run_for(harness().plan.shape.epoch * 6);
  for (const bool at_once : {true, false}) {
    EXPECT_EQ(await(propose(1, epoch, at_once)), Outcome::kRefused);
  }
  EXPECT_EQ(await(propose(1, epoch, true, {4, 78})), Outcome::kDecided);
  EXPECT_EQ(decided_.tag, 78);
}

class LostRefusal : public Refusals {
 protected:
  void lose_it_and_propose_again(const std::function<void()>& meanwhile) {
    start(calm_plan(1, 5, 5, 16));
    const Epoch epoch = harness().epoch() + 4 * pod::kMaxTicksAhead;
    for (const ServerId id : ids(3, 4)) pod().memory(id).die(Death::kKilled);
    ASSERT_EQ(await(propose(1, epoch, true)), Outcome::kRefused);
    for (const ServerId id : ids(0, 2)) pod().memory(id).die(Death::kKilled);
    meanwhile();
    for (const ServerId id : ids(0, 2)) pod().memory(id).start(Back::kEmpty);
    for (const ServerId id : ids(3, 4)) pod().memory(id).start(Back::kIntact);
    run_for(1s);
    pod::Recovery recovery;
    pod().processes[1].call([&](pod::Node& node) {
      const GroupId group = harness().layout.group_of_shard(kShard);
      ASSERT_TRUE(node.recover({group, true}, [&](const pod::Recovery& got) { recovery = got; }));
    });
    run_for(3s);
    ASSERT_TRUE(recovery.done) << recovery.detail;
    ASSERT_LT(harness().epoch() + 10, epoch);
    run_for(harness().layout.tick_of(epoch - 10) - harness().wall());
    await(propose(1, epoch, true));
    EXPECT_NE(decided_, kValue);
  }
};

TEST_F(LostRefusal, StillHoldsAfterARecovery) {
  lose_it_and_propose_again([] {});
}

using DISABLED_RefusalThatNobodyKnows = LostRefusal;

TEST_F(DISABLED_RefusalThatNobodyKnows, StillHoldsAfterARecovery) {
  lose_it_and_propose_again([&] {
    for (const ServerId id : ids(0, 4)) pod().process(id).crash();
    for (const ServerId id : ids(0, 4)) pod().process(id).start();
  });
}

// What it knows of its memories' clocks is as old as its pause, and by that the epoch is far.
TEST_F(Refusals, ALeaderThatHasJustWokenRefusesNoTimelyProposal) {
  for (Duration later = 0ms; later < 10ms; later += 700us) {
    start(calm_plan(1, 8, 5, 16));
    for (const ServerId id : ids(1, 7)) pod().processes[id.value].crash();
    run_for(500ms + later);
    pod().processes[0].pause();
    run_for(harness().plan.shape.epoch * 100);
    const Answer answer = propose(0, harness().epoch() + 2, false, {0, 77});
    pod().processes[0].resume();
    ASSERT_NE(await(answer), Outcome::kRefused) << in_us(later);
  }
}

TEST_F(Refusals, AFloodOfThemThatWouldLastForYearsLeavesRoomForOthers) {
  const Epoch distant = harness().epoch() + 1'000'000'000;
  constexpr uint32_t kEntries = 1 << 12;
  std::vector<Outcome> outcomes;
  for (uint32_t round = 0; round < 20; ++round) {
    outcomes.clear();
    pod().processes[2].call([&](pod::Node& node) {
      pod::ProposeCall call{distant + round, std::vector(kEntries, kShard),
                            std::vector(kEntries, 3)};
      while (call.tags.size() < kEntries) call.tags.push_back(call.tags.size());
      ASSERT_TRUE(node.propose(call, [&](const pod::Answers& got) { outcomes = got.outcomes; }));
    });
    ASSERT_TRUE(run_until([&] { return !outcomes.empty(); }));
    EXPECT_TRUE(round > 0 || outcomes.back() == Outcome::kRefused);
  }
  EXPECT_THAT(outcomes, testing::Each(Outcome::kUnavailable));
  EXPECT_EQ(await(propose(1, harness().epoch() + 100, false)), Outcome::kRefused);
}

TEST_F(Refusals, AnOutsiderStaysRefusedThoughItIsMadeACandidate) {
  Plan plan = calm_plan(1, 8, 5, 16);
  plan.shape.candidates = 2;
  start(plan);
  ServerId outsider;
  while (harness().layout.candidates().allows(kShard, outsider)) ++outsider;
  const ownership::Value value{static_cast<int32_t>(outsider.value), 1};
  const Epoch epoch = harness().epoch() + 20;
  ASSERT_EQ(await(propose(1, epoch, false, value)), Outcome::kRefused);
  set_candidates({outsider});
  EXPECT_EQ(await(propose(2, epoch, true, value)), Outcome::kRefused);
}

TEST_F(Refusals, AnEntryAtOnceThatASetLeavesOutWaitsForTheTickAndCostsTheOthersNothing) {
  const pod::SetCandidatesCall set{.entries = {{.shard = kShard, .servers = {ServerId(1)}}}};
  simulation_->auditor.sets.asked(std::nullopt, set.entries[0]);
  pod().processes[1].call(
      [&](pod::Node& node) { ASSERT_TRUE(node.set_candidates(set, [](auto) {})); });
  run_for(100ms);

  const uint32_t other = kShard + harness().layout.groups();
  for (const Duration time_given : {harness().plan.tuning.patience / 2, Duration(1min)}) {
    const Epoch epoch = harness().epoch() + 40;
    std::vector<Outcome> outcomes;
    pod().processes[2].call([&](pod::Node& node) {
      pod::ProposeCall call{epoch, {kShard, other}, {3, 3}, {7, 7}, true};
      call.deadline = pod().processes[2].clocks().instant + time_given;
      ASSERT_TRUE(node.propose(call, [&](const pod::Answers& got) { outcomes = got.outcomes; }));
    });
    ASSERT_TRUE(run_until([&] { return !outcomes.empty(); }));
    EXPECT_THAT(outcomes,
                testing::ElementsAre(time_given < 1min ? Outcome::kUnavailable : Outcome::kRefused,
                                     Outcome::kDecided));
  }
}

TEST_F(Refusals, WhatNoLeaderCanHoldIsRefusedInTimeToProposeSomethingElse) {
  Plan plan = calm_plan(1, 8, 5, 16);
  plan.shape.candidates = 2;
  start(plan);
  const auto candidate = static_cast<int32_t>(harness().layout.candidates().of(kShard)[0].value);
  int32_t outsider = 0;
  while (harness().layout.candidates().allows(kShard, ServerId(outsider))) ++outsider;

  const Epoch epoch = harness().epoch() + 2;
  EXPECT_EQ(await(propose(1, epoch, false, {outsider, 1})), Outcome::kRefused);
  EXPECT_EQ(await(propose(1, epoch + 100, false, {candidate, 2})), Outcome::kRefused);
  EXPECT_EQ(await(propose(1, epoch, false, {candidate, 3})), Outcome::kDecided);
  EXPECT_EQ(decided_.tag, 3);
}

}  // namespace
}  // namespace tenure::sim
