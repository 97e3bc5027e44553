// Operators' lists, which the groups' logs decide between two maps.

#include "base/random.h"
#include "sim/list_scripts.h"

namespace tenure::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST_F(Lists, AreInTheLogsOnceTheyAreDecidedAndNeverInTheMap) {
  const size_t map_bytes = encode(map()).size();
  pod::Reshard reshard{20'000};
  for (uint32_t shard = 0; shard < reshard.shards; ++shard)
    reshard.candidates.add(shard, ids(3, 5));
  ASSERT_EQ(decide(0, reshard).verdict, kDecided);
  EXPECT_EQ(candidates_of(19'999), ids(3, 5));
  EXPECT_LT(encode(map()).size(), map_bytes + 200);
  run_for(500ms);
  EXPECT_EQ(primary_of(0), 3);
  EXPECT_EQ(primary_of(19'999), 3);
}

TEST_F(Lists, ThatAreRefusedChangeNothing) {
  const pod::PodMap before = map();
  EXPECT_EQ(decide(0, pod::Reshard{20, {{1, ids(3, 3)}, {20, ids(3, 3)}}}).verdict, kRefused);
  EXPECT_EQ(decide(0, pod::Reshard{20, {{1, ids(3, 3)}, {2, ids(16, 16)}}}).verdict, kRefused);
  EXPECT_EQ(decide(0, pod::Reshard{1U << 30, {{1, ids(3, 3)}}}).verdict, kRefused);
  run_for(500ms);
  EXPECT_EQ(map(), before);
  EXPECT_THAT(candidates_of(1), ElementsAre());
}

TEST_F(Lists, ChangeNoGroupIfThePremiseOfOneIsFalse) {
  ASSERT_GT(harness().layout.groups(), 1);
  pod::Reshard change{0, {{0, ids(3, 3)}, {1, ids(3, 3)}}};
  change.premises = {{Epoch(), ownership::ServerList()}, {Epoch(), {{ServerId(4)}}}};
  const pod::Changed stale = ask_unwatched(0, change);
  EXPECT_EQ(stale.verdict, kRefused);
  EXPECT_TRUE(stale.mismatch);
  EXPECT_THAT(stale.reason, HasSubstr("shard 1 has no homes now"));
  change.premises[1].homes->clear();
  EXPECT_EQ(decide(0, change).verdict, kDecided);
  EXPECT_EQ(candidates_of(1), ids(3, 3));
}

TEST_F(Lists, ThatAreOnlyCheckedChangeNothing) {
  const pod::PodMap before = map();
  pod::Reshard check{20, {{1, ids(3, 3)}}, 0};
  EXPECT_EQ(ask_unwatched(0, check).verdict, kDecided);
  check.candidates.add(2, ids(16, 16));
  EXPECT_EQ(ask_unwatched(0, check).verdict, kRefused);
  EXPECT_EQ(map(), before);
}

TEST_F(Lists, WaitOnlyForTheirOwnGroupsAndAddNoShardWithoutThem) {
  const GroupId dead = harness().layout.groups_in(CellId(1)).front();
  const GroupId live = harness().layout.groups_in(CellId(0)).front();
  std::vector<ServerId> stopped = harness().layout.first_memories(dead);
  std::ranges::sort(stopped, {}, [&](ServerId id) {
    return std::ranges::count(harness().layout.first_memories(pod::kMapGroup), id);
  });
  stopped.resize(3);
  for (const ServerId id : stopped) pod().memory(id).die(Death::kKilled);
  run_for(500ms);
  EXPECT_EQ(decide(0, pod::Reshard{0, {{live.value, ids(3, 3)}}}).verdict, kDecided);

  const pod::Reshard growth{32, {{harness().layout.shard_at(dead, 1), ids(3, 3)}}};
  const pod::Changed changed = decide(0, growth);
  EXPECT_EQ(changed.verdict, kUnavailable);
  EXPECT_THAT(changed.reason, HasSubstr(fmt::format("group {} has not answered", dead)));
  EXPECT_EQ(map().shards, 16);
  for (const ServerId id : stopped) pod().memory(id).start(Back::kIntact);
  run_for(500ms);
  EXPECT_EQ(decide(0, growth).verdict, kDecided);
}

TEST_F(Lists, ThatMayHaveBeenSetByAnEarlierTryAreNotRefused) {
  const pod::ChangeCall repeat{.change = pod::Reshard{0, {{kShard, ids(6, 7)}}}, .made_on = 0};
  ASSERT_EQ(decide(0, repeat.change).verdict, kDecided);
  ASSERT_EQ(decide(0, pod::Reshard{0, {{kShard + 1, ids(1, 1)}}}).verdict, kDecided);
  ASSERT_EQ(decide(0, pod::Remove{ids(7, 7)}).verdict, kDecided);
  std::optional<pod::Changed::Verdict> verdict;
  pod().processes[0].call([&](pod::Node& node) {
    ASSERT_TRUE(
        node.change(repeat, [&](const pod::Changed& changed) { verdict = changed.verdict; }));
  });
  run_until([&] { return verdict.has_value(); });
  EXPECT_EQ(verdict, kUnavailable);
}

TEST_F(Lists, OfAFailedChangeLeaveNoLaterShardWithOnlyARemovedServer) {
  constexpr uint32_t kNewShard = 16;
  ask(kCaller, pod::Reshard{kNewShard + 1, {{kNewShard, ids(7, 7)}}});
  while (!simulation_->auditor.sets.lists.list_of(kNewShard)) run_for(1us);
  pod().processes[kCaller].crash();
  pod().processes[kCaller].start();
  run_for(3s);
  ASSERT_EQ(map().shards, kNewShard);
  ASSERT_EQ(decide(0, pod::Remove{ids(7, 7)}).verdict, kDecided);
  ASSERT_TRUE(run_until([&] { return harness().layout.is_removed(ServerId(7)); }));
  ASSERT_EQ(decide(0, pod::Reshard{kNewShard + 1}).verdict, kDecided);
  run_for(1s);
  EXPECT_NE(primary_of(kNewShard), ownership::kNoPrimary);
}

TEST_F(Lists, ThatHaveTheirTicketAndComeLateUndoNothing) {
  send_a_list_late();
  EXPECT_EQ(candidates_of(kShard), ids(2, 2));
}

TEST_F(Lists, ForADeletedShardLeaveItsSuccessorAlone) {
  EXPECT_EQ(send_a_list_for_a_deleted_shard().verdict, kRefused);
  EXPECT_THAT(candidates_of(kShard), ElementsAre());
}

TEST_F(Lists, ThatReplaceFormerHomesUndoNothing) {
  EXPECT_EQ(send_a_list_for_former_homes().verdict, kRefused);
  EXPECT_EQ(candidates_of(kShard), ids(2, 2));
}

// A caller names only a number and a map. The shard's cell is cut off, and has not heard of that
// map when the shard is deleted and another is created.
class BareNumbers : public Lists {
 protected:
  void reuse_a_number_behind_a_cut(bool has_first_try) {
    using enum ownership::ShardRequest::Kind;
    const pod::Layout& layout = harness().layout;
    const std::vector<ServerId> of_map = layout.first_memories(pod::kMapGroup);
    const auto is_first = [&](ServerId id) { return layout.cell_of(id) == CellId(0); };
    const CellId near(2 * std::ranges::count_if(of_map, is_first) > std::ssize(of_map) ? 0 : 1);
    const CellId far(1 - near.value);
    const uint32_t caller = layout.servers_in(near).front().value;
    const uint32_t stranded = layout.servers_in(far).front().value;
    const uint32_t other_shard = layout.groups_in(near).front().value;
    const GroupId group = layout.groups_in(far).front();
    const uint32_t shard = group.value;
    Cut cut{std::vector<bool>(layout.servers())};
    for (const ServerId id : layout.servers_in(far)) cut.picked[id.value] = true;
    ownership::RequestId id(1);
    while (mix(id.value) % layout.groups() != group.value) ++id;

    const Wire::CutId made = pod().wire.cut(cut);
    run_for(500ms);
    ASSERT_EQ(decide(caller, pod::Reshard{0, {{other_shard, ids(caller, caller)}}}).verdict,
              kDecided);
    const pod::ChangeCall late{.change = pod::Reshard{0, {{shard, ids(1, 1)}}},
                               .made_on = map().version};
    simulation_->primaries.expect_lists({{shard, ids(1, 1)}});
    const auto try_it = [&] {
      pod().processes[caller].call(
          [&](pod::Node& node) { ASSERT_TRUE(node.change(late, [](auto) {})); });
      run_for(3s);
    };
    if (has_first_try) try_it();
    for (const pod::ShardCall& call :
         {pod::ShardCall{.kind = kDelete, .shard = shard, .born = Epoch()},
          pod::ShardCall{kCreate, shard, id, {ServerId(stranded)}}}) {
      simulation_->provisioner.ask(pod().processes[stranded], call, {});
      run_for(100ms);
    }
    pod().wire.heal(made);
    run_for(3s);
    ASSERT_EQ(candidates_of(shard), ids(stranded, stranded));
    try_it();
    EXPECT_EQ(candidates_of(shard), ids(stranded, stranded));
  }
};

TEST_F(BareNumbers, ReachNoShardThatWasBornBehindACutSinceTheirFirstTry) {
  reuse_a_number_behind_a_cut(/*has_first_try=*/true);
}

TEST_F(BareNumbers, NorIfTheirOnlyTryWasHeldUp) {
  reuse_a_number_behind_a_cut(/*has_first_try=*/false);
}

// The parameter is when the process that runs the change dies.
class ListsOfADeadCaller : public Lists, public testing::WithParamInterface<int> {};

TEST_P(ListsOfADeadCaller, LeaveNoNewShardToAnyServerAndCanBeRepeated) {
  pod::Reshard reshard{48};
  for (uint32_t shard = 16; shard < 48; ++shard) reshard.candidates.add(shard, ids(4, 4));
  ask(kCaller, reshard);
  run_for(GetParam() * 4ms);
  pod().processes[kCaller].crash();
  run_for(3s);
  ASSERT_EQ(decide(0, reshard).verdict, kDecided);
  run_for(500ms);
  for (uint32_t shard = 16; shard < 48; ++shard) {
    EXPECT_EQ(primary_of(shard), 4);
    const Epoch settled = simulation_->auditor.settled(harness().layout.group_of_shard(shard));
    for (int32_t other = 0; other < 16; ++other) {
      EXPECT_EQ(simulation_->auditor.names(other, shard, Epoch(1), settled), other == 4);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(AtAnyMoment, ListsOfADeadCaller, testing::Range(0, 12));

TEST_F(LostList, LeavesItsShardWithoutAPrimaryUntilTheOperatorHasSpoken) {
  lose_a_list();
  ASSERT_EQ(candidates_of(kShard), ids(1, 1));
  EXPECT_EQ(primary_of(kShard), ownership::kNoPrimary);
  ASSERT_EQ(decide(2, pod::Reshard{0, {{kShard, ids(2, 2)}}}).verdict, kDecided);
  pod::SetCandidatesCall resume{
      .entries = {{.shard = kShard, .lost_through = lost_through_, .unchanged = true}}};
  pod().processes[2].call(
      [&](pod::Node& node) { ASSERT_TRUE(node.set_candidates(resume, [](auto) {})); });
  EXPECT_TRUE(run_until([&] { return primary_of(kShard) == 2; }));
}

}  // namespace
}  // namespace tenure::sim
