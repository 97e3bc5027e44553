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
  ASSERT_TRUE(stage.until([&] { return stage[kA].resignations == 1; }));
  stage.give_to(kB);
  expect_service(stage, kB);
}

TEST(ReplicaTrouble, EvenAStrictStoreGoesOnBesideHomesThatNeverHadACopy) {
  for (const bool has_just_begun : {true, false}) {
    Stage stage(has_just_begun ? Servers{kA} : Servers{kA, kB},
                {.min_copies = 1, .waits_for_every_disk = true});
    if (has_just_begun) stage.copy(kA).stamp.version = 0;
    stage.restart(kA);
    stage.restart(kB);
    stage.shrink(stage.members());
    stage.set_homes({kA, kB, kC});
    stage.give_to(kA);
    expect_service(stage, kA);
  }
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
