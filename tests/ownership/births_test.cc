// Shards that are created and deleted by request.

#include <gmock/gmock.h>

#include "ownership/homing.h"
#include "ownership/last_copies.h"
#include "ownership/seal.h"
#include "ownership/set_request.h"
#include "ownership/shard_request.h"

namespace tenure::ownership {
namespace {

// Eight shards on four servers, any of which may hold them.
class Turnovers : public testing::Test {
 protected:
  using Kind = ShardRequest::Kind;
  using Said = ShardVerdict::Kind;

  Turnovers() { seal(); }

  // Whatever follows a checkpoint must go as it would have gone without one.
  void apply(const Change& change) {
    ASSERT_TRUE(table.apply(encode(change)));
    ASSERT_TRUE(table.restore(table.snapshot()));
  }
  void seal(uint64_t epochs = 1, std::vector<Assignment> proposals = {}) {
    const auto homeward = moves_home(table, {lives, 0, SIZE_MAX});
    apply(make_seal(table, {table.settled() + epochs, {proposals}, {lives}, homeward}));
  }
  std::optional<View> failover() {
    return make_failover(
        table, {lives}, [](Epoch) { return Proposals(); }, table.settled() + 64);
  }
  // All come at the same time.
  std::vector<ShardVerdict> ask_all(const std::vector<ShardRequest>& requests) {
    for (;;) {
      Turnover turnover(table, {lives}, nullptr, table.settled() + 70);
      std::vector<ShardVerdict> verdicts;
      for (const ShardRequest& request : requests) {
        const auto verdict = verdict_on(table, request, nullptr);
        verdict ? verdicts.push_back(*verdict) : void(turnover.take(request));
      }
      if (verdicts.size() == requests.size()) return verdicts;
      const auto record = turnover.births() ? turnover.births() : turnover.deaths();
      record ? apply(*record) : seal();
    }
  }
  ShardVerdict create(uint64_t id, std::optional<uint32_t> index = {}, Epoch known_loss = {}) {
    return ask_all(
        {{Kind::kCreate, index, RequestId(id), {ServerId(2), ServerId(1)}, known_loss}})[0];
  }
  Said remove(uint32_t index, Epoch born) {
    return ask_all({{.kind = Kind::kDelete, .index = index, .born = born}})[0].kind;
  }
  int32_t primary_of(uint32_t index) const { return table.in_force(index).value.primary; }

  Table table{8};
  std::vector<Life> lives{4, Life::kAlive};
};

TEST_F(Turnovers, GiveAShardItsFirstLiveCandidateAtOnceAndFailItOverAsAnyOther) {
  EXPECT_EQ(create(1).index, 8);
  EXPECT_EQ(table.in_force(8), (Table::InForce{Epoch(2), {2}}));
  lives[2] = Life::kDead;
  apply(failover().value());
  EXPECT_EQ(table.in_force(8), (Table::InForce{Epoch(3), {1}}));
  EXPECT_EQ(primary_of(create(2).index.value()), 1);
  lives[1] = Life::kDead;
  EXPECT_EQ(primary_of(create(3).index.value()), kNoPrimary);
  lives[1] = Life::kAlive;
  seal(2);
  EXPECT_EQ(primary_of(10), 1);
}

TEST_F(Turnovers, GiveNoNumberTwiceWithinOneRecord) {
  const auto verdicts = ask_all({{Kind::kCreate, 9, RequestId(1)},
                                 {Kind::kCreate, {}, RequestId(2)},
                                 {Kind::kCreate, {}, RequestId(2)},
                                 {Kind::kCreate, {}, RequestId(3)},
                                 {Kind::kCreate, 8, RequestId(4)}});
  EXPECT_EQ(verdicts[1].index, 8);
  EXPECT_EQ(verdicts[2].index, 8);
  EXPECT_EQ(verdicts[3].index, 10);
  EXPECT_EQ(verdicts[4].kind, Said::kConflict);
  EXPECT_EQ(table.shard_count(), 11);
  EXPECT_EQ(remove(8, table.born(8)), Said::kDecided);
  EXPECT_EQ(create(4, 8).kind, Said::kRefused) << "a late try of the loser";
}

TEST_F(Turnovers, LeaveNothingOfADeletedShardToItsSuccessor) {
  create(1, 8);
  const Epoch born = table.born(8);
  const SetRequest old_set{8, table.tenure_began(8), 1, {ServerId(2)}};
  EXPECT_EQ(remove(8, born), Said::kDecided);
  EXPECT_EQ(verdict_on(table, std::nullopt, {8, {}, 2, {ServerId(2)}}), SetVerdict::kRefused);
  EXPECT_EQ(create(2, 8).kind, Said::kDecided);
  EXPECT_GT(table.born(8), born + 1);

  EXPECT_EQ(create(1, 8).kind, Said::kDeleted);
  EXPECT_EQ(remove(8, born), Said::kDecided);
  EXPECT_EQ(remove(8, Epoch()), Said::kConflict);
  EXPECT_EQ(verdict_on(table, ServerId(2), old_set), SetVerdict::kDeposed);
  EXPECT_EQ(verdict_on(table, std::nullopt, old_set), SetVerdict::kConflict);
  apply(NewLists{99, {{8, {ServerId(3)}}}});
  EXPECT_EQ(table.set_of(8), (CandidateSet{3, {ServerId(2), ServerId(1)}}));
}

TEST_F(Turnovers, NeverGiveAVacantRowAPrimaryNorWriteAViewForIt) {
  create(1, 20);
  remove(0, Epoch());
  EXPECT_FALSE(failover());
  seal(1, {{0, {1, 5}}, {12, {1, 5}}});
  seal(1, {{0, {1, 5}}});
  EXPECT_FALSE(make_seal(table, {table.settled() + 1, {}, {lives}}).view);
  lives[3] = Life::kDead;
  apply(failover().value());
  lives[2] = Life::kDead;
  seal(3);
  EXPECT_EQ(table.shard_count(), 8);
  for (uint32_t index = 0; index < table.size(); ++index)
    EXPECT_EQ(primary_of(index) == kNoPrimary, table.is_vacant(index)) << index;
}

TEST_F(Turnovers, GiveADeletedNumberAgainOnlyOnceNoOldProposalCanReachIt) {
  remove(3, Epoch());
  seal(69);
  EXPECT_EQ(create(1).index, 8);
  seal();
  EXPECT_EQ(create(2).index, 3);
}

TEST_F(Turnovers, DeleteNoShardThatAComingEpochGivesAPrimary) {
  apply(std::vector<Early>{{Epoch(5), {{3, {1, 7}}}}});
  EXPECT_EQ(remove(3, Epoch()), Said::kUnavailable);
  seal(4);
  EXPECT_EQ(remove(3, Epoch()), Said::kDecided);
  EXPECT_EQ(table.in_force(3).value, Value());
}

TEST_F(Turnovers, GoOnBesideAGrowth) {
  apply(NewLists{1, {{8, {ServerId(3)}}}});
  EXPECT_EQ(create(1).index, 9) << "8 has a list that awaits it";
  create(2, 11);
  create(3, 14);
  remove(11, table.born(11));
  apply(Growth{13});
  seal(3);
  EXPECT_EQ(primary_of(8), 3);
  EXPECT_EQ(create(1).kind, Said::kDecided);
  for (uint32_t index = 0; index < 15; ++index)
    EXPECT_EQ(primary_of(index) == kNoPrimary, index == 11 || index == 13) << index;
}

TEST_F(Turnovers, GiveNoFreeNumberAfterALossUntilAnOperatorHasSpoken) {
  remove(0, Epoch());
  seal();
  table.write_off(Epoch(80), true);
  seal();
  EXPECT_EQ(create(1).kind, Said::kRefused);
  EXPECT_EQ(create(2, 8).kind, Said::kRefused);
  EXPECT_EQ(primary_of(create(3, 8, Epoch(80)).index.value()), 2);
  for (uint32_t index = 1; index < 8; ++index) apply(std::vector<NewSet>{{index, {ServerId(1)}}});
  EXPECT_FALSE(find_last_copies({table, {lives}}, {{{ServerId(3), Keep::kOne}}}, 1).at_risk());
  EXPECT_EQ(create(4).kind, Said::kRefused);

  EXPECT_EQ(verdict_on(table, std::nullopt, {0, {}, 1, {}, true}, Epoch(80)), std::nullopt);
  apply(EndedDoubts{{0}});
  EXPECT_EQ(create(5).kind, Said::kDecided);
}

TEST_F(Turnovers, RememberEveryLivingShardAndRefuseAnIdWhoseOutcomeIsForgotten) {
  create(1);
  std::vector<ShardRequest> requests;
  for (uint64_t id = 2; id < Registry::kMostRemembered + 3; ++id)
    requests.push_back({Kind::kCreate, {}, RequestId(id)});
  for (const ShardVerdict& made : ask_all(std::exchange(requests, {})))
    requests.push_back(
        {.kind = Kind::kDelete, .index = made.index, .born = table.born(*made.index)});
  ask_all(requests);
  EXPECT_EQ(create(1).index, 8);
  EXPECT_EQ(create(3).kind, Said::kDeleted);
  EXPECT_EQ(create(2).kind, Said::kRefused);
  EXPECT_EQ(create(2, 100).kind, Said::kRefused);
  EXPECT_TRUE(
      ask_all({{.kind = Kind::kCreate, .id = RequestId(2), .elsewhere = 5}})[0].may_be_forgotten);
  for (uint64_t id = 100'000; id < 100'020; ++id) EXPECT_EQ(create(id).kind, Said::kDecided);
}

TEST_F(Turnovers, StillCreateOnceTheirFilterIsFullAndNeverTwiceForOneId) {
  uint64_t last_id = 1000;
  const auto refuse = [&](size_t count) {
    Deaths refusals;
    while (refusals.refused.size() < count) refusals.refused.push_back({RequestId(++last_id)});
    table.apply(refusals);
  };
  const auto ask = [&](uint64_t id, Epoch not_before) {
    return ask_all({{.kind = Kind::kCreate, .id = RequestId(id), .not_before = not_before}})[0];
  };
  const auto new_id_in_filter = [&] {
    while (!table.registry().may_have_forgotten(RequestId(++last_id), {})) continue;
    return last_id;
  };
  refuse(1'000'000);
  const ShardVerdict refusal = ask(new_id_in_filter(), {});
  ASSERT_EQ(refusal.kind, Said::kRefused);
  EXPECT_EQ(ask(last_id, refusal.not_before).kind, Said::kRefused) << "a refusal is final";

  for (const uint64_t epochs_ahead : {0, 5}) {
    const Epoch not_before = ask(new_id_in_filter(), {}).not_before + epochs_ahead;
    const uint64_t id = new_id_in_filter();
    while (table.settled() + 1 < not_before) {
      EXPECT_FALSE(
          Turnover(table, {lives}, nullptr, {})
              .take({.kind = Kind::kCreate, .id = RequestId(id), .not_before = not_before}));
      table.apply(Seal{table.settled() + 1});
    }
    const ShardVerdict made = ask(id, not_before);
    ASSERT_EQ(made.kind, Said::kDecided);
    EXPECT_EQ(ask(id, {}).index, made.index);
    remove(*made.index, table.born(*made.index));
    refuse(Registry::kMostRemembered);
    EXPECT_EQ(ask(id, not_before).kind, Said::kRefused) << "a late try";
  }
  EXPECT_EQ(ask(7, Epoch(UINT64_MAX)).kind, Said::kUnavailable);
}

// An open bug: tests/defects/new-request-id-passes-for-a-forgotten-one.
using DISABLED_FullFilters = Turnovers;

TEST_F(DISABLED_FullFilters, RefuseNoNewId) {
  Deaths forgotten;
  for (uint64_t id = 1; id <= 1'000'000; ++id) forgotten.refused.push_back({RequestId(id)});
  table.apply(forgotten);
  std::vector<ShardRequest> requests;
  for (uint64_t id = 2'000'000; id < 2'010'000; ++id)
    requests.push_back({Kind::kCreate, {}, RequestId(id)});
  EXPECT_EQ(std::ranges::count(ask_all(requests), Said::kRefused, &ShardVerdict::kind), 0);
}

TEST_F(Turnovers, CreateNothingForAnIdThatItsOwnGroupHasForgotten) {
  const auto repeat = [&](uint64_t id, uint32_t index) {
    return ask_all({{.kind = Kind::kCreate,
                     .index = index,
                     .id = RequestId(id),
                     .may_be_forgotten = true}})[0]
        .kind;
  };
  create(1, 20);
  EXPECT_EQ(repeat(1, 20), Said::kDecided);
  EXPECT_EQ(repeat(2, 21), Said::kRefused);
  EXPECT_EQ(create(2, 21).kind, Said::kRefused);
}

TEST_F(Turnovers, ReadTheRefusalsOfFormat3AndKeepANumberElsewhere) {
  ASSERT_TRUE(table.apply(Bytes{16, 0, 0, 2, 7, 8}));
  EXPECT_EQ(create(8).kind, Said::kRefused);
  EXPECT_TRUE(table.registry().stored().ends_with(Bytes{2, 7, 0, 0, 8, 0, 0}));
  apply(Deaths{.refused = {{RequestId(9)}, {RequestId(10), 5}, {RequestId(11)}}});
  EXPECT_EQ(create(10).elsewhere, 5);
  for (const uint64_t id : {7, 9, 11}) EXPECT_EQ(create(id).kind, Said::kRefused);
}

TEST_F(Turnovers, WithholdARowThatHasYetToBeAddedAfterALoss) {
  EXPECT_FALSE(table.is_withheld(kMaxShardsPerGroup - 1));
  table.write_off(Epoch(80), true);
  for (uint32_t index = table.size(); index < kMaxShardsPerGroup; index += 1000)
    ASSERT_TRUE(table.is_withheld(index));
}

TEST_F(Turnovers, GiveNoNumberThatThePodWasMadeWithToALostShard) {
  table = Table::unrestored(8, {});
  table.write_off(Epoch(80), true);
  table.apply(Growth{10});
  seal();
  EXPECT_EQ(create(1, 2, Epoch(80)).kind, Said::kConflict);
  EXPECT_EQ(create(2, 9, Epoch(80)).kind, Said::kDecided);
}

TEST_F(Turnovers, GiveNoRowThatIsPromisedToAServerToALostShard) {
  table = Table::unrestored(8, {});
  table.write_off(Epoch(80), true);
  table.apply(Growth{10});
  seal();
  apply(std::vector<Early>{{table.settled() + 20, {{9, {3}}}}});
  EXPECT_EQ(create(1, 9, Epoch(80)).kind, Said::kConflict);
  EXPECT_EQ(create(2, 8, Epoch(80)).kind, Said::kDecided);
}

TEST_F(Turnovers, KeepAShardsBornBeyondAHoleInTheLog) {
  Table survivor = table;
  seal(3);
  ASSERT_EQ(remove(2, Epoch()), Said::kDecided);
  Turnover turnover(table, {lives}, nullptr, table.settled() + 70);
  for (const uint32_t index : {2, 11})
    ASSERT_TRUE(turnover.take({Kind::kCreate, index, RequestId(index), {ServerId(1)}}));
  const Change births = turnover.births().value();
  apply(births);
  ASSERT_EQ(table.born(2), table.in_force(2).epoch);
  ASSERT_EQ(table.born(11), table.in_force(11).epoch);

  survivor.apply_after_hole(encode(births));
  survivor.write_off(Epoch(80), true);
  EXPECT_EQ(survivor.born(2), table.born(2));
  EXPECT_EQ(survivor.born(11), table.born(11));
}

// The records after the hole are those of a shard that the table does not know.
TEST_F(Turnovers, LeaveANumberFreeForTheShardWhoseBirthAHoleHasTaken) {
  ASSERT_EQ(remove(2, Epoch()), Said::kDecided);
  table.apply_after_hole(encode(Change(std::vector<NewSet>{{2, {ServerId(3)}}})));
  table.write_off(Epoch(80), true);
  lives[3] = Life::kDead;
  seal(100);
  EXPECT_FALSE(table.has_shard(2));
  EXPECT_THAT(table.set_of(2).servers, testing::IsEmpty());
  EXPECT_EQ(primary_of(2), kNoPrimary);
  EXPECT_EQ(create(1, 2).kind, Said::kRefused);
  EXPECT_EQ(create(2, 2, Epoch(80)).kind, Said::kDecided);
  EXPECT_THAT(table.set_of(2).servers, testing::ElementsAre(ServerId(2), ServerId(1)));
}

TEST_F(Turnovers, RememberOnWhichMapANumberWasUsedAgain) {
  const auto follow = [&](uint64_t version) { apply(Roster{version, 4}); };
  follow(5);
  create(1, 8);
  EXPECT_EQ(table.registry().first_map_of(8), 0) << "no other shard has had this number";
  remove(2, Epoch());
  create(2, 2);
  follow(6);
  EXPECT_EQ(table.registry().first_map_of(2), 7) << "the map after 5 may be older than the shard";
  remove(4, Epoch());
  create(4, 4);
  follow(9);
  EXPECT_EQ(table.registry().first_map_of(2), 7);
  EXPECT_EQ(table.registry().first_map_of(4), 10) << "and so may be any that the log has missed";
  apply(Growth{10});
  EXPECT_EQ(table.registry().first_map_of(8), 9) << "the total has passed it";

  follow(5000);
  remove(3, Epoch());
  create(3, 3);
  EXPECT_EQ(table.registry().first_map_of(3), 5002);
  EXPECT_THAT(table.registry().first_map_of(2), testing::AllOf(testing::Ge(7), testing::Lt(5000)));
}

TEST_F(Turnovers, TakeEveryNumberOfAnOldCheckpointForJustUsedAgain) {
  apply(Roster{5, 4});
  create(1, 8);
  Snapshot old = decode<Snapshot>(table.snapshot()).value();
  old.first_maps.reset();
  ASSERT_TRUE(table.restore(encode(old)));
  EXPECT_EQ(table.registry().first_map_of(8), 7);
  EXPECT_EQ(table.registry().first_map_of(7), 0);
}

TEST(ABirth, WithThreeCandidatesTakes17BytesAndItsBorn) {
  Birth birth{104'000, RequestId(UINT64_MAX), {ServerId(47), ServerId(1), ServerId(2)}, 47};
  EXPECT_EQ(encode(Change(Births{birth})).size(), 17);
  birth.born = Epoch(100'000'000);
  EXPECT_EQ(encode(Change(Births{birth})).size(), 21);
}

}  // namespace
}  // namespace tenure::ownership
