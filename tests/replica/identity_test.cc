// Stamps, calls and messages of another shard, pod or machine are told from a Replica's own.
#include <gmock/gmock.h>

#include "replica/origin.h"
#include "replica/stage/stage.h"

namespace tenure::replica {
namespace {

using testing::HasSubstr;

constexpr uint64_t kPod = 0x1234'5678'9abc'def0;
constexpr uint64_t kOtherPod = 0xfedc'ba98'7654'3210;

// The shard is deleted, and a new one gets its number. It has no primary yet.
void create_anew(Stage& stage, const Servers& homes) {
  stage.lose_primary();
  Set& set = stage.row().set;
  set = {set.version + 2, homes, homes, set.lost_through, stage.row().token, /*is_new=*/true};
  stage.acknowledged.clear();
}

Stamp stamp_of_pod(uint64_t pod) { return {Epoch(5), 1, {}, {.pod = mark_of_pod(pod)}}; }

std::string error_of(const Result<>& result) { return result ? "" : result.error(); }

TEST(ReplicaOrigin, AStoredStampKeepsItsMarks) {
  const Stamp stamp{Epoch(9), 77, {Epoch(8), 6}, {mark_of_pod(kOtherPod), mark_of_birth(Epoch(3))}};
  const Stamp back = stamp_from_stored(stamp.token, stored_version(stamp), stamp.last_write);
  EXPECT_EQ(back, stamp);
  EXPECT_EQ(back.origin, stamp.origin);
}

TEST(ReplicaOrigin, AVersionBeyondItsBitsSpoilsNoMarkAndDoesNotGoBack) {
  const Stamp high{Epoch(9), (1 << 24) + 5, {}, {mark_of_pod(kPod), mark_of_birth(Epoch(3))}};
  const Stamp back = stamp_from_stored(high.token, stored_version(high), {});
  EXPECT_EQ(back.origin, high.origin);
  EXPECT_EQ(back.version, (1 << 24) - 1);
}

TEST(ReplicaOrigin, AStampWithoutMarksIsJudgedByItsToken) {
  const Stamp stamp = stamp_from_stored(Epoch(20), 7, {Epoch(20), 1});
  EXPECT_EQ(stamp.version, 7);
  EXPECT_EQ(stamp.origin, Origin());
  EXPECT_FALSE(is_of_other_shard({.born = Epoch(10)}, stamp));
  EXPECT_TRUE(is_of_other_shard({.born = Epoch(30)}, stamp));
}

TEST(ReplicaOrigin, AShardThatComesBackLeavesTheCopiesOfALaterOneAlone) {
  Stage stage({kA, kB});
  const Set deleted = stage.row().set;
  create_anew(stage, {kA, kB});
  stage.give_to(kA);
  ASSERT_TRUE(stage.write(kA));
  const Stage::WriteList written = stage.acknowledged;

  stage.recover(deleted);
  stage.rest();
  EXPECT_EQ(stage.row().primary, std::nullopt) << "the pod then lets the lost shard take its place";
  EXPECT_EQ(stage[kA].notice.trouble, Trouble::kEarlierShard);
  stage.give_to(kA);
  EXPECT_EQ(stage.read(kA), std::nullopt);
  EXPECT_THAT(explain(stage[kA].notice), HasSubstr("servers 0, 1 have copies of another shard"));
  stage.reset_to(kA);
  EXPECT_EQ(stage.read(kA), std::nullopt);

  create_anew(stage, {kA, kB});
  stage.give_to(kA);
  EXPECT_EQ(stage.read(kA), std::nullopt);
  for (const ServerId server : {kA, kB}) {
    stage.copy(server).stamp.token = stage.row().set.born;
    stage.restart(server);
  }
  stage.give_to(kA);
  EXPECT_EQ(stage.read(kA), written);
}

TEST(ReplicaOrigin, ASecondLossDoesNotGiveUpTheCopiesThatAShardWaitsFor) {
  Stage stage({kA, kB});
  ASSERT_TRUE(stage.write(kA));
  const Stage::WriteList written = stage.acknowledged;
  stage.recover(stage.row().set);
  create_anew(stage, {kA, kB});
  stage.recover(stage.row().set);
  stage.give_to(kA);
  stage.rest();
  EXPECT_EQ(stage[kA].notice.trouble, Trouble::kEarlierShard);
  stage.reset_to(kA);
  EXPECT_EQ(stage.read(kA), std::nullopt);
  EXPECT_EQ(stage.copy(kB).lists[0], written);
}

TEST(ReplicaOrigin, ALostShardsCopiesAreNeitherFilledOverNorErasedAsLeftOver) {
  Stage stage({kA, kB});
  ASSERT_TRUE(stage.write(kA));
  const Stage::WriteList first = stage.acknowledged;
  const Set deleted = stage.row().set;
  create_anew(stage, {kC, kD});
  stage.give_to(kC);
  ASSERT_TRUE(stage.write(kC));
  const Stage::WriteList second = stage.acknowledged;

  stage.recover(deleted);
  stage.give_to(kA);
  stage.rest();
  stage.rest();
  ASSERT_EQ(stage.row().set.members.size(), 2);
  EXPECT_EQ(stage.read(stage.row().primary.value()), first);
  stage.restart(kD);
  stage.rest();
  EXPECT_EQ(stage.copy(kD).lists[0], second);

  stage.set_homes({kA, kB, kC});
  stage.rest();
  EXPECT_EQ(stage.copy(kC).lists[0], second);
  EXPECT_THAT(explain(stage[stage.row().primary.value()].notice), HasSubstr("servers 2 have"));
  stage.restart(kC, {});
  stage.rest();
  EXPECT_TRUE(stage.until([&] { return stage.copy(kC).lists[0] == first; }));
}

TEST(ReplicaOrigin, AServerIsGivenNoCopyOfAShardThatItDoesNotServe) {
  // Every daemon has the one function, so it cannot refuse before the primary has begun.
  for (const bool is_filled : {false, true}) {
    bool serves_it = true;
    Stage stage({kA, kB, kC}, {.serves = [&](uint32_t, Epoch) { return serves_it; }});
    ASSERT_TRUE(stage.write(kA));
    const Stage::WriteList old = stage.acknowledged;
    create_anew(stage, is_filled ? Servers{kA, kB} : Servers{kA, kB, kC});
    stage.give_to(kA);
    stage.pass(1ms);
    ASSERT_TRUE(!is_filled || stage.write(kA));
    serves_it = false;
    stage.set_homes({kA, kB, kC});
    stage.rest();
    EXPECT_EQ(stage.copy(kC).lists[0], old);
    serves_it = true;
    stage.rest();
    EXPECT_TRUE(stage.until([&] { return stage.copy(kC).lists[0] == stage.acknowledged; }));
  }
}

TEST(ReplicaCalls, OneThatNamesAnotherBirthIsTurnedAway) {
  Stage stage;
  const Data data = std::make_shared<const Bytes>(encode(sim::ListCall{0, 7}));
  stage[kA].inbox.emplace_back([&] {
    stage[kA].replica->write(1001, 0, data, Epoch(3));
    stage[kA].replica->read(1002, 0, data, Epoch(3));
    stage[kA].replica->read(1003, 0, data, Epoch(0));
  });
  stage.rest();
  EXPECT_EQ(stage.outcome(1001), Outcome::kNotPrimary);
  EXPECT_EQ(stage.outcome(1002), Outcome::kNotPrimary);
  EXPECT_EQ(stage.outcome(1003), Outcome::kDone);
  EXPECT_EQ(stage.read(kA), Stage::WriteList());
}

TEST(ReplicaCalls, OneThatWaitsDoesNotPassToTheNextShardOfItsNumber) {
  Stage stage({kA, kB});
  stage.crash(kB);
  stage.shrink({kA});
  stage.pass(10ms);
  const uint64_t write = stage.begin_write(kA);
  stage.pass(10ms);
  ASSERT_EQ(stage.outcome(write), std::nullopt);
  create_anew(stage, {kA, kC});
  stage.give_to(kA);
  EXPECT_EQ(stage.read(kA), Stage::WriteList());
  EXPECT_EQ(stage.outcome(write), Outcome::kNotPrimary);
}

TEST(ReplicaCalls, ThoseThatAreKeptWaitingAreAnsweredAsBusyAndHaveNoEffect) {
  Stage stage({kA, kB});
  stage.crash(kB);
  const uint64_t begun = stage.begin_write(kA);
  stage.rest();
  const uint64_t write = stage.begin_write(kA);
  const uint64_t read = stage.begin_read(kA);
  stage.pass(12s);
  EXPECT_EQ(stage.outcome(write), Outcome::kBusy);
  EXPECT_EQ(stage.outcome(read), Outcome::kBusy);
  EXPECT_NE(stage.outcome(begun), Outcome::kBusy) << "its own copy has it";
  stage.restart(kB);
  EXPECT_EQ(stage.read(kA), Stage::WriteList{begun});
}

TEST(ReplicaIdentity, ADiskOfAnotherPodEndsTheReplica) {
  Replica replica({.self = kA});
  ASSERT_TRUE(replica.load(4, stamp_of_pod(kOtherPod)));
  EXPECT_THAT(error_of(replica.load(5, stamp_of_pod(kPod))), HasSubstr("copies of two pods"));
  replica.begin_step({});
  EXPECT_THAT(error_of(replica.take(PodFacts{kPod})),
              HasSubstr("shard 4 is of the pod whose id begins with fedcba"));
}

TEST(ReplicaIdentity, ADaemonEndsOnceItsServerHasALaterMachine) {
  const PodFacts::Machines replaced{{kA, 7}};
  for (const PodFacts& news : {PodFacts{.machines = replaced}, PodFacts{.own_machine = 7}}) {
    Replica replica({.self = kA});
    replica.begin_step({});
    EXPECT_TRUE(replica.take(PodFacts{kPod, 3, PodFacts::Machines{{kA, 3}, {kB, 9}}}));
    EXPECT_THAT(error_of(replica.take(news)), HasSubstr("server 0 has been replaced"));
  }
  Replica without_process({.self = kA});
  without_process.begin_step({});
  EXPECT_TRUE(without_process.take(PodFacts{kPod, std::nullopt, replaced}));
  EXPECT_TRUE(without_process.take(PodFacts{kPod, 7}));
}

TEST(ReplicaIdentity, ADaemonEndsIfItsOwnProcessIsOfAnEarlierMachineThanWasConfirmed) {
  Replica replica({.self = kA});
  replica.begin_step({});
  EXPECT_TRUE(replica.take(PodFacts{kPod, 7, PodFacts::Machines{{kA, 7}}}));
  EXPECT_THAT(error_of(replica.take(PodFacts{kPod, 3})), HasSubstr("began on machine 3"));
}

// A gains a shard, and so fences B. Returns why B refuses that, which it does exactly if it is
// silent.
std::string refusal_of_fence(const PodFacts& of_sender, const PodFacts& of_receiver) {
  Replica sender({.self = kA, .seed = 1});
  sender.begin_step({});
  sender.take(Event{Event::Kind::kGained, 0, Epoch(5), {1, {kA, kB}, {kA, kB}}});
  EXPECT_TRUE(sender.take(of_sender));
  const Message fence = sender.end_step().messages.at(0);

  Replica receiver({.self = kB, .seed = 2});
  receiver.begin_step({});
  EXPECT_TRUE(receiver.take(of_receiver));
  std::string why = error_of(receiver.receive(kA, fence.header, fence.data));
  EXPECT_TRUE(receiver.receive(kA, fence.header, fence.data)) << "the log is told only once";
  EXPECT_EQ(receiver.end_step().messages.empty(), !why.empty());
  return why;
}

TEST(ReplicaIdentity, MessagesOfAnotherPodOrAnOldMachineAreRefused) {
  const PodFacts knows_of_new_machine{kPod, 0, PodFacts::Machines{{kA, 300}}};
  EXPECT_EQ(refusal_of_fence({kPod, 300}, knows_of_new_machine), "");
  EXPECT_EQ(refusal_of_fence({}, {kPod}), "");
  EXPECT_THAT(refusal_of_fence({kOtherPod}, {kPod}), HasSubstr("begins with fedcba"));
  EXPECT_THAT(refusal_of_fence({kPod, 3}, knows_of_new_machine), HasSubstr("on machine 300"));
  EXPECT_THAT(refusal_of_fence({kPod}, knows_of_new_machine), HasSubstr("on machine 300"));
}

}  // namespace
}  // namespace tenure::replica
