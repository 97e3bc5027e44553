// Which members count as copies, and how many a shard needs before a server may go.

#include <gmock/gmock.h>

#include "ownership/seal.h"
#include "ownership/short_sets.h"

namespace tenure::ownership {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// One shard with the homes A, B and C. A is its primary, and has confirmed all three.
class CopiesOfAShard : public testing::Test {
 protected:
  static constexpr uint32_t kServers = 6;
  static constexpr ServerId kA{0};
  static constexpr ServerId kB{1};
  static constexpr ServerId kC{2};
  static constexpr ServerId kStranger{5};

  CopiesOfAShard() {
    rehome({kA, kB, kC});
    Seal seal{Epoch(1), {{0, {kA.value}}}};
    for (ServerId id; id.value < kServers; ++id) {
      seal.new_runs.push_back(id);
      runs.push_back(1000 + id.value);
      said().runs.push_back({id, runs.back()});
    }
    table.apply(Change(seal));
    set({kA, kB, kC});
    said().before = Epoch(2);
  }

  void rehome(const std::vector<ServerId>& homes) {
    table.apply(Change(NewHomes{++ticket, {{0, homes}}}));
  }
  void set(const ServerList& members) { table.apply(Change(std::vector<NewSet>{{0, members}})); }
  Confirmations& said() { return confirmations[kA.value]; }
  CopyCount copies() const {
    return {table, {lives, runs, confirmations, late_before, keeps_sets}};
  }
  LastCopies without(ServerId server, Keep keep) const {
    return find_last_copies(copies(), {{{server, keep}}}, min_copies);
  }
  bool may_go(ServerId server, Keep keep) const {
    const LastCopies last = without(server, keep);
    EXPECT_EQ(last.held.empty(), !last.at_risk());
    return last.held.empty();
  }
  size_t sure() const { return copies().of(0, table.candidates_of(0)).sure; }

  Table table{1};
  uint64_t ticket = 0;
  std::vector<Life> lives = std::vector(kServers, Life::kAlive);
  std::vector<RunName> runs;
  std::vector<Confirmations> confirmations{kServers};
  Epoch late_before;
  bool keeps_sets = true;
  uint32_t min_copies = 2;
};

TEST_F(CopiesOfAShard, ThatIsHealthyLetAnyOneServerGoUpOrDown) {
  for (const uint32_t least : {1, 2, 3}) {
    min_copies = least;
    for (const Life life : {Life::kAlive, Life::kDead}) {
      lives[kB.value] = life;
      EXPECT_TRUE(may_go(kB, Keep::kSpare)) << least;
    }
  }
  rehome({kA, kB});
  set({kA, kB});
  EXPECT_TRUE(may_go(kB, Keep::kSpare)) << "two homes";
}

TEST_F(CopiesOfAShard, LackAMemberWhoseDaemonIsGoneThoughItsProcessLives) {
  runs[kC.value] = kAbsentRun;
  EXPECT_EQ(sure(), 2);
  EXPECT_TRUE(is_short(copies(), 0, min_copies));
  EXPECT_EQ(without(kB, Keep::kSpare).thin.count, 1);
  EXPECT_FALSE(may_go(kB, Keep::kWritable));
  EXPECT_TRUE(may_go(kB, Keep::kOne));
}

TEST_F(CopiesOfAShard, LackAMemberFromItsRestartUntilItIsConfirmedAgain) {
  runs[kC.value] = 2000;
  EXPECT_EQ(without(kB, Keep::kSpare).unsure.count, 1) << "the report is of its last run";
  said().runs[kC.value].name = 2000;
  said().tenures = {{0, Epoch(1), /*is_served=*/true, {kC}}};
  EXPECT_EQ(without(kB, Keep::kSpare).thin.count, 1);
  EXPECT_EQ(without(kB, Keep::kSpare).unfilled_home, kC);
  EXPECT_EQ(find_short_sets(copies(), min_copies).absentees.at(0).server, kC);
  said().tenures.clear();
  EXPECT_TRUE(may_go(kB, Keep::kSpare));
}

TEST_F(CopiesOfAShard, AreNoneUntilItsPrimaryHasTakenItOver) {
  said().tenures = {{0, Epoch(1), /*is_served=*/false}};
  EXPECT_FALSE(may_go(kB, Keep::kOne));
  EXPECT_FALSE(is_short(copies(), 0, min_copies)) << "a takeover is given its time";
  late_before = Epoch(2);
  EXPECT_THAT(without(kB, Keep::kOne).stranded_shards, ElementsAre(0));
  EXPECT_EQ(find_short_sets(copies(), min_copies).with_one_copy, 1);
  EXPECT_TRUE(may_go(kB, Keep::kNone));
}

TEST_F(CopiesOfAShard, AreListedAsAtStakeWhileNoneIsSure) {
  runs[kC.value] = 2000;
  EXPECT_EQ(without(kB, Keep::kSpare).unsure.count, 1);
  EXPECT_TRUE(without(kB, Keep::kSpare).stranded_shards.empty()) << "the primary's copy is sure";
  said().tenures = {{0, Epoch(1), /*is_served=*/false}};
  EXPECT_EQ(without(kB, Keep::kOne).unsure.count, 1);
  EXPECT_THAT(without(kB, Keep::kOne).stranded_shards, ElementsAre(0));
}

TEST_F(CopiesOfAShard, AreNotConfirmedByTheReportOfAnEarlierTenure) {
  table.apply(Change(Seal{.epoch = Epoch(2), .renewed = {0}}));
  said().tenures = {{0, Epoch(1), /*is_served=*/true}};
  EXPECT_EQ(sure(), 0);
  said().tenures[0].token = Epoch(2);
  EXPECT_EQ(sure(), 3);
}

TEST_F(CopiesOfAShard, MayLieOnAServerThatItsSetHasDropped) {
  set({kA});
  rehome({kA, ServerId(3), ServerId(4)});
  for (const Life life : {Life::kAlive, Life::kDead}) {
    lives[kB.value] = life;
    said().tenures.clear();
    EXPECT_FALSE(may_go(kB, Keep::kSpare));
    EXPECT_TRUE(may_go(kB, Keep::kOne));
    said().tenures = {{0, Epoch(1), /*is_served=*/false}};
    for (const Keep keep : {Keep::kWritable, Keep::kAll, Keep::kSpare, Keep::kOne})
      EXPECT_FALSE(may_go(kB, keep));
  }
}

TEST_F(CopiesOfAShard, MayLieAnywhereAfterAReset) {
  rehome({kA, kB});
  table.apply(Change(OperatorSets{.resets = {{0, kA}}}));
  for (const Keep keep : {Keep::kWritable, Keep::kOne}) EXPECT_FALSE(may_go(kC, keep));
}

TEST_F(CopiesOfAShard, WhoseSetIsFullHoldOtherDisksUpOnlyIfNoneIsLeft) {
  lives[kB.value] = lives[kC.value] = Life::kDead;
  EXPECT_THAT(without(kStranger, Keep::kSpare).held, IsEmpty());
  lives[kA.value] = Life::kDead;
  EXPECT_FALSE(may_go(kStranger, Keep::kOne));
  EXPECT_TRUE(may_go(kStranger, Keep::kWritable));
}

TEST_F(CopiesOfAShard, MustAllBeAliveBeforeARunningHomeIsRemoved) {
  rehome({kA, kB, kStranger});
  set({kA, kB, kStranger, kC});
  EXPECT_TRUE(may_go(kC, Keep::kAll));
  lives[kB.value] = Life::kDead;
  EXPECT_FALSE(may_go(kC, Keep::kAll));
  const LastCopies both =
      find_last_copies(copies(), {{{kB, Keep::kSpare}, {kC, Keep::kAll}}}, min_copies);
  EXPECT_THAT(both.held, ElementsAre(kC)) << "each leaver has its own terms";
}

TEST_F(CopiesOfAShard, AreItsLiveMembersInAPodWithoutSets) {
  keeps_sets = false;
  runs.assign(kServers, kNoRun);
  lives[kC.value] = Life::kDead;
  EXPECT_TRUE(may_go(kB, Keep::kSpare));
  lives[kA.value] = Life::kDead;
  EXPECT_FALSE(may_go(kB, Keep::kOne));
}

}  // namespace
}  // namespace tenure::ownership
