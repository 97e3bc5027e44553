// A shard's candidates obey the same rules, whether they were drawn, listed or set.

#include <gmock/gmock.h>

#include "ownership/seal.h"
#include "ownership/set_request.h"
#include "ownership/shard_request.h"

namespace tenure::ownership {
namespace {

// Six servers in three racks. Each shard has three drawn candidates.
class OneSet : public testing::Test {
 protected:
  static constexpr uint32_t kServers = 6;

  static ServerList ids(std::initializer_list<uint32_t> numbers) {
    return {numbers.begin(), numbers.end()};
  }
  static GroupDraw draw_of(uint32_t count) {
    std::vector<RackId> racks;
    for (uint32_t server = 0; server < kServers; ++server) racks.emplace_back(server % count);
    return {Candidates(racks, count, 1)};
  }

  // Whatever follows a checkpoint must go as it would have gone without one.
  void apply(ByteView record) {
    ASSERT_TRUE(table.apply(record));
    ASSERT_TRUE(table.restore(table.snapshot()));
  }
  void apply(const Change& change) { apply(encode(change)); }
  Servers servers() const {
    return {.lives = table.roster().apply_to(lives),
            .incarnations = runs,
            .keeps_primaries = is_in_restart};
  }
  void seal(const std::vector<Assignment>& proposals = {}) {
    apply(make_seal(table, {table.settled() + 1, {proposals}, servers()}));
  }
  void start_daemons() {
    Seal seal = make_seal(table, {table.settled() + 1, {}, servers()});
    for (ServerId id; id.value < kServers; ++id) seal.new_runs.push_back(id);
    apply(seal);
  }
  std::optional<View> failover() const {
    return make_failover(
        table, servers(), [](Epoch) { return Proposals(); }, table.settled() + 64);
  }
  void list(const ServerList& candidates) {
    apply(NewHomes{++ticket, {{0, {candidates.begin(), candidates.end()}}}, /*sets_follow=*/true});
  }
  void set(const ServerList& copies) { apply(std::vector<NewSet>{{0, copies}}); }
  void change_roster(std::vector<Roster::Entry> exceptions) {
    apply(Roster{table.roster().map_version + 1, kServers, std::move(exceptions)});
  }
  std::optional<SetVerdict> ask(uint64_t version, const ServerList& copies, uint32_t index = 0) {
    return verdict_on(table, ServerId(table.in_force(index).value.primary),
                      {index, table.tenure_began(index), version, copies});
  }
  ShardVerdict create(uint64_t id) {
    const ShardRequest request{.kind = ShardRequest::Kind::kCreate, .id = RequestId(id)};
    Turnover turnover(table, servers(), nullptr, table.settled() + 70);
    turnover.take(request);
    apply(turnover.births() ? *turnover.births() : turnover.deaths().value());
    return verdict_on(table, request, nullptr).value();
  }

  Table table{2, draw_of(3)};
  std::vector<Life> lives{kServers, Life::kAlive};
  std::vector<uint32_t> runs = std::vector<uint32_t>(kServers, 1);
  bool is_in_restart = false;
  uint64_t ticket = 0;
};

TEST_F(OneSet, AListVoidsWhatAPrimaryHasBuiltOnTheLast) {
  seal();
  list(ids({0, 2, 1}));
  start_daemons();
  EXPECT_EQ(ask(0, ids({0, 2, 1})), std::nullopt);
  list(ids({0, 1}));
  EXPECT_EQ(table.set_of(0), (CandidateSet{1, ids({0, 1})}));
  EXPECT_EQ(ask(0, ids({0, 2, 1})), SetVerdict::kConflict);
  EXPECT_EQ(ask(0, ids({0, 1})), SetVerdict::kConflict) << "that made no set";
  EXPECT_EQ(ask(1, ids({0, 1})), std::nullopt);
  set(ids({0, 1}));
  EXPECT_EQ(table.set_of(0).version, 2);
}

TEST_F(OneSet, AListOfFormat3RaisesNoVersion) {
  start_daemons();
  Bytes record = encode(Change(NewLists{1, {{0, {}}}, true}));
  record.pop_back();
  apply(record);
  EXPECT_EQ(table.set_of(0), CandidateSet());
}

TEST_F(OneSet, NoRunPassesForTheFirstAfterACheckpointOfFormat3) {
  start_daemons();
  EXPECT_EQ(table.daemon_runs_of(0), 1);
  Snapshot of_format_3 = decode<Snapshot>(table.snapshot()).value();
  of_format_3.daemon_runs.reset();
  ASSERT_TRUE(table.restore(of_format_3));
  seal();
  EXPECT_EQ(table.daemon_runs_of(0), 2);
}

TEST_F(OneSet, ARemovedServerInAListHoldsUpNoDropOfAnother) {
  list(ids({0, 1, 5}));
  seal();
  change_roster({{ServerId(4), Standing::kRemoved}, {ServerId(5), Standing::kRemoved}});
  EXPECT_EQ(ask(0, ids({0, 5})), std::nullopt);
  EXPECT_EQ(ask(0, ids({0, 4})), SetVerdict::kRefused);
}

TEST_F(OneSet, DrawnCandidatesThatAreTooManyForALargeGroupMayShrink) {
  constexpr uint32_t kLast = kMaxShardsPerGroup / 4;
  table = Table(kLast + 1, draw_of(5));
  seal();
  ServerList copies = table.set_of(kLast).servers;
  ASSERT_EQ(copies.size(), 5);
  copies.pop_back();
  EXPECT_EQ(ask(0, copies, kLast), std::nullopt);
  EXPECT_EQ(ask(0, ids({0, 1, 2, 3, 4, 5}), kLast), SetVerdict::kRefused);
}

TEST_F(OneSet, ADrainedServerGainsNoShardEvenAsTheLastResort) {
  list(ids({1, 2}));
  apply(NewLists{1, {{1, {ServerId(0)}}}});
  seal();
  change_roster({{ServerId(2), Standing::kDrained}});
  lives[1] = Life::kDead;
  EXPECT_EQ(failover(), std::nullopt);
  seal();
  EXPECT_EQ(table.values()[0].primary, kNoPrimary);
  lives[1] = Life::kAlive;
  seal();
  set(ids({2}));
  seal();
  EXPECT_EQ(table.values()[0].primary, kNoPrimary);
  change_roster({});
  apply(failover().value());
  EXPECT_EQ(table.in_force(0).value.primary, 2);
}

TEST_F(OneSet, ADrainedServerThatRestartsGetsItsOwnShardAnew) {
  list(ids({2}));
  seal();
  change_roster({{ServerId(2), Standing::kDrained}});
  ++runs[2];
  apply(failover().value());
  EXPECT_EQ(table.in_force(0), (Table::InForce{Epoch(2), {2}}));
}

TEST_F(OneSet, AnAnnouncedRestartLeavesAClientsValueTheClients) {
  list(ids({1, 2, 3}));
  is_in_restart = true;
  for (const uint32_t tag : {0, 42}) {
    seal({{0, {2, tag}}});
    ++runs[2];
    apply(failover().value());
    seal();
    EXPECT_EQ(table.tenure_began(0), table.settled());
    EXPECT_EQ(table.values()[0], (Value{2, tag}));
    EXPECT_TRUE(table.is_clients(0));
  }
  ++runs[2];
  View of_format_3 = failover().value();
  of_format_3.rule = 1;
  apply(of_format_3);
  EXPECT_EQ(table.in_force(0).value, (Value{2, 0}));
}

TEST_F(OneSet, ACreatedShardGetsAnotherServerInPlaceOfOneThatCanHoldNoCopy) {
  seal();
  change_roster({{.server = ServerId(3), .awaits_swap = true}, {ServerId(4), Standing::kRemoved}});
  for (uint64_t id = 1; id <= 20; ++id) {
    EXPECT_THAT(table.set_of(create(id).index.value()).servers,
                testing::UnorderedElementsAre(ServerId(0), ServerId(1),
                                              testing::AnyOf(ServerId(2), ServerId(5))));
  }
  std::vector<Roster::Entry> removed;
  for (const ServerId id : ids({0, 1, 2, 3})) removed.push_back({id, Standing::kRemoved});
  change_roster(removed);
  EXPECT_THAT(create(21).reason, testing::HasSubstr("Name the candidates"));
}

}  // namespace
}  // namespace tenure::ownership
