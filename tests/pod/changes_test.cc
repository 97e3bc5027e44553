#include "pod/map/changes.h"

#include <gmock/gmock.h>

#include "pod/map/first_layout.h"
#include "pod/map/old_maps.h"
#include "pod/map/sparing_logs.h"
#include "pod/map/stamps.h"
#include "pod/shapes.h"

namespace tenure::pod {
namespace {

using testing::HasSubstr;

// Two cells of six servers, with six groups each.
class ChangesTest : public testing::Test {
 protected:
  ChangesTest() {
    for (ServerId id; id.value < layout.servers(); ++id) status.servers.push_back({id, true, true});
    for (GroupId id; id.value < layout.groups(); ++id) {
      GroupStatus& group = status.groups.emplace_back(GroupStatus{id});
      group.memories = group.voting = group.filled = layout.first_memories(id);
      group.led = true;
      group.copy_moves.emplace();
    }
  }

  void begin(const Change& change) {
    PodMap map = begin_change(layout, change, status).value();
    ++map.version;
    layout = layout.with(map).value();
  }
  std::string refusal_of(const Change& change) const {
    const auto map = begin_change(layout, change, status);
    return map ? "" : map.error();
  }
  // Every leader has put a spare in the place of this memory.
  void move_off(ServerId leaving) {
    for (GroupStatus& group : status.groups) {
      for (const ServerId spare : layout.servers_in(layout.cell_of(group.id))) {
        if (spare == leaving || std::ranges::count(group.memories, spare)) continue;
        for (std::vector<ServerId>* members : {&group.memories, &group.voting, &group.filled})
          std::ranges::replace(*members, leaving, spare);
      }
    }
  }
  // If every group then retires those that seem removable.
  Standing standing_after_carrying_on(std::vector<ServerId> map_memories = {}) const {
    auto [map, removable] = carry_on(layout, status, map_memories);
    remove_servers(map, removable);
    return map.standing_of(first);
  }
  void set_memory_up(ServerId id, bool is_up) {
    status.servers[id.value].memory_up = is_up;
    for (GroupStatus& group : status.groups) {
      for (std::vector<ServerId>* members : {&group.voting, &group.filled}) {
        std::erase(*members, id);
        if (is_up && std::ranges::count(group.memories, id)) members->push_back(id);
      }
    }
  }
  static Drain checked(std::vector<ServerId> servers, std::optional<Duration> keep = {}) {
    return {.servers = std::move(servers), .check = Drain::Check::kFirst, .keep = keep};
  }
  GroupStatus& far_group() {
    return *std::ranges::find_if(status.groups, [&](const GroupStatus& group) {
      return layout.cell_of(group.id) != layout.cell_of(first);
    });
  }

  const ServerId first{0};
  Layout layout = Layout::make(shape_of(12)).value();
  PodStatus status;
};

TEST_F(ChangesTest, EachChangesNothingTheSecondTime) {
  for (const Change& change :
       std::vector<Change>{Drain{{ServerId(7)}}, Add{{{RackId(0), "new"}}}, Remove{{first}},
                           Replace{.server = ServerId(8), .only_prepares = true},
                           Reshard{300'000, {{5, {ServerId(1)}}}}}) {
    const PodMap before = layout.map();
    EXPECT_FALSE(begin_change(layout, change, status).value() == before) << change.index();
    begin(change);
    EXPECT_TRUE(begin_change(layout, change, status).value() == layout.map()) << change.index();
  }
}

TEST_F(ChangesTest, NoNewcomerGetsAnIdThatASetStillHas) {
  const Add add{{{RackId(0), "new"}}};
  far_group().highest_listed = {ServerId(12), 7};
  EXPECT_THAT(refusal_of(add), HasSubstr("tenure shards 7=SERVERS --force"));
  far_group().highest_listed = {ServerId(11), 7};
  begin(add);
  far_group().highest_listed = {ServerId(12), 7};
  EXPECT_EQ(refusal_of(add), "") << "a repeat adds nobody";
}

TEST_F(ChangesTest, RetirementsThatCannotEndInARemovalAreEndedByANewMap) {
  begin(Remove{{first}});
  move_off(first);
  for (GroupStatus& group : status.groups) group.map_version = layout.map().version;
  status.groups[0].has_retired = true;
  EXPECT_THAT(carry_on(layout, status, {}).removable, testing::ElementsAre(first));
  EXPECT_TRUE(carry_on(layout, status, {}).map == layout.map());
  far_group().last_copies = {.stranded = {1, 7}, .held = {first}};
  EXPECT_TRUE(carry_on(layout, status, {}).removable.empty());
  EXPECT_GT(carry_on(layout, status, {}).map.version, layout.map().version);
  status.groups[0].has_retired = false;
  EXPECT_TRUE(carry_on(layout, status, {}).map == layout.map());
}

TEST_F(ChangesTest, AnOldMapsListsCountAsCopiedOnlyOnceEveryGroupHasSealedByIt) {
  PodMap map = layout.map();
  map.version = 3;
  map.old_lists = {{5, {first}}};
  layout = layout.with(map).value();
  for (GroupStatus& group : status.groups) group.map_version = 3;
  far_group().map_version = 2;
  EXPECT_TRUE(carry_on(layout, status, {}).map.is_copying_old_lists());
  far_group().map_version = 3;
  EXPECT_FALSE(carry_on(layout, status, {}).map.is_copying_old_lists());
  EXPECT_FALSE(carry_on(layout, status, {}).map.old_lists.empty()) << "a recovery may need them";
  EXPECT_TRUE(carry_on(layout, status, {}).map.has_lists);
}

TEST_F(ChangesTest, AServerIsRemovedOnlyOnceNoLogCanNeedItsMemory) {
  begin(Remove{{first}});
  for (GroupStatus& group : status.groups) group.map_version = layout.map().version;
  EXPECT_EQ(standing_after_carrying_on(), Standing::kLeaving);
  move_off(first);
  EXPECT_EQ(standing_after_carrying_on(), Standing::kRemoved);
  EXPECT_EQ(standing_after_carrying_on({first}), Standing::kLeaving);

  status.groups[0].needs_old_members = true;
  EXPECT_EQ(standing_after_carrying_on(), Standing::kLeaving);
  status.groups[0].needs_old_members = false;
  status.groups[0].map_version = 0;
  EXPECT_EQ(standing_after_carrying_on(), Standing::kLeaving);
}

TEST_F(ChangesTest, ARemovalMustLeaveEnoughWorkingMemories) {
  status.servers[1].disk_failing = true;
  EXPECT_THAT(refusal_of(Remove{{first}}), HasSubstr("would be left with 4 working memories"));
  status.groups[0].led = false;
  EXPECT_THAT(refusal_of(Remove{{first}}), HasSubstr("group 0 has no working majority"));
}

TEST_F(ChangesTest, ARemovalMustLeaveEveryShardACandidate) {
  status.groups[3].last_copies = {.stranded = {1, 3}, .stranded_shards = {3}};
  EXPECT_THAT(refusal_of(Remove{{first}}), HasSubstr("shard 3 would have no copy in sync"));
}

TEST_F(ChangesTest, TheLastStepOfARemovalAsksEveryGroupForLastCopies) {
  begin(Remove{{first}});
  move_off(first);
  for (GroupStatus& group : status.groups) group.map_version = layout.map().version;
  ASSERT_EQ(standing_after_carrying_on(), Standing::kRemoved);
  const GroupStatus content = far_group();
  far_group().last_copies = {.stranded = {1, 3}, .held = {first}};
  EXPECT_EQ(standing_after_carrying_on(), Standing::kLeaving);
  far_group() = content;
  far_group().map_version = 0;
  EXPECT_EQ(standing_after_carrying_on(), Standing::kLeaving);
  far_group() = {.id = content.id};
  EXPECT_EQ(standing_after_carrying_on(), Standing::kLeaving);
}

TEST_F(ChangesTest, AnUnheardGroupMayHaveALastCopy) {
  far_group().led = false;
  EXPECT_THAT(refusal_of(Remove{{first}}), HasSubstr("cannot say whether a shard would lose"));
  EXPECT_THAT(refusal_of(Replace{first}), HasSubstr("cannot say whether a shard would lose"));
  EXPECT_THAT(refusal_of(Replace{.server = first, .force = true}), HasSubstr("cannot say whether"));
  EXPECT_EQ(refusal_of(Replace{.server = first, .is_disk_lost = true}), "");
}

TEST_F(ChangesTest, ReplacementsThatAwaitTheirSwapsLeaveEveryLogAMajority) {
  const auto cell = layout.servers_in(layout.cell_of(first));
  const std::vector<ServerId> mates(cell.begin(), cell.end());
  begin(Replace{mates[0]});
  begin(Replace{.server = mates[5], .only_prepares = true});
  EXPECT_EQ(refusal_of(Replace{mates[0]}), "") << "a repeat";
  for (const size_t third : {1, 2, 3, 4}) {
    EXPECT_THAT(refusal_of(Replace{.server = mates[third], .force = true}),
                HasSubstr("could lose its majority"));
  }
  EXPECT_EQ(refusal_of(Replace{far_group().memories[0]}), "");

  const std::vector<ServerId> members{mates[0], mates[5], far_group().memories[0],
                                      far_group().memories[1], far_group().memories[2]};
  consensus::Health map_log;
  map_log.memories = map_log.voting = map_log.filled = members;
  EXPECT_FALSE(check_map_log(layout.map(), Replace{members[2]}, status, map_log));

  begin(Drain{.servers = {mates[5]}, .drained = false});
  EXPECT_EQ(refusal_of(Replace{mates[1]}), "");
  EXPECT_TRUE(check_map_log(layout.map(), Replace{members[2]}, status, map_log));
}

TEST_F(ChangesTest, NoGroupIsSentWhereSwapsCouldTakeItsMajority) {
  const auto servers_in = [&](CellId cell) {
    return std::vector(layout.servers_in(cell).begin(), layout.servers_in(cell).end());
  };
  const auto here = servers_in(CellId(0));
  const auto there = servers_in(CellId(1));
  for (const ServerId id : {here[0], there[0], there[1]}) begin(Replace{id});
  const Remove remove{{here[4], here[5]}};
  EXPECT_THAT(refusal_of(remove), HasSubstr("start their blank machines"));
  const PodMap map = layout.map();
  layout = layout.with(with_machine_started(map, there[1], map.machine_of(there[1]), "")).value();
  begin(remove);
  EXPECT_TRUE(layout.map().is_moving());
}

TEST_F(ChangesTest, NewcomersGetNoGroupWhileMostOfThemAwaitTheirSwaps) {
  Add add;
  for (int i = 0; i < 12; ++i) add.newcomers.push_back({RackId(i % 6), std::to_string(i)});
  begin(add);
  for (ServerId id(12); id.value < 24; ++id) status.servers.push_back({id, true, true});
  const auto gains_groups = [&] {
    return std::ranges::count(carry_on(layout, status, {}).map.groups, CellId(2),
                              &PodMap::Group::goal);
  };
  for (const int mate : {0, 1, 2}) {
    EXPECT_TRUE(gains_groups());
    begin(Replace{layout.servers_in(CellId(2))[mate]});
  }
  EXPECT_FALSE(gains_groups());
  EXPECT_FALSE(carry_on(layout, status, {}).map.has(Standing::kJoining));
}

TEST_F(ChangesTest, OnlyTheMachineThatAReplacementNamesEndsTheWaitForIt) {
  const ServerId id(3);
  begin(Replace{.server = id, .only_prepares = true});
  EXPECT_EQ(layout.map().machine_of(id), 0);
  EXPECT_EQ(with_machine_started(layout.map(), id, 0, ""), layout.map());

  const uint64_t machine = layout.map().version + 2;
  begin(Replace{.server = id, .address = "elsewhere"});
  EXPECT_EQ(layout.map().machine_of(id), machine);
  begin(Drain{{id}, false});
  EXPECT_TRUE(layout.map().awaits_swap(id));
  EXPECT_EQ(with_machine_started(layout.map(), id, machine - 1, "elsewhere"), layout.map());
  EXPECT_EQ(with_machine_started(layout.map(), id, machine + 1, ""), layout.map());
  EXPECT_FALSE(with_machine_started(layout.map(), id, machine, "elsewhere").awaits_swap(id));
}

TEST_F(ChangesTest, AMachineThatAnOlderReleasePutInPlaceIsNamedWhenItStarts) {
  const ServerId id(3);
  PodMap in_folder = layout.map();
  in_folder.format = 1;
  in_folder.version = 4;
  EXPECT_EQ(
      with_machine_started(layout.map(), id, machine_in_folder(in_folder, id), "").machine_of(id),
      5);
}

TEST_F(ChangesTest, ASwapOfFormat2IsNotFinal) {
  Bytes stored = encode(ServerId(3));
  put(stored, WallTime(1h));
  put(stored, Incarnation(1));
  EXPECT_EQ(decode<PodMap::Swap>(stored), PodMap::Swap{ServerId(3)});
}

TEST_F(ChangesTest, ACheckedDrainOfFormat3IsRead) {
  Bytes stored = encode(ServerId(3));
  for (const WallTime time : {WallTime(1h), WallTime(), WallTime(2h)}) put(stored, time);
  put(stored, true);
  EXPECT_EQ(decode<PodMap::Drain>(stored),
            (PodMap::Drain{ServerId(3), WallTime(1h), WallTime(), WallTime(2h), true}));
}

class CellsOfFewRacks : public ChangesTest {
 protected:
  // Fills the two cells, and adds a third of eight servers.
  void grow(uint32_t racks) {
    Add add;
    for (int i = 0; i < 12; ++i) {
      add.newcomers.push_back({RackId(i % racks), std::to_string(i)});
    }
    begin(add);
    for (ServerId id(12); id.value < 24; ++id) status.servers.push_back({id, true, true});
  }
  static ptrdiff_t sent_to_third(const PodMap& map) {
    return std::ranges::count(map.groups, CellId(2), &PodMap::Group::goal);
  }
};

TEST_F(CellsOfFewRacks, GetNoGroupFromOneThatHasMore) {
  grow(/*racks=*/4);
  const PodMap map = carry_on(layout, status, {}).map;
  EXPECT_FALSE(map.has(Standing::kJoining));
  EXPECT_EQ(sent_to_third(map), 0);
}

TEST_F(CellsOfFewRacks, GetTheirShareFromThoseThatHaveNoMore) {
  layout = Layout::make(shape_of(12, /*racks=*/1)).value();
  grow(/*racks=*/1);
  EXPECT_GT(sent_to_third(carry_on(layout, status, {}).map), 0);
}

TEST_F(CellsOfFewRacks, AreTheLastChoiceOfARemoval) {
  grow(/*racks=*/1);
  const auto there = layout.servers_in(CellId(1));
  const Remove second{{there.begin(), there.begin() + 4}};
  const auto here = layout.servers_in(CellId(0));
  const Remove both{{here[0], here[1], here[2], here[3], there[0], there[1], there[2], there[3]}};
  EXPECT_EQ(sent_to_third(begin_change(layout, second, status).value()), 0);
  EXPECT_EQ(sent_to_third(begin_change(layout, both, status).value()), 12);
}

TEST_F(CellsOfFewRacks, LoseTheirGroupsToOneThatNoRackCanStop) {
  layout = Layout::make(shape_of(12, /*racks=*/1)).value();
  grow(/*racks=*/8);
  const PodMap map = carry_on(layout, status, {}).map;
  EXPECT_EQ(sent_to_third(map), map.groups.size());
}

TEST_F(ChangesTest, NoShardIsAddedWhoseCandidatesAreAllDrained) {
  Shape shape = shape_of(12);
  shape.shards = 12;
  shape.candidates = 1;
  layout = Layout::make(shape).value();
  const auto giving = [](uint32_t from, uint32_t total) {
    Reshard reshard{total};
    while (from < total) reshard.candidates.add(from++, std::array{ServerId(1)});
    return reshard;
  };
  begin(giving(0, 12));
  EXPECT_EQ(refusal_of(Reshard{200}), "");
  begin(Drain{{first}});
  EXPECT_THAT(refusal_of(Reshard{200}), HasSubstr("`tenure shards --total 200 12-199=SERVERS`"));
  begin(giving(12, 200));
  begin(Remove{{first}});
  EXPECT_EQ(refusal_of(Reshard{400}), "") << "the groups put another in its place";
}

TEST_F(ChangesTest, NoServerIsRemovedWhileAGroupCopiesFromItsFormerCells) {
  begin(Remove{{first}});
  move_off(first);
  for (GroupStatus& group : status.groups) group.map_version = layout.map().version;
  ASSERT_EQ(standing_after_carrying_on(), Standing::kRemoved);
  far_group().has_unread_history = true;
  EXPECT_EQ(standing_after_carrying_on(), Standing::kLeaving);
}

TEST_F(ChangesTest, NoServerIsRemovedOrReplacedUntilARecoveredGroupHasReadItsHistory) {
  far_group().has_unread_history = true;
  for (const bool is_up : {true, false}) {
    set_memory_up(first, is_up);
    for (const bool force : {false, true}) {
      for (const Change& change : {Change(Remove{.servers = {first}, .force = force}),
                                   Change(Replace{.server = first, .force = force})}) {
        if (force && !is_up) {
          EXPECT_EQ(refusal_of(change), "");
        } else {
          EXPECT_THAT(refusal_of(change), HasSubstr("still reading"));
        }
      }
    }
  }
  EXPECT_EQ(refusal_of(Drain{{first}}), "");
}

TEST_F(ChangesTest, NorIsOneThatRunsReplacedByForceWhileAGroupThatHasMovedHasNoLeader) {
  const Replace forced{.server = first, .is_disk_lost = true};
  far_group().led = false;
  ASSERT_EQ(refusal_of(forced), "");
  PodMap map = layout.map();
  map.moved_in.assign(map.groups.size(), ++map.version);
  layout = layout.with(std::move(map)).value();
  EXPECT_THAT(refusal_of(forced), HasSubstr("stop its memory host"));
  set_memory_up(first, false);
  EXPECT_EQ(refusal_of(forced), "");
}

TEST_F(ChangesTest, NoDiskIsGivenUpWhileAGroupThatHasMovedHasNoWholeMember) {
  PodMap map = layout.map();
  map.moved_in.assign(map.groups.size(), ++map.version);
  layout = layout.with(std::move(map)).value();
  ASSERT_EQ(refusal_of(Replace{first}), "");
  far_group().filled.clear();
  EXPECT_THAT(refusal_of(Replace{first}), HasSubstr("0 whole memories"));
  set_memory_up(first, false);
  EXPECT_THAT(refusal_of(Replace{first}), HasSubstr("0 whole memories"));
  EXPECT_THAT(refusal_of(Remove{{first}}), HasSubstr("0 whole memories"));
  EXPECT_EQ(refusal_of(Replace{.server = first, .force = true}), "");
  far_group().filled = far_group().memories;
  EXPECT_EQ(refusal_of(Remove{{first}}), "");
}

TEST_F(ChangesTest, NoServerIsReplacedWhileAGroupCopiesFromIt) {
  ASSERT_EQ(refusal_of(Replace{first}), "");
  far_group().copies_from = {first};
  EXPECT_THAT(refusal_of(Replace{first}), HasSubstr("has yet to copy"));
  set_memory_up(first, false);
  EXPECT_THAT(refusal_of(Replace{first}), HasSubstr("has yet to copy"));
  EXPECT_EQ(refusal_of(Replace{.server = first, .force = true}), "");
}

TEST_F(ChangesTest, OnlyForceRemovesADownServerThatMayHaveWhatAGroupLacks) {
  set_memory_up(first, false);
  GroupStatus& group = far_group();
  group.led = true;
  group.filled.clear();
  EXPECT_EQ(refusal_of(Remove{{first}}), "") << "it has never been in that cell";
  group.copies_from = {first};
  EXPECT_THAT(refusal_of(Remove{{first}}), HasSubstr("--force"));
  EXPECT_EQ(refusal_of(Remove{.servers = {first}, .force = true}), "");
  group.filled = {group.memories[0]};
  EXPECT_THAT(refusal_of(Remove{{first}}), HasSubstr("--force")) << "one whole member is too few";
  group.filled = group.memories;
  group.has_lost_history = true;
  EXPECT_THAT(refusal_of(Remove{{first}}), HasSubstr("--force"));
}

TEST_F(ChangesTest, OrThatWasTheOnlyMemberWithAllHistory) {
  set_memory_up(first, false);
  ASSERT_EQ(layout.cell_of(GroupId(0)), layout.cell_of(first));
  status.groups[0].filled = {first};
  EXPECT_THAT(refusal_of(Remove{{first}}), HasSubstr("--force"));
}

TEST_F(ChangesTest, EveryChangeThatGivesADiskUpProtectsTheSameHistory) {
  set_memory_up(first, false);
  status.groups[0].has_lost_history = true;
  for (const Change& change :
       std::vector<Change>{Remove{{first}}, Replace{first}, checked({first}, 0ns)})
    EXPECT_THAT(refusal_of(change), HasSubstr("Start its memory host")) << change.index();
  EXPECT_EQ(refusal_of(Replace{.server = first, .force = true}), "");
  set_memory_up(first, true);
  begin(checked({first}));
  set_memory_up(first, false);
  EXPECT_THAT(refusal_of(checked({first}, 0ns)), HasSubstr("may have history"))
      << "as a repeat too";
  set_memory_up(first, true);
  EXPECT_EQ(refusal_of(Replace{first}), "");
}

TEST_F(ChangesTest, NoServerIsDrainedWhileOthersCopyHistoryFromIt) {
  status.groups[0].has_unread_history = true;
  EXPECT_THAT(refusal_of(checked({status.groups[0].memories[0]})), HasSubstr("still reading"));
  const ServerId far = far_group().memories[0];
  EXPECT_THAT(refusal_of(checked({far})), HasSubstr("still reading"));
  EXPECT_THAT(refusal_of(checked({far}, 0ns)), HasSubstr("still reading"));
  status.groups[0].has_unread_history = false;
  status.groups[0].copies_from = {far};
  EXPECT_THAT(refusal_of(checked({far})), HasSubstr("has yet to copy"));
}

// Every state of the five members, and every way in which the first of them can go.
TEST_F(ChangesTest, ADiskGoesOnlyIfAMajorityOfOthersIsWholeAndInService) {
  enum State { kWhole, kPartial, kFailing, kDown, kDrained, kStates };
  const std::vector<ServerId> members = status.groups[0].memories;
  const ServerId going = members[0];
  const Layout first_layout = layout;
  status.groups.resize(1);
  const PodStatus well = status;
  for (int states = 0; states < kStates * kStates * kStates * kStates * kStates; ++states) {
    layout = first_layout;
    status = well;
    GroupStatus& group = status.groups[0];
    int whole_others = 0;
    for (int rest = states; const ServerId id : members) {
      const int state = std::exchange(rest, rest / kStates) % kStates;
      whole_others += id != going && state == kWhole;
      if (state == kDrained) begin(Drain{{id}});
      if (state != kWhole && state != kDrained) std::erase(group.filled, id);
      if (state == kFailing || state == kDown) std::erase(group.voting, id);
      status.servers[id.value].disk_failing = state == kFailing;
      status.servers[id.value].memory_up = state != kDown;
    }
    std::vector<Change> changes{Drain{.servers = {going}, .check = Drain::Check::kOnly},
                                checked({going}), checked({going}, 0ns), Replace{going}};
    // A running server's removal needs the proof at its end.
    if (!status.servers[going.value].memory_up) changes.emplace_back(Remove{{going}});
    for (const Change& change : changes) {
      ASSERT_EQ(check_spared(layout, layout.map(), change, status).has_value(), whole_others >= 3)
          << "states " << states << ", change " << change.index();
    }
  }
}

TEST_F(ChangesTest, ARemovalEndsOnlyOnceAMajorityOfOthersIsWholeAndInService) {
  begin(Remove{{first}});
  move_off(first);
  const std::vector<ServerId> members = status.groups[0].memories;
  const auto standing_after = [&](const Change& change) {
    begin(change);
    for (GroupStatus& group : status.groups) group.map_version = layout.map().version;
    return standing_after_carrying_on();
  };
  EXPECT_EQ(standing_after(Drain{{members[0], members[1], members[2]}}), Standing::kLeaving);
  EXPECT_EQ(standing_after(Drain{{members[2]}, false}), Standing::kRemoved);
  std::erase(status.groups[0].filled, members[2]);
  EXPECT_EQ(standing_after_carrying_on(), Standing::kLeaving);
}

// Its removal has begun without the proof, since a memory that votes counts as running.
TEST_F(ChangesTest, SoDoesThatOfAMemoryThatVotesThoughItsCellHasNotSeenIt) {
  ASSERT_THAT(status.groups[0].voting, testing::Contains(first));
  status.servers[first.value].memory_up = false;
  status.groups[0].filled = {first};
  begin(Remove{{first}});
  move_off(first);
  for (GroupStatus& group : status.groups) group.map_version = layout.map().version;
  status.groups[0].filled.clear();
  EXPECT_EQ(standing_after_carrying_on(), Standing::kLeaving);
  status.groups[0].filled = status.groups[0].memories;
  EXPECT_EQ(standing_after_carrying_on(), Standing::kRemoved);
}

// Otherwise it could hold up the move that ends their removal.
TEST_F(ChangesTest, ADeadServerMayGoWhileTheMembersAreLeaving) {
  const auto here = layout.servers_in(layout.cell_of(first));
  const ServerId dead = far_group().memories[0];
  begin(Remove{{here.begin(), here.end()}});
  EXPECT_THAT(refusal_of(checked({dead})), HasSubstr("majority")) << "no stop counts on them";
  set_memory_up(dead, false);
  EXPECT_EQ(refusal_of(Replace{dead}), "");
}

TEST_F(ChangesTest, ADiskThatCannotBeReadMayHaveWhatAGroupHasLost) {
  GroupStatus& group = status.groups[0];
  const ServerId member = group.memories[0];
  group.has_lost_history = true;
  EXPECT_EQ(refusal_of(checked({member}, 0ns)), "");
  std::erase(group.filled, member);
  EXPECT_THAT(refusal_of(checked({member}, 0ns)), HasSubstr("may have history"));
}

TEST_F(ChangesTest, AForcedDrainDoesNotPassForACheckedOne) {
  const ServerId other = far_group().memories[0];
  begin(checked({first}));
  begin(Drain{{other}});
  EXPECT_THAT(refusal_of(Remove{{other}}), HasSubstr("may count on server"));
  EXPECT_THAT(refusal_of(Replace{other}), HasSubstr("may count on server"));
  far_group().last_copies = {.stranded = {1, 7}, .stranded_shards = {7}, .held = {first}};
  EXPECT_THAT(refusal_of(checked({other})), HasSubstr("shard 7 would have too few"));
  far_group().last_copies = {};
  begin(checked({other}));
  EXPECT_EQ(refusal_of(Remove{{other}}), "");
}

TEST_F(ChangesTest, AShardWithNoSureCopyIsListedForTheWordAboutADisk) {
  far_group().last_copies = {.unsure = {1, 7}, .stranded_shards = {7}, .held = {first}};
  EXPECT_THAT(refusal_of(Replace{first}), HasSubstr("shard 7 would have no copy"));
  EXPECT_THAT(refusal_of(Replace{first}), HasSubstr("--disk-is-lost"));
  EXPECT_THAT(refusal_of(Replace{first}), HasSubstr("try again in a moment"));
  far_group().last_copies = {
      .stranded = {1, 6}, .unsure = {1, 7}, .stranded_shards = {6, 7}, .held = {first}};
  EXPECT_THAT(refusal_of(Replace{first}), HasSubstr("shards 6-7 would have no copy"));
}

TEST_F(ChangesTest, AReplacementCountsOnNoDrainedVote) {
  const std::vector<ServerId> members = status.groups[0].memories;
  begin(Drain{{members[0], members[1]}});
  EXPECT_THAT(refusal_of(Replace{members[2]}), HasSubstr("majority"));
  begin(Drain{{members[1]}, false});
  EXPECT_EQ(refusal_of(Replace{members[2]}), "");
}

TEST_F(CellsOfFewRacks, GetNoGroupWhileMostOfItsMembersCouldBeDrained) {
  layout = Layout::make(shape_of(12, /*racks=*/1)).value();
  const auto add = [](int from, int count) {
    Add more;
    while (count-- > 0) more.newcomers.push_back({RackId(0), std::to_string(from++)});
    return more;
  };
  const auto welcome = [&] {
    for (ServerId id(status.servers.size()); id.value < layout.servers(); ++id)
      status.servers.push_back({id, true, true});
    return carry_on(layout, status, {}).map;
  };
  begin(add(12, 8));
  layout = layout.with(welcome()).value();
  PodMap at_rest = layout.map();
  for (PodMap::Group& group : at_rest.groups) group.goal = group.home;
  layout = layout.with(at_rest).value();
  const auto third = layout.servers_in(CellId(2));
  const std::vector<ServerId> three(third.begin(), third.begin() + 3);

  begin(checked(three));
  EXPECT_THAT(refusal_of(add(20, 1)), HasSubstr("First undrain server"));
  begin(Drain{three, false});
  begin(add(20, 1));
  EXPECT_GT(sent_to_third(welcome()), 0);
  begin(checked(three));
  EXPECT_EQ(sent_to_third(welcome()), 0) << "they were drained while the newcomer was joining";
}

TEST_F(ChangesTest, NoShardIsGivenOnlyDrainedServersOrOneThatIsBeingReplaced) {
  Shape shape = shape_of(12);
  shape.shards = 12;
  shape.candidates = 1;
  layout = Layout::make(shape).value();
  const ServerId other = far_group().memories[0];
  begin(checked({first}));
  EXPECT_THAT(refusal_of(Reshard{200}), HasSubstr("drained"));
  EXPECT_THAT(refusal_of(Reshard{0, {{5, {first}}}}), HasSubstr("undrain server 0"));
  EXPECT_EQ(refusal_of(Reshard{0, {{5, {first, other}}}}), "");
  begin(Replace{first});
  EXPECT_THAT(refusal_of(Reshard{0, {{5, {first, other}}}}), HasSubstr("is being replaced"));
}

TEST_F(ChangesTest, TheEndOfASwapBringsBackNoMapReplicaThatWasLost) {
  begin(Replace{first});
  PodMap map = layout.map();
  const ServerId lost = map.map_replicas.back();
  replace_map_replicas(map, {&lost, 1}, status, {});
  forget_swap(map, first);
  EXPECT_THAT(map.map_replicas, testing::Not(testing::Contains(lost)));
}

TEST_F(ChangesTest, AServerThatIsDownCountsAmongTheAwaitedAndStaysReplaceable) {
  const auto mates = std::vector(layout.servers_in(layout.cell_of(first)).begin(),
                                 layout.servers_in(layout.cell_of(first)).end());
  begin(Replace{mates[0]});
  begin(Replace{.server = mates[1], .only_prepares = true});
  set_memory_up(mates[2], false);
  EXPECT_THAT(refusal_of(Replace{mates[2]}), HasSubstr("tenure server undrain"));
  begin(Drain{.servers = {mates[1]}, .drained = false});
  begin(Replace{mates[2]});
  EXPECT_THAT(refusal_of(Replace{mates[1]}), HasSubstr("could lose its majority"));

  for (const size_t dead : {0, 1}) set_memory_up(mates[dead], false);
  EXPECT_THAT(refusal_of(Replace{mates[1]}), HasSubstr("2 whole memories"));
  EXPECT_EQ(refusal_of(Replace{.server = mates[1], .force = true}), "") << "none of them runs";
}

// Its cell has not answered, or has yet to see it back.
TEST_F(ChangesTest, AMemoryThatVotesIsNotTakenForDead) {
  status.servers[first.value] = {first};
  const std::vector<ServerId> three{first, ServerId(1), ServerId(2)};
  const consensus::Health map_log{
      .memories = status.groups[0].memories, .voting = three, .filled = three};
  const auto spared = check_map_log(layout.map(), Replace{first}, status, map_log);
  EXPECT_THAT(spared ? "" : spared.error(), HasSubstr("would have 2 whole memories"));

  status.groups[0].voting = status.groups[0].filled = three;
  EXPECT_THAT(refusal_of(Replace{first}), HasSubstr("would have 2 whole memories"));
}

TEST_F(ChangesTest, NoServerBecomesAMapReplicaWhileItsSwapIsAwaited) {
  PodMap map = layout.map();
  const auto is_replica = [&](ServerId id) { return std::ranges::count(map.map_replicas, id) > 0; };
  // All that are left are of one cell.
  std::erase_if(map.map_replicas,
                [&](ServerId id) { return layout.cell_of(id) != layout.cell_of(first); });
  const std::vector<ServerId> few = map.map_replicas;
  for (ServerId id; id.value < layout.servers(); ++id) {
    if (!is_replica(id)) map.swaps.push_back({id});
  }
  map.choose_map_replicas();
  EXPECT_EQ(map.map_replicas, few);
  spread_map_replicas(map, {}, [](ServerId) { return true; });
  EXPECT_EQ(map.map_replicas, few);

  map.map_replicas = layout.map().map_replicas;
  map.map_replicas.pop_back();
  std::erase_if(map.swaps, [&](const PodMap::Swap& swap) { return is_replica(swap.server); });
  ++map.version;
  layout = layout.with(map).value();
  begin(Drain{.servers = {map.swaps[0].server}, .drained = false});
  EXPECT_EQ(layout.map().map_replicas.back(), map.swaps[0].server);
}

TEST_F(ChangesTest, AReplacementTakesALastCopyOnlyIfItsDiskIsLost) {
  status.groups[3].last_copies = {.stranded = {1, 3}, .stranded_shards = {3}};
  for (const bool is_up : {true, false}) {
    set_memory_up(first, is_up);
    EXPECT_THAT(refusal_of(Replace{first}), HasSubstr("shard 3 would have no copy in sync"));
    EXPECT_THAT(refusal_of(Replace{.server = first, .force = true}), HasSubstr("shard 3 would"));
    EXPECT_EQ(refusal_of(Replace{.server = first, .is_disk_lost = true}), "");
  }
}

TEST_F(ChangesTest, AnAdditionThatFillsThePodCanBeRepeated) {
  Add add;
  for (uint32_t id = layout.servers(); id < kMaxServers; ++id) {
    add.newcomers.push_back({RackId(0), std::to_string(id)});
  }
  begin(add);
  EXPECT_EQ(refusal_of(add), "");
  EXPECT_THAT(refusal_of(Add{{{RackId(0), "one more"}}}), HasSubstr("at most"));
}

TEST_F(ChangesTest, StampsTellWhatHasChangedAndWhoseMapItIs) {
  PodMap map = layout.map();
  stamp_change(map, layout.shape().pod, Drain{{first}});
  ++map.version;
  EXPECT_EQ(decode<PodMap>(encode(map)), map);
  EXPECT_TRUE(is_overtaken(map, Replace{first}, 0));
  EXPECT_FALSE(is_overtaken(map, Replace{first}, 1));
  EXPECT_FALSE(is_overtaken(map, Drain{{ServerId(1)}}, 0));
  EXPECT_FALSE(is_overtaken(map, Reshard{0, {{0, {first}}}}, 0));

  EXPECT_TRUE(layout.with(map));
  ++map.stamps.pod;
  EXPECT_FALSE(layout.with(map));
}

TEST_F(ChangesTest, AStoredMapWithoutStampsIsOvertakenByEveryChange) {
  PodMap map = layout.map();
  map.format = 1;
  map.version = 1;
  EXPECT_TRUE(is_overtaken(map, Drain{{ServerId(1)}}, 0));
  EXPECT_FALSE(is_overtaken(map, Drain{{ServerId(1)}}, 1));
}

TEST_F(ChangesTest, ALiveServerIsNotRemovedWhileAGroupLacksAWholeMajority) {
  begin(Remove{{first}});
  move_off(first);
  for (GroupStatus& group : status.groups) group.map_version = layout.map().version;
  ASSERT_EQ(standing_after_carrying_on(), Standing::kRemoved);
  for (GroupStatus* group : {&status.groups[0], &far_group()}) {
    group->filled.clear();
    EXPECT_EQ(standing_after_carrying_on(), Standing::kLeaving);
    group->filled = {group->memories[1], group->memories[2]};
    EXPECT_EQ(standing_after_carrying_on(), Standing::kLeaving);
    group->filled.push_back(group->memories[3]);
    EXPECT_EQ(standing_after_carrying_on(), Standing::kRemoved);
  }
}

TEST_F(ChangesTest, ARemovalThatBeganInFormat1WaitsWhileAGroupCopiesFromTheServer) {
  PodMap map = layout.map();
  map.format = 1;
  map.servers[first.value].standing = Standing::kLeaving;
  stamp_pod(map, layout.shape().pod);
  layout = layout.with(map).value();
  move_off(first);
  ASSERT_EQ(standing_after_carrying_on(), Standing::kRemoved);
  far_group().copies_from = {first};
  EXPECT_EQ(standing_after_carrying_on(), Standing::kLeaving);
}

TEST_F(ChangesTest, NewcomersServeOnlyOnceAllOfThemRun) {
  begin(Add{{{RackId(0), "a"}, {RackId(1), "b"}}});
  status.servers.push_back({ServerId(12), true, true});
  status.servers.push_back({ServerId(13), true, false});
  EXPECT_EQ(carry_on(layout, status, {}).map.standing_of(ServerId(12)), Standing::kJoining);
  status.servers.back().memory_up = true;
  EXPECT_FALSE(carry_on(layout, status, {}).map.has(Standing::kJoining));
}

TEST_F(ChangesTest, NonsenseIsRefusedWithItsReason) {
  EXPECT_THAT(refusal_of(Drain{{ServerId(12)}}), HasSubstr("there is no server 12"));
  EXPECT_THAT(refusal_of(Add{{{RackId(0), ""}}}), HasSubstr("address"));
  EXPECT_THAT(refusal_of(Reshard{0, {{250'000, {first}}}}), HasSubstr("no shard 250000"));
}

TEST_F(ChangesTest, AProcessStartsFromTheMapThatItKeptOnlyIfThatIsNewerAndSound) {
  const Layout given = layout;
  begin(Drain{{first}});
  PodMap kept = layout.map();
  stamp_pod(kept, layout.shape().pod);
  EXPECT_EQ(first_layout(given, kept, first).map().version, 1);
  EXPECT_EQ(first_layout(layout, given.map(), first).map().version, 1);
  kept.groups.pop_back();
  EXPECT_EQ(first_layout(given, kept, first).map().version, 0);
}

}  // namespace
}  // namespace tenure::pod
