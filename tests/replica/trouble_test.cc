// Each notice names its cause and a next step, and each test takes that step.
#include <gmock/gmock.h>

#include "replica/stage/stage.h"

namespace tenure::replica {
namespace {

using testing::HasSubstr;
using testing::Not;

std::string await_notice(Stage& stage, ServerId primary, Trouble trouble) {
  stage.rest();
  EXPECT_EQ(stage[primary].notice.trouble, trouble);
  return explain(stage[primary].notice);
}

void expect_service(Stage& stage, ServerId primary) {
  EXPECT_TRUE(stage.write(primary));
  EXPECT_EQ(stage.read(primary), stage.acknowledged);
  await_notice(stage, primary, Trouble::kNone);
}

TEST(ReplicaTrouble, AShardWithoutHomesServesOnceItHasSome) {
  Stage stage(Servers{});
  EXPECT_THAT(await_notice(stage, kA, Trouble::kNoHomes), HasSubstr("tenure shards 0="));
  stage.row().set.members = {kA, kB};
  stage.set_homes({kA, kB});
  expect_service(stage, kA);
}

TEST(ReplicaTrouble, RestartedMembersWaitForTheOthers) {
  Stage stage;
  stage.write(kA);
  stage.restart(kA);
  stage.restart(kB);
  stage.crash(kC);
  stage.give_to(kA);
  EXPECT_THAT(await_notice(stage, kA, Trouble::kAwaitsMembers), HasSubstr("servers 2, since"));
  stage.restart(kC);
  expect_service(stage, kA);
}

TEST(ReplicaTrouble, MembersWithoutTheSetsVersionWaitForEveryServerUntilItIsRemoved) {
  Stage stage({kA, kB});
  stage.write(kA);
  stage.shrink({kA});
  stage.restart(kA);
  stage.crash(kD);
  stage.give_to(kA);
  EXPECT_THAT(await_notice(stage, kA, Trouble::kAwaitsServers), HasSubstr("servers 3, since"));
  std::erase(stage.in_service, kD);
  expect_service(stage, kA);
}

TEST(ReplicaTrouble, BlankMembersWaitForTheirDisks) {
  Stage stage({kA, kB});
  stage.write(kA);
  const sim::StoredCopy unmounted = stage.copy(kB);
  stage.restart(kA, {});
  stage.restart(kB, {});
  stage.give_to(kA);
  EXPECT_THAT(await_notice(stage, kA, Trouble::kBlankDisk),
              HasSubstr("0=0 --force --reset` begins it empty"));
  stage.restart(kB, unmounted);
  EXPECT_THAT(await_notice(stage, kA, Trouble::kBlankDisk), HasSubstr("Servers 0 have no copy"));
  stage.lose_disk(kA);
  ASSERT_TRUE(stage.until([&] { return stage[kA].resignations == 1; }));
  stage.give_to(kB);
  expect_service(stage, kB);
}

TEST(ReplicaTrouble, AShardGoesOnBesideBlankHomesIfItHasJustBegunOrAMemberHasTheSetsVersion) {
  for (const bool has_just_begun : {true, false}) {
    Stage stage(has_just_begun ? Servers{kA} : Servers{kA, kB}, {.min_copies = 1});
    if (has_just_begun) stage.copy(kA).stamp.version = 0;
    stage.restart(kA);
    stage.restart(kB);
    if (has_just_begun) stage.shrink(stage.members());
    stage.set_homes({kA, kB, kC});
    stage.give_to(kA);
    expect_service(stage, kA);
  }
}

TEST(ReplicaTrouble, AShardGoesOnBesideANewHomeIfAWholeSetOfCopiesAgree) {
  Stage stage;
  stage.write(kA);
  for (const ServerId server : {kA, kB, kC}) stage.restart(server);
  stage.shrink({kA, kB});
  stage.set_homes({kA, kB, kD});
  stage.give_to(kA);
  expect_service(stage, kA);
}

TEST(ReplicaTrouble, BlankMembersNameTheCopyToResetToOnceEveryServerHasAnswered) {
  Stage stage;
  stage.write(kA);
  stage.crash(kC);
  stage.write(kA);
  stage.shrink({kA});
  stage.crash(kB);
  stage.restart(kC);
  stage.restart(kA, {});
  stage.give_to(kA);
  const std::string early = await_notice(stage, kA, Trouble::kBlankDisk);
  EXPECT_THAT(early, HasSubstr("Servers 0 have no copy"));
  EXPECT_THAT(early, HasSubstr("Servers 1 have not answered"));
  EXPECT_THAT(early, Not(HasSubstr("--reset")));
  stage.restart(kB);
  EXPECT_THAT(await_notice(stage, kA, Trouble::kBlankDisk),
              HasSubstr("`tenure shards 0=1 --force --reset`"));
  stage.reset_to(kB);
  expect_service(stage, kB);
}

TEST(ReplicaTrouble, OneWordEndsTheWaitOfEveryShardOfALostDisk) {
  constexpr uint32_t kShards = 20;
  for (const bool is_silent : {false, true}) {
    Stage stage({kA, kB, kC}, {}, kShards);
    stage.write(kA);
    stage.restart(kA);
    stage.restart(kB);
    stage[kC].disk.clear();
    is_silent ? stage.crash(kC) : stage.restart(kC);
    for (uint32_t shard = 0; shard < kShards; ++shard) stage.give_to(kA, shard);
    EXPECT_THAT(await_notice(stage, kA, is_silent ? Trouble::kAwaitsMembers : Trouble::kBlankDisk),
                HasSubstr("`tenure server lost-disk 2`"));
    stage.lose_disk(kD);
    stage.pass(20s);
    EXPECT_EQ(stage.records, 0);
    stage.lose_disk(kC);
    for (uint32_t shard = 0; shard < kShards; ++shard)
      EXPECT_TRUE(stage.until([&] { return stage[kA].replica->is_writable(shard); }));
    expect_service(stage, kA);
  }
}

TEST(ReplicaTrouble, AShardWhoseOnlyMemberHasLostItsDiskGoesOnFromTheNewestCopy) {
  Stage stage;
  stage.crash(kC);
  stage.write(kA);
  stage.shrink({kA});
  stage.restart(kA, {});
  stage.restart(kC);
  stage.give_to(kA);
  EXPECT_THAT(await_notice(stage, kA, Trouble::kBlankDisk),
              HasSubstr("Server 1 has the newest copy"));
  stage.lose_disk(kA);
  ASSERT_TRUE(stage.until([&] { return stage.members() == Servers{kB}; }));
  stage.give_to(kB);
  expect_service(stage, kB);
}

TEST(ReplicaTrouble, AResetToABlankDiskBeginsEmptyOnlyOnceEveryServerHasShownNoCopy) {
  Stage stage({kA, kB});
  stage.write(kA);
  stage.restart(kA, {});
  stage.crash(kB);
  stage.reset_to(kA);
  EXPECT_THAT(await_notice(stage, kA, Trouble::kAwaitsServers), HasSubstr("servers 1, since"));
  stage.restart(kB);
  EXPECT_THAT(await_notice(stage, kA, Trouble::kBlankDisk),
              HasSubstr("Server 1 has the newest copy"));
  stage.restart(kB, {});
  stage.acknowledged.clear();
  expect_service(stage, kA);
}

TEST(ReplicaTrouble, ACopyWithWritesThatWereGivenUpWaitsIfItsStoreCannotSetItAside) {
  Stage stage;
  stage.crash(kC);
  stage.write(kA);
  stage.sets_copies_aside = false;
  stage.crash(kA);
  stage.restart(kB);
  stage.restart(kC);
  stage.reset_to(kC);
  stage.rest();
  EXPECT_THAT(await_notice(stage, kB, Trouble::kOtherWrites), HasSubstr("move that copy"));
  EXPECT_EQ(stage.copy(kB).lists[0], stage.acknowledged);
  stage.restart(kB, {});
  stage.acknowledged.clear();
  expect_service(stage, kC);
}

TEST(ReplicaTrouble, NoCopyIsSetAsideIfAResetGivesNothingUp) {
  Stage stage;
  stage.write(kA);
  stage.crash(kC);
  stage.give_to(kB);
  stage.write(kB);
  stage.reset_to(kA);
  expect_service(stage, kA);
  stage.restart(kC);
  EXPECT_TRUE(stage.until([&] { return stage.row().set.is_at_home(); }));
  EXPECT_THAT(stage.set_aside, testing::IsEmpty());
}

TEST(ReplicaTrouble, NoCopyThatARecoveryHasComparedIsSetAsideByALaterPrimary) {
  Stage stage;
  stage.write(kA);
  const Set earlier = stage.row().set;
  stage.crash(kA);
  stage.give_to(kB);
  stage.write(kB);
  stage.restart(kA);
  stage.recover(earlier);
  stage.give_to(kA);
  ASSERT_TRUE(stage.until([&] { return stage[kA].resignations == 1; }));
  const ServerId member = stage.members().front();
  stage.give_to(member);
  expect_service(stage, member);
  EXPECT_TRUE(stage.row().set.is_at_home());
  EXPECT_THAT(stage.set_aside, testing::IsEmpty());
}

TEST(ReplicaTrouble, ErasedCopiesAreNoMissingDisksIfTheCopiesThatFollowedThemAreFound) {
  for (const bool is_one_unmounted : {false, true}) {
    Stage stage({kA, kB});
    const Set earlier = stage.row().set;
    stage.write(kA);
    stage.set_homes({kC, kD});
    ASSERT_TRUE(stage.until([&] { return stage.row().set.is_at_home(); }));
    stage.give_to(kC);
    stage.rest();
    ASSERT_TRUE(stage.copy(kA).stamp.is_blank() && stage.copy(kB).stamp.is_blank());
    const sim::StoredCopy disk = stage.copy(kD);
    for (const ServerId server : {kA, kB, kC}) stage.restart(server);
    stage.restart(kD, is_one_unmounted ? sim::StoredCopy() : disk);
    stage.recover(earlier);
    stage.give_to(kA);
    if (is_one_unmounted) {
      await_notice(stage, kA, Trouble::kBlankDisk);
      stage.restart(kD, disk);
    }
    ASSERT_TRUE(stage.until([&] { return !stage.row().set.is_in_doubt; }));
    const ServerId member = stage.members().front();
    stage.give_to(member);
    EXPECT_EQ(stage.read(member), stage.acknowledged);
  }
}

TEST(ReplicaTrouble, AShardThatIsAddedAgainWaitsForAHomeThatThePodHasExcused) {
  Stage stage({kA, kB, kC});
  stage.write(kA);
  stage.restart(kA, {});
  stage.restart(kB, {});
  stage.crash(kC);
  stage.recover({.version = 2, .members = {kA, kB}, .homes = {kA, kB, kC}, .is_new = true});
  stage.row().set.is_in_doubt = false;
  stage.give_to(kA);
  EXPECT_THAT(await_notice(stage, kA, Trouble::kAwaitsServers), HasSubstr("servers 2, since"));
  stage.restart(kC);
  EXPECT_THAT(await_notice(stage, kA, Trouble::kBlankDisk), HasSubstr("Server 2 has the newest"));
}

TEST(ReplicaTrouble, AShardThatIsCreatedAgainGoesOnFromTheKeptCopyOfAnExcusedHome) {
  Stage stage({kA, kB, kC});
  stage.write(kA);
  stage.restart(kA, {});
  stage.restart(kB, {});
  stage.crash(kC);
  stage.recover({.version = 2, .members = {kA, kB}, .homes = {kA, kB, kC}, .is_new = true});
  Set& set = stage.row().set;
  set.is_in_doubt = false;
  set.born = Epoch(set.lost_through.value + 1);
  stage.give_to(kA);
  await_notice(stage, kA, Trouble::kAwaitsServers);
  stage.copy(kC).stamp.token = set.born;
  stage.restart(kC);
  ASSERT_TRUE(stage.until([&] { return stage[kA].resignations == 1; }));
  EXPECT_EQ(stage.members(), Servers{kC});
  stage.give_to(kC);
  expect_service(stage, kC);
}

TEST(ReplicaTrouble, AShardWithoutAnyCopyBeginsEmptyWithoutASilentMemberThatIsWrittenOff) {
  Stage stage({kA, kB, kC});
  stage.write(kA);
  stage.restart(kA, {});
  stage.restart(kB, {});
  stage.crash(kC);
  stage.give_to(kA);
  await_notice(stage, kA, Trouble::kAwaitsMembers);
  for (const ServerId server : {kA, kB, kC}) stage.lose_disk(server);
  stage.pass(20s);
  const sim::WriteList given_up = std::exchange(stage.acknowledged, {});
  EXPECT_EQ(stage.members(), (Servers{kA, kB}));
  EXPECT_TRUE(stage.write(kA));
  EXPECT_EQ(stage.read(kA), stage.acknowledged);
  stage.restart(kC);
  EXPECT_TRUE(stage.until([&] { return stage.row().set.is_at_home(); }));
  EXPECT_THAT(stage.set_aside, testing::ElementsAre(given_up));
}

TEST(ReplicaTrouble, ANewShardWaitsForNoServerThatIsNotItsHome) {
  for (const Servers& homes : {Servers{kA}, Servers{kA, kB}}) {
    for (const bool has_had_loss : {false, true}) {
      Stage stage(homes);
      for (const ServerId home : homes) stage.restart(home, {});
      stage.crash(kD);
      if (has_had_loss) stage.recover({});
      stage.row().set = {1, homes, homes, stage.row().set.lost_through, {}, /*is_new=*/true};
      stage.give_to(kA);
      expect_service(stage, kA);
    }
  }
}

TEST(ReplicaTrouble, AShardThatIsCreatedAgainAfterARecoveryErasesNothingUnasked) {
  Stage stage({kA, kB});
  stage.write(kA);
  stage.recover(stage.row().set);
  Set& set = stage.row().set;
  set.born = stage.row().token;
  set.is_new = true;
  set.is_in_doubt = false;
  stage.give_to(kA);
  EXPECT_THAT(await_notice(stage, kA, Trouble::kEarlierShard), HasSubstr("servers 0, 1 have"));
  for (const ServerId server : {kA, kB}) {
    stage.copy(server).stamp.token = set.born;
    stage.restart(server);
  }
  stage.give_to(kA);
  expect_service(stage, kA);
}

TEST(ReplicaTrouble, WithTooFewCopiesReadsGoOnAndWritesWaitForAnotherHome) {
  Stage stage({kA, kB});
  stage.write(kA);
  stage.crash(kB);
  stage.tell(kA, Event::Kind::kDead, kB);
  EXPECT_THAT(await_notice(stage, kA, Trouble::kTooFewCopies), HasSubstr("servers 1, or"));
  const uint64_t write = stage.begin_write(kA);
  EXPECT_EQ(stage.read(kA), stage.acknowledged);
  EXPECT_EQ(stage.outcome(write), std::nullopt);
  stage.set_homes({kA, kC});
  stage.acknowledged.push_back(write);
  expect_service(stage, kA);
}

TEST(ReplicaTrouble, ReadsWaitTooIfTheLastWriteIsOnOneCopy) {
  Stage stage({kA, kB});
  stage.write(kA);
  stage.crash(kB);
  const uint64_t write = stage.begin_write(kA);
  stage.tell(kA, Event::Kind::kDead, kB);
  EXPECT_THAT(await_notice(stage, kA, Trouble::kLoneWrite), HasSubstr("servers 1, or"));
  const uint64_t read = stage.begin_read(kA);
  stage.rest();
  EXPECT_EQ(stage.outcome(read), std::nullopt);
  stage.restart(kB);
  stage.acknowledged.push_back(write);
  expect_service(stage, kA);
  EXPECT_EQ(stage.outcome(read), Outcome::kDone);
}

TEST(ReplicaTrouble, APrimaryThatLeavesTheSetTurnsTheReadsThatItHeldAway) {
  Stage stage({kA, kB, kC}, {.min_copies = 3});
  stage.crash(kC);
  stage.begin_write(kA);
  await_notice(stage, kA, Trouble::kLoneWrite);
  const uint64_t read = stage.begin_read(kA);
  stage.rest();
  stage.shrink({kB});
  stage.tell(kA, Event::Kind::kChanged);
  stage.rest();
  EXPECT_EQ(stage.outcome(read), Outcome::kNotPrimary);
}

TEST(ReplicaTrouble, ALoneSuccessorIsReadIfItWasToldThatItsLastWriteIsSafe) {
  for (const bool was_filled : {false, true}) {
    Stage stage({kA, kB});
    stage.write(kA);
    if (was_filled) stage.restart(kB);
    stage.rest();
    stage.crash(kA);
    stage.give_to(kB);
    await_notice(stage, kB, Trouble::kTooFewCopies);
    EXPECT_EQ(stage.read(kB), stage.acknowledged);
  }
}

}  // namespace
}  // namespace tenure::replica
