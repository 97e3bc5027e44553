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
  EXPECT_EQ(decide(0, pod::Reshard{.candidates = {{kShard, ids(0, 1)}}}).verdict, kUnavailable);
  set_candidates(ids(2, 3));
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

// Shard 7 has two candidates, and `outsider_` names another server.
class Outsider : public Refusals {
 protected:
  void SetUp() override {
    Plan plan = calm_plan(1, 5, 5, 16);
    plan.shape.candidates = 2;
    start(plan);
    const auto candidates = harness().layout.candidates().of(kShard);
    candidate_ = {static_cast<int32_t>(candidates[0].value), 78};
    while (std::ranges::count(candidates, ServerId(outsider_.primary))) ++outsider_.primary;
  }
  void make_it_a_candidate() {
    set_candidates({ServerId(outsider_.primary), ServerId(candidate_.primary)});
  }

  // Only the three memories that are then lost hear of the proposal, and no process survives.
  std::optional<Outcome> propose_and_lose_every_trace(Epoch epoch, ownership::Value value) {
    for (const ServerId id : ids(3, 4)) pod().memory(id).die(Death::kKilled);
    const auto outcome = await(propose(1, epoch, true, value));
    for (const ServerId id : ids(0, 2)) pod().memory(id).die(Death::kKilled);
    for (const ServerId id : ids(0, 4)) pod().process(id).crash();
    for (const ServerId id : ids(0, 4)) pod().process(id).start();
    for (const ServerId id : ids(0, 2)) pod().memory(id).start(Back::kEmpty);
    for (const ServerId id : ids(3, 4)) pod().memory(id).start(Back::kIntact);
    run_for(1s);
    pod().processes[1].call([&](pod::Node& node) {
      const GroupId group = harness().layout.group_of_shard(kShard);
      ASSERT_TRUE(node.recover(pod().with_word({group, true}, node),
                               [&](const pod::Recovery& got) { recovery_ = got; }));
    });
    run_for(3s);
    EXPECT_TRUE(recovery_.done) << recovery_.detail;
    return outcome;
  }

  ownership::Value outsider_{0, 77};
  ownership::Value candidate_;
  pod::Recovery recovery_;
};

TEST_F(Outsider, DoesNotWinByALateCopyOfItsQuery) {
  std::vector<std::pair<ServerId, Bytes>> sent;
  pod().hooks.sending = [&](Traffic traffic, ServerId from, ServerId to, ByteView message) {
    if (traffic == Traffic::kMessage && from == ServerId(4)) sent.emplace_back(to, message);
  };
  const Epoch epoch = harness().epoch() + pod::kMaxTicksAhead;
  ASSERT_EQ(await(propose(4, epoch, true, outsider_)), Outcome::kRefused);
  pod().hooks.sending = [](auto&&...) {};
  ASSERT_FALSE(sent.empty());
  make_it_a_candidate();
  for (const auto& [to, message] : sent) pod().process(to).receive(ServerId(4), message);
  run_for(100ms);
  EXPECT_EQ(await(propose(1, epoch, true, candidate_)), Outcome::kDecided);
  EXPECT_EQ(decided_, candidate_);
}

TEST_F(Outsider, StaysRefusedUnderAnotherLeader) {
  const Epoch epoch = harness().epoch() + pod::kMaxTicksAhead;
  ASSERT_EQ(await(propose(4, epoch, true, outsider_)), Outcome::kRefused);
  make_it_a_candidate();
  pod().processes[0].crash();
  run_for(harness().plan.shape.epoch * 6);
  for (const bool at_once : {true, false}) {
    EXPECT_EQ(await(propose(1, epoch, at_once, outsider_)), Outcome::kRefused);
  }
  const ownership::Value retagged{outsider_.primary, 79};
  EXPECT_EQ(await(propose(1, epoch, true, retagged)), Outcome::kDecided);
  EXPECT_EQ(decided_, retagged);
}

TEST_F(Outsider, IsNotCarriedIntoItsEpochByAnEarlierProposal) {
  for (const bool at_once : {true, false}) {
    SetUp();
    const Epoch epoch = harness().epoch() + pod::kMaxTicksAhead;
    ASSERT_EQ(await(propose(4, epoch, false, outsider_)), Outcome::kRefused);
    set_candidates({ServerId(candidate_.primary), ServerId(outsider_.primary)});
    ASSERT_LT(harness().epoch() + 3, epoch);
    EXPECT_EQ(await(propose(1, harness().epoch() + 3, at_once, outsider_)), Outcome::kDecided);
    EXPECT_NE(decided_, outsider_);
    run_for(harness().plan.shape.epoch * pod::kMaxTicksAhead);
    EXPECT_EQ(await(propose(2, epoch, false, outsider_)), Outcome::kRefused);
  }
}

TEST_F(Outsider, WithTagZeroIsRefusedOnlyOnceThePodCannotChooseItEither) {
  const ownership::Value untagged{outsider_.primary, 0};
  const Epoch epoch = harness().epoch() + 40;
  ASSERT_EQ(await(propose(4, epoch, false, untagged)), Outcome::kRefused);
  set_candidates({ServerId(outsider_.primary)});
  run_for(harness().plan.shape.epoch * pod::kMaxTicksAhead);
  EXPECT_EQ(await(propose(2, epoch, false, untagged)), Outcome::kRefused);
  EXPECT_EQ(await(propose(2, epoch, false, candidate_)), Outcome::kDecided);
  EXPECT_NE(decided_, untagged);
}

TEST_F(Refusals, NeitherARefusalNorALossChangesWithLaterCandidatesOrLeaders) {
  set_candidates(ids(0, 1));
  const Epoch epoch = harness().epoch() + 5;
  const ownership::Value late{1, 5};
  ASSERT_EQ(await(propose(2, epoch, false)), Outcome::kRefused);
  ASSERT_EQ(await(propose(2, epoch, false, late)), Outcome::kDecided);
  set_candidates(ids(2, 3));
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(await(propose(4, epoch, false)), Outcome::kRefused);
    EXPECT_EQ(await(propose(4, epoch, false, late)), Outcome::kDecided);
    for (Process& process : pod().processes) process.crash();
    for (Process& process : pod().processes) process.start();
    run_for(10s);
  }
}

TEST_F(Outsider, IsLoggedOnceHoweverOftenItComesAndSoLeavesRoomForOthers) {
  constexpr size_t kCopies = 40'000;
  const ownership::Value flooded{outsider_.primary, 0};
  const Epoch epoch = harness().epoch() + 20;
  set_candidates({ServerId(candidate_.primary)});
  const auto bytes_of_log = [&] {
    const memory::Space space(harness().layout.group_of_shard(kShard).value);
    return pod().memory(ServerId(0)).store().size(space, memory::Region::kLog);
  };
  const uint64_t before = bytes_of_log();
  int refused = 0;
  for (const uint32_t via : {1, 2}) {
    pod().processes[via].call([&](pod::Node& node) {
      ASSERT_TRUE(node.propose(
          {epoch, std::vector(kCopies, kShard), std::vector(kCopies, flooded.primary),
           std::vector(kCopies, flooded.tag)},
          [&](const pod::Answers& got) { refused += got.outcomes.back() == Outcome::kRefused; }));
    });
  }
  run_for(100ms);
  EXPECT_EQ(await(propose(3, epoch, false, outsider_)), Outcome::kRefused);
  run_for(1s);
  EXPECT_EQ(refused, 2);
  EXPECT_LT(bytes_of_log() - before, kCopies);
}

TEST_F(Outsider, IsRefusedOnlyForEpochsThatARecoveryWritesOff) {
  const Epoch furthest = harness().epoch() + pod::kMaxTicksAhead;
  ASSERT_EQ(propose_and_lose_every_trace(furthest, outsider_), Outcome::kRefused);
  EXPECT_GE(recovery_.lost_through, furthest);
}

TEST_F(Outsider, IsUnavailableForAFarEpoch) {
  for (const uint64_t ticks : {pod::kMaxTicksAhead + 8, uint64_t{1'000'000'000}}) {
    for (const bool at_once : {false, true}) {
      const Epoch epoch = harness().epoch() + ticks;
      EXPECT_EQ(await(propose(1, epoch, at_once, outsider_)), Outcome::kUnavailable);
    }
  }
}

TEST_F(Outsider, AFarProposalIsNotRefusedSinceItCanWinAfterARecovery) {
  const Epoch epoch = harness().epoch() + 4 * pod::kMaxTicksAhead;
  EXPECT_EQ(propose_and_lose_every_trace(epoch, candidate_), Outcome::kUnavailable);
  EXPECT_LT(recovery_.lost_through, epoch);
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

TEST_F(Outsider, AFloodOfThemWaitsForTheDecisionOnceTheLogHasNoRoom) {
  const Epoch epoch = harness().epoch() + pod::kMaxTicksAhead;
  constexpr uint32_t kEntries = 1 << 12;
  std::vector<Outcome> outcomes;
  for (uint32_t round = 0; round < 17; ++round) {
    ASSERT_LT(harness().epoch(), epoch) << "the first 65,536 are refused without waiting";
    outcomes.clear();
    pod().processes[2].call([&](pod::Node& node) {
      pod::ProposeCall call{epoch, std::vector(kEntries, kShard),
                            std::vector(kEntries, outsider_.primary)};
      for (uint32_t i = 1; i <= kEntries; ++i) call.tags.push_back(round * kEntries + i);
      ASSERT_TRUE(node.propose(call, [&](const pod::Answers& got) { outcomes = got.outcomes; }));
    });
    while (outcomes.empty() && harness().epoch() <= epoch) run_for(1ms);
    EXPECT_EQ(outcomes, std::vector(kEntries, Outcome::kRefused));
  }
  EXPECT_GE(harness().epoch(), epoch);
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
  EXPECT_EQ(await(propose(1, epoch + 100, false, {candidate, 2})), Outcome::kUnavailable);
  EXPECT_EQ(await(propose(1, epoch, false, {candidate, 3})), Outcome::kDecided);
  EXPECT_EQ(decided_.tag, 3);
}

}  // namespace
}  // namespace tenure::sim
