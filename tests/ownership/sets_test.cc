// Candidates in the log, and going home.

#include <gmock/gmock.h>

#include "ownership/failover.h"
#include "ownership/homing.h"
#include "ownership/seal.h"
#include "ownership/set_request.h"

namespace tenure::ownership {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

ServerList list_of(std::initializer_list<uint32_t> ids) {
  ServerList servers;
  for (const uint32_t id : ids) servers.emplace_back(id);
  return servers;
}

// Twelve shards on four servers, any of which may hold them. Shard i begins on server i % 4.
class Group : public testing::Test {
 protected:
  Group() { seal(); }

  // Whatever follows a checkpoint must go as it would have gone without one.
  void apply(const Change& change) {
    ASSERT_TRUE(table.apply(encode(change)));
    ASSERT_TRUE(table.restore(table.snapshot()));
  }
  void seal(std::vector<Assignment> proposals = {}, std::vector<Assignment> homeward = {}) {
    apply(make_seal(table, {table.settled() + 1, {proposals}, {lives}, homeward}));
  }
  void fail_over(const std::vector<Assignment>& proposals = {}) {
    const auto view = make_failover(
        table, {.lives = lives, .incarnations = incarnations},
        [&](Epoch) { return Proposals{proposals}; }, table.settled() + 64);
    if (view) apply(*view);
  }
  std::optional<SetVerdict> ask(uint32_t primary, uint64_t epoch, uint64_t version,
                                const ServerList& servers, Epoch known_loss = {}) {
    return verdict_on(table, ServerId(primary), {0, Epoch(epoch), version, servers}, known_loss);
  }
  void set(const ServerList& servers) { apply(std::vector<NewSet>{{0, servers}}); }
  std::vector<Assignment> homeward(size_t most = SIZE_MAX) {
    return moves_home(table, {lives, 0, most});
  }
  std::vector<int> loads() const {
    std::vector<int> held(lives.size());
    for (const Value value : table.values()) ++held.at(value.primary);
    return held;
  }
  int32_t primary() const { return table.in_force(0).value.primary; }
  void leave_only_server_0() {
    lives = {Life::kAlive, Life::kDead, Life::kDead, Life::kDead};
    seal();
    lives.assign(4, Life::kAlive);
  }

  Table table{12};
  std::vector<Life> lives{4, Life::kAlive};
  std::vector<uint32_t> incarnations;
};

using Sets = Group;
using GoingHome = Group;

TEST_F(Sets, ARequestIsTakenOnceAndItsRepeatIsToldSo) {
  EXPECT_EQ(ask(0, 1, 0, list_of({0, 2})), std::nullopt);
  set(list_of({0, 2}));
  EXPECT_EQ(ask(0, 1, 0, list_of({0, 2})), SetVerdict::kDecided);
  EXPECT_EQ(ask(0, 1, 0, list_of({0})), SetVerdict::kConflict);
  set(list_of({0, 2}));
  EXPECT_EQ(ask(0, 1, 0, list_of({0, 2})), SetVerdict::kConflict);
}

TEST_F(Sets, AnEvictionDoesNotAnswerForAPrimarysFirstSet) {
  apply(Births{{12, RequestId(77), list_of({0, 1, 2}), 0}});
  const SetRequest first{12, table.born(12), 1, list_of({0, 1})};
  ASSERT_EQ(verdict_on(table, ServerId(0), first), std::nullopt);
  apply(Evictions{ServerId(2), {12}, Evictions::Kind::kLeave});
  ASSERT_EQ(table.set_of(12), (CandidateSet{2, first.servers}));
  EXPECT_EQ(verdict_on(table, ServerId(0), first), SetVerdict::kConflict);
  EXPECT_EQ(verdict_on(table, std::nullopt, first), SetVerdict::kConflict);
}

TEST_F(Sets, AnEvictionLetsNoChangePassASetInDoubt) {
  set(list_of({0, 1, 2}));
  table.write_off(Epoch(5), /*withholds_all=*/false);
  seal({{0, {0, 0}}});
  apply(Evictions{ServerId(2), {0}, Evictions::Kind::kLeave});
  EXPECT_EQ(ask(0, 6, 1, list_of({0, 1})), SetVerdict::kConflict);
  EXPECT_EQ(ask(0, 6, 2, list_of({0, 1})), SetVerdict::kRefused);
}

TEST_F(Sets, AVersionThatThePodHasRaisedAnswersForNoRequest) {
  set(list_of({0, 1}));
  apply(Evictions{ServerId(2), {0}, Evictions::Kind::kKeepOut});
  EXPECT_EQ(ask(0, 1, 1, list_of({0, 1})), SetVerdict::kConflict);
}

TEST_F(Sets, AnOperatorAndAPrimaryDoNotAnswerForEachOther) {
  const auto force = [&](uint64_t version) {
    return verdict_on(table, std::nullopt, {0, {}, version, list_of({0, 1})});
  };
  set(list_of({0, 1}));
  EXPECT_EQ(force(0), SetVerdict::kConflict);
  apply(ForcedSets{.of_operators = {{0, list_of({0, 1})}}});
  EXPECT_EQ(force(1), SetVerdict::kDecided);
  EXPECT_EQ(ask(0, 1, 1, list_of({0, 1})), SetVerdict::kConflict);
  table.write_off(Epoch(5), /*withholds_all=*/false);
  seal();
  EXPECT_EQ(force(1), SetVerdict::kConflict) << "DECIDED would say that the doubt has ended";
}

TEST_F(Sets, OneTenureDoesNotAnswerForTheNext) {
  set(list_of({0, 1}));
  seal();
  ASSERT_EQ(ask(0, 2, 0, list_of({0, 1})), SetVerdict::kDecided);
  lives[0] = Life::kDead;
  fail_over();
  EXPECT_EQ(ask(1, 3, 0, list_of({0, 1})), SetVerdict::kConflict);
}

TEST_F(Sets, ADropOfCopiesIsThePrimarysOwnChange) {
  set(list_of({0, 1, 2}));
  apply(std::vector{OutOfSync{ServerId(0), Epoch(1), {ServerId(2)}}});
  EXPECT_EQ(ask(0, 1, 1, list_of({0, 1})), SetVerdict::kDecided);
}

TEST_F(Sets, ATokenLastsAsLongAsItsTenure) {
  seal({{0, {0, 7}}});
  EXPECT_EQ(ask(0, 1, 0, list_of({0})), std::nullopt) << "a new tag ends no tenure";
  EXPECT_EQ(ask(0, 3, 0, list_of({0})), SetVerdict::kDeposed);
  EXPECT_EQ(ask(1, 1, 0, list_of({1})), SetVerdict::kDeposed);
  seal({{0, {1, 8}}});
  seal({{0, {0, 9}}});
  EXPECT_EQ(ask(0, 2, 0, list_of({0})), SetVerdict::kDeposed);
  EXPECT_EQ(ask(0, 4, 0, list_of({0})), std::nullopt);
}

// Shard 0 has the set {0, 1}, whose daemons have begun, and from `since` on no primary.
class Orphan : public Group {
 protected:
  Orphan() {
    set(list_of({0, 1}));
    Seal with_runs = make_seal(table, {table.settled() + 1, {}, {lives}});
    with_runs.new_runs = {ServerId(0), ServerId(1)};
    apply(with_runs);
    lives[0] = lives[1] = Life::kDead;
    seal();
    since = table.in_force(0).epoch.value;
  }
  std::optional<SetVerdict> force(const ServerList& servers) {
    return verdict_on(table, std::nullopt, {0, {}, 1, servers});
  }
  std::optional<SetVerdict> change(uint32_t server, uint64_t token, uint64_t life = 7) {
    return verdict_on(table, ServerId(server),
                      {0, Epoch(token), 1, list_of({server}), false, life});
  }
  // As a leader would, it writes the record if there is need, and then judges the claim again.
  std::optional<SetVerdict> claim(uint32_t server, uint64_t token, uint64_t life = 7) {
    const SetRequest request{0, Epoch(token), 1, {}, true, life};
    if (!verdict_on(table, ServerId(server), request))
      apply(std::vector{request.claim_of(ServerId(server))});
    return verdict_on(table, ServerId(server), request);
  }

  uint64_t since = 0;
};

TEST_F(Orphan, IsClaimedByAMemberForASettledEpochWithoutAPrimary) {
  EXPECT_EQ(change(1, since), SetVerdict::kDeposed);
  EXPECT_EQ(claim(1, since - 1), SetVerdict::kDeposed);
  EXPECT_EQ(claim(1, since + 1), SetVerdict::kDeposed);
  EXPECT_EQ(claim(2, since), SetVerdict::kDeposed);
  EXPECT_EQ(claim(1, since), SetVerdict::kDecided);
  EXPECT_EQ(change(1, since), std::nullopt);
  set(list_of({1, 0}));
  EXPECT_EQ(claim(1, since), SetVerdict::kDecided) << "a repeat";
  seal();
  EXPECT_EQ(claim(0, since + 1), SetVerdict::kConflict);
}

TEST_F(Orphan, GivesEachTokenOnceAndHasOneTenureAtATime) {
  ASSERT_EQ(claim(1, since), SetVerdict::kDecided);
  seal();
  for (const auto& [server, life] : {std::pair(0, 7), std::pair(1, 8)}) {
    EXPECT_EQ(claim(server, since, life), SetVerdict::kDeposed);
    EXPECT_EQ(change(server, since, life), SetVerdict::kDeposed);
  }
  EXPECT_EQ(claim(0, since + 1), SetVerdict::kDecided);
  EXPECT_EQ(claim(1, since), SetVerdict::kDeposed);
  EXPECT_EQ(change(1, since), SetVerdict::kDeposed);
  EXPECT_EQ(change(1, since + 1), SetVerdict::kDeposed);
}

TEST_F(Orphan, TellsOnlyTheInterimPrimaryThatMadeItsSetOfARepeat) {
  ASSERT_EQ(claim(1, since), SetVerdict::kDecided);
  set(list_of({1}));
  seal();
  EXPECT_EQ(change(1, since), SetVerdict::kDecided);
  apply(std::vector{Claim{0, Epoch(since + 1), ServerId(1), 8}});
  EXPECT_EQ(change(1, since + 1, 8), SetVerdict::kConflict);
}

TEST_F(Orphan, TakesNoEvictionForItsInterimPrimarysChange) {
  ASSERT_EQ(claim(1, since), SetVerdict::kDecided);
  apply(Evictions{ServerId(0), {0}, Evictions::Kind::kLeave});
  EXPECT_EQ(change(1, since), SetVerdict::kConflict);
}

TEST_F(Orphan, TakesNothingFromARunOnceANewerHasClaimedAnyShard) {
  ASSERT_EQ(claim(1, since), SetVerdict::kDecided);
  seal();
  apply(std::vector{Claim{5, Epoch(since + 1), ServerId(1), 8}});
  seal();
  EXPECT_EQ(change(1, since), SetVerdict::kDeposed);
  EXPECT_EQ(claim(1, since + 2), SetVerdict::kDeposed);
  EXPECT_EQ(claim(1, since + 2, 8), SetVerdict::kDecided);
}

TEST_F(Orphan, DoesNotTakeADeadRunsLateClaimForANewRuns) {
  const Claim late{5, Epoch(since), ServerId(1), 6};
  apply(std::vector{Claim{0, Epoch(since), ServerId(1), 7}, late});
  seal();
  apply(std::vector{late});
  EXPECT_EQ(change(1, since), std::nullopt);
}

TEST_F(Orphan, KeepsItsInterimPrimaryUntilAnotherIsNamed) {
  ASSERT_EQ(claim(1, since), SetVerdict::kDecided);
  seal();
  lives[2] = Life::kDead;
  fail_over();
  seal();
  EXPECT_EQ(change(1, since), std::nullopt);
  for (const Life life : {Life::kAlive, Life::kDead}) {
    lives[0] = life;
    fail_over();
    EXPECT_EQ(change(1, since), SetVerdict::kDeposed);
    seal();
    EXPECT_EQ(claim(1, since), SetVerdict::kDeposed);
    EXPECT_TRUE(table.interims().empty());
  }
}

TEST_F(Orphan, HasNoInterimPrimaryThatIsDrainedAndNoneInDoubt) {
  ASSERT_EQ(claim(1, since), SetVerdict::kDecided);
  apply(Roster{1, 4, {{ServerId(1), Standing::kDrained}}});
  seal();
  EXPECT_EQ(change(1, since), SetVerdict::kDeposed);
  EXPECT_EQ(claim(1, since + 1), SetVerdict::kDeposed);
  table.write_off(Epoch(9), /*withholds_all=*/false);
  seal();
  EXPECT_EQ(claim(0, 10), SetVerdict::kDeposed);
}

TEST_F(Orphan, HasADrainedInterimPrimaryWhileNoMemberIsInService) {
  const Roster::Entry drained{ServerId(1), Standing::kDrained};
  apply(Roster{1, 4, {{ServerId(0), Standing::kDrained}, drained}});
  seal();
  ASSERT_EQ(claim(1, since), SetVerdict::kDecided);
  EXPECT_EQ(change(1, since), std::nullopt);
  apply(Roster{2, 4, {drained}});
  EXPECT_EQ(change(1, since), SetVerdict::kDeposed);
}

TEST_F(Orphan, InDoubtMayOnlyShrinkOrGetOneServerFromAnOperator) {
  table.write_off(Epoch(9), /*withholds_all=*/false);
  seal();
  EXPECT_EQ(force(list_of({0, 1, 2})), SetVerdict::kRefused);
  EXPECT_EQ(force(list_of({0, 2})), SetVerdict::kRefused);
  EXPECT_EQ(force(list_of({2, 3})), SetVerdict::kRefused) << "the lost set may have had either";
  EXPECT_EQ(force({}), SetVerdict::kRefused);
  EXPECT_EQ(force(list_of({1, 0})), std::nullopt);
  EXPECT_EQ(
      verdict_on(table, std::nullopt, {.version = 1, .servers = list_of({2}), .resets = true}),
      std::nullopt);

  apply(ForcedSets{.of_operators = {{0, list_of({2})}}});
  lives[2] = Life::kDead;
  seal();
  EXPECT_EQ(verdict_on(table, std::nullopt, {0, {}, 2, list_of({2, 3})}), SetVerdict::kRefused)
      << "the loss may have taken the record of that server's daemon";
}

TEST_F(Orphan, GainsNoCopyBesideItsOwnFromAnOperator) {
  EXPECT_EQ(force(list_of({0, 1, 2})), SetVerdict::kRefused);
  EXPECT_EQ(force({}), SetVerdict::kRefused);
  EXPECT_EQ(force(list_of({1})), std::nullopt);
  EXPECT_EQ(force(list_of({2, 3})), SetVerdict::kRefused);
  lives[0] = Life::kAlive;
  fail_over();
  EXPECT_EQ(force(list_of({0, 1, 2})), SetVerdict::kRefused);
}

TEST_F(Sets, ARestartEndsATenureAndSoDoesALoss) {
  incarnations = {5};
  fail_over();
  ASSERT_EQ(primary(), 0);
  EXPECT_EQ(ask(0, 1, 0, list_of({0})), SetVerdict::kDeposed);
  EXPECT_EQ(ask(0, 2, 0, list_of({0})), std::nullopt);
  table.write_off(Epoch(2), /*withholds_all=*/false);
  EXPECT_EQ(ask(0, 2, 0, list_of({0})), SetVerdict::kUnavailable);
  seal();
  EXPECT_EQ(ask(0, 2, 0, list_of({0})), SetVerdict::kDeposed);
  EXPECT_EQ(ask(0, 3, 0, list_of({0}), Epoch(2)), std::nullopt);
}

TEST_F(Sets, AfterALossOnlyAPrimaryThatKnowsOfItChangesASet) {
  set(list_of({0, 1}));
  table.write_off(Epoch(5), /*withholds_all=*/false);
  seal({{0, {0, 0}}});
  EXPECT_EQ(ask(0, 6, 1, list_of({0})), SetVerdict::kRefused);
  EXPECT_EQ(ask(0, 6, 1, list_of({0}), Epoch(4)), SetVerdict::kRefused);
  EXPECT_EQ(ask(0, 6, 1, list_of({0}), Epoch(5)), std::nullopt);
  EXPECT_EQ(verdict_on(table, std::nullopt, {0, {}, 1, list_of({0})}), std::nullopt);

  set(list_of({0, 1}));
  EXPECT_EQ(ask(0, 6, 2, list_of({0})), std::nullopt) << "that change has ended the doubt";
  EXPECT_TRUE(table.is_in_doubt(1)) << "but no other shard's";
  table.write_off(Epoch(9), /*withholds_all=*/false);
  seal({{0, {0, 0}}});
  EXPECT_EQ(ask(0, 10, 2, list_of({0}), Epoch(5)), SetVerdict::kRefused);
}

TEST_F(Sets, AfterALossThePodNamesNoneOfASetUntilAnOperatorHasSpoken) {
  set(list_of({0, 1}));
  table.write_off(Epoch(5), /*withholds_all=*/false);
  for (int epoch = 0; epoch < 3; ++epoch) {
    seal();
    fail_over();
    EXPECT_EQ(primary(), kNoPrimary);
  }
  EXPECT_EQ(table.values()[1].primary, 1) << "that one has no set";
  set(list_of({1}));
  fail_over();
  EXPECT_EQ(primary(), 1);
}

TEST_F(Sets, ALossWithholdsShardsWithoutSetsUntilAnOperatorHasAnsweredForThatLoss) {
  table.write_off(Epoch(5), /*withholds_all=*/true);
  ASSERT_TRUE(table.restore(table.snapshot()));
  seal();
  fail_over();
  EXPECT_EQ(table.in_force(0).value.primary, kNoPrimary);
  EXPECT_EQ(table.in_force(1).value.primary, kNoPrimary);

  const SetRequest word{.index = 0, .unchanged = true};
  EXPECT_EQ(verdict_on(table, std::nullopt, word, Epoch(4)), SetVerdict::kRefused);
  EXPECT_EQ(verdict_on(table, std::nullopt, {.version = 1, .unchanged = true}, Epoch(5)),
            SetVerdict::kConflict);
  ASSERT_EQ(verdict_on(table, std::nullopt, word, Epoch(5)), std::nullopt);
  ASSERT_TRUE(table.apply(encode(Change(EndedDoubts{{0}}))));
  EXPECT_EQ(verdict_on(table, std::nullopt, word, Epoch(5)), SetVerdict::kDecided);
  seal();
  EXPECT_NE(table.in_force(0).value.primary, kNoPrimary);
  EXPECT_EQ(table.in_force(1).value.primary, kNoPrimary);
  EXPECT_TRUE(table.chosen().empty());
}

TEST_F(Sets, AShardThatIsAddedAfterALossIsWithheldUntilAnOperatorHasAnsweredForAll) {
  const uint32_t added = table.values().size();
  table.write_off(Epoch(5), /*withholds_all=*/true);
  table.apply(Growth{added + 1});
  EXPECT_TRUE(table.is_withheld(added)) << "the loss may have taken it, and its set";
  for (uint32_t index = 0; index <= added; ++index) table.apply(EndedDoubts{{index}});
  table.apply(Growth{added + 2});
  EXPECT_FALSE(table.is_withheld(added + 1));
}

// A watch lists an added shard that has no primary only because it is among these.
TEST_F(Sets, AddedShardsAreNewsThoughACheckpointComesBeforeTheirSeal) {
  const uint32_t first = table.size();
  apply(Growth{first + 1});
  apply(Growth{first + 3});
  const Epoch epoch = table.settled() + 1;
  table.apply(Seal{epoch});
  EXPECT_EQ(table.additions_in(epoch), std::pair(first, first + 3));

  table.apply(Seal{epoch + 5000});
  table.apply(Growth{first + 4});
  table.apply(Seal{epoch + 9000});
  EXPECT_EQ(table.first_news_from(epoch + 1), epoch + 5001) << "a watch must not skip it";
}

TEST_F(Sets, AfterALossAShardThatAClientHasGivenAPrimaryFailsOverAgain) {
  set(list_of({0, 1}));
  table.write_off(Epoch(5), /*withholds_all=*/false);
  seal({{0, {0, 0}}});
  lives[0] = lives[1] = Life::kDead;
  seal();
  lives[1] = Life::kAlive;
  seal();
  EXPECT_EQ(primary(), 1);
  EXPECT_TRUE(table.is_in_doubt(0));
}

TEST_F(Sets, ACheckpointOfTheFirstFormatKeepsEverySetInDoubt) {
  table.write_off(Epoch(5), /*withholds_all=*/false);
  seal();
  set(list_of({0, 1}));
  Snapshot snapshot = decode<Snapshot>(table.snapshot()).value();
  snapshot.old_values.assign(table.values().begin(), table.values().end());
  Bytes first_nine_fields;
  std::apply(
      [&, number = 0](const auto&... field) mutable {
        ((number++ < 9 ? put(first_nine_fields, field) : void()), ...);
      },
      snapshot.fields());
  ASSERT_TRUE(table.restore(first_nine_fields));
  EXPECT_TRUE(table.is_in_doubt(0));
}

TEST_F(Sets, AFailoverTakesTheFirstThatIsEligibleHoweverBusy) {
  seal({{1, {3, 7}}, {2, {3, 8}}});
  set(list_of({0, 99, 3, 1}));  // This leader's map has no server 99.
  lives[0] = Life::kDead;
  fail_over();
  EXPECT_EQ(primary(), 3);
}

TEST_F(Sets, AShardWaitsForACopyThatIsInSync) {
  set(list_of({0}));
  lives[0] = Life::kDead;
  seal({{0, {1, 7}}});
  EXPECT_EQ(primary(), kNoPrimary);
}

TEST_F(Sets, APrimaryThatLeavesItselfOutLosesTheShardInTheNextSeal) {
  set(list_of({2, 1}));
  fail_over();
  EXPECT_EQ(ask(0, 1, 1, list_of({2})), std::nullopt);
  seal();
  EXPECT_EQ(primary(), 2);
}

TEST_F(Sets, AServerThatIsPromisedTheShardStays) {
  apply(std::vector<Early>{{Epoch(9), {{0, {2, 7}}}}});
  EXPECT_EQ(ask(0, 1, 0, list_of({0, 1})), SetVerdict::kRefused);
  EXPECT_EQ(ask(0, 1, 0, list_of({0, 2})), std::nullopt);
}

TEST_F(Sets, AServerWhoseValueWasPassedOverStaysUntilThatHasSettled) {
  apply(std::vector<Early>{{Epoch(2), {{0, {2, 7}}}}});
  apply(Failovers{{{Epoch(3), {{0, {1, 0}}}}}});
  EXPECT_EQ(ask(1, 3, 0, list_of({1})), SetVerdict::kRefused);
  seal();
  EXPECT_EQ(ask(1, 3, 0, list_of({1})), std::nullopt);
}

TEST_F(Sets, TheValueThatIsInForceDoesNotBindItsPrimary) {
  apply(std::vector<Early>{{Epoch(2), {{0, {2, 7}}}}});
  apply(Failovers{{{Epoch(2), {{0, {2, 7}}}}}});
  EXPECT_EQ(ask(2, 2, 0, list_of({1})), std::nullopt);
}

TEST_F(Group, ARefusedProposalWinsNeitherInASealNorInAFailover) {
  const std::vector<Assignment> proposals{{0, {2, 7}}, {0, {3, 8}}};
  apply(Refusals{{{Epoch(2), {proposals[0]}}}});
  lives[0] = Life::kDead;
  const Table before = table;
  fail_over(proposals);
  EXPECT_EQ(table.failover(0).values.at(0), proposals[1]);
  table = before;
  seal(proposals);
  EXPECT_EQ(table.values()[0], proposals[1].value);
  EXPECT_EQ(table.refused().count_from(table.settled() + 1), 0);
}

TEST(OldFormats, ReadAsTheyDid) {
  // Epoch 5 of two shards, without and with an empty list of failovers; then a seal of each age.
  const Bytes oldest("\x05\x01\x02\x02\x00\x04\x07\x00\x00", 9);
  for (const Bytes& checkpoint : {oldest, oldest + Bytes(2, '\0')}) {
    Table table(2);
    ASSERT_TRUE(table.restore(checkpoint));
    ASSERT_TRUE(table.apply(Bytes("\x00\x06\x01\x00\x06\x00", 6)));
    ASSERT_TRUE(table.apply(Bytes("\x00\x07\x00\x00", 4)));
    EXPECT_THAT(table.values(), ElementsAre(Value{3, 0}, Value{2, 7}));
    EXPECT_EQ(table.set_of(1).version, 0);
    EXPECT_EQ(verdict_on(table, ServerId(2), {1, Epoch(3), 0, list_of({2})}), std::nullopt);
  }
}

TEST_F(GoingHome, NothingMovesInAPodThatAViewHasSpread) {
  EXPECT_THAT(homeward(), IsEmpty());
  lives[2] = Life::kDead;
  seal();
  EXPECT_THAT(homeward(), IsEmpty());
}

TEST_F(GoingHome, ShardsEvenOutWithNoMoveToSpare) {
  leave_only_server_0();
  EXPECT_THAT(homeward(), SizeIs(9));
  for (const size_t moves : {4, 4, 1, 0}) {
    EXPECT_THAT(homeward(4), SizeIs(moves));
    seal({}, homeward(4));
  }
  EXPECT_THAT(loads(), Each(3));
}

TEST_F(GoingHome, OnlyAServerThatIsSurelyServingGainsShards) {
  leave_only_server_0();
  lives = {Life::kAlive, Life::kDoubtful, Life::kDrained, Life::kAlive};
  seal({}, homeward());
  EXPECT_THAT(loads(), ElementsAre(6, 0, 0, 6));
}

TEST_F(GoingHome, AShardWithAListGoesToItsFirstAndNoOther) {
  set(list_of({2, 1, 0}));
  lives[2] = Life::kDoubtful;
  seal({}, homeward());
  EXPECT_EQ(primary(), 0);
  lives[2] = Life::kAlive;
  seal({}, homeward());
  EXPECT_EQ(primary(), 2);
}

TEST_F(GoingHome, AShardWaitsWhereItIsWhileItsHomeIsOutOfTheSet) {
  const std::vector racks{RackId(0), RackId(1), RackId(2), RackId(3)};
  table = Table(1, {.candidates = {racks, 3, 1}});
  seal();
  const Candidates::List drawn = table.candidates_of(0);
  // The second is in doubt when the home dies, so the third takes over.
  lives[drawn[0].value] = Life::kDead;
  lives[drawn[1].value] = Life::kDoubtful;
  seal();
  ASSERT_EQ(primary(), drawn[2].value);
  set({drawn[1], drawn[2]});
  lives.assign(4, Life::kAlive);
  EXPECT_THAT(homeward(), IsEmpty());

  set({drawn[0], drawn[2]});
  seal({}, homeward());
  EXPECT_EQ(primary(), drawn[0].value) << "it need not wait for the other copy";
}

TEST_F(GoingHome, WhatAClientChoseStaysEvenWithoutATag) {
  set(list_of({2, 0, 1}));
  seal({{0, {0, 0}}}, homeward());
  seal({}, homeward());
  EXPECT_EQ(primary(), 0) << "it was proposed unchanged, in the epoch of its move home";

  apply(std::vector<Early>{{table.settled() + 2, {{0, {1, 0}}}}});
  for (int epochs = 0; epochs < 3; ++epochs) seal({}, homeward());
  EXPECT_EQ(primary(), 1);

  lives[1] = lives[2] = Life::kDead;
  fail_over();
  lives[2] = Life::kAlive;
  for (int epochs = 0; epochs < 2; ++epochs) seal({}, homeward());
  EXPECT_EQ(primary(), 2) << "since the failover it has been the pod's";
}

}  // namespace
}  // namespace tenure::ownership
