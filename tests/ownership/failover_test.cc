// The rules of failover, as far as one table decides them. tests/sim/failover_test.cc has the rest.

#include "ownership/failover.h"

#include <gmock/gmock.h>

#include "ownership/draws.h"
#include "ownership/seal.h"

namespace tenure::ownership {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr int32_t kP = 0;
constexpr int32_t kQ = 1;
constexpr int32_t kR = 2;
constexpr int32_t kStranger = 3;  // Alive, and no candidate.

Table::InForce in(uint64_t epoch, int32_t primary, uint32_t tag = 0) {
  return {Epoch(epoch), {primary, tag}};
}

class FailoverTest : public testing::Test {
 protected:
  // In epoch 7, P holds both shards.
  void SetUp() override { seal(7); }

  Servers servers() const { return {.lives = lives, .incarnations = incarnations}; }
  void seal(uint64_t epoch) {
    ASSERT_TRUE(table.apply(encode(Change(make_seal(table, {Epoch(epoch), {}, servers()})))));
  }
  // Returns whether any shard moved.
  bool fail_over() {
    const auto proposals_for = [&](Epoch epoch) { return Proposals{proposals[epoch.value]}; };
    const auto view = make_failover(table, servers(), proposals_for, furthest);
    if (!view) return false;
    EXPECT_TRUE(table.apply(encode(Change(*view))));
    return true;
  }
  void decide_at_once(uint64_t epoch, Value value) {
    table.apply(std::vector{Early{Epoch(epoch), {{0, value}}}});
  }
  void leave_alive(int32_t server) {
    for (const int32_t id : {kP, kQ, kR}) lives[id] = id == server ? Life::kAlive : Life::kDead;
  }

  Table table{2, draw_with({{kP, kQ, kR}, {kP, kQ, kR}})};
  std::vector<Life> lives{4, Life::kAlive};
  std::vector<uint32_t> incarnations{10, 11, 12, 13};
  std::map<uint64_t, std::vector<Assignment>> proposals;
  Epoch furthest{71};
};

TEST(Orphans, HaveTheirCandidatesDrawnOnlyOnceIfTheyAreMostOfATable) {
  constexpr uint32_t kServers = 48, kRows = 5000;
  std::vector<RackId> racks;
  for (uint32_t server = 0; server < kServers; ++server) racks.emplace_back(server % 6);
  const Candidates candidates(racks, 3, 1);
  Servers servers{.lives = std::vector(kServers, Life::kAlive)};
  const auto seal = [&](Table& table) {
    table.apply(Change(make_seal(table, {table.settled() + 1, {}, servers})));
  };
  Table leaders(kRows, {candidates});
  seal(leaders);
  Table rescuers = Table::unrestored(kRows, {candidates});
  ASSERT_TRUE(rescuers.restore(leaders.snapshot()));

  servers.lives[1] = Life::kDead;
  seal(rescuers);
  EXPECT_THAT(rescuers.draw().drawn_ahead(0), IsEmpty());

  std::fill(servers.lives.begin() + 1, servers.lives.end(), Life::kDead);
  seal(rescuers);
  for (uint32_t row = 0; row < kRows; ++row) {
    const bool is_served = candidates.allows(row, ServerId(0));
    ASSERT_EQ(rescuers.values()[row].primary, is_served ? 0 : kNoPrimary);
    ASSERT_TRUE(is_served || !rescuers.draw().drawn_ahead(row).empty()) << row;
  }
}

TEST_F(FailoverTest, SpreadsADeadPrimarysShardsInTheNextEpochWhichItsSealThenShows) {
  table = Table(2, draw_with({{kP, kQ, kR}, {kP, kR, kQ}}));
  seal(7);
  EXPECT_FALSE(fail_over());
  lives[kP] = Life::kDead;
  EXPECT_TRUE(fail_over());
  EXPECT_EQ(table.in_force(0), in(8, kQ));
  EXPECT_EQ(table.in_force(1), in(8, kR));
  EXPECT_EQ(table.early_value(Epoch(8), 1), (Value{kR, 0}));
  EXPECT_FALSE(fail_over());

  leave_alive(kP);
  seal(8);
  EXPECT_THAT(table.values(), ElementsAre(Value{kQ, 0}, Value{kR, 0}));
  EXPECT_EQ(table.moves_in(Epoch(8)).size(), 2);
  EXPECT_THAT(table.failovers(), IsEmpty());
}

TEST_F(FailoverTest, Rule1ServesAShardWithNoPrimaryOnceACandidateIsBack) {
  leave_alive(kStranger);
  EXPECT_FALSE(fail_over());
  seal(8);
  ASSERT_EQ(table.in_force(0), in(8, kNoPrimary));
  leave_alive(kR);
  fail_over();
  EXPECT_EQ(table.in_force(0), in(9, kR));
}

TEST_F(FailoverTest, Rule2PutsInForceAValueThatWasDecidedAtOnce) {
  decide_at_once(8, {kR, 5});
  lives[kP] = Life::kDead;
  fail_over();
  EXPECT_EQ(table.in_force(0), in(8, kR, 5));
}

TEST_F(FailoverTest, Rule2PassesOverSuchValuesWhosePrimariesAreNotEligible) {
  lives[kP] = Life::kDead;
  lives[kR] = Life::kDrained;
  decide_at_once(8, {kP, 5});
  decide_at_once(9, {kR, 6});
  decide_at_once(10, {kStranger, 7});
  decide_at_once(12, {kQ, 8});
  fail_over();
  EXPECT_EQ(table.in_force(0), in(11, kQ));
  seal(8);
  EXPECT_EQ(table.values()[0], (Value{kP, 5}));
  EXPECT_FALSE(fail_over()) << "the highest epoch wins";
}

TEST_F(FailoverTest, Rule2LetsTheFirstWaitingProposalForAnEligiblePrimaryWin) {
  lives[kP] = Life::kDead;
  proposals[8] = {
      {0, {kNoPrimary, 1}}, {0, {kP, 2}}, {0, {kStranger, 3}}, {0, {kR, 4}}, {0, {kQ, 5}}};
  proposals[9] = {{1, {kR, 6}}};
  fail_over();
  EXPECT_EQ(table.in_force(0), in(8, kR, 4));
  EXPECT_EQ(table.in_force(1), in(8, kQ));
}

TEST_F(FailoverTest, PinsOnlyTheInstanceThatAnOrphanCanBeGiven) {
  for (uint64_t epoch = 8; epoch < 60; ++epoch) {
    decide_at_once(epoch, {kP, 1});
    proposals[epoch] = {{1, {kR, 2}}};
  }
  proposals[60] = {{0, {kR, 3}}};
  lives[kP] = Life::kDead;
  const auto held = [&](Epoch epoch) { return Proposals{proposals[epoch.value]}; };
  EXPECT_EQ(make_failover(table, servers(), held, furthest).value().pins.size(), 2);
  fail_over();
  EXPECT_EQ(table.in_force(0), in(60, kR, 3));
  EXPECT_EQ(table.in_force(1), in(8, kR, 2));
}

TEST_F(FailoverTest, Rule2LeavesNothingForAProposalThatComesLater) {
  lives[kP] = Life::kDead;
  fail_over();
  decide_at_once(8, {kR, 5});
  EXPECT_EQ(table.early_value(Epoch(8), 0), (Value{kQ, 0}));
  seal(8);
  EXPECT_EQ(table.values()[0], (Value{kQ, 0}));
}

TEST_F(FailoverTest, Rule3GivesAPrimaryThatComesBackANewToken) {
  leave_alive(kQ);
  fail_over();
  leave_alive(kP);
  fail_over();
  EXPECT_EQ(table.in_force(0), in(9, kP));
  seal(9);
  EXPECT_EQ(table.value_in(Epoch(8), 0), (Value{kQ, 0}));
  EXPECT_EQ(table.moves_in(Epoch(9)).size(), 2);
}

TEST_F(FailoverTest, Rule5WaitsForAServerThatHasBeenHeardFrom) {
  lives = {Life::kDead, Life::kDoubtful, Life::kDrained, Life::kAlive};
  proposals[8] = {{0, {kQ, 4}}};
  EXPECT_FALSE(fail_over());
  lives[kQ] = Life::kDead;
  lives[kR] = Life::kDoubtfulDrained;
  EXPECT_FALSE(fail_over());
  lives[kR] = Life::kDrained;
  fail_over();
  EXPECT_EQ(table.in_force(0), in(8, kR));
}

TEST_F(FailoverTest, Rule5AllowsTwoAndThenWaitsForATick) {
  for (const int32_t server : {kQ, kR}) {
    leave_alive(server);
    EXPECT_TRUE(fail_over());
  }
  leave_alive(kP);
  EXPECT_FALSE(fail_over());
  seal(8);
  fail_over();
  EXPECT_EQ(table.in_force(0), in(10, kP));
}

TEST_F(FailoverTest, Rule6RenewsTheShardsOfAServerThatHasRestarted) {
  incarnations[kP] = 0;
  EXPECT_FALSE(fail_over()) << "unknown is not new";
  incarnations[kP] = 20;
  seal(8);
  EXPECT_TRUE(fail_over()) << "a seal renews nothing";
  EXPECT_EQ(table.in_force(0), in(9, kP));
  EXPECT_FALSE(fail_over());
}

TEST_F(FailoverTest, Rule6CostsNothingForAServerThatHeldNothing) {
  incarnations[kQ] = 21;
  EXPECT_FALSE(fail_over());
  leave_alive(kQ);
  seal(8);
  EXPECT_FALSE(fail_over());
}

TEST_F(FailoverTest, Rule6IsNotForgottenForAShardThatHasToWait) {
  decide_at_once(8, {kR, 5});
  lives[kP] = Life::kDead;
  fail_over();
  lives[kR] = Life::kDead;
  fail_over();
  ASSERT_EQ(table.in_force(0), in(9, kQ));
  ASSERT_EQ(table.in_force(1), in(8, kQ));

  incarnations[kQ] = 21;
  fail_over();
  seal(8);
  fail_over();
  EXPECT_EQ(table.in_force(0), in(10, kQ));
  EXPECT_EQ(table.in_force(1), in(9, kQ));
  EXPECT_FALSE(fail_over());
}

TEST_F(FailoverTest, Rule7KeepsWhatIsInForceApartFromWhatIsDecidedInACheckpointToo) {
  decide_at_once(9, {kR, 5});
  leave_alive(kQ);
  fail_over();
  const Bytes checkpoint = table.snapshot();
  table = table.blank();
  ASSERT_TRUE(table.restore(checkpoint));
  EXPECT_EQ(table.in_force(0), in(8, kQ));
  EXPECT_EQ(table.early_value(Epoch(9), 0), (Value{kR, 5}));
  EXPECT_FALSE(fail_over()) << "it has forgotten an incarnation";
}

TEST_F(FailoverTest, Rule8GoesNoFurtherThanARecoveryWritesOff) {
  furthest = Epoch(8);
  decide_at_once(8, {kP, 5});
  leave_alive(kQ);
  fail_over();
  EXPECT_EQ(table.in_force(0), in(7, kP));
  EXPECT_EQ(table.in_force(1), in(8, kQ));

  table.write_off(Epoch(7), /*withholds_all=*/false);
  EXPECT_EQ(table.in_force(1), in(8, kP));
  furthest = Epoch(71);
  EXPECT_FALSE(fail_over()) << "the next recovery may write off no more than this one";
}

TEST_F(FailoverTest, Rule9LeavesPlannedMovesToSeals) {
  proposals[8] = {{0, {kQ, 4}}};
  decide_at_once(8, {kR, 5});
  EXPECT_FALSE(fail_over());
  lives[kP] = Life::kDrained;
  EXPECT_FALSE(fail_over());
  table.apply(NewLists{1, {{0, {ServerId(kQ)}}, {1, {ServerId(kQ)}}}});
  EXPECT_FALSE(fail_over());
}

TEST(Table, ReadsWhatWasWrittenBeforeThereWereFailovers) {
  using namespace std::string_view_literals;
  Table table(1);
  // Epoch 7 is a decision, with the one value (2, 9), no early values and no loss.
  ASSERT_TRUE(table.restore("\x07\x01\x01\x04\x09\x00\x00"sv));
  EXPECT_EQ(table.in_force(0), in(7, 2, 9));
  // A seal of epoch 8 that gives shard 0 the value (1, 0).
  ASSERT_TRUE(table.apply("\x00\x08\x01\x00\x02\x00"sv));
  EXPECT_EQ(table.in_force(0), in(8, 1));
  EXPECT_FALSE(table.apply("\x00\x09\x01\x00\x02"sv));
}

TEST_F(FailoverTest, NothingFollowsTheLastEpochOfAForgedLog) {
  seal(UINT64_MAX);
  leave_alive(kQ);
  EXPECT_FALSE(fail_over());
}

}  // namespace
}  // namespace tenure::ownership
