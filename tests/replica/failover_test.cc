// What a failover costs, counted in hops, messages and records.
#include <gmock/gmock.h>

#include "replica/pace.h"
#include "replica/stage/stage.h"

namespace tenure::replica {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAre;

TEST(ReplicaFailover, AGainIsWritableAfterOneRoundTripAndNoRecord) {
  Stage stage;
  stage.write(kA);
  stage.crash(kA);
  stage.shrink({kB, kC});
  stage.give_to(kB);
  const uint64_t early = stage.begin_write(kB);
  stage.pass(2ms);  // The event comes, and the fence arrives.
  EXPECT_FALSE(stage[kB].replica->is_writable(0));
  stage.pass(1ms);
  EXPECT_TRUE(stage[kB].replica->is_writable(0));
  EXPECT_EQ(stage[kB].taken_over, 1);
  stage.pass(3ms);  // There, to the disk, and back.
  EXPECT_EQ(stage.outcome(early), Outcome::kDone);
  EXPECT_EQ(stage.records, 0);
}

TEST(ReplicaFailover, AllFencesForOnePeerTravelInOneMessage) {
  Stage stage({kA, kB, kC}, {}, 500);
  stage[kB].messages = stage[kC].messages = 0;
  for (uint32_t shard = 0; shard < 500; ++shard) stage.give_to(kB, shard);
  stage.pass(3ms);
  for (uint32_t shard = 0; shard < 500; ++shard) ASSERT_TRUE(stage[kB].replica->is_writable(shard));
  EXPECT_EQ(stage[kB].messages, 2);
  EXPECT_EQ(stage[kC].messages, 1);
}

TEST(ReplicaFailover, AWriteThatWaitsForADeadCopyGoesOnOnceThatIsExcused) {
  Stage stage;
  stage.crash(kC);
  const uint64_t write = stage.begin_write(kA);
  stage.pass(50ms);
  EXPECT_EQ(stage.outcome(write), std::nullopt);
  stage.tell(kA, Event::Kind::kDead, kC);
  stage.shrink({kA, kB});
  stage.pass(4ms);
  EXPECT_EQ(stage.outcome(write), Outcome::kDone);
  EXPECT_EQ(stage.records, 0);
}

// A's last writes reach only C.
Stage::WriteList leave_b_behind(Stage& stage) {
  stage.cut(kA, kB);
  const Stage::WriteList writes{stage.begin_write(kA), stage.begin_write(kA)};
  stage.pass(15ms);
  stage.crash(kA);
  stage.shrink({kB, kC});
  return writes;
}

TEST(ReplicaFailover, MembersThatDifferCatchUpWithNoRecordAndNoFill) {
  for (const ServerId successor : {kB, kC}) {
    Stage stage;
    Stage::WriteList writes = leave_b_behind(stage);
    stage.give_to(successor);
    writes.push_back(stage.begin_write(successor));
    stage.tell(successor, Event::Kind::kDead, kA);
    stage.pass(10ms);
    EXPECT_EQ(stage.outcome(writes.back()), Outcome::kDone);
    EXPECT_EQ(stage.records + stage.fills, 0);
    for (const ServerId server : {kB, kC}) EXPECT_EQ(stage.copy(server).lists[0], writes);
  }
}

TEST(ReplicaFailover, MembersWhoseWritesAreForgottenAreWritableWithoutWaitingForATick) {
  Stage stage;
  leave_b_behind(stage);
  stage.pass(15s);
  stage.give_to(kB);
  const uint64_t write = stage.begin_write(kB);
  stage.tell(kB, Event::Kind::kDead, kA);
  stage.pass(18ms);
  EXPECT_EQ(stage.outcome(write), Outcome::kDone);
  EXPECT_EQ(stage.records, 2);
  EXPECT_THAT(stage.copy(kC).lists[0], ElementsAre(write));
}

TEST(ReplicaFailover, NoCopyKeepsTheDataOfAWriteThatAllHave) {
  Stage stage;
  const Data data = std::make_shared<const Bytes>(encode(sim::ListCall{0, 1000}));
  stage[kA].inbox.push_back([&] { stage[kA].replica->write(1000, 0, data); });
  stage.pass(2ms);
  EXPECT_GT(data.use_count(), 1);
  stage.pass(30ms);
  EXPECT_EQ(data.use_count(), 1);
}

TEST(ReplicaFailover, IdleShardsAreStampedLater) {
  Stage stage;
  stage.give_to(kB);
  stage.pass(100ms);
  EXPECT_LT(stage.copy(kC).stamp.token, stage.row().token);
  stage.rest();
  for (const ServerId server : {kA, kB, kC})
    EXPECT_EQ(stage.copy(server).stamp.token, stage.row().token);
}

TEST(ReplicaFailover, AReleaseFinishesItsWritesFirst) {
  Stage stage;
  stage[kC].has_hung_disk = true;
  const uint64_t begun = stage.begin_write(kA);
  stage.pass(2ms);
  stage.tell(kA, Event::Kind::kRelease, kB);
  const uint64_t late = stage.begin_write(kA);
  stage.pass(20ms);
  EXPECT_EQ(stage.outcome(late), Outcome::kNotPrimary);
  EXPECT_EQ(stage[kA].releases, 0);
  stage[kC].has_hung_disk = false;
  stage.pass(2ms);
  EXPECT_EQ(stage.outcome(begun), Outcome::kDone);
  EXPECT_EQ(stage[kA].releases, 1);
  stage.give_to(kB);
  EXPECT_TRUE(stage.write(kB));
  EXPECT_EQ(stage.records, 0);
}

// Otherwise every shard with a write in flight asks for a record that the excusal then voids.
TEST(ReplicaFailover, APrimaryAsksToDropADeadCopyOnlyOnceThePodHasHadItsTurn) {
  Stage stage;
  stage.crash(kC);
  const uint64_t write = stage.begin_write(kA);
  stage.pass(50ms);
  stage.tell(kA, Event::Kind::kDead, kC);
  stage.pass(100ms);
  EXPECT_EQ(stage.records, 0);
  stage.pass(50ms);
  EXPECT_EQ(stage.outcome(write), Outcome::kDone);
}

TEST(ReplicaFailover, ADropThatThePodWillNotMakeWaitsOnlyWhileItWouldHelpNoCall) {
  Stage stage;
  stage.crash(kC);
  stage.begin_write(kA);
  stage.pass(5ms);  // B has it now, so a read may show it.
  stage.crash(kB);
  stage.shrink({kA, kB, kC});  // B then owes a stamp.
  for (const ServerId server : {kB, kC}) stage.tell(kA, Event::Kind::kDead, server);
  stage.pass(50ms);
  EXPECT_EQ(stage.records, 0);
  const uint64_t read = stage.begin_read(kA);
  stage.pass(10ms);
  EXPECT_EQ(stage.outcome(read), Outcome::kDone);
}

TEST(ReplicaFailover, TheOtherOfTwoCopiesAnswersReadsThoughItsPrimaryDiesAsItAcknowledges) {
  Stage stage({kA, kB});
  for (int i = 0; i < 3; ++i) ASSERT_TRUE(stage.write(kA));
  stage.crash(kA);
  stage.pass(1ms);
  stage.give_to(kB);
  EXPECT_EQ(stage.read(kB), stage.acknowledged);
}

TEST(ReplicaFailover, SoDoesACopyThatHasOnlyJustBeenFilled) {
  Stage stage({kA, kB});
  ASSERT_TRUE(stage.write(kA));
  stage.set_homes({kA, kB, kC});
  ASSERT_TRUE(stage.until([&] { return has(stage.members(), kC); }));
  for (const ServerId server : {kA, kB}) stage.crash(server);
  stage.give_to(kC);
  EXPECT_EQ(stage.read(kC), stage.acknowledged);
}

TEST(ReplicaFailover, APrimaryWhoseDiskHangsLeavesTheSetAndResigns) {
  Stage stage;
  stage[kA].has_hung_disk = true;
  EXPECT_FALSE(stage.write(kA));
  stage.pass(10ms);
  EXPECT_THAT(stage.members(), ElementsAre(kB, kC));
  EXPECT_EQ(stage[kA].resignations, 1);
}

TEST(ReplicaFailover, APrimaryThatIsCutOffResignsBeforeItKeepsOnlyItsOwnCopy) {
  Stage stage;
  stage.cut(kA, kB);
  stage.cut(kA, kC);
  stage.begin_write(kA);
  ASSERT_TRUE(stage.until([&] { return stage[kA].resignations == 1; }));
  EXPECT_EQ(stage.members().size(), 3);
  stage.rest();  // Nobody has taken the shard.
  EXPECT_THAT(stage.members(), ElementsAre(kA));
}

TEST(ReplicaFailover, APrimaryThatIsCutOffKeepsNoCopyMerelyBecauseThatFellSilentLater) {
  Stage stage;
  stage.cut(kA, kB);
  stage.begin_write(kA);
  stage.pass(30ms);
  stage.cut(kA, kC);
  stage.begin_write(kA);
  ASSERT_TRUE(stage.until([&] { return stage[kA].resignations == 1; }));
  EXPECT_EQ(stage.members().size(), 3);
}

// The two members would otherwise resign the shard to each other for as long as the cut lasts.
TEST(ReplicaFailover, AMemberThatReachesAnotherHomeGoesOnWithoutTheOneThatIsCutOff) {
  Stage stage;
  stage.cut(kA, kB);
  stage.cut(kA, kC);
  stage.shrink({kA, kB});
  stage.give_to(kB);
  EXPECT_TRUE(stage.write(kB));
  EXPECT_THAT(stage.members(), ElementsAre(kB, kC));
  EXPECT_EQ(stage[kB].resignations, 0);
}

TEST(ReplicaFailover, APausedPrimaryBlamesNobodyForItsPause) {
  Stage stage;
  const uint64_t write = stage.begin_write(kA);
  stage.pass(1ms);
  stage[kA].is_paused = stage[kC].is_paused = true;
  stage.rest();
  stage[kA].is_paused = false;
  stage.pass(100ms);
  stage[kC].is_paused = false;
  stage.rest();
  EXPECT_EQ(stage.outcome(write), Outcome::kDone);
  EXPECT_EQ(stage.records, 0);
}

TEST(ReplicaWithoutAProcess, TheLastPrimaryServesOnAndClaimsTheShardToDropACopy) {
  Stage stage;
  for (const ServerId server : {kA, kB, kC}) stage[server].has_process = false;
  stage.lose_primary();
  EXPECT_TRUE(stage.write(kA));
  EXPECT_EQ(stage.row().interim, std::nullopt);
  stage.crash(kC);
  stage.write(kA);
  EXPECT_TRUE(stage.write(kA));
  EXPECT_EQ(stage.row().interim, kA);
  EXPECT_THAT(stage.members(), ElementsAre(kA, kB));
}

TEST(ReplicaWithoutAProcess, AMemberThatClientsCallBecomesTheInterimPrimary) {
  Stage stage;
  stage.write(kA);
  for (const ServerId server : {kA, kB, kC}) stage[server].has_process = false;
  stage.crash(kA);
  stage.lose_primary();
  stage.rest();
  EXPECT_FALSE(stage.write(kB));
  stage.pass(5ms);
  EXPECT_TRUE(stage.write(kB));
  EXPECT_EQ(stage.read(kB), stage.acknowledged);
  EXPECT_THAT(stage.members(), UnorderedElementsAre(kB, kC));
}

void lose_all_processes(Stage& stage) {
  for (const ServerId server : {kA, kB, kC}) stage[server].has_process = false;
  stage.lose_primary();
}

TEST(ReplicaWithoutAProcess, AnIdleShardIsClaimedOnlyOnceItsSetIsShort) {
  for (const bool restarts : {false, true}) {
    Stage stage;
    stage.write(kA);
    lose_all_processes(stage);
    for (const ServerId server : restarts ? Servers{kA, kB, kC} : Servers()) stage.restart(server);
    stage.pass(10s);
    EXPECT_EQ(stage.row().interim, std::nullopt);
    stage.shrink({kB});
    EXPECT_TRUE(stage.until([&] { return stage.members().size() == 3; }));
    EXPECT_EQ(stage.read(kB), stage.acknowledged);
  }
}

TEST(ReplicaWithoutAProcess, MembersLeaveAShortSetToItsInterimPrimaryUntilThatDies) {
  Stage stage;
  stage.write(kA);
  lose_all_processes(stage);
  stage.crash(kC);
  stage.shrink({kA, kB});
  stage.pass(10s);
  const Epoch token = stage.row().token;
  const ServerId interim = stage.row().interim.value();
  stage.pass(20s);
  EXPECT_EQ(stage.row().token, token);

  stage.crash(interim);
  stage.restart(kC, {});
  EXPECT_TRUE(stage.until([&] { return has(stage.members(), kC); }));
}

TEST(ReplicaWithoutAProcess, AnInterimPrimaryFillsHomesThatAreNamedInItsTenure) {
  Stage stage({kA});
  lose_all_processes(stage);
  stage.restart(kA);
  stage.rest();
  stage.read(kA);
  stage.rest();
  ASSERT_TRUE(stage.write(kA));
  ASSERT_EQ(stage.row().interim, kA);
  stage.row().set.homes = {kA, kB, kC};
  EXPECT_TRUE(stage.until([&] { return stage.row().set.is_at_home(); }));
}

TEST(ReplicaWithoutAProcess, IdleShardsLeaveRoomForTheClaimsOfThoseInUse) {
  constexpr uint32_t kShards = 2 * Pace::kMostIdleClaims;
  Stage stage({kA, kB}, {}, kShards);
  stage.crash(kB);
  stage[kA].has_process = false;
  stage.restart(kA);
  for (uint32_t shard = 0; shard < kShards; ++shard) {
    stage.row(shard).primary.reset();
    stage.row(shard).set.members = {kA};
  }
  stage.pass(10s);
  size_t claimed = 0;
  for (uint32_t shard = 0; shard < kShards; ++shard) claimed += stage.row(shard).interim == kA;
  EXPECT_EQ(claimed, Pace::kMostIdleClaims);
  stage.begin_write(kA, kShards - 1);
  EXPECT_TRUE(stage.until([&] { return stage.row(kShards - 1).interim == kA; }));
}

TEST(ReplicaWithoutAProcess, NoMemberClaimsAShardThatARivalIsTakingOver) {
  Stage stage;
  stage.write(kA);
  for (const ServerId server : {kA, kB, kC}) stage[server].has_process = false;
  stage.crash(kA);
  stage.lose_primary();
  stage.rest();
  stage.begin_write(kB);
  ASSERT_TRUE(stage.until([&] { return stage.row().interim == kB; }));
  // B waits a whole patience for A, and C has only been fenced meanwhile.
  for (int call = 0; call < 45; ++call) {
    stage.pass(10ms);
    stage.begin_write(kC);
    ASSERT_EQ(stage.row().interim, kB);
  }
  EXPECT_TRUE(stage.write(kB));
}

// Clients call the members in turn, and A first.
TEST(ReplicaWithoutAProcess, AMemberThatIsCutOffGivesTheOthersATurn) {
  for (const bool do_others_live : {true, false}) {
    Stage stage;
    stage.write(kA);
    for (const ServerId server : {kA, kB, kC}) stage[server].has_process = false;
    stage.lose_primary();
    for (const ServerId other : {kB, kC})
      do_others_live ? stage.cut(kA, other) : stage.crash(other);
    for (int turn = 0; turn < 20 && stage.members().size() == 3; ++turn) {
      stage.read(kA);
      if (do_others_live) stage.read(kB);
      stage.pass(200ms);
    }
    EXPECT_EQ(stage.members(), do_others_live ? (Servers{kB, kC}) : Servers{kA});
  }
}

TEST(ReplicaWithoutAProcess, TheLastPrimaryHearsOfTheEndOfEachTenureThoughItsStreamIsSilent) {
  Stage stage({kA, kB, kC}, {}, 2);
  stage[kA].is_deaf = true;
  stage.lose_primary();
  stage.rest();
  stage.rest();
  EXPECT_TRUE(stage[kA].replica->is_writable(1));
  stage[kB].is_deaf = true;
  stage.give_to(kB, 1);
  stage.pass(2s);
  EXPECT_TRUE(stage[kA].replica->is_writable(0));
  EXPECT_FALSE(stage[kA].replica->is_writable(1));
}

// After a power cut a member never returns, and its removal gives the shard two new homes. The only
// member may be a snapshot, and nothing shows that the others have never had a copy.
TEST(ReplicaFailover, AMemberWithoutTheSetsVersionGoesOnBesideBlankHomesOnAnOperatorsWord) {
  Stage stage({kA, kB});
  stage.write(kA);
  stage.crash(kB);
  stage.restart(kA);
  stage.in_service = {kA, kC, kD};
  stage.row().set.homes = {kA, kC, kD};
  stage.shrink({kA});
  stage.give_to(kA);
  stage.rest();
  EXPECT_EQ(stage[kA].notice.trouble, Trouble::kBlankDisk);
  stage.reset_to(kA);
  EXPECT_TRUE(stage.write(kA));
  EXPECT_EQ(stage.read(kA), stage.acknowledged);
}

TEST(ReplicaInDoubt, ALastPrimaryThatIsDrainedProposesAnotherMember) {
  Stage stage;
  stage.write(kA);
  stage.drained = {kA};
  stage.recover(stage.row().set);
  EXPECT_TRUE(stage.until([&] { return !stage.row().set.is_in_doubt; }));
}

TEST(ReplicaInDoubt, AMemberProposesOneIfTheLastPrimaryIsGone) {
  Stage stage;
  stage.write(kA);
  stage.crash(kA);
  stage.recover(stage.row().set);
  stage.tell(kB, Event::Kind::kLostAll);
  EXPECT_TRUE(stage.until([&] { return stage.row().primary.has_value(); }));
}

TEST(ReplicaInDoubt, TheLastPrimaryProposesOneWithNoClientAndNoOperator) {
  Stage stage;
  stage.write(kA);
  stage.recover(stage.row().set);
  stage.rest();
  EXPECT_FALSE(stage.row().set.is_in_doubt);
  EXPECT_TRUE(stage.row().set.is_at_home());
  EXPECT_EQ(stage.read(stage.row().primary.value()), stage.acknowledged);
}

}  // namespace
}  // namespace tenure::replica
