// Homes, and what an operator may do to a set: rules 1, 2, 3 and 6 of journal/copies.md.

#include <gmock/gmock.h>

#include "base/random.h"
#include "ownership/homing.h"
#include "ownership/packed.h"
#include "ownership/seal.h"
#include "ownership/set_request.h"
#include "ownership/short_sets.h"

namespace tenure::ownership {
namespace {

// Six servers in three racks. Each shard has three drawn homes.
class HomesOfShard : public testing::Test {
 protected:
  static constexpr uint32_t kServers = 6;

  static ServerList ids(std::initializer_list<uint32_t> numbers) {
    return {numbers.begin(), numbers.end()};
  }
  static GroupDraw draw_among(uint32_t servers) {
    std::vector<RackId> racks;
    for (uint32_t server = 0; server < servers; ++server) racks.emplace_back(server % 3);
    return {Candidates(racks, 3, 1)};
  }

  // Whatever follows a checkpoint must go as it would have gone without one.
  void apply(const Change& change) {
    ASSERT_TRUE(table.apply(encode(change)));
    ASSERT_TRUE(table.restore(table.snapshot()));
  }
  Seal next_seal() const {
    return make_seal(table, {table.settled() + 1, {}, {.lives = table.roster().apply_to(lives)}});
  }
  void start_daemons() {
    Seal seal = next_seal();
    for (ServerId id; id.value < kServers; ++id) seal.new_runs.push_back(id);
    apply(seal);
  }
  void rehome(const ServerList& homes) {
    apply(NewHomes{++ticket, {{0, {homes.begin(), homes.end()}}}});
  }
  void set(const ServerList& copies) { apply(std::vector<NewSet>{{0, copies}}); }
  std::optional<SetVerdict> operator_asks(const ServerList& copies) const {
    return verdict_on(table, std::nullopt, {0, {}, table.set_of(0).version, copies});
  }
  void lose_records() {
    table.write_off(table.settled() + 10, /*withholds_all=*/true);
    apply(next_seal());
  }
  CopyCount copies() const { return {table, {lives}}; }

  Table table{2, draw_among(kServers)};
  const ServerList drawn = table.homes_of(0);
  std::vector<Life> lives{kServers, Life::kAlive};
  uint64_t ticket = 0;
};

TEST_F(HomesOfShard, AreDrawnAndStayWhenTheSetChanges) {
  EXPECT_EQ(drawn, table.set_of(0).servers);
  set(ids({0}));
  EXPECT_EQ(table.homes_of(0), drawn);
}

TEST_F(HomesOfShard, BecomeTheSetOnlyUntilADaemonHasBegun) {
  rehome(ids({0, 1}));
  EXPECT_EQ(table.set_of(0), (CandidateSet{0, ids({0, 1})}));
  start_daemons();
  rehome(ids({2, 3}));
  EXPECT_EQ(table.homes_of(0), ids({2, 3}));
  EXPECT_EQ(table.set_of(0), (CandidateSet{0, ids({0, 1})}));
}

TEST_F(HomesOfShard, BecomeASetThatIsEmpty) {
  rehome({});
  start_daemons();
  rehome(ids({2, 3}));
  EXPECT_EQ(table.set_of(0), (CandidateSet{1, ids({2, 3})}));
  EXPECT_TRUE(table.is_new(0));
}

TEST_F(HomesOfShard, ThatThePodChoosesNeverNameABlankServerAsACopy) {
  apply(NewHomes{0, {{0, {ServerId(5)}}}});
  EXPECT_EQ(table.homes_of(0), ids({5}));
  EXPECT_EQ(table.set_of(0).servers, drawn);
}

TEST_F(HomesOfShard, BecomeNoSetBeyondAHoleThatMayHaveHadADaemonsRun) {
  apply(next_seal());
  table.apply_after_hole(encode(Change(NewHomes{1, {{0, {ServerId(5)}}}})));
  lose_records();
  EXPECT_EQ(table.homes_of(0), ids({5}));
  EXPECT_EQ(table.set_of(0).servers, drawn);
}

TEST_F(HomesOfShard, AreNotUndoneByALateChange) {
  ticket = 7;
  rehome(ids({0, 1}));
  apply(NewHomes{0, {{0, {ServerId(5)}}}});
  ticket = 6;
  for (int count = 0; count < 2; ++count) rehome(ids({2}));
  EXPECT_EQ(table.homes_of(0), ids({5}));
  rehome(ids({2}));
  EXPECT_EQ(table.homes_of(0), ids({2}));
}

TEST_F(HomesOfShard, ThatWereMeantForADeletedShardPassOverItsSuccessor) {
  apply(next_seal());
  apply(Roster{4, kServers});
  apply(Deaths{{0}});
  EXPECT_EQ(table.homes_of(0), ids({}));
  apply(Births{{0, RequestId(1), ids({4, 5})}});
  ticket = 3;
  rehome(ids({0}));
  EXPECT_EQ(table.homes_of(0), ids({4, 5}));
}

TEST_F(HomesOfShard, NameTheLastSuccessorOfEachServer) {
  apply(NewHomes{1, {{1, {ServerId(5), drawn[0]}}}});
  apply(next_seal());
  for (int repeats = 0; repeats < 2; ++repeats) {
    apply(Succession{drawn[0], ServerId(6)});
    apply(Succession{ServerId(6), ServerId(7)});
  }
  EXPECT_EQ(table.homes_of(0), (ServerList{ServerId(7), drawn[1], drawn[2]}));
  EXPECT_EQ(table.homes_of(1).back(), ServerId(7));
  EXPECT_EQ(table.set_of(0).servers, drawn);
  EXPECT_THAT(table.set_news().in(table.settled() + 1).stored, testing::ElementsAre(0, 1));
}

TEST_F(HomesOfShard, SayWhetherItsSetIsShort) {
  start_daemons();
  rehome(ids({0, 1, 2}));
  set(ids({3, 4, 5}));
  EXPECT_FALSE(is_short(copies(), 0, 2));
  lives[3] = Life::kDead;
  EXPECT_TRUE(is_short(copies(), 0, 2));
  rehome(ids({4, 5}));
  EXPECT_FALSE(is_short(copies(), 0, 2));
  lives[3] = Life::kAlive;
  rehome(ids({0, 3, 4, 5}));
  const ShortSets found = find_short_sets(copies(), 2);
  EXPECT_EQ(found.all.count, 1);
  ASSERT_EQ(found.absentees.size(), 1);
  EXPECT_EQ(found.absentees[0].server, ServerId(0));
  EXPECT_EQ(find_short_sets(copies(), 2, ids({0})).unplanned, 0);
}

TEST_F(HomesOfShard, ThatAreNoneLeaveItsSetShortUntilItHasMadeUpForADrainedCopy) {
  start_daemons();
  rehome({});
  set(ids({0, 1, 2}));
  apply(Roster{1, kServers, {{ServerId(2), Standing::kDrained}}});
  apply(Roster{2, kServers});
  set(ids({0, 1}));
  apply(Roster{3, kServers, {{ServerId(5), Standing::kDrained}}});
  const ShortSets found = find_short_sets(copies(), 1);
  ASSERT_EQ(found.absentees.size(), 1);
  EXPECT_EQ(found.absentees[0].server, ServerId(2));
  set(ids({0, 1, 4}));
  EXPECT_EQ(find_short_sets(copies(), 1).all.count, 0);
}

TEST_F(HomesOfShard, ThatAreNoneLeaveItsSetShortBelowMinCopies) {
  start_daemons();
  rehome({});
  set(ids({0, 1}));
  EXPECT_FALSE(is_short(copies(), 0, 2));
  set(ids({0}));
  EXPECT_FALSE(is_short(copies(), 0, 1));
  const ShortSets found = find_short_sets(copies(), 2);
  EXPECT_EQ(found.unplanned, 1);
  EXPECT_EQ(found.with_one_copy, 1);
}

TEST_F(HomesOfShard, SendItBackToTheFirstOnceThatIsInTheSet) {
  const auto moves = [&] { return moves_home(table, {.lives = lives, .end = 1}); };
  rehome(ids({0, 1}));
  start_daemons();
  rehome(ids({2, 1, 0}));
  EXPECT_THAT(moves(), testing::IsEmpty());
  set(ids({0, 1, 2}));
  EXPECT_THAT(moves(), testing::ElementsAre(Assignment{0, {2}}));
  apply(Roster{1, kServers, {{ServerId(2), Standing::kRemoved}}});
  EXPECT_THAT(moves(), testing::ElementsAre(Assignment{0, {1}}));
}

TEST_F(HomesOfShard, CostNothingWhereDrawnAndUnderTenBytesElsewhere) {
  constexpr uint32_t kShards = 100'000;
  const GroupDraw draw = draw_among(kMaxServers);
  Homes homes;
  const size_t least = encode(homes).size();
  for (uint32_t index = 0; index < kShards; ++index) homes.put(index, draw.of(index), draw);
  EXPECT_EQ(encode(homes).size(), least);
  Random random(1);
  for (uint32_t index = 0; index < kShards; ++index) {
    homes.put(index, draw.of(index + 1), draw);
    homes.raise_ticket(index, random.next() >> 20 >> 32);
  }
  EXPECT_LT(encode(homes).size(), 10 * kShards);
  EXPECT_EQ(encode(decode<Homes>(encode(homes)).value()), encode(homes));
}

TEST_F(HomesOfShard, MayBeMoreThanFitInARow) {
  rehome(ids({5, 4, 3, 2, 1}));
  EXPECT_EQ(table.homes_of(0), ids({5, 4, 3, 2, 1}));
  rehome(drawn);
  EXPECT_TRUE(table.homes().is_drawn(0));
}

using OperatorsSet = HomesOfShard;

TEST_F(OperatorsSet, AddsNoServer) {
  start_daemons();
  set(ids({0, 1, 2}));
  EXPECT_EQ(operator_asks(ids({2, 0})), std::nullopt);
  EXPECT_EQ(verdict_on(table, std::nullopt, {.version = 1, .servers = ids({5}), .resets = true}),
            std::nullopt);
  for (const ServerList& more : {ids({5}), ids({0, 1, 2, 3}), ids({0, 3}), ids({3, 4}), ids({})})
    EXPECT_EQ(operator_asks(more), SetVerdict::kRefused);
}

TEST_F(OperatorsSet, OfOneServerIsAResetOnlyIfItSaysSo) {
  set(ids({0, 1}));
  EXPECT_FALSE(is_reset(table, {.servers = ids({1})}));
  EXPECT_TRUE(is_reset(table, {.servers = ids({1}), .resets = true}));
  EXPECT_FALSE(is_reset(table, {.servers = ids({2})}));
  EXPECT_TRUE(is_reset(table, {.servers = ids({2}), .resets = true}));
}

TEST_F(OperatorsSet, CountsAsAResetUntilAPrimaryChangesIt) {
  start_daemons();
  EXPECT_FALSE(may_be_from_reset(table, 0));
  apply(OperatorSets{{{0, {drawn.front()}}}});
  EXPECT_FALSE(may_be_from_reset(table, 0));
  apply(OperatorSets{.resets = {{0, drawn.back()}}});
  EXPECT_TRUE(may_be_from_reset(table, 0));
  apply(OperatorSets{{{0, {drawn.back()}}}});
  EXPECT_TRUE(may_be_from_reset(table, 0));
  set({drawn.back()});
  EXPECT_FALSE(may_be_from_reset(table, 0));
}

TEST_F(OperatorsSet, ThatShrinksKeepsBothMarksAndTheTenure) {
  start_daemons();
  const ServerList rest(drawn.begin(), drawn.end() - 1);
  apply(OperatorSets{{{0, rest}}});
  EXPECT_EQ(table.set_of(0), (CandidateSet{1, rest}));
  EXPECT_TRUE(table.is_new(0));
  EXPECT_EQ(table.tenure_began(0), Epoch(1));
  EXPECT_EQ(verdict_on(table, std::nullopt, {0, {}, 0, rest}), SetVerdict::kDecided);
  set(drawn);
  lose_records();
  apply(OperatorSets{{{0, rest}}});
  EXPECT_FALSE(table.is_new(0));
  EXPECT_TRUE(table.is_in_doubt(0));
}

TEST_F(OperatorsSet, ThatIsResetIsNewAndEndsTheTenureEvenOfThatServer) {
  start_daemons();
  set(drawn);
  ASSERT_EQ(ServerId(table.in_force(0).value.primary), drawn[0]);
  apply(OperatorSets{{}, {{0, drawn[0]}}});
  EXPECT_EQ(table.set_of(0), (CandidateSet{2, {drawn[0]}}));
  EXPECT_TRUE(table.is_new(0));
  EXPECT_EQ(table.homes_of(0), drawn);
  EXPECT_EQ(verdict_on(table, drawn[0], {0, Epoch(1), 2, drawn}), SetVerdict::kDeposed);
  EXPECT_EQ(verdict_on(table, drawn[0], {0, Epoch(2), 2, drawn}), std::nullopt);
}

TEST_F(OperatorsSet, ThatIsResetIsNoRepeatOfAShrinkToTheSameServer) {
  start_daemons();
  const SetRequest reset{.servers = {drawn[0]}, .resets = true};
  Table shrunk = table;
  shrunk.apply(OperatorSets{{{0, reset.servers}}});
  EXPECT_EQ(verdict_on(shrunk, std::nullopt, reset), SetVerdict::kConflict);
  apply(OperatorSets{{}, {{0, drawn[0]}}});
  ASSERT_TRUE(table.restore(table.snapshot()));
  EXPECT_EQ(verdict_on(table, std::nullopt, reset), SetVerdict::kDecided);
  EXPECT_EQ(verdict_on(table, std::nullopt, {.servers = reset.servers}), SetVerdict::kConflict)
      << "DECIDED would tell the shrink's sender that no write was given up";
}

TEST_F(OperatorsSet, IsStillDecidedOnceThePrimaryHasChangedIt) {
  start_daemons();
  const SetRequest reset{.servers = ids({4}), .resets = true};
  const SetRequest shrink{.version = 2, .servers = ids({4, 1})};
  apply(OperatorSets{{}, {{0, ServerId(4)}}});
  set(ids({4, 1, 2}));
  apply(OperatorSets{{{0, shrink.servers}}});
  set(ids({4, 1, 3}));
  ASSERT_TRUE(table.restore(table.snapshot()));
  EXPECT_EQ(verdict_on(table, std::nullopt, reset), SetVerdict::kDecided);
  EXPECT_EQ(verdict_on(table, std::nullopt, shrink), SetVerdict::kDecided);
  for (const SetRequest& other :
       {SetRequest{.servers = ids({4})}, SetRequest{.servers = ids({5}), .resets = true},
        SetRequest{.version = 1, .servers = ids({4}), .resets = true}})
    EXPECT_EQ(verdict_on(table, std::nullopt, other), SetVerdict::kConflict);
  lose_records();
  EXPECT_EQ(verdict_on(table, std::nullopt, reset), SetVerdict::kConflict)
      << "DECIDED would say that the doubt has ended";
}

TEST(OperatorChanges, ForgetTheOldestFirstAlsoAfterACheckpoint) {
  OperatorChanges changes;
  for (uint32_t index = OperatorChanges::kMost; index > 0; --index) changes.add({index});
  OperatorChanges restored;
  for (const OperatorChanges::Change& change : changes.stored()) restored.add(change);
  restored.add({0});
  EXPECT_EQ(restored.stored().size(), OperatorChanges::kMost);
  EXPECT_FALSE(restored.has({OperatorChanges::kMost}));
  EXPECT_TRUE(restored.has({0}) && restored.has({1}));
}

TEST_F(OperatorsSet, ThatIsResetIsBeyondDoubtAndHasItsPrimaryAtOnce) {
  start_daemons();
  lose_records();
  apply(OperatorSets{{}, {{0, ServerId(4)}}});
  EXPECT_FALSE(table.is_in_doubt(0));
  EXPECT_EQ(table.in_force(0).value.primary, 4);
}

// Records of format 4 follow its checkpoint, with none of format 5 between them.
class HomesOfFormat4 : public HomesOfShard {
 protected:
  void old_set(const ServerList& copies) { table.apply(OldSets{{{0, copies}}}); }
  // `extent` is the set, and then the servers that it has dropped.
  void restore(size_t length, size_t full_size, const ServerList& extent, uint32_t first_size = 0) {
    Bytes chosen = "\x01";
    const uint32_t source = first_size == 0 ? 2 : 2 + 4;
    for (const size_t field : {size_t{source}, length, full_size, size_t{9}, size_t{0}})
      put_column(chosen, std::vector{field});
    put_packed(chosen, extent.size(), [&](size_t place) { return extent[place].value; });
    if (first_size > 0) put_column(chosen, std::vector{first_size});
    Snapshot snapshot = decode<Snapshot>(table.snapshot()).value();
    snapshot.chosen = decode<CandidateStore>(chosen).value();
    snapshot.homes.reset();
    ASSERT_TRUE(table.restore(snapshot));
    EXPECT_EQ(table.set_of(0), (CandidateSet{9, {extent.begin(), extent.begin() + length}}));
  }
};

TEST_F(HomesOfFormat4, AreTheSetAndTheServersThatItHasDropped) {
  restore(2, 2, ids({4, 3}));
  EXPECT_EQ(table.homes_of(0), ids({4, 3}));
  restore(1, 4, ids({4, 3, 0, 5}));
  EXPECT_EQ(table.homes_of(0), ids({4, 3, 0, 5}));
  restore(1, 3, {drawn[2], drawn[1], drawn[0]});
  EXPECT_TRUE(table.homes().is_drawn(0));
}

TEST_F(HomesOfFormat4, LeaveOutARemovedServerWhoseCopyHadMoved) {
  apply(Roster{1, kServers, {{ServerId(1), Standing::kRemoved}}});
  restore(3, 4, ids({0, 3, 4, 1}), /*first_size=*/3);
  EXPECT_EQ(table.homes_of(0), ids({0, 3, 4}));
}

TEST_F(HomesOfFormat4, MoveWithACopyAndStayWhenOneIsLost) {
  restore(4, 3, ids({0, 1, 2, 3}));
  EXPECT_EQ(table.homes_of(0), ids({0, 1, 2, 3}));
  old_set(ids({0, 1, 3}));
  EXPECT_EQ(table.homes_of(0), ids({0, 1, 3}));
  old_set(ids({3, 1}));
  EXPECT_EQ(table.homes_of(0), ids({0, 1, 3}));
  old_set(ids({3, 1, 5}));
  EXPECT_EQ(table.homes_of(0), ids({3, 1, 5}));
}

TEST_F(HomesOfFormat4, GrowWithASetThatHasGrownForGood) {
  table.apply(NewLists{1, {{0, {ServerId(0)}}}, true});
  EXPECT_EQ(table.homes_of(0), ids({0}));
  old_set(ids({0}));
  old_set(ids({0, 1, 2}));
  table.apply(ForcedSets{.of_primaries = {{0, ids({0, 1})}}, .losing = {0}});
  EXPECT_EQ(table.homes_of(0), ids({0, 1, 2}));
}

}  // namespace
}  // namespace tenure::ownership
