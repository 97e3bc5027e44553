#include "pod/deciding/rulings.h"

#include <gmock/gmock.h>

#include "ownership/shard_request.h"
#include "pod/deciding/answers.h"
#include "pod/map_records.h"
#include "pod/shapes.h"

namespace tenure::pod {
namespace {

using ownership::ServerList;
using ownership::SetVerdict;
using testing::ElementsAre;
using enum Ruling::Verdict;

// X and Z are leaving, and Y stays. Y is the primary of shard 0.
class RulingsTest : public testing::Test {
 protected:
  static constexpr ServerId kX{1};
  static constexpr ServerId kY{2};
  static constexpr ServerId kZ{3};

  RulingsTest() {
    stand({{kX, Standing::kLeaving}, {kZ, Standing::kLeaving}});
    apply(ownership::Seal{Epoch(1), {{0, {kY.value, 0}}}});
  }

  // Whatever follows a checkpoint must go as it would have gone without one.
  void apply(const ownership::Change& change) {
    ASSERT_TRUE(table.apply(encode(change)));
    ASSERT_TRUE(table.restore(table.snapshot()));
  }
  uint64_t version() const { return table.roster().map_version; }
  void stand(std::vector<ownership::Roster::Entry> exceptions) {
    apply(ownership::Roster{version() + 1, layout.servers(), std::move(exceptions)});
  }
  void give(ServerList servers) { apply(std::vector<ownership::NewSet>{{0, std::move(servers)}}); }
  GroupStatus report(const std::vector<ServerId>& going = {}) {
    StatusRequest request{.absences = {table.roster().leaving()}};
    for (const ServerId id : going) request.going.push_back({id, ownership::Keep::kOne});
    GroupStatus status;
    rulings.report(request, {lives}, status);
    return status;
  }
  std::optional<SetVerdict> verdict_on(ServerList servers, std::optional<ServerId> primary = {}) {
    ownership::SetRequest request{0, Epoch(1), table.set_of(0).version, std::move(servers)};
    request.resets = !primary && request.servers.size() == 1 &&
                     !table.allows({0, {static_cast<int32_t>(request.servers[0].value)}});
    return ownership::verdict_on(table, primary, request);
  }
  // One record must be enough.
  Ruling::Verdict settle(const std::function<Judgement()>& judge) {
    if (const Judgement first = judge(); first.index() == 1) apply(std::get<1>(first));
    return std::get<Ruling>(judge()).verdict;
  }
  Ruling::Verdict ask(const DepartureRequest& request) {
    return settle([&] { return rulings.judge(request, {lives}); });
  }
  Ruling::Verdict list(uint64_t ticket, std::vector<ServerId> servers) {
    return settle([&] { return rulings.judge(ListsRequest{ticket, {{0, servers}}}); });
  }
  Ruling::Verdict remove_x() { return ask({version(), {kX}}); }
  Ruling::Verdict replace_x(bool is_lost = false) {
    return ask({version(), {}, kX, is_lost ? ownership::Keep::kNone : ownership::Keep::kSpare});
  }
  void await_swap_of_x() { stand({{kX, Standing::kServing, true}}); }

  const Layout layout = Layout::make(shape_of(8)).value();
  ownership::Table table{4};
  const Tuning tuning{.min_copies = 2};
  const Rulings rulings{layout, tuning, GroupId(0), table};
  std::vector<Life> lives = std::vector(8, Life::kAlive);
};

TEST_F(RulingsTest, AnotherCopyCountsIfItStaysAndIsUp) {
  give({kX, kY});
  EXPECT_FALSE(report().last_copies.at_risk());
  EXPECT_TRUE(report({kY}).last_copies.at_risk());
  EXPECT_FALSE(report({ServerId(5)}).last_copies.at_risk()) << "that one has no copy";
  lives[kY.value] = Life::kDead;
  EXPECT_TRUE(report().last_copies.at_risk());
  EXPECT_TRUE(report({ServerId(5)}).last_copies.at_risk()) << "it may once have had one";
}

TEST_F(RulingsTest, ACopyThatIsDoubtfulDoesNotCountYet) {
  give({kX, kY});
  for (const Life life : {Life::kAlive, Life::kDoubtful, Life::kDead}) {
    lives[kY.value] = life;
    EXPECT_EQ(report().last_copies.at_risk().has_value(), life != Life::kAlive);
    EXPECT_EQ(report().last_copies.unsure.count > 0, life == Life::kDoubtful);
    EXPECT_EQ(remove_x(), life == Life::kAlive ? kDecided : kRefused);
  }
}

TEST_F(RulingsTest, ACopyThatMayBeStoppedOrHasNotBeenHeardDoesNotCount) {
  give({kX, kY});
  stand({{kX, Standing::kLeaving}, {kY, Standing::kDrained}});
  EXPECT_EQ(remove_x(), kRefused);
  stand({{kX, Standing::kLeaving}, {kY, Standing::kServing, true}});
  EXPECT_EQ(remove_x(), kRefused);
  await_swap_of_x();
  EXPECT_EQ(ask({.map_version = version(), .replaced = kX, .absences = {{kY}}}), kRefused);
  EXPECT_EQ(replace_x(), kDecided);
}

TEST_F(RulingsTest, AListIsHeldToTheRulesOfASet) {
  stand({});
  ASSERT_EQ(list(1, {kX, kY}), kDecided);
  await_swap_of_x();
  lives[kY.value] = Life::kDead;
  EXPECT_EQ(replace_x(), kRefused);
  GroupStatus status;
  rulings.count_copies({lives}, WallTime(), status);
  EXPECT_EQ(status.short_sets.with_one_copy, 1);
  lives[kY.value] = Life::kAlive;
  EXPECT_EQ(replace_x(), kDecided);
  EXPECT_THAT(table.candidates_of(0), ElementsAre(kY));
}

TEST_F(RulingsTest, HomesLeaveAPrimarysSetAlone) {
  const ServerId other(4);
  give({kY});
  EXPECT_EQ(list(1, {kY, other}), kDecided);
  EXPECT_THAT(table.homes_of(0), ElementsAre(kY, other));
  EXPECT_EQ(table.set_of(0), (ownership::CandidateSet{1, {kY}}));
}

TEST_F(RulingsTest, HomesAreForShardsThatExistOrAreBeingAdded) {
  const auto ask_for = [&](uint32_t index, uint32_t rows_after) {
    const ListsRequest request{1, {{index, {kY}}}, rows_after};
    return settle([&] { return rulings.judge(request); });
  };
  apply(ownership::Births{{6, ownership::RequestId(1), {ServerId(4)}}});
  apply(ownership::Deaths{{1}});
  EXPECT_EQ(ask_for(1, 0), kRefused);
  EXPECT_EQ(ask_for(5, 0), kRefused);
  EXPECT_EQ(ask_for(5, 8), kDecided);
  apply(ownership::Growth{8});
  EXPECT_THAT(table.homes_of(5), ElementsAre(kY));
  EXPECT_THAT(table.candidates_of(5), ElementsAre(kY));
}

TEST_F(RulingsTest, ARisingTotalLeavesTheHomesOfACreatedShardAlone) {
  apply(ownership::Births{{6, ownership::RequestId(1), {ServerId(4)}}});
  stand({});
  for (const uint32_t rows_after : {8, 0}) {
    const ListsRequest request{version(), {{6, {kY}}}, rows_after};
    EXPECT_EQ(settle([&] { return rulings.judge(request); }), kDecided);
    EXPECT_THAT(table.homes_of(6), ElementsAre(rows_after > 0 ? ServerId(4) : kY));
  }
}

TEST_F(RulingsTest, AChangeOfHomesWhoseTicketIsForgottenIsRefused) {
  const uint64_t newest = 5 + ownership::Homes::kTicketsKept;
  apply(ownership::Roster{newest, layout.servers()});
  apply(ownership::NewHomes{newest, {{1, {kY}}}});
  EXPECT_EQ(list(5, {kY}), kRefused);
  EXPECT_EQ(list(6, {kY}), kDecided);
  EXPECT_THAT(table.homes_of(0), ElementsAre(kY));
}

TEST_F(RulingsTest, NoShardIsCreatedOnOnlyDrainedAndDeadServers) {
  using enum ownership::ShardVerdict::Kind;
  const auto create = [&](uint64_t id) {
    const ownership::ShardRequest request{.kind = ownership::ShardRequest::Kind::kCreate,
                                          .id = ownership::RequestId(id),
                                          .servers = {kX, kY}};
    ownership::Turnover turnover(table, {.lives = table.roster().apply_to(lives)}, nullptr, {});
    EXPECT_TRUE(turnover.take(request));
    apply(turnover.births() ? *turnover.births() : *turnover.deaths());
    return ownership::verdict_on(table, request, nullptr, lives).value();
  };
  lives[kY.value] = Life::kDead;
  stand({{kX, Standing::kDrained}});
  const ownership::ShardVerdict refused = create(1);
  EXPECT_EQ(refused.kind, kRefused);
  EXPECT_THAT(refused.reason, testing::HasSubstr("undrain server 1"));
  stand({});
  EXPECT_EQ(create(2).kind, kDecided);
}

TEST_F(RulingsTest, AShardInDoubtGainsNoBlankMachineByAList) {
  stand({});
  ASSERT_EQ(list(1, {kY}), kDecided);
  PodMap map = layout.map();
  map.blank_machines = {{kX, 2}};
  const Layout replaced = layout.with(map).value();
  const auto judge = [&] {
    return Rulings(replaced, tuning, GroupId(0), table).judge(ListsRequest{2, {{0, {kX, kY}}}});
  };
  EXPECT_TRUE(std::holds_alternative<ownership::Change>(judge()));
  table.write_off(Epoch(100), true);
  EXPECT_EQ(settle(judge), kRefused);
}

TEST_F(RulingsTest, AListThatIsOlderThanABlankMachineDoesNotAddIt) {
  PodMap map = layout.map();
  map.blank_machines = {{kY, 3}};
  const Layout replaced = layout.with(map).value();
  const ListsRequest held{1, {{0, {kY}}}};
  EXPECT_EQ(settle([&] { return Rulings(replaced, tuning, GroupId(0), table).judge(held); }),
            kRefused);
}

TEST_F(RulingsTest, AChangeThatItsLeaderHasHeldIsJudgedByThePresentMap) {
  stand({});
  give({kY});
  PodMap map = layout.map();
  const auto blank = [&] {
    return blank_machine_in(map, table, 0, std::array{kY, kX}, table.chosen().map_version_of(0));
  };
  EXPECT_EQ(blank(), std::nullopt);
  map.blank_machines = {{kX, version() + 2}};
  stand({});
  EXPECT_EQ(blank(), kX);
  apply(ownership::Evictions{kX, {0}, ownership::Evictions::Kind::kKeepOut});
  EXPECT_EQ(table.set_of(0), (ownership::CandidateSet{2, {kY}}));
  EXPECT_EQ(blank(), std::nullopt);
}

TEST_F(RulingsTest, AChangeThatWasCheckedByAnOlderMapIsPutOff) {
  stand({});
  give({kY});
  PodMap map = layout.map();
  map.version = version();
  map.blank_machines = {{kX, version() + 1}};
  ChangeSetsRequest change{kY, {{0, Epoch(1), 1, {kY, kX}}}};
  change.checked_on = version() - 1;
  EXPECT_EQ(pod::verdict_on(map, table, change, 0, lives), SetVerdict::kUnavailable);
  change.checked_on = version();
  EXPECT_EQ(pod::verdict_on(map, table, change, 0, lives), std::nullopt);
}

TEST_F(RulingsTest, AClaimWhoseAddressWasCheckedBeforeAReplacementIsPutOff) {
  stand({});
  give({kY});
  apply(ownership::Seal{.epoch = Epoch(2), .changes = {{0, {}}}, .new_runs = {kY}});
  PodMap map = layout.map();
  map.version = version();
  ChangeSetsRequest claim{kY, {{0, Epoch(2), 1, {}, true, 7}}};
  claim.checked_on = version() - 1;
  EXPECT_EQ(pod::verdict_on(map, table, claim, 0, lives), std::nullopt);
  EXPECT_EQ(pod::verdict_on(layout.map(), table, claim, 0, lives), SetVerdict::kUnavailable)
      << "the leader lacks the map that its log has followed";
  map.set_machine(kY, version() + 1);
  EXPECT_EQ(pod::verdict_on(map, table, claim, 0, lives), SetVerdict::kUnavailable);
  claim.checked_on = version();
  EXPECT_EQ(pod::verdict_on(map, table, claim, 0, lives), std::nullopt);
}

TEST_F(RulingsTest, ALeaderWithAnOldMapAddsNoCopyToAnOlderVersion) {
  give({kY});
  stand({});
  const ChangeSetsRequest change{kY, {{0, Epoch(1), 1, {kY, kX}}}};
  EXPECT_EQ(pod::verdict_on(layout.map(), table, change, 0, lives), SetVerdict::kUnavailable);
}

TEST_F(RulingsTest, AListThatIsRepeatedAfterALossKeepsNoBlankMachineThatWasTheOnlyCopy) {
  stand({});
  ASSERT_EQ(list(1, {kX}), kDecided);
  table.write_off(Epoch(100), true);
  PodMap map = layout.map();
  map.blank_machines = {{kX, 2}};
  const Layout replaced = layout.with(map).value();
  const ListsRequest repeated{2, {{0, {kX, kY}}}};
  EXPECT_EQ(settle([&] { return Rulings(replaced, tuning, GroupId(0), table).judge(repeated); }),
            kRefused);
}

TEST_F(RulingsTest, WhatAReplacementLeavesOfAListIsNoPrimarysSet) {
  stand({});
  ASSERT_EQ(list(1, {kY, kX}), kDecided);
  await_swap_of_x();
  ASSERT_EQ(replace_x(), kDecided);
  EXPECT_TRUE(sets_of(layout, table, {{0}}).at(0)->is_new);
  EXPECT_EQ(ownership::verdict_on(table, kY, {0, Epoch(1), 0, {kY}}), SetVerdict::kConflict)
      << "its primary's first set has the same servers, and must not pass for a repeat";
  stand({});
  EXPECT_EQ(list(version(), {kY, kX}), kDecided);
  EXPECT_EQ(table.set_of(0), (ownership::CandidateSet{2, {kY, kX}}));
}

TEST_F(RulingsTest, WhatAReplacementLeavesOfAListTakesALongerOne) {
  stand({});
  ASSERT_EQ(list(1, {kX, kY}), kDecided);
  await_swap_of_x();
  ASSERT_EQ(replace_x(), kDecided);
  stand({});
  EXPECT_EQ(list(version(), {kY, kX, kZ}), kDecided);
  EXPECT_EQ(table.set_of(0), (ownership::CandidateSet{2, {kY, kX, kZ}}));
}

TEST_F(RulingsTest, WhatAReplacementLeavesOfASetDoesNotFollowTheHomes) {
  give({kY, kX});
  await_swap_of_x();
  ASSERT_EQ(replace_x(), kDecided);
  EXPECT_FALSE(sets_of(layout, table, {{0}}).at(0)->is_new);
  stand({});
  EXPECT_EQ(list(version(), {kY, kX}), kDecided);
  EXPECT_THAT(table.candidates_of(0), ElementsAre(kY));
}

TEST_F(RulingsTest, NoOperatorRestsAShardOnADrainedServerAndADeadOne) {
  stand({{kX, Standing::kDrained}});
  lives[kZ.value] = Life::kDead;
  const ListsRequest listed{1, {{0, {kX, kZ}}}};
  EXPECT_EQ(settle([&] { return rulings.judge(listed, lives); }), kRefused);
  give({kX, kY, kZ});
  const ChangeSetsRequest forced{.requests = {{0, Epoch(1), 1, {kX, kZ}}}};
  EXPECT_EQ(pod::verdict_on(layout.map(), table, forced, 0, lives), SetVerdict::kRefused);
  lives[kZ.value] = Life::kAlive;
  EXPECT_EQ(pod::verdict_on(layout.map(), table, forced, 0, lives), std::nullopt);
}

TEST_F(RulingsTest, HomesAddNoCopyToAShardThatHasLostItsPrimary) {
  stand({});
  ASSERT_EQ(list(1, {kY}), kDecided);
  apply(ownership::Seal{.epoch = Epoch(2), .new_runs = {kY}});
  apply(ownership::Seal{Epoch(3), {{0, {}}}});
  EXPECT_EQ(list(2, {kY, kX}), kDecided);
  EXPECT_THAT(table.candidates_of(0), ElementsAre(kY));
}

TEST_F(RulingsTest, AListGainsNoServerThatIsBeingReplaced) {
  await_swap_of_x();
  EXPECT_EQ(list(1, {kX, kY}), kRefused);
}

TEST_F(RulingsTest, ABlankMachineLeavesASetThatItSharedWithALeaver) {
  give({kX, kZ});
  stand({{kX, Standing::kServing, true}, {kZ, Standing::kLeaving}});
  EXPECT_EQ(replace_x(true), kDecided);
  EXPECT_THAT(table.candidates_of(0), ElementsAre(kZ));
  stand({{kZ, Standing::kLeaving}});
  EXPECT_EQ(ask({version(), {kZ}}), kRefused);
}

TEST_F(RulingsTest, ARemovalAndAListWaitForAValueThatNamesTheirServer) {
  apply(std::vector<ownership::Early>{{Epoch(3), {{0, {kX.value, 7}}}}});
  EXPECT_EQ(report().last_copies.promised, 0);
  EXPECT_EQ(remove_x(), kRefused);
  EXPECT_EQ(list(1, {kY}), kRefused);
  apply(ownership::Seal{Epoch(3)});
  EXPECT_EQ(list(1, {kY}), kDecided);
  EXPECT_EQ(remove_x(), kDecided);
}

TEST_F(RulingsTest, ASetHasOnlyLeaversOnlyIfItHadBefore) {
  EXPECT_EQ(verdict_on({kX}), SetVerdict::kRefused);
  give({kX, kY});
  EXPECT_EQ(verdict_on({kX}), SetVerdict::kRefused);
  give({kX, kZ});
  EXPECT_EQ(verdict_on({kX}), std::nullopt);
  give({kX});
  EXPECT_EQ(verdict_on({kZ}), SetVerdict::kRefused);
  EXPECT_EQ(verdict_on({kY}), std::nullopt);
}

TEST_F(RulingsTest, APrimaryIsRefusedOnlyOnceItsCopiesAreRemoved) {
  give({kX, kY});
  EXPECT_EQ(verdict_on({kX}, kY), std::nullopt);
  ASSERT_EQ(remove_x(), kDecided);
  EXPECT_TRUE(report().has_retired);
  EXPECT_EQ(verdict_on({kX}, kY), SetVerdict::kUnavailable);
  EXPECT_EQ(verdict_on({kY}, kY), std::nullopt);
  stand({{kX, Standing::kRemoved}});
  EXPECT_EQ(verdict_on({kX}, kY), SetVerdict::kRefused);
}

TEST_F(RulingsTest, TheNextRosterEndsARetirementAndALateOneDoesNothing) {
  give({kX, kY});
  ASSERT_EQ(remove_x(), kDecided);
  stand({{kX, Standing::kLeaving}});
  EXPECT_EQ(ask({version() - 1, {kX}}), kRefused);
  EXPECT_EQ(verdict_on({kX}, kY), std::nullopt);
  EXPECT_EQ(ask({version(), {kY}}), kRefused) << "it is not leaving";
}

TEST_F(RulingsTest, ASetOfLeaversDoesNotShrinkToOneThatIsRemoved) {
  give({kX, kZ});
  stand({{kX, Standing::kRemoved}, {kZ, Standing::kLeaving}});
  EXPECT_EQ(verdict_on({kX}), SetVerdict::kRefused);
  EXPECT_EQ(verdict_on({kX}, kY), SetVerdict::kRefused);
  EXPECT_EQ(verdict_on({kZ}, kY), std::nullopt);
}

TEST_F(RulingsTest, ASetWaitsForTheRosterThatAddsItsServer) {
  EXPECT_EQ(verdict_on({kY, ServerId(8)}, kY), SetVerdict::kUnavailable);
}

TEST_F(RulingsTest, AListHoldsARemovalUpUnlessASetOutranksIt) {
  stand({});
  ASSERT_EQ(list(1, {kX}), kDecided);
  EXPECT_EQ(report({kX}).last_copies.at_risk(), 0);
  stand({{kX, Standing::kLeaving}});
  EXPECT_EQ(remove_x(), kRefused);
  EXPECT_TRUE(report().last_copies.at_risk());
  give({kY});
  EXPECT_EQ(remove_x(), kDecided);
}

TEST_F(RulingsTest, AListThatComesLateGainsNoLeaverAndUndoesNothing) {
  EXPECT_EQ(list(1, {kX}), kRefused);
  stand({});
  ASSERT_EQ(list(2, {kY}), kDecided);
  EXPECT_EQ(list(1, {kX}), kRefused);
  EXPECT_THAT(table.chosen().servers_of(0), ElementsAre(kY));
}

TEST_F(RulingsTest, AReplacementTakesItsServerOutOfEverySetInOneRecord) {
  apply(std::vector<ownership::NewSet>{{0, {kX, kY}}, {1, {kZ, kX, kY}}, {2, {kY}}});
  EXPECT_EQ(replace_x(), kRefused) << "until its swap is awaited, a set may gain it again";
  await_swap_of_x();
  EXPECT_EQ(replace_x(), kDecided);
  EXPECT_EQ(table.set_of(0), (ownership::CandidateSet{2, {kY}}));
  EXPECT_EQ(table.set_of(1), (ownership::CandidateSet{2, {kZ, kY}}));
  EXPECT_EQ(table.set_of(2).version, 1);
  EXPECT_EQ(verdict_on({kY, kX}, kY), SetVerdict::kRefused);
}

TEST_F(RulingsTest, OnlyForceReplacesALastCopyAndOnlyUnderItsOwnMap) {
  apply(std::vector<ownership::NewSet>{{0, {kX}}, {1, {kX, kY}}});
  await_swap_of_x();
  await_swap_of_x();
  EXPECT_EQ(replace_x(), kRefused);
  EXPECT_EQ(ask({version() - 1, {}, kX, ownership::Keep::kNone}), kRefused);
  EXPECT_THAT(table.set_of(1).servers, ElementsAre(kX, kY));
  EXPECT_EQ(replace_x(true), kDecided);
  EXPECT_THAT(table.set_of(0).servers, ElementsAre(kX));
  EXPECT_THAT(table.set_of(1).servers, ElementsAre(kY));
}

TEST_F(RulingsTest, AReplacementWaitsForAValueThatNamesItsServer) {
  give({kX, kY});
  apply(std::vector<ownership::Early>{{Epoch(3), {{0, {kX.value, 7}}}}});
  await_swap_of_x();
  EXPECT_EQ(replace_x(true), kRefused);
  apply(ownership::Seal{Epoch(3)});
  EXPECT_EQ(replace_x(), kDecided);
}

TEST_F(RulingsTest, AShardThatMayHaveLostItsFirstSetLetsNobodyGoUntilItsDoubtHasEnded) {
  table.write_off(Epoch(9), true);
  EXPECT_EQ(report({kY}).last_copies.at_risk(), 0);
  EXPECT_EQ(remove_x(), kRefused);
  apply(ownership::EndedDoubts{{0, 1, 2, 3}});
  EXPECT_EQ(remove_x(), kDecided);
}

// The lost records may have added X, and then dropped Y.
TEST_F(RulingsTest, AServerThatASetInDoubtLacksMayHaveItsLastCopy) {
  give({kY});
  table.write_off(Epoch(9), true);
  apply(ownership::EndedDoubts{{1, 2, 3}});
  EXPECT_EQ(report({kX}).last_copies.at_risk(), 0);
  EXPECT_EQ(remove_x(), kRefused);
  await_swap_of_x();
  EXPECT_EQ(replace_x(), kRefused);
  apply(ownership::EndedDoubts{{0}});
  EXPECT_EQ(replace_x(), kDecided);
}

// A primary that has been proposed after a loss has yet to compare the copies.
TEST_F(RulingsTest, APrimaryDoesNotEndTheDoubtOfAShardThatMayHaveLostItsFirstSet) {
  table.write_off(Epoch(9), true);
  apply(ownership::EndedDoubts{{1, 2, 3}});
  apply(ownership::Seal{Epoch(10), {{0, {kY.value, 7}}}});
  EXPECT_EQ(remove_x(), kRefused);
  give({kY});
  EXPECT_EQ(remove_x(), kDecided);
}

TEST_F(RulingsTest, ALossHoldsNobodyInAPodWithoutSetsOrLists) {
  table.write_off(Epoch(9), false);
  EXPECT_EQ(remove_x(), kDecided);
}

TEST_F(RulingsTest, ASetInDoubtLetsAServerGoOnlyByForceAndStaysInDoubt) {
  give({kX, kY});
  table.write_off(Epoch(9), false);
  EXPECT_EQ(remove_x(), kRefused);
  await_swap_of_x();
  EXPECT_EQ(replace_x(), kRefused);
  EXPECT_EQ(replace_x(true), kDecided);
  EXPECT_THAT(table.set_of(0).servers, ElementsAre(kY));
  EXPECT_TRUE(table.is_withheld(0));
}

// The map alone tells the group of the replacement, whose new machine has started by now.
class MissedReplacement : public RulingsTest {
 protected:
  MissedReplacement() {
    apply(std::vector<ownership::NewSet>{{0, {kX, kY}}, {1, {kX}}});
    PodMap map = layout.map();
    map.machines = map.blank_machines = {{kX, version() + 2}};
    map.version = version() + 2;
    replaced = layout.with(map).value();
  }
  void follow(const Layout& newer) {
    while (const auto record = next_record_from(newer, GroupId(0), table)) apply(*record);
  }

  Layout replaced = layout;
};

TEST_F(MissedReplacement, IsMadeUpForOnceByAGroupThatHadNoLeader) {
  follow(replaced);
  EXPECT_THAT(table.set_of(0).servers, ElementsAre(kY));
  EXPECT_THAT(table.set_of(1).servers, ElementsAre(kX));
  give({kY, kX});
  PodMap later = replaced.map();
  ++later.version;
  follow(replaced.with(later).value());
  EXPECT_THAT(table.set_of(0).servers, ElementsAre(kY, kX));
}

TEST_F(MissedReplacement, IsMadeUpForByARecovery) {
  write_off(replaced, GroupId(0), table, Epoch(9));
  EXPECT_THAT(table.set_of(0).servers, ElementsAre(kY));
  EXPECT_TRUE(table.is_withheld(0));
}

}  // namespace
}  // namespace tenure::pod
