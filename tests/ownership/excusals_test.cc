// A view takes the servers that have just died out of the sets.

#include <gmock/gmock.h>

#include "ownership/seal.h"
#include "ownership/short_sets.h"

namespace tenure::ownership {
namespace {

ServerList ids(std::initializer_list<uint32_t> numbers) { return {numbers.begin(), numbers.end()}; }

// Six servers. The only shard has the set {0, 1, 2} at version 1, and server 0 as its primary.
class Excusals : public testing::Test {
 protected:
  static constexpr uint32_t kServers = 6;

  Excusals() {
    apply(Seal{Epoch(1), {{0, {0}}}});
    apply(std::vector{NewSet{0, ids({0, 1, 2})}});
  }

  // Whatever follows a checkpoint must go as it would have gone without one.
  void apply(const Change& change) {
    ASSERT_TRUE(table.apply(encode(change)));
    ASSERT_TRUE(table.restore(table.snapshot()));
  }
  std::optional<View> view_after_death_of(std::initializer_list<uint32_t> dead) {
    excusal.dead = {dead.begin(), dead.end()};
    for (const uint32_t server : dead) lives[server] = Life::kDead;
    const Servers servers{.lives = table.roster().apply_to(lives), .excusal = excusal};
    return make_failover(
        table, servers, [](Epoch) { return Proposals(); }, table.settled() + 64);
  }
  // Returns the shard's set afterwards.
  CandidateSet kill(std::initializer_list<uint32_t> dead) {
    if (const auto view = view_after_death_of(dead)) apply(*view);
    return table.set_of(0);
  }

  const CandidateSet whole{1, ids({0, 1, 2})};
  CopyCount copies() const { return {table, {lives}}; }
  Table table{1};
  std::vector<Life> lives{kServers, Life::kAlive};
  Excusal excusal;
};

TEST_F(Excusals, ABackupLeavesTheSetThoughNoShardMoves) {
  EXPECT_EQ(kill({1}), (CandidateSet{2, ids({0, 2})}));
  EXPECT_TRUE(table.failovers().empty());
  EXPECT_EQ(table.set_news().in(Epoch(2)).urgent_count, 2);
  EXPECT_FALSE(view_after_death_of({1}));
}

TEST_F(Excusals, OneViewMovesTheShardAndShrinksItsSet) {
  EXPECT_EQ(kill({0, 1}), (CandidateSet{2, ids({2})}));
  EXPECT_EQ(table.in_force(0).value.primary, 2);
}

TEST_F(Excusals, TheSetIsShortOfItsHomes) {
  apply(NewHomes{1, {{0, {ServerId(0), ServerId(1), ServerId(2)}}}});
  kill({2});
  kill({0});
  EXPECT_THAT(find_short_sets(copies(), 2).absentees, testing::SizeIs(2));
  EXPECT_EQ(find_short_sets(copies(), 2).with_one_copy, 1);
}

TEST_F(Excusals, NoneLeavesUnlessEnoughStay) {
  excusal.min_copies = 2;
  EXPECT_EQ(kill({0, 1}), whole);
  EXPECT_EQ(table.in_force(0).value.primary, 2);
}

TEST_F(Excusals, AMemberThatDiedEarlierStaysAndDoesNotCount) {
  lives[1] = Life::kDead;
  excusal.min_copies = 2;
  EXPECT_EQ(kill({2}), whole);
  excusal.min_copies = 1;
  EXPECT_EQ(kill({2}), (CandidateSet{2, ids({0, 1})}));
}

TEST_F(Excusals, ALeavingMemberDoesNotCountAndADrainedOneDoes) {
  excusal.min_copies = 2;
  apply(Roster{1, kServers, {{ServerId(1), Standing::kLeaving}}});
  EXPECT_EQ(kill({2}), whole);
  apply(Roster{2, kServers, {{ServerId(1), Standing::kDrained}}});
  EXPECT_EQ(kill({2}), (CandidateSet{2, ids({0, 1})}));
}

TEST_F(Excusals, NoneLeavesUnlessOneThatStaysIsSurelyAlive) {
  lives[0] = lives[1] = Life::kDoubtful;
  EXPECT_EQ(kill({2}), whole);
}

TEST_F(Excusals, NoneLeavesWhenAllAreDead) { EXPECT_EQ(kill({0, 1, 2}), whole); }

TEST_F(Excusals, NoneLeavesIfADaemonThatStaysIsUnaware) {
  for (const uint32_t server : {0, 1}) {
    excusal.unaware = {ServerId(server)};
    EXPECT_EQ(kill({2}), whole);
  }
}

TEST_F(Excusals, NoneLeavesWhileAValueDecidedAtOnceNamesIt) {
  apply(std::vector{Early{Epoch(9), {{0, {2}}}}});
  EXPECT_EQ(kill({1, 2}), whole);
}

TEST_F(Excusals, NoneLeavesASetInDoubt) {
  table.write_off(Epoch(70), /*withholds_all=*/true);
  apply(Seal{Epoch(71), {{0, {0, 1}}}});
  EXPECT_EQ(kill({2}), whole);
}

TEST_F(Excusals, BeyondAHoleInTheLogNoSetIsDerived) {
  table.apply_after_hole(encode(Change(view_after_death_of({0}).value())));
  EXPECT_EQ(table.set_of(0), whole);
}

// The list would put the excused copy back, though it has missed writes.
TEST_F(Excusals, WhatIsLeftOfAListIsStillNewAndGivesWayToNoList) {
  table = Table(1);
  apply(NewLists{1, {{0, {ServerId(0), ServerId(1)}}}, true});
  apply(Seal{Epoch(1), {{0, {0}}}});
  EXPECT_EQ(kill({1}), (CandidateSet{1, ids({0})}));
  EXPECT_TRUE(table.is_new(0));
  apply(NewLists{2, {{0, {ServerId(0), ServerId(1)}}}, true});
  EXPECT_EQ(table.set_of(0).servers, ids({0}));
  apply(std::vector{NewSet{0, ids({0})}});
  EXPECT_FALSE(table.is_new(0));
}

TEST_F(Excusals, ASetThatAPrimaryHasMadeDoesNotBecomeNew) {
  kill({1});
  EXPECT_FALSE(table.is_new(0));
}

TEST_F(Excusals, AViewOfAnEarlierRuleHasNoBytesForOne) {
  View view = view_after_death_of({0}).value();
  view.excusal.reset();
  const Bytes present = encode(view);
  view.rule = 4;
  EXPECT_EQ(encode(view).size(), present.size() - 1);
  apply(view);
  EXPECT_EQ(table.set_of(0), whole);
  EXPECT_EQ(table.in_force(0).value.primary, 1);
}

TEST_F(Excusals, OneThatMakesNoSenseCannotFollow) {
  const View sound = view_after_death_of({1}).value();
  const auto follows = [&](const Excusal& other) {
    View view = sound;
    view.excusal = other;
    return table.can_follow(view);
  };
  EXPECT_TRUE(follows({1, {ServerId(1)}}));
  EXPECT_FALSE(follows({0, {ServerId(1)}}));
  EXPECT_FALSE(follows({1, {ServerId(2)}}));
  EXPECT_FALSE(follows({1, {ServerId(1), ServerId(1)}}));
  EXPECT_FALSE(follows({1, {ServerId(1)}, {ServerId(kServers)}}));
  EXPECT_FALSE(table.can_follow(Seal{.epoch = Epoch(2), .view = sound}));
}

}  // namespace
}  // namespace tenure::ownership
