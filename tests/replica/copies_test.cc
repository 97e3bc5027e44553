// Dropping, filling, adding and erasing copies.
#include <gmock/gmock.h>

#include "replica/stage/stage.h"

namespace tenure::replica {
namespace {

using testing::ElementsAre;

TEST(ReplicaCopies, AnIdleMemberThatHasRestartedIsDroppedAndThenFilled) {
  Stage stage;
  stage.write(kA);
  stage.restart(kC, {});
  ASSERT_TRUE(stage.until([&] { return stage.records == 1; }));
  EXPECT_THAT(stage.members(), ElementsAre(kA, kB));
  EXPECT_EQ(stage.fills, 0);
  stage.rest();
  EXPECT_THAT(stage.members(), ElementsAre(kA, kB, kC));
  EXPECT_EQ(stage.copy(kC).lists[0], stage.acknowledged);
}

TEST(ReplicaCopies, AnIdlePrimaryThatIsCutOffResigns) {
  Stage stage;
  stage.rest();
  stage.cut(kA, kB);
  stage.cut(kA, kC);
  EXPECT_TRUE(stage.until([&] { return stage[kA].resignations == 1; }));
}

TEST(ReplicaCopies, AHomeWhoseProcessAloneIsDeadIsFilledAgain) {
  Stage stage;
  stage.tell(kA, Event::Kind::kDead, kC);
  stage.shrink({kA, kB});
  stage.pass(900ms);
  EXPECT_EQ(stage.members().size(), 2);
  EXPECT_TRUE(stage.until([&] { return stage.members().size() == 3; }));
}

TEST(ReplicaCopies, AMemberThatThePodCallsDeadStaysWhileItAnswers) {
  Stage stage;
  stage.tell(kA, Event::Kind::kDead, kC);
  for (int i = 0; i < 100; ++i) ASSERT_TRUE(stage.write(kA));
  stage.rest();
  EXPECT_EQ(stage.records, 0);
}

TEST(ReplicaCopies, ALostWriteIsSentAgainAndCostsNoCopy) {
  Stage stage;
  stage.cut(kA, kC);
  const uint64_t write = stage.begin_write(kA);
  stage.pass(100ms);
  stage.heal();
  EXPECT_TRUE(stage.write(kA));
  EXPECT_EQ(stage.outcome(write), Outcome::kDone);
  EXPECT_EQ(stage.records, 0);
}

TEST(ReplicaCopies, WritesGoOnWhileACopyIsFilled) {
  Stage stage({kA, kB});
  stage.fills_in_pieces = stage[kC].has_hung_disk = true;
  stage.set_homes({kA, kB, kC});
  ASSERT_TRUE(stage.until([&] { return !stage[kC].jobs.empty(); }));
  for (int i = 0; i < 20; ++i) ASSERT_TRUE(stage.write(kA));
  stage[kC].has_hung_disk = false;
  while (stage.members().size() < 3) ASSERT_TRUE(stage.write(kA));
  EXPECT_EQ(stage.fills, 1);
  EXPECT_EQ(stage.copy(kC).lists[0], stage.acknowledged);
}

TEST(ReplicaCopies, OnlySoManyAreFilledAtATime) {
  Stage stage({kA, kB}, {.most_fills = 3}, 20);
  stage[kC].has_hung_disk = true;
  stage.set_homes({kA, kB, kC});
  stage.pass(100ms);
  EXPECT_EQ(stage[kC].jobs.size(), 3);
  stage[kC].has_hung_disk = false;
  stage.pass(100ms);
  EXPECT_EQ(stage.fills, 20);
}

TEST(ReplicaCopies, ShardsThatTakeNoWritesAreFilledBeforeOthersGetTheirThirdCopies) {
  constexpr uint32_t kShards = 200;
  Stage stage({kA, kB, kC}, {}, kShards);
  const auto sets_of_at_least = [&](size_t members) {
    uint32_t count = 0;
    for (uint32_t shard = 0; shard < kShards; ++shard)
      count += stage.row(shard).set.members.size() >= members ? 1 : 0;
    return count;
  };
  for (const ServerId server : {kA, kB, kC}) stage.restart(server);
  for (uint32_t shard = 0; shard < kShards; ++shard) stage.give_to(kA, shard);
  ASSERT_TRUE(stage.until([&] { return sets_of_at_least(2) == 0; }));
  ASSERT_TRUE(stage.until([&] { return sets_of_at_least(2) == kShards; }));
  EXPECT_LT(sets_of_at_least(3), kShards / 5);
  EXPECT_GT(sets_of_at_least(3), 0);
  EXPECT_TRUE(stage.until([&] { return sets_of_at_least(3) == kShards; }));
}

TEST(ReplicaCopies, AShardMovesToItsNewHomesAndOnlyThenLeavesTheOld) {
  Stage stage({kA, kB});
  stage.write(kA);
  stage.crash(kD);
  stage.set_homes({kC, kD});
  stage.rest();
  EXPECT_THAT(stage.members(), ElementsAre(kC, kA, kB));
  stage.restart(kD);
  ASSERT_TRUE(stage.until([&] { return stage[kA].resignations == 1; }));
  EXPECT_THAT(stage.members(), ElementsAre(kC, kD));
  stage.give_to(kC);
  stage.rest();
  EXPECT_EQ(stage.read(kC), stage.acknowledged);
  for (const ServerId former : {kA, kB}) {
    EXPECT_TRUE(stage.copy(former).stamp.is_blank());
    EXPECT_TRUE(stage.copy(former).lists[0].empty());
  }
}

TEST(ReplicaCopies, ASetGrowsToOnlyOneMoreThanItsHomes) {
  Stage stage({kA, kB, kC});
  stage.set_homes({kD});
  ASSERT_TRUE(stage.until([&] { return stage.records == 1; }));
  EXPECT_THAT(stage.members(), ElementsAre(kD, kA));
}

Servers all_servers_but(ServerId left_out) {
  Servers servers;
  for (ServerId server; server.value <= kMostMembers; ++server) {
    if (server != left_out) servers.push_back(server);
  }
  return servers;
}

void give_it_the_most_homes(Stage& stage) {
  const ServerId last(kMostMembers);
  for (ServerId server(kD.value + 1); server <= last; ++server) stage.restart(server);
  stage.set_homes(all_servers_but(last));
  ASSERT_TRUE(stage.until([&] { return stage.members().size() == kMostMembers; }));
  ASSERT_TRUE(stage.write(kA));
}

TEST(ReplicaCopies, OneOfTheMostHomesCanBeChanged) {
  for (const ServerId former : {kC, kA}) {
    Stage stage;
    give_it_the_most_homes(stage);
    stage.set_homes(all_servers_but(former));
    ASSERT_TRUE(stage.until([&] { return stage.row().set.is_at_home(); }));
    if (former == kA) {
      ASSERT_TRUE(stage.until([&] { return stage[kA].resignations == 1; }));
    }
    stage.give_to(kB);
    EXPECT_EQ(stage.read(kB), stage.acknowledged);
    EXPECT_EQ(stage.copy(ServerId(kMostMembers)).lists[0], stage.acknowledged);
  }
}

TEST(ReplicaCopies, SoCanThatOfAnInterimPrimary) {
  Stage stage;
  give_it_the_most_homes(stage);
  stage.restart(kA);
  stage.lose_primary();
  stage.row().set.homes = all_servers_but(kB);
  stage.pass(100ms);
  stage.begin_read(kB);
  ASSERT_TRUE(stage.until([&] { return stage.row().interim == kB; }));
  stage.pass(60s);
  EXPECT_TRUE(stage.row().set.is_at_home());
}

TEST(ReplicaCopies, ALeftOverCopyStaysWhileAMemberIsSilent) {
  Stage stage({kA, kB, kC});
  stage.write(kA);
  stage.crash(kC);
  stage.set_homes({kA, kB});
  stage.rest();
  stage.crash(kB);
  stage.restart(kC);
  stage.rest();
  EXPECT_EQ(stage.copy(kC).lists[0], stage.acknowledged);
}

TEST(ReplicaCopies, ALeftOverCopyIsErasedThoughATakeoverHasFencedIt) {
  Stage stage;
  stage.crash(kC);
  stage.set_homes({kA, kB});
  stage.rest();
  stage.restart(kC);
  stage.recover(stage.row().set);
  stage.give_to(kA);
  stage.rest();
  EXPECT_TRUE(stage.copy(kC).stamp.is_blank());
}

TEST(ReplicaCopies, ARefusedAdditionDoesNotHoldWritesUpForGood) {
  Stage stage({kA, kB});
  stage.refuses_changes = true;
  stage.set_homes({kA, kB, kC});
  ASSERT_TRUE(stage.until([&] { return stage[kA].notice.trouble == Trouble::kChangeRefused; }));
  stage.crash(kC);
  stage.refuses_changes = false;
  EXPECT_TRUE(stage.write(kA));
  EXPECT_THAT(stage.members(), ElementsAre(kA, kB));
}

TEST(ReplicaCalls, AShardTakesOnlySoManyAtATime) {
  Stage stage({kA, kB}, {.most_open_calls = 2});
  stage[kB].has_hung_disk = true;
  const uint64_t calls[] = {stage.begin_write(kA), stage.begin_write(kA), stage.begin_write(kA)};
  stage.pass(5ms);
  stage[kB].has_hung_disk = false;
  EXPECT_EQ(stage.outcome(calls[2]), Outcome::kBusy);
  EXPECT_THAT(stage.read(kA).value(), ElementsAre(calls[0], calls[1]));
}

TEST(ReplicaCalls, AWriteThatIsWithdrawnWhileItWaitsNeverTakesEffect) {
  Stage stage({kA, kB});
  stage.write(kA);
  stage.crash(kB);
  stage.read(kA);
  ASSERT_THAT(stage.members(), ElementsAre(kA));
  const uint64_t write = stage.begin_write(kA);
  stage[kA].inbox.emplace_back([&] { stage[kA].replica->withdraw_writes(0); });
  stage.restart(kB);
  stage.rest();
  EXPECT_EQ(stage.outcome(write), Outcome::kBusy);
  EXPECT_EQ(stage.read(kA), stage.acknowledged);
}

TEST(ReplicaMessages, ThoseThatAreDamagedAreRefused) {
  Replica primary({.self = kA, .seed = 1});
  Replica copy({.self = kB, .seed = 5});
  primary.begin_step({});
  primary.take(Event{Event::Kind::kGained, 0, Epoch(1), {1, {kA, kB}, {kA, kB}}});
  const Bytes header = primary.end_step().messages.at(0).header;
  copy.begin_step({});
  EXPECT_THAT(copy.receive(kA, header.substr(0, header.size() - 1), {}).error(),
              testing::HasSubstr("damaged"));
  EXPECT_THAT(copy.receive(kA, "\x7f" + header.substr(1), {}).error(),
              testing::HasSubstr("another version"));
  EXPECT_TRUE(copy.end_step().messages.empty());
}

}  // namespace
}  // namespace tenure::replica
